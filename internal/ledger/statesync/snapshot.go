package statesync

import (
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/remint/remint/internal/ledger/blockstore"
	"github.com/remint/remint/internal/ledger/fetch"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
)

const (
	// A reply waits for a seal, so many requests must be in flight. maxActivePages includes the
	// pages that wait for one of maxPageWrites, and bounds the memory of a sync to about 80 MB.
	maxActivePages = 256
	maxPageWrites  = 4
	// maxRangeSplits bounds the ranges that one page adds. Only the largest subtrees are worth it.
	maxRangeSplits = 3
	// expectedPageBytes is twice a usual page.
	expectedPageBytes = 256 << 10
	// PageTimeout is the least time after which a range is requested from a further executor.
	PageTimeout = PageSealTimeout + time.Second
	// syncInterval is the time between two checks of a sync for free windows and for a stall.
	syncInterval = 50 * time.Millisecond
	// A sync that receives nothing for SnapshotTimeout is abandoned, and replay continues. A source that says that it is
	// loading a page gets loadingTimeout, because one that is far ahead of the seals delays every page.
	SnapshotTimeout = 10 * time.Second
	loadingTimeout  = 8 * SnapshotTimeout
)

// pageFetch is the job for the first page of keys.
type pageFetch struct {
	keys state.KeyRange
	job  *fetch.Job
}

// snapshot is the progress of one sync.
type snapshot struct {
	Progress
	// record has the highest height of any stored page so far as its CompleteHeight.
	record Base
	// missing holds the ranges without a job. fetches is in the order of starting.
	missing []state.KeyRange
	fetches []pageFetch
	// stateRoots holds those of the node's own chain, by height, for which the pages in held wait.
	stateRoots map[uint64]protocol.Hash
	held       []heldPage
	// suspects holds the last f executors whose held pages timed out. They are asked last.
	suspects []peer.ID
	// pages wait for their writes, of which writeCount are in progress.
	pages               []CheckedPage
	writeCount          int
	startedAt, storedAt time.Time
	cancelTimer         func()
	done                func(isInstalled bool)
}

func (s *snapshot) countActive() int {
	return len(s.fetches) + len(s.held) + len(s.pages) + s.writeCount
}

// Client overwrites the state with pages from executors. Each page is proven against a seal
// of its own, from the base seal on, so together they are a checkpoint (see Manifest).
type Client struct {
	env          node.Env
	fetcher      *fetch.Fetcher
	committee    *protocol.Committee
	listSources  func() []peer.ID
	checkpointer *Checkpointer
	// install makes the stored pages the node's state, through Checkpointer.InstallSnapshot.
	install func(record Base, done func())
	// current is nil unless pages are being fetched.
	current *snapshot

	entryCounter prometheus.Counter
}

// NewClient returns a client for the state of checkpointer, which needs FollowEpoch. install must call Checkpointer.InstallSnapshot.
func NewClient(checkpointer *Checkpointer, install func(record Base, done func())) *Client {
	return &Client{checkpointer: checkpointer, install: install}
}

// Progress describes a sync.
type Progress struct {
	BaseHeight uint64
	// PageCount and EntryCount count what has been stored.
	PageCount, EntryCount int
}

// GetProgress returns the progress of the current sync, which it keeps updating, or nil unless pages are being fetched.
func (c *Client) GetProgress() *Progress {
	if c.current == nil {
		return nil
	}
	return &c.current.Progress
}

// FollowEpoch makes the results of listSources the sources, also of a sync in progress. Its writes run
// in the checkpointer's Env, so only its jobs ended with the previous env.
func (c *Client) FollowEpoch(env node.Env, fetcher *fetch.Fetcher, committee *protocol.Committee, listSources func() []peer.ID) {
	c.env, c.fetcher, c.committee, c.listSources = env, fetcher, committee, listSources
	c.entryCounter = node.NewCounter(env, "remint_replica_snapshot_entries_total", "State entries fetched from executors.")
	if s := c.current; s != nil {
		for _, ended := range s.fetches {
			s.missing = append(s.missing, ended.keys)
		}
		for _, page := range s.held {
			s.missing = append(s.missing, page.keys)
		}
		s.fetches, s.held, s.suspects = nil, nil, nil
		base := committee.GetBaseSeal().Header
		s.stateRoots[base.Height] = base.StateRoot
		c.advanceSync()
	}
}

// StartSync fetches the state from the seal of base on. The caller writes nothing to the state
// until done is called, with the state either at that seal or still at its previous one.
func (c *Client) StartSync(base Base, done func(isInstalled bool)) {
	base.CompleteHeight = c.checkpointer.state.completeHeight.Swap(blockstore.MaxHeight)
	c.env.Logger().Info("fetching a snapshot", "sealed_height", c.checkpointer.state.GetSeal().Header.Height, "base_height", base.Seal.Header.Height)
	c.current = &snapshot{
		Progress: Progress{BaseHeight: base.Seal.Header.Height}, record: base, missing: []state.KeyRange{{}},
		stateRoots: map[uint64]protocol.Hash{base.Seal.Header.Height: base.Seal.Header.StateRoot},
		startedAt:  c.env.Now(), cancelTimer: func() {}, done: done,
	}
	c.advanceSync()
}

func (c *Client) advanceSync() {
	s := c.current
	s.cancelTimer()
	c.releaseHeldPages()
	for ; len(s.pages) > 0 && s.writeCount < maxPageWrites; s.pages = slices.Delete(s.pages, 0, 1) {
		page := s.pages[0]
		s.writeCount++
		c.checkpointer.WaitForSpace(func() { c.writePage(page) })
	}
	for len(s.missing) > 0 && s.countActive() < maxActivePages && (len(s.fetches) == 0 || !s.fetches[len(s.fetches)-1].job.IsWaiting()) {
		s.fetches, s.missing = append(s.fetches, pageFetch{s.missing[0], c.startJob(s.missing[0])}), s.missing[1:]
	}
	isProgressing := slices.ContainsFunc(s.fetches, func(open pageFetch) bool {
		return open.job.GetIdleTime() <= SnapshotTimeout || open.job.IsLoading() && open.job.GetIdleTime() <= loadingTimeout
	})
	switch {
	case s.countActive() == 0:
		c.current = nil
		c.install(s.record, func() {
			c.env.Logger().Info("fetched a snapshot", "entry_count", s.EntryCount, "page_count", s.PageCount,
				"complete_height", s.record.CompleteHeight, "duration", c.env.Now().Sub(s.startedAt))
			s.done(true)
		})
	case s.writeCount > 0 || len(s.held) > 0 || isProgressing || c.env.Now().Sub(s.storedAt) <= SnapshotTimeout:
		s.cancelTimer = c.env.After(syncInterval, c.advanceSync)
	default:
		c.abandonSync()
	}
}

func (c *Client) abandonSync() {
	s := c.current
	for _, open := range s.fetches {
		open.job.Cancel()
	}
	c.current = nil
	c.env.Logger().Warn("abandoned a snapshot that no executor serves", "entry_count", s.EntryCount)
	c.checkpointer.state.completeHeight.Store(s.record.CompleteHeight)
	s.done(false)
}

func (c *Client) startJob(keys state.KeyRange) *fetch.Job {
	s, committee := c.current, c.committee
	name := &PageName{Keys: keys, MinHeight: s.record.Seal.Header.Height}
	return fetch.Start(c.fetcher, fetch.Spec{
		Kind: fetch.Page, GetName: fetch.UseName(name), Timeout: PageTimeout, ExpectedBytes: expectedPageBytes, MaxBytes: maxPageProofBytes + 16<<10,
		ListSources: c.listSources, LastResort: s.suspects,
	}, func(_, data []byte) (CheckedPage, error) {
		return CheckPage(committee, data, name)
	}, func(source peer.ID, page CheckedPage) {
		s.fetches = slices.DeleteFunc(s.fetches, func(open pageFetch) bool { return open.keys == keys })
		s.held = append(s.held, heldPage{CheckedPage: page, keys: keys, source: source, receivedAt: c.env.Now()})
		c.advanceSync()
	})
}

// writePage stores the entries of page, off the loop.
func (c *Client) writePage(page CheckedPage) {
	s := c.current
	c.checkpointer.env.Go(func() { c.checkpointer.state.applyPage(page.RangePage, page.height) }, func() {
		s.writeCount, s.PageCount, s.EntryCount, s.storedAt = s.writeCount-1, s.PageCount+1, s.EntryCount+len(page.Entries), c.env.Now()
		s.record.CompleteHeight = max(s.record.CompleteHeight, page.height)
		s.addMissing(page.Remainder)
		c.checkpointer.replayBytes++ // A sweep needs a change, and snapshot pages add no replay.
		c.entryCounter.Add(float64(len(page.Entries)))
		c.advanceSync()
	})
}

// addMissing adds the consecutive ranges of remainder. It joins the first ones, and all of them if
// there are enough ranges to keep every request in use.
func (s *snapshot) addMissing(remainder []state.KeyRange) {
	if len(remainder) == 0 {
		return
	}
	splitCount := max(0, min(len(remainder)-1, maxRangeSplits, maxActivePages-len(s.missing)-s.countActive()-1))
	kept := remainder[len(remainder)-1-splitCount:]
	kept[0].Start = remainder[0].Start
	s.missing = append(s.missing, kept...)
}
