package admission

import (
	"sort"
	"time"
)

// historyTime is the span of a history. It holds the excess of a load of 1.1 times the capacity.
const historyTime = 16 * time.Second

// record holds the totals of a meter at one seal.
type record struct {
	// activeTime is the time with transactions in flight, without that of stalls.
	activeTime time.Duration
	// demandCount counts the gateway's arrivals outside stalls, and ownCount and networkCount the sealed
	// transactions of this gateway and of all. backlogCount transactions were queued or in flight.
	demandCount, ownCount, networkCount, backlogCount int
	// wait is that of the newest sealed transaction, and minWait the shortest since the previous record.
	wait, minWait time.Duration
	// meanRate was that of the meter. shortRate and longRate include bursts, so they may exceed the capacity.
	meanRate, shortRate, longRate float64
}

// history holds at most one record per UpdateInterval, the oldest first. It is never empty.
type history []record

func (h *history) addRecord(current record) {
	if last := h.getLast(); len(*h) > 1 && last.activeTime/UpdateInterval == current.activeTime/UpdateInterval {
		current.minWait = min(current.minWait, last.minWait)
		*last = current
		return
	}
	*h = append(h.listSince(current.activeTime-historyTime), current)
}

func (h *history) getLast() *record { return &(*h)[len(*h)-1] }

// listSince returns the records from activeTime on.
func (h *history) listSince(activeTime time.Duration) history {
	return (*h)[sort.Search(len(*h), func(index int) bool { return (*h)[index].activeTime >= activeTime }):]
}

// findBefore returns the last record up to activeTime, or else the first.
func (h *history) findBefore(activeTime time.Duration) *record {
	return &(*h)[max(len(*h)-len(h.listSince(activeTime+1))-1, 0)]
}
