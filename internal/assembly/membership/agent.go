package membership

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/remint/remint/internal/assembly/nodedir"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/runtime/outage"
)

const tickInterval = 250 * time.Millisecond

// ProcessIDs holds the IDs of an epoch's members in the process's Env, by role and index.
type ProcessIDs = [peer.Gateway][]peer.ID

// Agent runs in the process of a consensus node, also while that has no role. It collects messages on the
// loop, and passes them to its board off the loop once per tick.
type Agent struct {
	env       node.Env
	directory *nodedir.Directory
	role      RoleState

	committee  *protocol.Committee
	processIDs ProcessIDs
	inbox      map[peer.ID]*update
	copyInbox  copyInbox
	offers     *offerTable
	board      *board
	snapshot   atomic.Pointer[snapshot]
	// copiesErr is the result of checkCopies at the last tick of the current epoch.
	copiesErr error
	// stagedVersions is zero without a staged binary.
	stagedVersions protocol.Versions
}

// RoleState reads the finalized chain of the consensus role. Its functions run on the loop, and return zero values while
// the node has no role.
type RoleState struct {
	GetChainState func() *protocol.ChainState
	// GetDecidedChangeID returns the ID of the change that ends the epoch, or zero before that decision.
	GetDecidedChangeID func() protocol.Hash
	// SetEnding is that of the node's outage.Monitor.
	SetEnding func(committee *protocol.Committee, isEnding bool)
	// RenewDraws makes the role vote for the draw budget with number, unless it has.
	RenewDraws func(number int)
	// CheckChange is that of the node's outage.Monitor. Unlike the others it runs off the loop, and may take seconds.
	CheckChange func(*outage.PendingChange) error
}

// snapshot holds the answers to queries until the next tick.
type snapshot struct {
	encodeReport func() []byte
	proposals    map[protocol.Hash][]byte
}

// StartAgent returns an Agent on which the caller must call EnterEpoch before it returns to the loop.
func StartAgent(env node.Env, directory *nodedir.Directory, role RoleState) *Agent {
	a := &Agent{env: env, directory: directory, role: role, inbox: map[peer.ID]*update{}, copyInbox: newCopyInbox(), offers: newOfferTable(env)}
	node.Handle(env, func(sender peer.ID, message *copyReceipt) { a.copyInbox.receipts[sender] = message.changeID }, peer.Executor)
	node.Handle(env, func(sender peer.ID, message *changeCopy) { a.copyInbox.answers[sender] = message }, peer.Executor)
	node.Handle(env, func(sender peer.ID, message *update) { a.inbox[sender] = message }, peer.Consensus)
	env.After(0, a.runTick)
	return a
}

// EnterEpoch takes effect at the next tick.
func (a *Agent) EnterEpoch(committee *protocol.Committee, processIDs ProcessIDs) {
	a.committee, a.processIDs = committee, processIDs
	a.copiesErr = errors.New("the encrypted key shares of this epoch are not loaded yet")
}

// SetStagedVersions takes effect at the next tick.
func (a *Agent) SetStagedVersions(staged protocol.Versions) { a.stagedVersions = staged }

// CheckReady returns nil if keys.json has the node's share, and the node holds the encrypted shares from which the others
// would recover theirs (I15).
func (a *Agent) CheckReady() error { return a.copiesErr }

// HasPublished reports whether the first tick has ended, and so has called SetEnding. It is safe for concurrent use.
func (a *Agent) HasPublished() bool { return a.snapshot.Load() != nil }

// AnswerRequest returns the report or the proposal that request asks for, or nil. It is safe for concurrent use.
func (a *Agent) AnswerRequest(request *Request) []byte {
	switch latest := a.snapshot.Load(); {
	case latest == nil:
		return nil
	case request.Report:
		return latest.encodeReport()
	default:
		return latest.proposals[request.ProposalID]
	}
}

func (a *Agent) runTick() {
	if a.board == nil || a.board.committee != a.committee {
		a.replaceBoard()
	}
	inbox, report := a.inbox, a.makeReport()
	a.board.copies.inbox, a.board.copies.decidedID = a.copyInbox, a.role.GetDecidedChangeID()
	a.board.stagedVersions = a.stagedVersions
	a.inbox, a.copyInbox = map[peer.ID]*update{}, newCopyInbox()
	var faults []fault
	var err error
	a.env.Go(func() { faults, err = a.board.advance(inbox, report) }, func() {
		if err != nil {
			a.env.Fail(fmt.Errorf("prepare epoch %d: %w", report.Epoch+1, err))
			return
		}
		for _, found := range faults {
			node.BlamePeer(a.env, found.id, found.reason)
		}
		for _, joiner := range a.board.joiners {
			// It fails for a former member, which cannot join, and for a node that has joined meanwhile.
			_ = a.env.BindPeer(joiner.id, joiner.NodeKey, joiner.Address)
		}
		if a.board.committee == a.committee {
			a.copiesErr = a.board.shares.checkCopies()
		}
		// A vote stays valid after its operator has withdrawn, but the node that completes the quorum checks the members again.
		approved := a.board.findSession(a.board.self.state.approvedID)
		hasVote := approved != nil && approved.hasStoredVote
		a.role.SetEnding(a.board.committee, hasVote || a.board.copies.decidedID != protocol.Hash{})
		// The members that delay a change may wait for a seal, and that seal for a void which needs the renewal.
		if approved != nil && approved.memberCheck.err != nil && approved.change.DrawBudget > 0 && a.board.committee == a.committee {
			a.role.RenewDraws(approved.change.DrawBudget)
		}
		a.board.sendUpdates()
		a.board.copies.sendMessages()
		a.publishSnapshot(report)
		a.env.After(tickInterval, a.runTick)
	})
}

func (a *Agent) replaceBoard() {
	if a.board != nil {
		for _, joiner := range a.board.joiners {
			_ = a.env.BindPeer(joiner.id, [32]byte{}, "") // Ending a binding cannot fail.
		}
	}
	a.board = newBoard(a.env, rand.New(rand.NewPCG(a.env.Random().Uint64(), 0)), a.directory, a.committee, a.processIDs)
	a.board.checkChange = a.role.CheckChange
}

// makeReport returns a report without Proposals.
func (a *Agent) makeReport() *Report {
	report := &Report{Epoch: a.committee.Epoch, Versions: a.committee.GetRunningVersions(), Offers: a.offers.listOffers(a.processIDs)}
	if chainState := a.role.GetChainState(); chainState != nil {
		report.ConvictedExecutors, report.ConvictedVerifiers = chainState.ConvictedExecutors, chainState.ConvictedVerifiers
		if a.committee.Parameters.RulesVersion >= protocol.Rules6 {
			report.Draws = &DrawStatus{Number: chainState.Draws.Number, RemainingCount: chainState.Draws.CountRemaining()}
		}
	}
	return report
}

func (a *Agent) publishSnapshot(report *Report) {
	report.Proposals = a.board.listTallies()
	a.snapshot.Store(&snapshot{proposals: a.board.proposals, encodeReport: sync.OnceValue(func() []byte {
		data, _ := json.Marshal(report) // No field of a Report can fail.
		return data
	})})
}
