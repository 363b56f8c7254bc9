package host

import (
	"slices"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/remint/remint/internal/protocol/peer"
)

func TestBacklogDelaysOnlyItsSender(t *testing.T) {
	const backlogSize = 1000
	i, senders := newInbox(newEventLoop(prometheus.NewRegistry())), peer.ListIDs(peer.Verifier, 2)
	var delivered []int
	for index := range backlogSize {
		i.addMessage(inboxKey{sender: senders[0]}, func() { delivered = append(delivered, index) })
	}
	precedingCount := 0
	i.addMessage(inboxKey{sender: senders[1]}, func() { precedingCount = len(delivered) })
	for callback := i.loop.pop(); callback != nil; callback = i.loop.pop() {
		callback()
	}
	if precedingCount != maxQueuedPerSender {
		t.Errorf("precedingCount=%d for the second sender, expected %d", precedingCount, maxQueuedPerSender)
	}
	if len(delivered) != backlogSize || !slices.IsSorted(delivered) || len(i.backlogs) > 0 {
		t.Errorf("delivered=%v and backlogs=%v, expected %d messages in order and no backlog", delivered, i.backlogs, backlogSize)
	}
}
