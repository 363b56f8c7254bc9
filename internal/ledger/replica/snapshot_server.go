package replica

import (
	"slices"
	"time"

	"github.com/remint/remint/internal/ledger/fetch"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/wire"
)

const (
	// pageBytesPerSecond is about 100 pages per second for each peer.
	pageBytesPerSecond = 12 << 20
	// maxOpenPages bounds the unanswered requests of one member.
	maxOpenPages = 48
	// pageSealTimeout is the time within which a page is usually answered. A later answer is sent too.
	pageSealTimeout = 3 * time.Second
	// overduePageDelay is the time after which a page is proven against the sealed state instead.
	overduePageDelay = time.Second
	// maxOverduePages bounds the pages that one reversal of the unsealed writes proves.
	maxOverduePages = 64
)

// openPage is an unanswered request. proof and root are set once the trie has been read.
type openPage struct {
	keys  state.KeyRange
	proof []byte
	root  protocol.Hash
	// isOverdue is true if the page no longer waits for the seal of root.
	isOverdue     bool
	cancelTimeout func()
	done          func(fetch.Result)
}

// snapshotServer proves pages of an executor's state. The trie includes unsealed writes, so a proof
// waits until a result with its root is sealed. One page is read at a time, which bounds the delay
// of an execution to one read.
//
// That seal may be late, or may need the requester's own signature. Overdue pages are therefore proven with the
// unsealed writes reversed, which during a halt is done only once. That excludes execution, so a pause follows.
type snapshotServer struct {
	env   node.Env
	state *State
	// pages is in order of arrival.
	pages     []*openPage
	isReading bool
	// revertedSeal is the seal of the last reversal. While it is the latest, pages are overdue at once.
	revertedSeal *protocol.Seal
}

func newSnapshotServer(env node.Env, server *fetch.Server, source *State) *snapshotServer {
	s := &snapshotServer{env: env, state: source}
	quota := fetch.Quota{Limiter: fetch.NewLimiter(env, pageBytesPerSecond), MaxLoads: maxOpenPages}
	fetch.Serve(server, fetch.Page, quota, s.loadPage, peer.Executor, peer.Gateway)
	return s
}

func (s *snapshotServer) loadPage(name *PageName, done func(fetch.Result)) {
	if s.state.seal.Load().Header.Height < name.MinHeight || !s.state.isComplete() {
		done(fetch.Result{IsBusy: true})
		return
	}
	page := &openPage{keys: name.Keys, done: done}
	page.isOverdue = s.revertedSeal == s.state.seal.Load()
	page.cancelTimeout = s.env.After(overduePageDelay, func() {
		page.isOverdue = true
		s.readNext()
	})
	s.pages = append(s.pages, page)
	s.readNext()
}

func (s *snapshotServer) readNext() {
	if s.isReading {
		return
	}
	if overdue := slices.DeleteFunc(slices.Clone(s.pages), func(page *openPage) bool { return !page.isOverdue }); len(overdue) > 0 {
		s.readOverdue(overdue[:min(len(overdue), maxOverduePages)])
		return
	}
	index := slices.IndexFunc(s.pages, func(page *openPage) bool { return page.proof == nil })
	if index < 0 {
		return
	}
	s.isReading = true
	page := s.pages[index]
	var proof []byte
	var root protocol.Hash
	s.env.Go(func() { proof, root = s.state.proveRange(page.keys) }, func() {
		s.isReading, page.proof, page.root = false, proof, root
		s.sendSealedPages(*s.state.seal.Load())
		s.readNext()
	})
}

// readOverdue answers pages from the sealed state.
func (s *snapshotServer) readOverdue(pages []*openPage) {
	s.isReading = true
	ranges, startedAt := make([]state.KeyRange, len(pages)), s.env.Now()
	for index, page := range pages {
		ranges[index] = page.keys
	}
	var proofs [][]byte
	var seal *protocol.Seal
	s.env.Go(func() { proofs, seal = s.state.proveSealedRanges(ranges) }, func() {
		s.revertedSeal = seal
		for index, page := range pages {
			if !slices.Contains(s.pages, page) {
				continue
			}
			page.proof = proofs[index]
			s.closePage(page, seal)
		}
		s.env.After(min(s.env.Now().Sub(startedAt), pageSealTimeout), func() {
			s.isReading = false
			s.readNext()
		})
	})
}

// sendSealedPages answers the requests whose proof has the state root of seal.
func (s *snapshotServer) sendSealedPages(seal protocol.Seal) {
	for _, page := range slices.Clone(s.pages) {
		if page.proof != nil && page.root == seal.Header.StateRoot {
			s.closePage(page, &seal)
		}
	}
}

// closePage sends the proof of page with seal, or a refusal if seal is nil.
func (s *snapshotServer) closePage(page *openPage, seal *protocol.Seal) {
	page.cancelTimeout()
	s.pages = slices.DeleteFunc(s.pages, func(other *openPage) bool { return other == page })
	if seal == nil {
		page.done(fetch.Result{IsBusy: true})
	} else {
		page.done(fetch.Result{Data: wire.Encode(&statePage{seal: *seal, proof: page.proof})})
	}
}
