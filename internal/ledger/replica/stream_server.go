package replica

import (
	"slices"

	"github.com/remint/remint/internal/ledger/fetch"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
)

const (
	// maxStreams bounds a node's leases, each of which costs about 10 MB/s at 25,000 tx/s.
	maxStreams = 12
	// A new lease begins with the recent parts of the last maxReplayHeights heights, of at most maxReplayBytes.
	maxReplayHeights = 32
	maxReplayBytes   = 16 << 20
)

// streamServer pushes parts to the gateways that hold a lease.
type streamServer struct {
	env    node.Env
	leases *node.Leases[struct{}]
	// recentParts holds the latest pushes, oldest first, which have recentByteCount bytes.
	recentParts     []*BlockPart
	recentByteCount int
	replayLimiter   *fetch.Limiter
}

func newStreamServer(env node.Env) *streamServer {
	s := &streamServer{
		env: env, leases: node.NewLeases[struct{}](env, streamLease, maxStreams),
		replayLimiter: fetch.NewLimiterWithBurst(env, maxReplayBytes/4, maxReplayBytes),
	}
	node.Handle(env, s.handleRequest, peer.Gateway)
	return s
}

func (s *streamServer) handleRequest(sender peer.ID, request *StreamRequest) {
	if request.FromHeight == 0 {
		s.leases.CancelLease(sender)
		return
	}
	isNew := !slices.Contains(s.leases.ListHolders(nil), sender)
	if !s.leases.RenewLease(sender, struct{}{}) || !isNew || !s.replayLimiter.AdmitRequest(sender) {
		return
	}
	parts := slices.DeleteFunc(slices.Clone(s.recentParts), func(part *BlockPart) bool { return part.Result.Header.Height < request.FromHeight })
	for _, part := range parts {
		s.replayLimiter.ChargeReply(sender, part.countBytes())
	}
	s.sendParts(parts, []peer.ID{sender})
}

// pushParts sends parts, which must not change afterwards, to the holders of leases.
func (s *streamServer) pushParts(parts ...*BlockPart) {
	for _, part := range parts {
		s.recentParts, s.recentByteCount = append(s.recentParts, part), s.recentByteCount+part.countBytes()
		for len(s.recentParts) > 0 && (s.recentByteCount > maxReplayBytes || s.recentParts[0].Result.Header.Height+maxReplayHeights <= part.Result.Header.Height) {
			s.recentByteCount -= s.recentParts[0].countBytes()
			s.recentParts = slices.Delete(s.recentParts, 0, 1)
		}
	}
	s.sendParts(parts, s.leases.ListHolders(nil))
}

func (s *streamServer) sendParts(parts []*BlockPart, recipients []peer.ID) {
	if len(parts) == 0 || len(recipients) == 0 {
		return
	}
	s.env.Go(func() {
		for _, part := range parts {
			s.env.Send(part, recipients...)
		}
	}, nil)
}
