package storefront

import (
	"slices"

	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/runtime/cache"
)

const (
	// A failed purchase leaves the queue after maxQueueMs or maxQueueHeights, because its buyer may never retry.
	maxQueueMs      = 10_000
	maxQueueHeights = 256
	maxQueueLength  = 8192
)

// purchase is an executed buy_item outside of an atomic transaction.
type purchase struct {
	account, nonce, maxPrice uint64
	isFailed                 bool
}

// dropActivity is what one height did to the listings of one drop.
type dropActivity struct {
	purchases      []purchase
	changedSerials []uint64
}

type heightActivity struct {
	timeMs uint64
	drops  map[uint64]dropActivity
}

func (a *heightActivity) addEvent(event *market.Event) {
	isFailed := event.Outcome.Reason != protocol.CodeNone
	for step := range event.VisitOperations {
		operation := &step.Operation
		isPurchase := operation.Kind == market.BuyItem && event.Steps == nil
		isChange := !isFailed && market.GetDefinition(operation.Kind).ItemEffect == market.ChangesItem
		if !isPurchase && !isChange {
			continue
		}
		drop := a.drops[operation.Drop]
		if isPurchase {
			drop.purchases = append(drop.purchases, purchase{event.Account, event.Nonce, operation.MaxPrice, isFailed})
		}
		if isChange {
			drop.changedSerials = append(drop.changedSerials, operation.Serial)
		}
		a.drops[operation.Drop] = drop
	}
}

// loadActivity decodes a sealed height once for all drops. It bypasses the cache of chunks, which it would flush.
func (s *service) loadActivity(height uint64) (*heightActivity, error) {
	return cache.LoadValue(s.activities, height, func() (*heightActivity, error) {
		head, err := s.backend.GetHead(height)
		if err != nil {
			return nil, err
		}
		activity := &heightActivity{drops: map[uint64]dropActivity{}}
		if activity.timeMs, err = s.backend.GetBlockTimeMs(height); err != nil {
			return nil, err
		}
		var events []market.Event
		for chunkIndex := range head.Record.Approved.Result.Chunks {
			_, effects, err := s.backend.GetChunk(height, chunkIndex)
			if err != nil {
				return nil, err
			}
			events = market.AppendEvents(events[:0], effects)
			for index := range events {
				activity.addEvent(&events[index])
			}
		}
		return activity, nil
	})
}

// loadQueue returns the recent failed purchases of drop whose buyers have not retried by height, in ledger order.
func (s *service) loadQueue(drop, height uint64) ([]purchase, error) {
	last, err := s.loadActivity(height)
	if err != nil {
		return nil, err
	}
	var heights [][]purchase
	for offset := range min(height, maxQueueHeights) {
		activity, err := s.loadActivity(height - offset)
		// A gateway that lacks older heights has a shorter queue, which only makes collisions likelier.
		if err != nil || activity.timeMs+maxQueueMs < last.timeMs {
			break
		}
		heights = append(heights, activity.drops[drop].purchases)
	}
	slices.Reverse(heights)
	return replayQueue(heights), nil
}

// replayQueue returns the queue after the purchases of consecutive heights. A purchase is the retry of its account's
// oldest failure in the queue, if that has a lower height. Any other failure joins the queue.
func replayQueue(heights [][]purchase) []purchase {
	var queue []purchase
	pendingIndexes := map[uint64][]int{}
	for _, purchases := range heights {
		earlierCount := len(queue)
		for _, next := range purchases {
			if indexes := pendingIndexes[next.account]; len(indexes) > 0 && indexes[0] < earlierCount {
				queue[indexes[0]].isFailed, pendingIndexes[next.account] = false, indexes[1:]
			} else if next.isFailed {
				queue, pendingIndexes[next.account] = append(queue, next), append(indexes, len(queue))
			}
		}
	}
	queue = slices.DeleteFunc(queue, func(entry purchase) bool { return !entry.isFailed })
	return slices.Clone(queue[:min(len(queue), maxQueueLength)])
}
