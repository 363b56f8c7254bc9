package timestamp

import (
	"slices"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/wire"
)

const (
	// maxRelayedChallenges bounds one request to an upstream.
	maxRelayedChallenges = 1024
	// maxPartyChallenges is the share of the followers of one address in the MaxBatchChallenges of all followers (I14).
	maxPartyChallenges = MaxBatchChallenges / 4
)

// relayRequest asks an upstream for the proofs of Challenges.
type relayRequest struct {
	ID         uint64
	Challenges []protocol.Hash
}

func (*relayRequest) Spec() wire.MessageSpec {
	return wire.MessageSpec{Type: 179, MaxBytes: 16 + maxRelayedChallenges*len(protocol.Hash{})}
}

func (m *relayRequest) Code(c *wire.Codec) {
	wire.Uint(c, &m.ID)
	wire.List(c, &m.Challenges, maxRelayedChallenges)
}

// relayReply has a proof for each challenge of the request with ID, or none after a failure.
type relayReply struct {
	ID     uint64
	Proofs []protocol.TimeProof
}

func (*relayReply) Spec() wire.MessageSpec {
	return wire.MessageSpec{Type: 180, Bulk: true, MaxBytes: maxRelayedChallenges << 10}
}

func (m *relayReply) Code(c *wire.Codec) {
	wire.Uint(c, &m.ID)
	wire.List(c, &m.Proofs, maxRelayedChallenges)
}

// relayedBatch is a request that waits for the reply of upstream.
type relayedBatch struct {
	id         uint64
	upstream   peer.ID
	challenges []challenge
	isChecking bool
}

// sendRelayed passes the waiting challenges to an upstream, one request at a time. Those that get no valid proof within
// protocol.TimeTolerance go to the consensus nodes, which also ends a cycle of upstreams.
func (p *Prover) sendRelayed() {
	if p.relayed != nil || len(p.unrelayed) == 0 {
		return
	}
	upstreams, count := p.listUpstreams(), min(len(p.unrelayed), maxRelayedChallenges)
	b := &relayedBatch{id: p.env.Random().Uint64(), challenges: slices.Clone(p.unrelayed[:count])}
	p.relayed, p.unrelayed = b, slices.Delete(p.unrelayed, 0, count)
	if len(upstreams) == 0 {
		p.finishRelayed(b, nil)
		return
	}
	b.upstream = upstreams[p.env.Random().IntN(len(upstreams))]
	request := &relayRequest{ID: b.id}
	for _, open := range b.challenges {
		request.Challenges = append(request.Challenges, open.value)
	}
	p.env.Send(request, b.upstream)
	p.env.After(protocol.TimeTolerance, func() { p.finishRelayed(b, nil) })
}

// finishRelayed delivers proofs. Without them, all waiting challenges go to the consensus nodes, so that none waits for a second timeout.
func (p *Prover) finishRelayed(b *relayedBatch, proofs []protocol.TimeProof) {
	if p.relayed != b {
		return
	}
	if p.relayed = nil; proofs == nil {
		p.next, p.unrelayed = slices.Concat(p.next, b.challenges, p.unrelayed), nil
		p.sendBatch()
		return
	}
	for index, open := range b.challenges {
		open.callback(proofs[index], nil)
	}
	p.sendRelayed()
}

func (p *Prover) handleRelayReply(sender peer.ID, reply *relayReply) {
	b := p.relayed
	if b == nil || b.isChecking || reply.ID != b.id || sender != b.upstream {
		return
	}
	b.isChecking = true
	var proofs []protocol.TimeProof
	p.env.Go(func() {
		if verifyProofs(p.committee, b.challenges, reply.Proofs) {
			proofs = reply.Proofs
		}
	}, func() { p.finishRelayed(b, proofs) })
}

// verifyProofs costs one pairing for each run of proofs with one signature.
func verifyProofs(committee *protocol.Committee, challenges []challenge, proofs []protocol.TimeProof) bool {
	if len(proofs) != len(challenges) {
		return false
	}
	for index := range proofs {
		proof, value := &proofs[index], challenges[index].value
		isSigned := index > 0 && proof.Request == proofs[index-1].Request && proof.Signature == proofs[index-1].Signature
		if proof.CheckPath(value) != nil || !isSigned && committee.Signatures().VerifyTimeProof(value, proof) != nil {
			return false
		}
	}
	return true
}

// handleRelayRequest proves the challenges of a follower along with those of the gateway's clients.
func (p *Prover) handleRelayRequest(sender peer.ID, request *relayRequest) {
	env, counts, party, count := p.env, p.followerCounts, node.GetParty(p.env, sender), len(request.Challenges)
	if count == 0 || counts[party]+count > maxPartyChallenges || p.followerTotal+count > MaxBatchChallenges {
		env.Send(&relayReply{ID: request.ID}, sender)
		return
	}
	counts[party], p.followerTotal = counts[party]+count, p.followerTotal+count
	proofs, openCount, hasFailed := make([]protocol.TimeProof, count), count, false
	for index, value := range request.Challenges {
		p.addChallenge(challenge{value: value, isOfFollower: true, callback: func(proof protocol.TimeProof, err error) {
			proofs[index], hasFailed = proof, hasFailed || err != nil
			if openCount--; openCount > 0 {
				return
			}
			if counts[party], p.followerTotal = counts[party]-count, p.followerTotal-count; counts[party] == 0 {
				delete(counts, party)
			}
			if hasFailed {
				proofs = nil
			}
			env.Send(&relayReply{ID: request.ID, Proofs: proofs}, sender)
		}})
	}
	p.sendRelayed()
	p.sendBatch()
}
