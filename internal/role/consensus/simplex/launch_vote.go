package simplex

import (
	"github.com/remint/remint/internal/crypto/bls"
	"github.com/remint/remint/internal/role/consensus/chain"
	"github.com/remint/remint/internal/runtime/storage"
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
func (j *rejoiner) signLaunchBallot() *bls.Signature {
	if j.record == nil {
		return nil
	}
	signature := j.VoteKey.Sign(launchBallot.MakeStatement(j.Committee))
	return &signature
}

// persistLaunchVote calls durable once a launch vote of voter is synced, or at once if signature is
// nil. Only voter relies on signature, and verifies it when a rejoin reply returns it.
func (p *peerTable) persistLaunchVote(voter int, signature *bls.Signature, durable func()) {
	if signature == nil || p.states[voter].launchSignature != nil {
		durable()
		return
	}
	record := &launchRecord{voter, *signature}
	var batch storage.Batch
	batch.Set(storage.MakeKey(launchTable, uint64(voter)), chain.EncodeRecord(record))
	p.env.Persist(p.Store, &batch, func() {
		p.indexLaunchRecord(record)
		durable()
	})
}

func (p *peerTable) indexLaunchRecord(record *launchRecord) {
	p.states[record.voter].launchSignature = &record.signature
}
