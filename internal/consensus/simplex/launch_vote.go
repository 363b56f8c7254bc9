package simplex

import (
	"github.com/remint/remint/internal/bls"
	"github.com/remint/remint/internal/consensus/chain"
	"github.com/remint/remint/internal/storage"
	"github.com/remint/remint/internal/wire"
)

// launchBallot is the ballot of a launch vote, which proves that its signer had a rejoin record.
// View 0 is always closed, so the vote has no effect on ordering.
var launchBallot = Ballot{Kind: Nullify}

// launchRecord is the stored launch vote of a peer.
type launchRecord struct {
	voter     int
	signature bls.Signature
}

func (r *launchRecord) Code(c *wire.Codec) {
	wire.Uint(c, &r.voter)
	r.signature.Code(c)
}

// signLaunchBallot returns nil if the node has no rejoin record.
func (e *Engine) signLaunchBallot() *bls.Signature {
	if e.record == nil {
		return nil
	}
	signature := e.VoteKey.Sign(launchBallot.MakeStatement(e.Committee))
	return &signature
}

// persistLaunchVote calls durable once a launch vote of voter is synced, or at once if signature is
// nil. Only voter relies on signature, and verifies it when a rejoin reply returns it.
func (e *Engine) persistLaunchVote(voter int, signature *bls.Signature, durable func()) {
	if signature == nil || e.peers[voter].launchSignature != nil {
		durable()
		return
	}
	record := &launchRecord{voter, *signature}
	var batch storage.Batch
	batch.Set(storage.MakeKey(launchTable, uint64(voter)), chain.EncodeRecord(record))
	e.env.Persist(e.Store, &batch, func() {
		e.indexLaunchRecord(record)
		durable()
	})
}

func (e *Engine) indexLaunchRecord(record *launchRecord) {
	e.peers[record.voter].launchSignature = &record.signature
}
