package replica

import (
	"cmp"
	"errors"

	"github.com/remint/remint/internal/ledger/segments"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/wire"
)

const (
	// oldSealsPerSecond bounds the lookups of one gateway. Each may read a block from the external archive.
	oldSealsPerSecond = 8
	maxSealBytes      = 4 << 10
)

// OldSealRequest asks an executor for the seal of a height that the gateway has pruned.
type OldSealRequest struct {
	Height uint64
}

// Spec implements node.Message.
func (*OldSealRequest) Spec() wire.MessageSpec { return wire.MessageSpec{Type: 184, MaxBytes: 16} }

// Code implements wire.Coder.
func (m *OldSealRequest) Code(c *wire.Codec) { wire.Uint(c, &m.Height) }

// OldSealReply answers an OldSealRequest.
type OldSealReply struct {
	Height uint64
	// IsBusy reports that the executor may have the seal: the gateway is over its quota, or the read failed.
	IsBusy bool
	// Seal is the encoded protocol.Seal. It is empty if the executor lacks it, or with IsBusy.
	Seal []byte
}

// Spec implements node.Message.
func (*OldSealReply) Spec() wire.MessageSpec {
	return wire.MessageSpec{Type: 185, MaxBytes: maxSealBytes + 16}
}

// Code implements wire.Coder.
func (m *OldSealReply) Code(c *wire.Codec) {
	wire.Uint(c, &m.Height)
	c.Bool(&m.IsBusy)
	c.Bytes(&m.Seal, maxSealBytes)
}

// oldSealServer answers each OldSealRequest from the disk or the external archive. It has its own quota, so
// that a slow archive delays no part.
type oldSealServer struct {
	core         *core
	limiter      *Limiter
	pendingReads *requestQuota
}

func startOldSealServer(c *core) {
	s := &oldSealServer{
		core:         c,
		limiter:      NewLimiter(c.env, oldSealsPerSecond*requestCostBytes),
		pendingReads: newRequestQuota(c.env, 1),
	}
	node.Handle(c.env, s.handleRequest, peer.Gateway)
}

func (s *oldSealServer) handleRequest(sender peer.ID, request *OldSealRequest) {
	env, reply := s.core.env, &OldSealReply{Height: request.Height}
	if !s.pendingReads.hasCapacity(sender) || !s.limiter.AdmitRequest(sender) {
		reply.IsBusy = true
		env.Send(reply, sender)
		return
	}
	closeRequest := s.pendingReads.openRequest(sender)
	cmp.Or(s.core.config.History.WorkEnv, env).Go(func() {
		head, err := s.core.GetHead(request.Height)
		if err == nil {
			reply.Seal = wire.Encode(new(head.Record.GetSeal()))
		} else {
			reply.IsBusy = !errors.Is(err, ErrNotRetained) && !errors.Is(err, ErrNotFound) && !errors.Is(err, segments.ErrDamaged)
		}
	}, func() {
		closeRequest()
		env.Send(reply, sender)
	})
}
