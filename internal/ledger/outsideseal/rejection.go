package outsideseal

import (
	"fmt"
	"slices"

	"github.com/remint/remint/internal/crypto/eddsa"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/wire"
)

const (
	rejectionVersion = 1
	// MaxRejectedResults bounds Rejection.ResultIDs.
	MaxRejectedResults = 64
)

// Rejection is the statement of a consensus node's operator that the network should resume despite outside evidence.
type Rejection struct {
	// TimeMs is the time of signing.
	TimeMs uint64
	// ResultIDs holds the results whose seals are rejected.
	ResultIDs []protocol.Hash
	// RejectsAll rejects every seal up to TimeMs. A process that started by then also ignores later ones, which a running clone
	// produces without end. Any later start may follow a restore, and so heeds them again.
	RejectsAll bool
	// SkipsArchives lets a process that started by TimeMs resume without the archives that executors cannot read.
	SkipsArchives bool
	// Signature is by the node key.
	Signature eddsa.Signature
}

// Code implements wire.Coder.
func (r *Rejection) Code(c *wire.Codec) {
	r.codeContent(c)
	r.Signature.Code(c)
}

func (r *Rejection) codeContent(c *wire.Codec) {
	c.Version("seal rejection", rejectionVersion)
	wire.Uint(c, &r.TimeMs)
	wire.List(c, &r.ResultIDs, MaxRejectedResults)
	c.Bool(&r.RejectsAll)
	c.Bool(&r.SkipsArchives)
}

// makeStatement is the same in every epoch, because a restored node passes through several.
func (r *Rejection) makeStatement(committee *protocol.Committee) []byte {
	subject := protocol.HashValue(protocol.DomainSealRejection, wire.Func(r.codeContent))
	return committee.FindByEpoch(0).Statements().Encode(protocol.DomainSealRejection, subject)
}

// Sign sets r.Signature for the chain of committee.
func (r *Rejection) Sign(committee *protocol.Committee, nodeKey *eddsa.PrivateKey) {
	r.Signature = nodeKey.Sign(r.makeStatement(committee))
}

func (r *Rejection) verifySignature(committee *protocol.Committee, nodeKey eddsa.PublicKey) error {
	if !eddsa.Verify(nodeKey, r.makeStatement(committee), r.Signature) {
		return fmt.Errorf("the seal rejection is not signed by node key %s for genesis %s", nodeKey, committee.GenesisHash)
	}
	return nil
}

// rejectsSeal reports whether r applies to header in a process that started at startTimeMs.
func (r *Rejection) rejectsSeal(header *protocol.ResultHeader, startTimeMs uint64) bool {
	return r.RejectsAll && min(header.TimeMs, startTimeMs) <= r.TimeMs || slices.Contains(r.ResultIDs, header.ComputeID())
}
