package statesync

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
	// MaxOpenPages bounds the unanswered requests of one member.
	MaxOpenPages = 48
	// PageSealTimeout is the time within which a page is usually answered. A later answer is sent too.
	PageSealTimeout = 3 * time.Second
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

// Server proves pages of an executor's state. The trie includes unsealed writes, so a proof
// waits until a result with its root is sealed. One page is read at a time, which bounds the delay
// of an execution to one read.
//
// That seal may be late, or may need the requester's own signature. Overdue pages are therefore proven with the
// unsealed writes reversed, which during a halt is done only once. That excludes execution, so a pause follows.
type Server struct {
	env   node.Env
	state *State
	// pages is in order of arrival.
	pages     []*openPage
	isReading bool
	// revertedSeal is the seal of the last reversal. While it is the latest, pages are overdue at once.
	revertedSeal *protocol.Seal
}

// NewServer makes server answer requests for the pages of source. The caller passes each new seal to SendSealedPages.
func NewServer(env node.Env, server *fetch.Server, source *State) *Server {
	s := &Server{env: env, state: source}
	quota := fetch.Quota{Limiter: fetch.NewLimiter(env, pageBytesPerSecond), MaxLoads: MaxOpenPages}
	fetch.Serve(server, fetch.Page, quota, s.loadPage, peer.Executor, peer.Gateway)
	return s
}

func (s *Server) loadPage(name *PageName, done func(fetch.Result)) {
	if s.state.seal.Load().Header.Height < name.MinHeight || !s.state.IsComplete() {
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

func (s *Server) readNext() {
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
		s.SendSealedPages(*s.state.seal.Load())
		s.readNext()
	})
}

// readOverdue answers pages from the sealed state.
func (s *Server) readOverdue(pages []*openPage) {
	s.isReading = true
	ranges, startedAt := make([]state.KeyRange, len(pages)), s.env.Now()
	for index, page := range pages {
		ranges[index] = page.keys
	}
	var proofs [][]byte
	var seal *protocol.Seal
	s.env.Go(func() { proofs, seal = s.state.ProveSealedRanges(ranges) }, func() {
		s.revertedSeal = seal
		for index, page := range pages {
			if !slices.Contains(s.pages, page) {
				continue
			}
			page.proof = proofs[index]
			s.closePage(page, seal)
		}
		s.env.After(min(s.env.Now().Sub(startedAt), PageSealTimeout), func() {
			s.isReading = false
			s.readNext()
		})
	})
}

// SendSealedPages answers the requests whose proof has the state root of seal.
func (s *Server) SendSealedPages(seal protocol.Seal) {
	for _, page := range slices.Clone(s.pages) {
		if page.proof != nil && page.root == seal.Header.StateRoot {
			s.closePage(page, &seal)
		}
	}
}

// closePage sends the proof of page with seal, or a refusal if seal is nil.
func (s *Server) closePage(page *openPage, seal *protocol.Seal) {
	page.cancelTimeout()
	s.pages = slices.DeleteFunc(s.pages, func(other *openPage) bool { return other == page })
	if seal == nil {
		page.done(fetch.Result{IsBusy: true})
	} else {
		page.done(fetch.Result{Data: wire.Encode(&Page{Seal: *seal, Proof: page.proof})})
	}
}
