package collector

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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

// hungDiskEnv is that of a node whose store, once isHung, returns from no write.
type hungDiskEnv struct {
	node.Env
	t      *testing.T
	isHung *bool
	// isOnLoop is false during the work of Go, and hasBlocked true if that work has written.
	isOnLoop, hasBlocked bool
}

type hungStore struct {
	storage.Store
	env *hungDiskEnv
}

func (s hungStore) Apply(batch *storage.Batch) error {
	if !*s.env.isHung || len(batch.Operations) == 0 {
		return s.Store.Apply(batch)
	}
	if s.env.hasBlocked = true; s.env.isOnLoop {
		s.env.t.Fatal("a write blocked the loop")
	}
	return nil
}

func (e *hungDiskEnv) OpenStore(name string, profile storage.Profile) (storage.Store, error) {
	store, err := e.Env.OpenStore(name, profile)
	return hungStore{store, e}, err
}

func (e *hungDiskEnv) Persist(store storage.Store, batch *storage.Batch, durable func()) {
	require.NoError(e.t, store.Apply(batch))
	e.Env.Persist(store.(hungStore).Store, &storage.Batch{}, durable)
}

func (e *hungDiskEnv) Go(work, done func()) {
	e.Env.Go(func() {
		e.isOnLoop, e.hasBlocked = false, false
		if work(); e.hasBlocked {
			done = nil
		}
		e.isOnLoop = true
	}, func() {
		if done != nil {
			done()
		}
	})
}

func TestAuthorWithAHungDiskCertifiesWithoutItsOwnVote(t *testing.T) {
	f, isHung := newFixture(t), false
	f.nodes[authorID].Crash()
	f.world.AddNode(authorID, func(env node.Env) (err error) {
		env = &hungDiskEnv{Env: env, t: t, isHung: &isHung, isOnLoop: true}
		f.collector, err = Start(env, Config{Application: market.Application{}, Committee: f.committee, Identity: f.identities[authorID]})
		return err
	})
	f.runFor(time.Second)
	isHung = true
	for range 3 {
		requestID := f.sendRequest(0, f.makeTransactions(1))
		f.runFor(slowSyncDelay)
		f.getCertifiedBatch(requestID)
	}
	for _, certificate := range f.certificates {
		require.NotEqual(t, authorID.Index, certificate.Collectors[0].Index)
	}
}
