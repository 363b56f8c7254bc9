package collector

import (
	"testing"
	"time"

	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/runtime/storage"
)

const slowSyncDelay = 200 * time.Millisecond

// slowDiskEnv delays each write by slowSyncDelay.
type slowDiskEnv struct{ node.Env }

func (e slowDiskEnv) Persist(store storage.Store, batch *storage.Batch, durable func()) {
	e.After(slowSyncDelay, func() { e.Env.Persist(store, batch, durable) })
}

// The majority needs the author's vote. The other holders vote before it, and only once.
func TestVotesBeforeTheAuthorsSyncAreCounted(t *testing.T) {
	f := newFixture(t)
	f.nodes[authorID].Crash()
	f.world.AddNode(authorID, func(env node.Env) (err error) {
		f.collector, err = Start(slowDiskEnv{env}, Config{Application: market.Application{}, Committee: f.committee, Identity: f.identities[authorID]})
		return err
	})
	f.setFault(silent, peer.Collector, 4, 5, 6)
	f.runFor(time.Second)
	requestID := f.sendRequest(0, f.makeTransactions(1))
	if f.runFor(slowSyncDelay * 3 / 4); len(f.batches) != 1 || len(f.certificates) > 0 {
		t.Fatalf("%d offered batches and %d certificates before the author's sync, expected 1 and 0", len(f.batches), len(f.certificates))
	}
	f.setFault(silent, peer.Collector, 1, 2, 3)
	f.runFor(time.Second)
	f.getCertifiedBatch(requestID)
}
