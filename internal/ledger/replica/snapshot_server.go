package replica

import (
	"slices"
	"time"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
)

const (
	// pageBytesPerSecond is about 100 pages per second for each peer.
	pageBytesPerSecond = 12 << 20
	// pageSealTimeout is the time for which a request may wait for its proof and its seal.
	pageSealTimeout = 3 * time.Second
)

// openPage is an unanswered PageRequest. proof and root are set once the trie has been read.
type openPage struct {
	sender        peer.ID
	request       *PageRequest
	proof         []byte
	root          protocol.Hash
	cancelTimeout func()
	closeRequest  func()
}

// snapshotServer proves pages of an executor's state. The trie includes unsealed writes, so a proof
// waits until a result with its root is sealed. One page is read at a time, which bounds the delay
// of an execution to one read.
type snapshotServer struct {
	env     node.Env
	state   *State
	limiter *Limiter
	quota   *requestQuota
	// pages is in order of arrival.
	pages     []*openPage
	isReading bool
}

func newSnapshotServer(env node.Env, source *State) *snapshotServer {
	s := &snapshotServer{env: env, state: source, limiter: NewLimiter(env, pageBytesPerSecond), quota: newRequestQuota(env, maxSourcePageRequests)}
	node.Handle(env, s.handleRequest, peer.Executor, peer.Gateway)
	return s
}

func (s *snapshotServer) handleRequest(sender peer.ID, request *PageRequest) {
	if s.state.seal.Load().Header.Height < request.MinHeight || !s.state.isComplete() ||
		!s.quota.hasCapacity(sender) || !s.limiter.AdmitRequest(sender) {
		s.env.Send(&StatePage{Keys: request.Keys}, sender)
		return
	}
	page := &openPage{sender: sender, request: request, closeRequest: s.quota.openRequest(sender)}
	page.cancelTimeout = s.env.After(pageSealTimeout, func() { s.closePage(page, nil) })
	s.pages = append(s.pages, page)
	s.readNext()
}

func (s *snapshotServer) readNext() {
	index := slices.IndexFunc(s.pages, func(page *openPage) bool { return page.proof == nil })
	if s.isReading || index < 0 {
		return
	}
	s.isReading = true
	page := s.pages[index]
	var proof []byte
	var root protocol.Hash
	s.env.Go(func() { proof, root = s.state.proveRange(page.request.Keys) }, func() {
		s.isReading, page.proof, page.root = false, proof, root
		s.limiter.ChargeReply(page.sender, len(proof))
		s.sendSealedPages(*s.state.seal.Load())
		s.readNext()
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
	page.closeRequest()
	s.pages = slices.DeleteFunc(s.pages, func(other *openPage) bool { return other == page })
	reply := &StatePage{Keys: page.request.Keys, Seal: seal, Proof: page.proof}
	s.env.Go(func() { s.env.Send(reply, page.sender) }, nil)
}
