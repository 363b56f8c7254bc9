package membership

import (
	"cmp"
	"errors"
	"io/fs"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/remint/remint/internal/assembly/nodedir"
	"github.com/remint/remint/internal/crypto/eddsa"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/dkg"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/runtime/outage"
	"github.com/remint/remint/internal/wire"
)

const (
	// stateLifetime is how long the state of a silent peer counts.
	stateLifetime = 10 * time.Second
	// firstJoinerIndex is above the index of every member in the process's Env.
	firstJoinerIndex = 1 << 30
)

// participant is a current or joining consensus node.
type participant struct {
	protocol.Member
	id peer.ID
	// name identifies the node to operators.
	name      string
	state     agentState
	updatedAt time.Time
	isFaulty  bool
}

type fault struct {
	id     peer.ID
	reason error
}

// board holds the proposals of one epoch and what each participant has said about them. It is not safe
// for concurrent use. advance runs off the loop, and uses only the clock and the logger of env.
type board struct {
	env       node.Env
	random    *rand.Rand
	directory *nodedir.Directory
	committee *protocol.Committee
	shares    *shareKeeper
	copies    *copyClient

	// self is in members unless this node is not one. joiners never includes it.
	self              *participant
	members, joiners  []*participant
	participantsByKey map[eddsa.PublicKey]*participant
	// approved is nil unless this node is a member whose operator approves a proposal.
	approved *Approval
	// proposals holds the encoded proposals that members approve, by ID. Each tick replaces the map.
	proposals map[protocol.Hash][]byte
	sessions  []*session

	// checkChange is that of RoleState, and stagedVersions those of the staged binary, or zero.
	checkChange    func(*outage.PendingChange) error
	stagedVersions protocol.Versions

	approvalLog, versionLog rate.Sometimes
}

func newBoard(env node.Env, random *rand.Rand, directory *nodedir.Directory, committee *protocol.Committee, ids ProcessIDs) *board {
	ownKey := directory.Identity.NodeKey.Public()
	b := &board{
		env: env, random: random, directory: directory, committee: committee, shares: newShareKeeper(env.Logger(), directory, committee),
		participantsByKey: map[eddsa.PublicKey]*participant{ownKey: {name: "this node"}}, approvalLog: rate.Sometimes{Interval: time.Minute},
		versionLog: rate.Sometimes{Interval: time.Minute},
	}
	b.copies = &copyClient{env: env, random: random, shares: b.shares, executorIDs: ids[peer.Executor]}
	for index, member := range committee.Consensus {
		name := peer.ID{Role: peer.Consensus, Index: index}.String()
		b.members = append(b.members, &participant{Member: member, id: ids[peer.Consensus][index], name: name})
		b.participantsByKey[member.NodeKey] = b.members[index]
	}
	b.self = b.participantsByKey[ownKey]
	return b
}

// getParticipant adds member as a joiner unless it is known.
func (b *board) getParticipant(member protocol.Member) *participant {
	if b.participantsByKey[member.NodeKey] == nil {
		joiner := &participant{Member: member, id: peer.ID{Role: peer.Consensus, Index: firstJoinerIndex + len(b.joiners)}, name: member.Address}
		b.joiners, b.participantsByKey[member.NodeKey] = append(b.joiners, joiner), joiner
	}
	return b.participantsByKey[member.NodeKey]
}

func (b *board) listPeers() []*participant {
	return slices.DeleteFunc(slices.Concat(b.members, b.joiners), func(p *participant) bool { return p == b.self || p.isFaulty })
}

func (b *board) countApprovals(proposalID protocol.Hash) Count {
	return countParticipants(b.members, func(index int) bool { return b.members[index].state.approvedID == proposalID })
}

func (b *board) findSession(proposalID protocol.Hash) *session {
	if index := slices.IndexFunc(b.sessions, func(s *session) bool { return s.proposalID == proposalID }); index >= 0 {
		return b.sessions[index]
	}
	return nil
}

// advance applies the operator's approval and the latest update of each peer. It returns the peers that
// proved faulty. An error is a storage failure.
func (b *board) advance(inbox map[peer.ID]*update, report *Report) (faults []fault, err error) {
	var senders []*participant
	for _, p := range b.listPeers() {
		if message := inbox[p.id]; message != nil && message.epoch == b.committee.Epoch {
			p.state, p.updatedAt, senders = message.state, b.env.Now(), append(senders, p)
		} else if b.env.Now().Sub(p.updatedAt) > stateLifetime {
			p.state = agentState{}
		}
	}
	b.updateProposals(inbox)
	b.updateSessions()
	b.shares.loadShares()
	for _, p := range senders {
		message := inbox[p.id]
		if s := b.findSession(message.recordProposalID); message.record != nil && s != nil && s.resharing != nil {
			if reason := s.resharing.AddRecord(message.record); reason != nil {
				p.isFaulty, p.state, faults = true, agentState{}, append(faults, fault{p.id, reason})
			}
		}
		if message.share != nil {
			err = errors.Join(err, b.shares.recoverOwnShare(p.id, message.share))
		}
	}
	err = errors.Join(err, b.copies.recoverLostFiles())
	b.shares.storeOwnShare(b.env.Now())
	err = errors.Join(err, b.shares.saveCopies(b.collectCopies(inbox)))
	var resharings []resharingState
	for _, s := range b.sessions {
		err = errors.Join(err, s.advance(report))
		if s.resharing != nil {
			resharings = append(resharings, resharingState{s.proposalID, s.digests, s.getConfirmedID(report)})
		}
	}
	b.self.state.lacksShare, b.self.state.resharings = b.shares.lacksOwnShare(), resharings
	b.self.state.missingCopies = b.shares.listMissingCopies()
	return faults, err
}

// collectCopies returns the encrypted shares of the current epoch that their holders have sent, or that f+1 members have
// relayed, by index.
func (b *board) collectCopies(inbox map[peer.ID]*update) map[int]*dkg.EncryptedShare {
	copies := map[int]*dkg.EncryptedShare{}
	for index, member := range b.members {
		message := inbox[member.id]
		if message == nil || message.epoch != b.committee.Epoch {
			continue
		}
		if message.senderShare != nil {
			copies[index] = message.senderShare
		}
		if holder := message.relayedIndex; message.relayedShare != nil && b.shares.countRelay(index, holder, message.relayedShare) {
			copies[holder] = cmp.Or(copies[holder], message.relayedShare)
		}
	}
	return copies
}

// readApproval returns the operator's approval, or nil.
func (b *board) readApproval() *Approval {
	var approved Approval
	data, err := b.directory.ReadApproval(b.committee.Epoch + 1)
	if err == nil {
		err = wire.Decode(data, &approved)
	}
	if err == nil && slices.Contains(b.members, b.self) {
		return &approved
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		b.approvalLog.Do(func() { b.env.Logger().Warn("cannot read the operator's approval", "error", err) })
	}
	return nil
}

// updateProposals keeps one proposal for each member: the one that it approves.
func (b *board) updateProposals(inbox map[peer.ID]*update) {
	own, proposals := &b.self.state, map[protocol.Hash][]byte{}
	own.approvedID, own.proposalIDs = protocol.Hash{}, nil
	// The operator's copy takes precedence, because its registrations are verified.
	if b.approved = b.readApproval(); b.approved != nil {
		own.approvedID = b.approved.ComputeID()
		proposals[own.approvedID], own.proposalIDs = wire.Encode(&b.approved.Proposal), []protocol.Hash{own.approvedID}
	}
	for _, member := range b.members {
		id, message := member.state.approvedID, inbox[member.id]
		data := b.proposals[id]
		if data == nil && message != nil && message.proposal != nil && message.proposal.ComputeID() == id {
			data = wire.Encode(message.proposal)
		}
		if data != nil && proposals[id] == nil {
			proposals[id], own.proposalIDs = data, append(own.proposalIDs, id)
		}
	}
	b.proposals = proposals
}

// updateSessions opens a session for each proposal that a correct operator has approved: this node's, or one
// of f+1. A node takes part without approving, because only it can check the values that are dealt to it.
func (b *board) updateSessions() {
	b.sessions = slices.DeleteFunc(b.sessions, func(s *session) bool { return b.proposals[s.proposalID] == nil })
	for _, id := range b.self.state.proposalIDs {
		if b.findSession(id) == nil && (id == b.self.state.approvedID || b.countApprovals(id).Count > b.committee.GetFaultBound(peer.Consensus)) {
			b.sessions = append(b.sessions, openSession(b, id))
		}
	}
}

// sendUpdates sends nothing while there is no proposal and every member has its share and the copies.
func (b *board) sendUpdates() {
	own := &b.self.state
	isActive := own.lacksShare || slices.ContainsFunc(b.members, func(member *participant) bool { return member.state.approvedID != protocol.Hash{} })
	for _, p := range b.listPeers() {
		message := &update{epoch: b.committee.Epoch, state: *own}
		if p.state.lacksShare {
			message.share = b.shares.findEncryptedShare(p.NodeKey)
		}
		if b.shares.ownIndex >= 0 && p.state.missingCopies.Has(b.shares.ownIndex) {
			message.senderShare = b.shares.getOwnCopy()
		}
		message.relayedIndex, message.relayedShare = b.shares.drawCopy(b.random, p.state.missingCopies)
		// A peer that is down gets no attachments, because it has no state.
		if b.approved != nil && b.env.Now().Sub(p.updatedAt) <= stateLifetime &&
			!slices.Contains(p.state.proposalIDs, own.approvedID) {
			message.proposal = &b.approved.Proposal
		}
		b.attachRecord(message, &p.state)
		memberIndex := slices.Index(b.members, p)
		lacksCopy := memberIndex >= 0 && own.missingCopies.Count() > 0
		if isActive || lacksCopy || message.share != nil || message.senderShare != nil || message.relayedShare != nil {
			b.env.Send(message, p.id)
		}
	}
}

// attachRecord draws one of the records that a peer with state lacks, so that its peers send different ones.
func (b *board) attachRecord(message *update, state *agentState) {
	for _, index := range b.random.Perm(len(b.sessions)) {
		if s := b.sessions[index]; s.resharing != nil {
			if records := s.resharing.ListNewerRecords(state.getResharing(s.proposalID).digests); len(records) > 0 {
				message.record, message.recordProposalID = records[b.random.IntN(len(records))], s.proposalID
				return
			}
		}
	}
}

// listTallies returns the proposals in descending order of approvals.
func (b *board) listTallies() (tallies []Tally) {
	for _, id := range b.self.state.proposalIDs {
		tally := Tally{ID: id, Approvals: b.countApprovals(id)}
		s := b.findSession(id)
		if s != nil && s.resharing != nil {
			tally.Deals, tally.Confirmations = new(s.countDeals()), new(s.countConfirmations())
		}
		if s != nil && s.complete.delivery != nil && !s.complete.hasVote {
			tally.Copies = new(b.copies.countHolders(s.complete.delivery))
		}
		if s != nil && s.memberCheck.err != nil && !s.complete.hasVote {
			tally.Delay = s.memberCheck.err.Error()
		}
		tallies = append(tallies, tally)
	}
	slices.SortStableFunc(tallies, func(a, b Tally) int { return b.Approvals.Count - a.Approvals.Count })
	return tallies
}

func countParticipants(participants []*participant, isPresent func(index int) bool) Count {
	return countNodes(len(participants), func(index int) string { return participants[index].name }, isPresent)
}
