package simplex

import (
	"slices"
	"time"

	"github.com/remint/remint/internal/crypto/bls"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/role/consensus/chain"
	"github.com/remint/remint/internal/runtime/storage"
	"github.com/remint/remint/internal/wire/bitmap"
)

const (
	// rejoinRetryDelay is the first interval between rejoin requests.
	rejoinRetryDelay = 200 * time.Millisecond
	// launchTimeout is how long a quorum waits for the other nodes of a new network. A node that
	// first starts after the first certificate cannot tell that from a lost disk, and must abstain.
	launchTimeout = 3 * time.Second
)

// rejoinStep is what a rejoin waits for.
type rejoinStep uint8

const (
	awaitingReplies rejoinStep = iota
	// awaitingEpochCheck also waits for the answer of CheckEpochUnsealed.
	awaitingEpochCheck
	// awaitingLaunch also waits, for launchTimeout, for all nodes of a new network.
	awaitingLaunch
	rejoinFinished
)

// rejoiner finds out which votes the node may have forgotten, and answers the rejoins of others.
type rejoiner struct {
	*localNode
	views *viewTable
	peers *peerTable
	// onFinished is called once, when the node may vote.
	onFinished func(finalized, highest *Certificate)

	step rejoinStep
	// record is nil while the disk is empty or old.
	record *rejoinRecord
	nonce  uint64
	retry  retrier
	// isVerifying is indexed by node, and is true while its reply is verified.
	isVerifying []bool
	// informed is the part of responders that keeps a history.
	responders, informed bitmap.Bitmap
	// highest and finalized are the highest verified certificate and finalization.
	highest, finalized *Certificate
	revealedVote       bool
}

func (j *rejoiner) startRejoin() {
	j.nonce, j.highest, j.finalized = j.env.Random().Uint64(), j.getHighestCertificate(), j.views.finalized
	j.sendRequests()
	if j.record == nil && j.CheckEpochUnsealed != nil {
		j.step = awaitingEpochCheck
		j.CheckEpochUnsealed(func(isUnsealed bool) {
			// A seal has the same effect as a vote: the node may have signed before.
			j.revealedVote = j.revealedVote || !isUnsealed
			j.endStep(awaitingEpochCheck)
		})
	}
	// A network of one node needs no reply.
	j.env.After(0, j.finishIfDecided)
}

// endStep ends the wait of step, unless the rejoin has finished without it.
func (j *rejoiner) endStep(step rejoinStep) {
	if j.step == step {
		j.step = awaitingReplies
		j.finishIfDecided()
	}
}

// sendRequests asks each node repeatedly, until it gives an informed reply.
func (j *rejoiner) sendRequests() {
	j.retry.update(j.env, j.nonce, 0, rejoinRetryDelay, func() {
		recipients := slices.DeleteFunc(slices.Clone(j.others), func(id peer.ID) bool { return j.informed.Has(id.Index) })
		j.env.Send(&rejoinRequest{Nonce: j.nonce, LaunchSignature: j.signLaunchBallot()}, recipients...)
	})
}

func (j *rejoiner) getHighestCertificate() *Certificate {
	highest := j.views.notarized
	if j.record != nil && j.record.floor != nil && j.record.floor.View > highest.View {
		highest = j.record.floor
	}
	for view, r := range j.views.rounds {
		if view > highest.View && r.certificates[Nullify] != nil {
			highest = r.certificates[Nullify]
		}
	}
	return highest
}

// handleRequest answers also during this node's own rejoin, so that all can restart at once.
func (j *rejoiner) handleRequest(sender peer.ID, request *rejoinRequest) {
	if j.peers.allowRequest(sender) {
		j.peers.persistLaunchVote(sender.Index, request.LaunchSignature, func() { j.sendReply(sender, request.Nonce) })
	}
}

func (j *rejoiner) sendReply(requester peer.ID, nonce uint64) {
	reply := &rejoinReply{Nonce: nonce, Informed: j.record != nil}
	for _, certificate := range slices.Compact([]*Certificate{j.views.finalized, j.getHighestCertificate()}) {
		if certificate.View > 0 {
			reply.Certificates = append(reply.Certificates, *certificate)
		}
	}
	for _, vote := range j.peers.states[requester.Index].latestVotes {
		if vote.View > 0 {
			reply.Votes = append(reply.Votes, vote)
		}
	}
	if signature := j.peers.states[requester.Index].launchSignature; signature != nil {
		reply.Votes = append(reply.Votes, Vote{launchBallot, *signature})
	}
	j.env.Send(reply, requester)
}

func (j *rejoiner) handleReply(sender peer.ID, reply *rejoinReply) {
	if j.step == rejoinFinished || reply.Nonce != j.nonce || j.informed.Has(sender.Index) || j.isVerifying[sender.Index] {
		return
	}
	// Only what could change the outcome costs a pairing.
	votes := slices.DeleteFunc(reply.Votes, func(vote Vote) bool { return j.revealedVote || !j.isMissingVote(vote.Ballot) })
	certificates := slices.DeleteFunc(reply.Certificates, func(c Certificate) bool {
		isHigher := c.View > j.highest.View || c.Kind == Finalize && c.View > j.finalized.View
		return !isHigher && (j.revealedVote || !j.revealsMissingVote(&c))
	})
	j.isVerifying[sender.Index] = true
	var valid bool
	j.env.Go(func() { valid = j.verifyReply(votes, certificates) }, func() {
		j.isVerifying[sender.Index] = false
		if !valid || j.step == rejoinFinished || reply.Nonce != j.nonce {
			return
		}
		j.responders.Set(sender.Index)
		if reply.Informed {
			j.informed.Set(sender.Index)
		}
		j.applyReply(votes, certificates)
		j.finishIfDecided()
	})
}

// isMissingVote reports whether the disk lacks a record of ballot, should the node have signed it.
func (j *rejoiner) isMissingVote(ballot Ballot) bool {
	if ballot == launchBallot {
		return j.record == nil
	}
	if ballot.View <= j.views.finalized.View || j.record.mayHaveForgotten(ballot.Kind, ballot.View) {
		return false
	}
	r := j.views.rounds[ballot.View]
	return r == nil || r.cast[ballot.Kind] == nil || *r.cast[ballot.Kind] != ballot
}

func (j *rejoiner) revealsMissingVote(certificate *Certificate) bool {
	return certificate.Quorum.Signers.Has(j.self) && j.isMissingVote(certificate.Ballot)
}

// verifyReply runs off the loop.
func (j *rejoiner) verifyReply(votes []Vote, certificates []Certificate) bool {
	for _, vote := range votes {
		if !bls.Verify(j.Committee.ConsensusKeys[j.self], vote.MakeStatement(j.Committee), vote.Signature) {
			return false
		}
	}
	return !slices.ContainsFunc(certificates, func(c Certificate) bool { return !c.verify(j.Committee) })
}

func (j *rejoiner) applyReply(missingVotes []Vote, certificates []Certificate) {
	j.revealedVote = j.revealedVote || len(missingVotes) > 0
	for _, certificate := range certificates {
		j.revealedVote = j.revealedVote || j.revealsMissingVote(&certificate)
		if certificate.View > j.highest.View {
			j.highest = &certificate
		}
		if certificate.Kind == Finalize && certificate.View > j.finalized.View {
			j.finalized = &certificate
		}
	}
	if j.revealedVote && j.record != nil {
		j.env.Logger().Warn("the disk lacks a vote of this node, so it is treated as empty", "finalized_view", j.views.finalized.View)
		j.record = nil
		var batch storage.Batch
		MarkDiskLost(&batch)
		j.env.Persist(j.Store, &batch, nil)
	}
}

func (j *rejoiner) finishIfDecided() {
	quorum := j.Committee.GetQuorum()
	switch {
	case j.step == rejoinFinished:
	case j.record != nil:
		isDelayed := j.step == awaitingLaunch && j.highest.View == 0 && j.informed.Count() < len(j.others)
		if j.informed.Count()+1 >= quorum && !isDelayed {
			j.finishRejoin(j.record)
		}
	case j.mayBeNewNetwork():
		if j.responders.Count()+1 >= quorum && j.step != awaitingEpochCheck {
			j.awaitLaunch()
		}
	case j.informed.Count() >= j.getIntactCount():
		j.finishRejoin(&rejoinRecord{floor: j.highest})
	}
}

// mayBeNewNetwork reports whether a node that rejoins with an empty disk has seen no sign of a history.
func (j *rejoiner) mayBeNewNetwork() bool {
	return !j.revealedVote && j.highest.View == 0 && j.IntactNodeCount == 0
}

// awaitLaunch makes the node informed with an empty history, and delays its first vote.
func (j *rejoiner) awaitLaunch() {
	// Earlier replies do not acknowledge the launch vote, so the requests start again.
	j.retry.clear()
	j.nonce, j.informed, j.step = j.env.Random().Uint64(), nil, awaitingLaunch
	j.persistRecord(&rejoinRecord{}, func() {
		j.env.After(launchTimeout, func() { j.endStep(awaitingLaunch) })
		j.sendRequests()
		j.finishIfDecided()
	})
}

// persistRecord syncs record at once: a power loss that dropped it would count as a lost disk.
func (j *rejoiner) persistRecord(record *rejoinRecord, durable func()) {
	j.record = record
	var batch storage.Batch
	batch.Set([]byte{rejoinTable}, chain.EncodeRecord(record))
	j.env.Persist(j.Store, &batch, durable)
}

// finishRejoin stores record ahead of everything that a catch-up or a vote will write.
func (j *rejoiner) finishRejoin(record *rejoinRecord) {
	j.retry.clear()
	j.step = rejoinFinished
	j.persistRecord(record, nil)
	j.onFinished(j.finalized, j.highest)
}
