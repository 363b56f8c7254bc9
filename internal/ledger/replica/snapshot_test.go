package replica

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/ledger/fetch"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/ledger/statesync"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/testing/fetchtest"
	"github.com/remint/remint/internal/testing/simulation"
	"github.com/remint/remint/internal/wire"
)

// pagedWorkload has a state of several pages, each of which changes every few heights.
var pagedWorkload = workload{keyCount: 10 * statesync.PageLeafCount, transactionCount: 16}

// snapshotConfig makes any lag above maxReadyLag worth a snapshot. Its cache holds a tenth of the state.
var snapshotConfig = Config{State: StateConfig{CacheBytes: 300_000}, History: HistoryConfig{PrefersSnapshot: true}}

// runUntil keeps sealing until isReached holds.
func (n *network) runUntil(description string, isReached func() bool) {
	n.Helper()
	for blockCount := 0; !isReached(); blockCount++ {
		if blockCount == 600 || n.world.Err() != nil {
			n.Fatalf("expected %s after %d blocks; error: %v", description, blockCount, n.world.Err())
		}
		n.finalizeBlock(map[int]int{0: 1}[blockCount%4])
		n.sealNext(nil)
		n.world.RunUntil(isReached, blockInterval)
	}
}

// runEmptyBlocks quickly adds blockCount heights.
func (n *network) runEmptyBlocks(blockCount int) {
	for range blockCount {
		n.finalizeBlock(0)
		n.sealNext(nil)
		n.world.RunFor(blockInterval)
	}
}

func (n *network) checkBackfill(c *core) {
	n.Helper()
	sealedHeight := n.getSealedHeight()
	n.runUntil("a complete archive", func() bool {
		return c.ledger.getHeight() >= sealedHeight && c.GetFirstHeight() == 1 && c.ledger.state.IsComplete()
	})
	n.waitUntilCurrent(c)
	n.checkArchive(c)
}

func TestGatewaySyncsASnapshotPastFaultyExecutorsAndBackfills(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, pagedWorkload, snapshotConfig)
	n.runBlocks(10)
	n.runEmptyBlocks(maxReadyLag)
	// Executor 0 proves another range, executor 1 pairs a false state with a forged seal, and three
	// consensus nodes drop the evidence of old heights.
	for index, e := range n.executors[:2] {
		fetchtest.Serve(e.Env(), e.primary.server, fetch.Page, func(request *statesync.PageName, done func(fetch.Result)) {
			seal, trie := n.chain.GetSeal(), n.trie
			if index == 1 {
				trie = state.NewTrie()
				seal.Header.StateRoot = trie.Root()
			}
			done(fetch.Result{Data: wire.Encode(&statesync.Page{Seal: seal, Proof: trie.ProveRange(request.Keys, 10)})})
		})
	}
	n.chain.AlterRecord = func(sender peer.ID, record protocol.SealRecord) protocol.SealRecord {
		if sender.Index > 1 && record.Approved.Result.Header.Height < 10 {
			record.Approved.Executors = nil
		}
		return record
	}
	n.world.SetNetwork(simulation.Network{Delay: 20 * time.Millisecond, Jitter: 20 * time.Millisecond, DuplicationRate: 0.1})
	g := n.addGateway(0)
	r := g.replica
	n.runUntil("a snapshot in progress", func() bool { return r.snapshots.GetProgress() != nil })
	if err := r.ReadSealed(nil, nil); !errors.Is(err, ErrIncomplete) || r.IsReady() {
		t.Fatalf("ReadSealed has error %v and IsReady=%t during a snapshot, expected ErrIncomplete and false", err, r.IsReady())
	}
	n.runUntil("an installed snapshot", func() bool { return r.GetFirstHeight() > 1 })
	if _, err := r.GetBlock(maxReadyLag); !errors.Is(err, ErrNotRetained) {
		t.Errorf("GetBlock has error %v before the backfill, expected ErrNotRetained", err)
	}
	hasCheckedBans := false
	n.world.After(statesync.PageTimeout, func() {
		hasCheckedBans = true
		for _, faulty := range n.executors[:2] {
			if !r.fetcher.IsBanned(fetch.Page, faulty.ID()) {
				t.Errorf("%s is banned for at most %s, expected the ban for an invalid page", faulty.ID(), statesync.PageTimeout)
			}
		}
	})
	n.checkBackfill(&r.core)
	if !r.IsReady() {
		t.Error("IsReady=false after the snapshot")
	}
	n.runUntil("the check of the bans", func() bool { return hasCheckedBans })
}

func TestExecutorRestartsAtEachStageOfASnapshot(t *testing.T) {
	t.Parallel()
	for name, isAtStage := range map[string]func(*Primary) bool{
		"fetching": func(p *Primary) bool {
			return p.snapshots.GetProgress() != nil && p.snapshots.GetProgress().PageCount > 2
		},
		"partly stored":   func(p *Primary) bool { return p.ledger.checkpointer.GetManifest().CompleteHeight > p.GetSealedHeight() },
		"before manifest": func(p *Primary) bool { return p.GetFirstHeight() > 1 },
		"before replay":   func(p *Primary) bool { return p.ledger.checkpointer.GetSnapshotHeight() > 0 },
		"backfilling":     func(p *Primary) bool { return p.GetFirstHeight() > 1 && p.GetFirstHeight() < maxReadyLag },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := newNetwork(t, pagedWorkload, snapshotConfig)
			e := n.executors[0]
			n.executors[3].Crash()
			n.runBlocks(14)
			e.Crash()
			n.runBlocks(5)
			n.runEmptyBlocks(maxReadyLag)
			e.Restart()
			n.runUntil("the stage", func() bool { return isAtStage(e.primary) })
			e.Restart()
			n.runUntil("a fetched checkpoint", func() bool { return e.primary.ledger.checkpointer.GetSnapshotHeight() > 0 })
			n.checkBackfill(&e.primary.core)
			executionCount := e.executionCount
			if n.runBlocks(5); e.executionCount == executionCount || e.conflictCount > 0 {
				t.Errorf("executionCount stayed at %d with conflictCount=%d, expected executions without conflict", executionCount, e.conflictCount)
			}
			e.Restart()
			n.checkBackfill(&e.primary.core)
		})
	}
}

func TestAbandonedSnapshotContinuesByReplay(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, pagedWorkload, snapshotConfig)
	n.runBlocks(10)
	n.runEmptyBlocks(maxReadyLag)
	r := n.addGateway(0).replica
	n.runUntil("two stored pages", func() bool { return r.snapshots.GetProgress() != nil && r.snapshots.GetProgress().PageCount >= 2 })
	n.dropData(fetch.Page)
	n.world.RunFor(statesync.SnapshotTimeout)
	n.runUntil("readiness", r.IsReady)
	n.checkBackfill(&r.core)
	if height := r.ledger.checkpointer.GetSnapshotHeight(); height != 0 {
		t.Errorf("the checkpoint has a snapshot of height %d, expected none", height)
	}
}

func TestPrunedHeightsAreReportedAndReplacedByASnapshot(t *testing.T) {
	t.Parallel()
	const retainedHeights = 20
	n := newNetwork(t, smallWorkload, Config{History: HistoryConfig{RetainedHeights: retainedHeights}, State: StateConfig{CheckpointBytes: 1}})
	e := n.executors[0]
	n.runBlocks(10)
	n.runEmptyBlocks(3 * retainedHeights)
	n.world.RunFor(time.Second)
	e.Restart()
	r := n.addGateway(0).replica
	n.runUntil("a backfill of the retained heights", func() bool { return r.IsReady() && r.GetFirstHeight() <= r.ledger.store.GetRetentionFloor() })
	for _, c := range []*core{&e.primary.core, &r.core} {
		n.waitUntilCurrent(c)
		for height := uint64(1); height <= n.getSealedHeight(); height++ {
			_, err := c.GetBlock(height)
			if isRetained := height+retainedHeights > n.getSealedHeight(); isRetained && err != nil || height <= retainedHeights && !errors.Is(err, ErrNotRetained) {
				t.Fatalf("%s: height %d of %d has error %v, with RetainedHeights=%d", c.env.Self(), height, n.getSealedHeight(), err, retainedHeights)
			}
		}
	}
}

// FuzzStatePage checks that no bytes cause a panic, and that only genuine entries are accepted.
func FuzzStatePage(f *testing.F) {
	n := newNetwork(f, smallWorkload, Config{})
	f.Add(wire.Encode(&statesync.Page{Seal: n.chain.GetSeal(), Proof: n.trie.ProveRange(state.KeyRange{}, statesync.PageLeafCount)}))
	f.Fuzz(func(t *testing.T, data []byte) {
		page, err := statesync.CheckPage(n.chain.Committee, data, &statesync.PageName{})
		if err == nil && len(page.Entries) != n.trie.Len() {
			t.Fatalf("accepted %d entries, expected %d", len(page.Entries), n.trie.Len())
		}
	})
}

func TestFaultyExecutorDoesNotExcludePageRequests(t *testing.T) {
	n := newNetwork(t, smallWorkload, Config{})
	n.world.RunFor(2 * time.Second)
	// Pages stay open until this block is sealed.
	n.finalizeBlock(1)
	n.world.RunFor(time.Second)
	server, faulty, requester := n.executors[0].ID(), n.executors[1].Env(), n.executors[2].Env()
	for range 6 * statesync.MaxOpenPages {
		fetchtest.SendRequest(faulty, server, fetch.Page, &statesync.PageName{Keys: state.KeyRange{End: makeKey(1)}})
	}
	n.world.RunFor(time.Second)
	hasPage := false
	node.Handle(requester, func(peer.ID, *fetch.Fragment) { hasPage = true }, peer.Executor)
	node.Handle(requester, func(peer.ID, *fetch.Refusal) { t.Error("the request was refused") }, peer.Executor)
	fetchtest.SendRequest(requester, server, fetch.Page, &statesync.PageName{})
	n.world.RunFor(100 * time.Millisecond)
	n.sealNext(nil)
	n.runUntil("a page", func() bool { return hasPage })
}

// A snapshot of a ledger of many years ends on the event loop.
func TestSkippedHeightsCostBoundedWork(t *testing.T) {
	t.Parallel()
	const baseHeight = 1 << 50
	var skipped []uint64
	c := &core{config: Config{OnSkipped: func(height uint64) { skipped = append(skipped, height) }}}
	c.reportSkipped(7, 7)
	c.reportSkipped(7, 9)
	require.Equal(t, []uint64{8, 9}, skipped)
	c.reportSkipped(9, baseHeight)
	require.Len(t, skipped, 2+MaxTrackedLead+1)
	require.EqualValues(t, baseHeight, skipped[len(skipped)-1])

	w := &window{slots: map[uint64]*slot{}}
	w.getSlot(windowHeights)
	w.advanceBase(baseHeight)
	require.Empty(t, w.slots)
	require.NotNil(t, w.getSlot(baseHeight+1))
}
