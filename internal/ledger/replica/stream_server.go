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
	s.env.Go(func() { s.sendParts(parts, []peer.ID{sender}) }, nil)
}

// addParts keeps parts, which must not change afterwards, for new leases. It returns the holders of the present ones.
func (s *streamServer) addParts(parts ...*BlockPart) []peer.ID {
	for _, part := range parts {
		s.recentParts, s.recentByteCount = append(s.recentParts, part), s.recentByteCount+part.countBytes()
		for len(s.recentParts) > 0 && (s.recentByteCount > maxReplayBytes || s.recentParts[0].Result.Header.Height+maxReplayHeights <= part.Result.Header.Height) {
			s.recentByteCount -= s.recentParts[0].countBytes()
			s.recentParts = slices.Delete(s.recentParts, 0, 1)
		}
	}
	return s.leases.ListHolders(nil)
}

// sendParts may run off the loop.
func (s *streamServer) sendParts(parts []*BlockPart, recipients []peer.ID) {
	for index := 0; index < len(parts) && len(recipients) > 0; index++ {
		s.env.Send(parts[index], recipients...)
	}
}

// findPart returns the recent part with name, or nil.
func (s *streamServer) findPart(name *PartName) *BlockPart {
	for _, part := range s.recentParts {
		if part.Result.Header.Height == name.Height && part.PartIndex == name.PartIndex && name.matchesResult(&part.Result) {
			return part
		}
	}
	return nil
}
