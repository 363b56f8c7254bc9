package simplex

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/remint/remint/internal/crypto/bls"
	"github.com/remint/remint/internal/protocol"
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
	// rejoinLogInterval is the time between the warnings of a rejoin that cannot finish.
	rejoinLogInterval = 10 * time.Second
)

// rejoinStep is what a rejoin waits for.
type rejoinStep uint8

const (
	awaitingReplies rejoinStep = iota
	// awaitingLaunch waits for the launch vote to be stored and, for launchTimeout, for all nodes of a new network.
	awaitingLaunch
	rejoinFinished
)

// rejoiner finds out which votes the node may have forgotten, and answers the rejoins of others.
type rejoiner struct {
	*localNode
	views     *viewTable
	blocks    *blockStore
	peers     *peerTable
	confirmer *confirmer
	// onFinished is called once, when the node may vote.
	onFinished func(certificates ...*Certificate)

	step rejoinStep
	// record is nil while the disk is empty or old.
	record *rejoinRecord
	nonce  uint64
	retry  retrier
	// isVerifying is indexed by node, and is true while its reply is verified.
	isVerifying []bool
	// informed, current, ordering and complete hold the responders whose latest reply had Informed, IsCurrent, IsOrdering and
	// HasFullHistory.
	responders, informed, current, ordering, complete bitmap.Bitmap
	// starting holds the nodes whose latest valid reply, confirmed or not, lacked IsCurrent.
	starting bitmap.Bitmap
	// unsupported holds the nodes whose latest valid reply waits for the supporters of a certificate.
	unsupported bitmap.Bitmap
	// diverged holds the nodes whose chain has replaced a sealed block of this node with a later one.
	diverged bitmap.Bitmap
	// hasSeenCertificate is true once a valid reply, confirmed or not, has had a certificate.
	hasSeenCertificate bool
	// peerHeight is the highest TipHeight of an informed reply, and peerState is its TipState.
	peerHeight uint64
	peerState  protocol.ChainState
	// peerBlocks is indexed by node, and holds the Block of its latest reply.
	peerBlocks []blockPosition
	// highest, notarized and finalized are the highest verified certificate, notarization or finalization, and finalization.
	highest, notarized, finalized *Certificate
	// unconfirmed holds those of the three that only bound the node's votes. It fetches them again like any lagging node.
	unconfirmed  []*Certificate
	revealedVote bool
	cloneLog     rate.Sometimes
}

func (j *rejoiner) startRejoin() {
	j.nonce, j.peerBlocks = j.env.Random().Uint64(), make([]blockPosition, len(j.Committee.Consensus))
	j.highest, j.notarized, j.finalized = j.getHighestCertificate(), j.views.notarized, j.views.finalized
	if j.views.isNew(j.highest.Ballot) {
		j.unconfirmed = []*Certificate{j.highest}
	}
	j.sendRequests()
	if j.Copies != nil {
		j.Copies.Start(j.handleEvidence)
	}
	if j.OutsideSeals != nil {
		j.OutsideSeals.Start(j.finishIfDecided)
	}
	// A network of one node needs no reply.
	j.env.After(0, j.finishIfDecided)
	j.env.After(rejoinLogInterval, j.logWait)
}

func (j *rejoiner) logWait() {
	if j.step != rejoinFinished {
		j.env.Logger().Warn("this node signs nothing yet", "reason", j.checkRejoined())
		j.env.After(rejoinLogInterval, j.logWait)
	}
}

// sendRequests asks the other nodes repeatedly, because their replies change with their own rejoins.
func (j *rejoiner) sendRequests() {
	j.retry.update(j.env, j.nonce, 0, rejoinRetryDelay, func() {
		j.env.Send(&rejoinRequest{
			Nonce: j.nonce, LaunchSignature: j.signLaunchBallot(), DrawnBlockID: j.getDrawnBlockID(), Anchor: j.getAnchor(),
		}, j.others...)
		// The sender of a waiting reply may have stopped since.
		j.confirmer.repeatRequests()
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
	j.peers.states[sender.Index].isRejoining = true
	if j.peers.allowRequest(sender) && !j.isOfAnotherLedger(sender, request.Anchor) {
		j.peers.persistLaunchVote(sender.Index, request.LaunchSignature, func() { j.sendReply(sender, request) })
	}
}

func (j *rejoiner) sendReply(requester peer.ID, request *rejoinRequest) {
	tip := j.Chain.GetTip()
	reply := &rejoinReply{
		Nonce: request.Nonce, TipHeight: tip.Height, Block: j.locateBlock(request.DrawnBlockID), Anchor: j.getAnchor(),
		TipState: protocol.ChainState{SealedHeight: tip.ChainState.SealedHeight, Voids: tip.ChainState.Voids},
	}
	if j.record != nil {
		isRunning := j.Copies == nil || j.step == rejoinFinished
		reply.IsCurrent, reply.IsOrdering = isRunning, j.isOrdering()
		reply.Informed = isRunning || j.Copies.CheckComplete(j.countRequiredExecutors()) == nil
		reply.HasFullHistory = reply.Informed && j.record.floor == nil
	}
	for _, certificate := range slices.Compact([]*Certificate{j.views.finalized, j.views.notarized, j.getHighestCertificate()}) {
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
	if j.step == rejoinFinished || reply.Nonce != j.nonce || j.isVerifying[sender.Index] {
		return
	}
	if j.isOfAnotherLedger(sender, reply.Anchor) {
		j.failIfGivenUp(sender, reply.Anchor)
		return
	}
	// Only what could change the outcome costs a pairing.
	votes := slices.DeleteFunc(reply.Votes, func(vote Vote) bool { return j.revealedVote || !j.isMissingVote(vote.Ballot) })
	certificates := slices.DeleteFunc(reply.Certificates, j.isRedundant)
	j.isVerifying[sender.Index] = true
	var valid bool
	j.env.Go(func() { valid = j.verifyReply(votes, certificates) }, func() {
		j.isVerifying[sender.Index] = false
		if !valid || j.step == rejoinFinished || reply.Nonce != j.nonce {
			return
		}
		setMembership(&j.starting, sender.Index, !reply.IsCurrent)
		j.hasSeenCertificate = j.hasSeenCertificate || len(certificates) > 0
		j.confirmer.submitReply(&waitingReply{sender, rejoinReplyKind, listClaims(certificates), func() bool {
			return j.applyIfSupported(sender, reply, votes, certificates)
		}})
	})
}

// isRedundant reports whether c would not change the outcome.
func (j *rejoiner) isRedundant(c Certificate) bool {
	isHigher := c.View > j.highest.View || c.Kind != Nullify && c.View > j.notarized.View ||
		c.Kind == Finalize && c.View > j.finalized.View
	return !isHigher && (j.revealedVote || !j.revealsMissingVote(&c))
}

// applyIfSupported counts a verified reply as a whole or not at all, so one that waits equals one that the network delays.
// Without a running quorum, the supporters may have been restored, so a waiting reply still shows that the disk is old.
func (j *rejoiner) applyIfSupported(sender peer.ID, reply *rejoinReply, missingVotes []Vote, certificates []Certificate) (isDone bool) {
	isObsolete := j.step == rejoinFinished || reply.Nonce != j.nonce
	isUnsupported := !isObsolete && slices.ContainsFunc(certificates, func(c Certificate) bool {
		return !j.isRedundant(c) && !j.confirmer.hasHonestSupporter(c.Ballot)
	})
	if setMembership(&j.unsupported, sender.Index, isUnsupported); isObsolete {
		return true
	}
	if !isUnsupported || j.lacksRunningQuorum() {
		j.checkForgottenVotes(missingVotes, certificates)
	}
	if isUnsupported {
		return false
	}
	j.recordResponder(sender.Index, reply)
	for _, certificate := range certificates {
		j.addCertificate(certificate)
	}
	j.finishIfDecided()
	return true
}

// checkSupport returns an error while a node has a certificate that is either a clone's, or the only trace of what restored nodes have signed.
func (j *rejoiner) checkSupport() error {
	if j.unsupported.Count() == 0 || !j.lacksRunningQuorum() {
		return nil
	}
	return fmt.Errorf("the consensus nodes with the indexes %v have certificates that at most f nodes remember: "+
		"either the others were restored, or those nodes have the disks of a clone", slices.Collect(j.unsupported.All()))
}

// reliesOnOneNode reports whether the operator states that more than f nodes have lost their votes, so that a certificate may have no supporter.
func (j *rejoiner) reliesOnOneNode() bool {
	return j.IntactNodeCount != nil && *j.IntactNodeCount < j.Committee.GetQuorum()
}

// lacksRunningQuorum reports whether more than f nodes may have been restored, by the operator's statement or by their replies.
func (j *rejoiner) lacksRunningQuorum() bool {
	return j.IntactNodeCount != nil || j.starting.Count() > j.getFaultBound()
}

func setMembership(set *bitmap.Bitmap, index int, isMember bool) {
	*set = set.Without(bitmap.New(index))
	if isMember {
		set.Set(index)
	}
}

func (j *rejoiner) recordResponder(index int, reply *rejoinReply) {
	j.responders.Set(index)
	j.peerBlocks[index] = reply.Block
	setMembership(&j.informed, index, reply.Informed)
	setMembership(&j.current, index, reply.IsCurrent)
	setMembership(&j.ordering, index, reply.IsOrdering)
	setMembership(&j.complete, index, reply.HasFullHistory)
	if reply.Informed && reply.TipHeight > j.peerHeight {
		j.peerHeight, j.peerState = reply.TipHeight, reply.TipState
	}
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

// checkForgottenVotes treats the disk as old if it lacks one of the node's verified signatures.
func (j *rejoiner) checkForgottenVotes(missingVotes []Vote, certificates []Certificate) {
	if len(missingVotes) > 0 || slices.ContainsFunc(certificates, func(c Certificate) bool { return j.revealsMissingVote(&c) }) {
		j.markDiskOld()
	}
}

// addCertificate takes a verified certificate.
func (j *rejoiner) addCertificate(certificate Certificate) {
	if certificate.View > j.highest.View {
		j.highest = &certificate
	}
	if certificate.Kind != Nullify && certificate.View > j.notarized.View {
		j.notarized = &certificate
	}
	if certificate.Kind == Finalize && certificate.View > j.finalized.View {
		j.finalized = &certificate
	}
	if !j.confirmer.isConfirmed(certificate.Ballot) {
		j.unconfirmed = append(j.unconfirmed, &certificate)
	}
	j.unconfirmed = slices.DeleteFunc(j.unconfirmed, func(c *Certificate) bool { return c != j.highest && c != j.notarized && c != j.finalized })
}

// markDiskOld follows the proof of a vote that the disk lacks.
func (j *rejoiner) markDiskOld() {
	j.revealedVote = true
	if j.record == nil {
		return
	}
	j.env.Logger().Warn("the disk lacks a vote of this node, so it is treated as empty",
		"finalized_view", j.views.finalized.View)
	j.record = nil
	var batch storage.Batch
	MarkDiskLost(&batch)
	j.env.Persist(j.Store, &batch, nil)
}

func (j *rejoiner) finishIfDecided() {
	if j.step == rejoinFinished || j.responders.Count()+1 < j.Committee.GetQuorum() {
		return
	}
	if j.checkSupport() != nil || j.checkCopies() != nil || j.checkLaunch() != nil || j.checkOutsideSeals() != nil || !j.confirmCopiedTip() {
		return
	}
	switch {
	case j.record != nil:
		// Joiners with IsFirstStart need not start together, and the other members have kept their records.
		isDelayed := j.step == awaitingLaunch && j.highest.View == 0 && j.informed.Count() < len(j.others) && (!j.IsJoiner || !j.IsFirstStart)
		if j.informed.Count()+1 >= j.Committee.GetQuorum() && !isDelayed {
			j.adoptCopiedTip()
			j.finishRejoin(j.record)
		}
	case j.hasNeverVoted():
		j.awaitLaunch(&rejoinRecord{})
	case j.informed.Count() >= j.getIntactCount():
		j.adoptCopiedTip()
		if j.mayBeFirstStart() && j.IsJoiner {
			// hasNeverVoted relies on the launch vote of every joiner that votes.
			j.awaitLaunch(&rejoinRecord{floor: j.highest})
		} else {
			j.finishRejoin(&rejoinRecord{floor: j.highest})
		}
	}
}

// mayBeFirstStart reports whether a node that rejoins with an empty disk has seen no sign of an earlier vote.
// In a recovery from lost disks, a joiner abstains like those, and so adds to their claims in sealing.
func (j *rejoiner) mayBeFirstStart() bool {
	return !j.revealedVote && (j.IntactNodeCount == nil || j.IsJoiner && j.IsFirstStart && *j.IntactNodeCount == len(j.others))
}

// checkLaunch returns an error if the node would begin the epoch although it may have lost its disk. The epoch's blocks may
// then be only in archives, on nodes that are down, or with later members, whom it does not know.
func (j *rejoiner) checkLaunch() error {
	if !j.IsLaunchForbidden || j.record != nil || j.highest.View > 0 || j.hasCopiedHistory() {
		return nil
	}
	if j.Committee.Epoch > 0 {
		return fmt.Errorf("no node that answered has a block of epoch %d, which may have run: start the other nodes or run "+
			"remint membership join, and only if it never began write %[1]d to a file named launch and restart with --intact-nodes",
			j.Committee.Epoch)
	}
	return errors.New("no node that answered has a block, and this node's directory has no file named launch for epoch 0: if the " +
		"network has ever run, start its other nodes or run remint membership join, and only otherwise create that empty file and restart")
}

// hasNeverVoted reports whether the replies of q-1 nodes show that the epoch is new, or that this is the first start
// of a joiner, whose launch vote one of them would otherwise hold.
func (j *rejoiner) hasNeverVoted() bool {
	isNewEpoch := j.highest.View == 0 && !j.hasSeenCertificate && !j.hasCopiedHistory()
	isNewJoiner := j.IsJoiner && (j.IsFirstStart || j.complete.Count()+1 >= j.Committee.GetQuorum())
	return j.mayBeFirstStart() && (isNewEpoch || isNewJoiner)
}

// awaitLaunch makes the node informed with record, and delays its first vote until q-1 nodes hold its launch vote.
func (j *rejoiner) awaitLaunch(record *rejoinRecord) {
	// Earlier replies do not acknowledge the launch vote, so the requests start again.
	j.retry.clear()
	j.nonce, j.informed, j.step = j.env.Random().Uint64(), nil, awaitingLaunch
	j.persistRecord(record, func() {
		j.env.After(launchTimeout, func() {
			if j.step == awaitingLaunch {
				j.step = awaitingReplies
				j.finishIfDecided()
			}
		})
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
	j.stopReview()
	j.step = rejoinFinished
	if j.Copies != nil {
		j.Copies.Stop()
	}
	j.persistRecord(record, nil)
	j.onFinished(slices.DeleteFunc([]*Certificate{j.finalized, j.notarized, j.highest}, func(c *Certificate) bool {
		return slices.Contains(j.unconfirmed, c) && !j.confirmer.isConfirmed(c.Ballot)
	})...)
}
