package replica

import (
	"errors"

	"github.com/remint/remint/internal/ledger/blockstore"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
)

const (
	// maxStreams bounds the leases, each of which costs about 10 MB/s at 25,000 tx/s.
	maxStreams = 12
	// partBytesPerSecond is about what one connection carries.
	partBytesPerSecond = 48 << 20
	// maxPendingReads bounds the requests of one executor that are being read from disk.
	maxPendingReads = 2 * maxSourceRequests
)

// server gives an executor's blocks to gateways and to other executors.
type server struct {
	env   node.Env
	store *blockstore.Store
	// getUnsealed returns the executor's own result at a height that is not archived yet, or nil.
	getUnsealed  func(height uint64) *protocol.ExecutedBlock
	limiter      *Limiter
	leases       *node.Leases[struct{}]
	pendingReads *requestQuota
}

func newServer(env node.Env, store *blockstore.Store, getUnsealed func(uint64) *protocol.ExecutedBlock) *server {
	s := &server{env: env, store: store, getUnsealed: getUnsealed, limiter: NewLimiter(env, partBytesPerSecond)}
	s.pendingReads = newRequestQuota(env, maxPendingReads)
	s.leases = node.NewLeases[struct{}](env, streamLease, maxStreams)
	node.Handle(env, s.handleStreamRequest, peer.Gateway)
	node.Handle(env, s.handlePartRequest, peer.Gateway, peer.Executor)
	node.Handle(env, s.handleSealRequest, peer.Gateway, peer.Executor)
	return s
}

func (s *server) handleStreamRequest(sender peer.ID, request *StreamRequest) {
	if request.Cancel {
		s.leases.CancelLease(sender)
	} else {
		s.leases.RenewLease(sender, struct{}{})
	}
}

// pushBlock sends executed to the gateways that hold a lease.
func (s *server) pushBlock(executed *protocol.ExecutedBlock) {
	gateways := s.leases.ListHolders(nil)
	if len(gateways) == 0 {
		return
	}
	s.env.Go(func() {
		for partIndex := range countParts(len(executed.Effects)) {
			s.env.Send(makePart(executed, partIndex), gateways...)
		}
	}, nil)
}

func (s *server) handlePartRequest(sender peer.ID, request *PartRequest) {
	if !s.pendingReads.hasCapacity(sender) || !s.limiter.AdmitRequest(sender) {
		s.sendRefusal(sender, request)
		return
	}
	closeRequest := s.pendingReads.openRequest(sender)
	unsealed, byteCount := s.getUnsealed(request.Height), 0
	s.env.Go(func() {
		part, err := s.readPart(request, unsealed)
		switch {
		case err == nil:
			byteCount = part.countBytes()
			s.env.Send(part, sender)
		case errors.Is(err, ErrNotFound), errors.Is(err, ErrNotRetained):
			s.sendRefusal(sender, request)
		default:
			s.env.Fail(err)
		}
	}, func() {
		closeRequest()
		s.limiter.ChargeReply(sender, byteCount)
	})
}

func (s *server) sendRefusal(sender peer.ID, request *PartRequest) {
	s.env.Send(&PartRefusal{Request: *request, FirstHeight: s.store.GetFirstHeight()}, sender)
}

// readPart prefers unsealed, because the requester may have seen the seal before this executor.
func (s *server) readPart(request *PartRequest, unsealed *protocol.ExecutedBlock) (*BlockPart, error) {
	if unsealed != nil && request.matchesResult(&unsealed.Result) {
		return makePart(unsealed, request.PartIndex), nil
	}
	return readPart(s.store, request)
}
