package availability

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/devkeys"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/testing/simulation"
)

var (
	executorID  = peer.ID{Role: peer.Executor}
	collectorID = peer.ID{Role: peer.Collector, Index: 3}
)

// fixture has one real holder. Every other collector and executor is scripted.
type fixture struct {
	*testing.T
	world     *simulation.World
	committee *protocol.Committee
	nodes     map[peer.ID]*simulation.Node
	holderID  peer.ID
	holder    *Holder
	tip       protocol.BlockHeader

	voted          map[protocol.Hash]bool
	served         []protocol.Batch
	requestCount   int
	announcedCount int
	batchCount     uint64
}

func (f *fixture) GetTip() *protocol.BlockHeader { return &f.tip }
func (f *fixture) GetLatestSeal() protocol.Seal  { return protocol.Seal{} }

func newFixture(t *testing.T, holderID peer.ID, options simulation.Options) *fixture {
	genesis, identities := devkeys.Deal(protocol.Hash{1}, devkeys.Size{Clusters: 2, ClusterSize: 4, Consensus: 1, Executors: 10, Verifiers: 1})
	committee, err := protocol.NewCommittee(genesis)
	if err != nil {
		t.Fatal(err)
	}
	f := &fixture{
		T: t, world: simulation.NewWorld(1, options), committee: committee, holderID: holderID,
		nodes: map[peer.ID]*simulation.Node{}, voted: map[protocol.Hash]bool{},
	}
	config := Config{Committee: committee, Identity: identities[holderID], Chain: f, OnBatch: func(*protocol.Batch) { f.announcedCount++ }}
	for _, id := range slices.Concat(committee.ListIDs(peer.Collector), committee.ListIDs(peer.Executor)) {
		f.nodes[id] = f.world.AddNode(id, func(env node.Env) (err error) {
			if id == holderID {
				f.holder, err = NewHolder(env, config)
			}
			return err
		})
	}
	f.world.AddObserver(f.recordMessage)
	return f
}

func (f *fixture) recordMessage(from, _ peer.ID, message node.Message) {
	if from != f.holderID {
		return
	}
	switch message := message.(type) {
	case *protocol.AvailabilityVote:
		fingerprint := message.Header.ComputeFingerprint()
		f.voted[fingerprint] = f.committee.Signatures().VerifyNodeSignature(from, f.committee.Statements().EncodeAvailability(fingerprint), message.Signature)
	case *protocol.BatchReply:
		f.served = append(f.served, message.Batch)
	case *protocol.BatchRequest:
		f.requestCount++
	}
}

func (f *fixture) runFor(duration time.Duration) {
	f.Helper()
	f.world.RunFor(duration)
	require.NoError(f, f.world.Err())
}

// makeBatch returns a new batch of transactionCount transactions of the largest size.
func (f *fixture) makeBatch(author int, expiryHeight uint64, transactionCount int) protocol.Batch {
	f.batchCount++
	transaction := make(protocol.RawTransaction, protocol.MaxTransactionBytes)
	binary.BigEndian.PutUint64(transaction, f.batchCount)
	return protocol.NewBatch(author, expiryHeight, slices.Repeat([]protocol.RawTransaction{transaction}, transactionCount))
}

func (f *fixture) sendOffer(sender int, batch protocol.Batch) {
	f.nodes[peer.ID{Role: peer.Collector, Index: sender}].Env().Send(&protocol.BatchOffer{Batch: batch}, f.holderID)
}

// offerBatch reports whether the holder votes for batch.
func (f *fixture) offerBatch(sender int, batch protocol.Batch) bool {
	clear(f.voted)
	f.sendOffer(sender, batch)
	f.runFor(20 * time.Millisecond)
	return f.voted[batch.Header.ComputeFingerprint()]
}

// requestBatch reports whether the holder serves the batch with header.
func (f *fixture) requestBatch(header protocol.BatchHeader) bool {
	f.served = nil
	f.nodes[peer.ID{Role: peer.Executor, Index: 1}].Env().Send(&protocol.BatchRequest{Header: header}, f.holderID)
	f.runFor(20 * time.Millisecond)
	return len(f.served) == 1 && f.served[0].Header == header && f.served[0].CheckContent() == nil
}

// serveBatch makes the scripted node id answer every request with batch.
func (f *fixture) serveBatch(id peer.ID, batch protocol.Batch) {
	env := f.nodes[id].Env()
	node.Handle(env, func(sender peer.ID, _ *protocol.BatchRequest) { env.Send(&protocol.BatchReply{Batch: batch}, sender) }, peer.Executor)
}

func corruptBatch(batch protocol.Batch) protocol.Batch {
	batch.Transactions = slices.Clone(batch.Transactions)
	batch.Transactions[0] = bytes.Repeat([]byte{0xff}, len(batch.Transactions[0]))
	return batch
}

func TestInvalidOffersGetNoVote(t *testing.T) {
	f := newFixture(t, collectorID, simulation.Options{})
	f.tip = protocol.BlockHeader{Height: 20, ChainState: protocol.ChainState{SealedHeight: 10}}
	truncated := f.makeBatch(0, 50, 2)
	truncated.Transactions = truncated.Transactions[:1]
	for name, batch := range map[string]protocol.Batch{
		"other content":  corruptBatch(f.makeBatch(0, 50, 2)),
		"truncated":      truncated,
		"empty":          f.makeBatch(0, 50, 0),
		"other author":   f.makeBatch(1, 50, 1),
		"unknown author": f.makeBatch(1000, 50, 1),
		"expired":        f.makeBatch(0, 10, 1),
		"distant expiry": f.makeBatch(0, 20+protocol.MaxBatchLifetime+staleTipSlack+1, 1),
	} {
		if f.offerBatch(0, batch) || f.requestBatch(batch.Header) {
			t.Errorf("%s: the holder voted for the batch or serves it", name)
		}
	}
	if f.offerBatch(4, f.makeBatch(4, 50, 1)) {
		t.Error("a collector voted for a batch of another cluster")
	}
	valid := f.makeBatch(0, 11, 1)
	for attempt := range 2 {
		if !f.offerBatch(0, valid) || f.announcedCount != 1 {
			t.Errorf("valid offer %d lacks a vote, or OnBatch ran %d times, expected 1", attempt, f.announcedCount)
		}
	}
}

// The second offer of each pair arrives while the first is being synced.
func TestVotedBatchSurvivesPowerLoss(t *testing.T) {
	f := newFixture(t, executorID, simulation.Options{MaxSyncDelay: 50 * time.Millisecond})
	for range 30 {
		batch := f.makeBatch(0, 50, 1)
		f.sendOffer(0, batch)
		f.sendOffer(0, batch)
		if !f.world.RunUntil(func() bool { return f.voted[batch.Header.ComputeFingerprint()] }, time.Second) {
			t.Fatal("no vote")
		}
		if f.nodes[executorID].Restart(); !f.requestBatch(batch.Header) {
			t.Fatal("the holder lost a batch that it voted for")
		}
	}
}

func TestBatchIsKeptUntilExpiryIsSealed(t *testing.T) {
	f := newFixture(t, collectorID, simulation.Options{})
	batch, later := f.makeBatch(0, 50, 1), f.makeBatch(0, 51, 1)
	f.offerBatch(0, batch)
	f.offerBatch(0, later)
	f.tip = protocol.BlockHeader{Height: 10_000, ChainState: protocol.ChainState{SealedHeight: 49}}
	f.runFor(time.Hour)
	if f.nodes[collectorID].Restart(); !f.requestBatch(batch.Header) {
		t.Fatal("the batch was dropped before its ExpiryHeight was sealed")
	}
	f.tip.ChainState.SealedHeight = 50
	f.runFor(2 * pruneInterval)
	if f.nodes[collectorID].Restart(); f.requestBatch(batch.Header) || !f.requestBatch(later.Header) {
		t.Fatal("expected exactly the batch with ExpiryHeight=50 to be deleted")
	}
}

func TestQuotaIsPerAuthorAndSurvivesRestart(t *testing.T) {
	f := newFixture(t, executorID, simulation.Options{})
	first := f.makeBatch(0, 50, 1)
	setQuota := func() { f.holder.store.quotaBytes = 3 * getCost(&first.Header) }
	setQuota()
	for _, batch := range []protocol.Batch{first, f.makeBatch(0, 60, 1), f.makeBatch(0, 60, 1)} {
		if !f.offerBatch(0, batch) {
			t.Fatal("an offer within the quota received no vote")
		}
	}
	f.nodes[executorID].Restart()
	setQuota()
	excess := f.makeBatch(0, 60, 1)
	if f.offerBatch(0, excess) || !f.offerBatch(0, first) || !f.offerBatch(1, f.makeBatch(1, 60, 1)) {
		t.Fatal("expected only the new batch of the full author to be refused")
	}
	f.tip.ChainState.SealedHeight = 50
	if f.runFor(pruneInterval); !f.offerBatch(0, excess) {
		t.Fatal("pruning freed no quota")
	}
}

func TestPendingOffersAreBounded(t *testing.T) {
	f := newFixture(t, collectorID, simulation.Options{MaxWorkDelay: time.Hour})
	var batch protocol.Batch
	for range 100 {
		batch = f.makeBatch(0, 50, protocol.MaxBatchTransactions)
		f.sendOffer(0, batch)
	}
	f.runFor(20 * time.Millisecond)
	if actual := f.holder.pendingBytes[peer.ID{Role: peer.Collector}]; actual < maxPendingBytes || actual >= maxPendingBytes+getCost(&batch.Header) {
		t.Fatalf("pendingBytes=%d, expected %d plus less than one batch", actual, maxPendingBytes)
	}
}

func TestFetchFindsOnlyHonestHolder(t *testing.T) {
	for _, honest := range []peer.ID{{Role: peer.Executor, Index: 9}, {Role: peer.Collector, Index: 2}} {
		f := newFixture(t, executorID, simulation.Options{})
		batch := f.makeBatch(0, 50, 3)
		f.serveBatch(honest, batch)
		f.serveBatch(peer.ID{Role: peer.Executor, Index: 1}, corruptBatch(batch))
		f.serveBatch(peer.ID{Role: peer.Executor, Index: 2}, f.makeBatch(0, 50, 3))
		f.serveBatch(peer.ID{Role: peer.Collector}, protocol.Batch{Header: batch.Header})
		doneCount := 0
		for range 2 {
			f.holder.Fetch(batch.Header, func(fetched *protocol.Batch) {
				if doneCount++; fetched.Header != batch.Header || fetched.CheckContent() != nil {
					t.Error("Fetch returned other content")
				}
			})
		}
		if f.runFor(time.Minute); doneCount != 2 || f.requestCount > 13 {
			t.Fatalf("honest=%s: %d completions after %d requests, expected 2 within one pass over 13 peers", honest, doneCount, f.requestCount)
		}
		if f.nodes[executorID].Restart(); !f.requestBatch(batch.Header) {
			t.Fatal("the fetched batch was not stored")
		}
	}
}

func TestFetchUsesDiskAndLateOffer(t *testing.T) {
	f := newFixture(t, executorID, simulation.Options{})
	stored, late, doneCount := f.makeBatch(0, 50, 1), f.makeBatch(0, 50, 1), 0
	f.offerBatch(0, stored)
	f.nodes[executorID].Restart()
	f.holder.Fetch(stored.Header, func(*protocol.Batch) { doneCount++ })
	if f.runFor(time.Second); doneCount != 1 || f.requestCount > 0 {
		t.Fatalf("stored batch: %d completions and %d requests, expected 1 and 0", doneCount, f.requestCount)
	}
	f.holder.store.quotaBytes = 0
	f.holder.Fetch(late.Header, func(*protocol.Batch) { doneCount++ })
	if f.offerBatch(0, late); doneCount != 2 {
		t.Fatal("an offer beyond the quota did not complete the fetch")
	}
}

func TestCancelledFetchStops(t *testing.T) {
	f := newFixture(t, executorID, simulation.Options{})
	batch := f.makeBatch(0, 50, 1)
	cancel := f.holder.Fetch(batch.Header, func(*protocol.Batch) { t.Error("done was called after cancel") })
	f.runFor(10 * time.Second)
	cancel()
	requestCount := f.requestCount
	f.offerBatch(0, batch)
	if f.runFor(10 * time.Second); requestCount <= 13 || f.requestCount != requestCount || len(f.holder.fetches) > 0 {
		t.Fatalf("%d requests before cancel and %d after, expected several passes and then none", requestCount, f.requestCount-requestCount)
	}
}
