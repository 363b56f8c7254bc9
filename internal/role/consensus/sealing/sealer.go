package sealing

import (
	"fmt"
	"slices"
	"time"

	"github.com/remint/remint/internal/ledger/execution"
	"github.com/remint/remint/internal/ledger/fetch"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/role/consensus/safety"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/runtime/storage"
)

const (
	// maxPendingHeights is the number of heights above the sealed one for which messages are kept.
	maxPendingHeights = safety.MaxPendingHeights
	// tickInterval is the resolution of the retry timeouts. The normal path uses none of them.
	tickInterval = 100 * time.Millisecond
)

// Chain is the node's finalized chain.
type Chain interface {
	// GetTip returns the header of the highest finalized block.
	GetTip() *protocol.BlockHeader
	// GetBlock returns the block at height, which is at most the tip's. An error stops the node.
	GetBlock(height uint64) (*protocol.Block, error)
}

// Config holds the dependencies of a Sealer. The callbacks run on the event loop and may be nil.
type Config struct {
	Application execution.Application
	Committee   *protocol.Committee
	Identity    protocol.Identity
	// Chain must be readable when New is called.
	Chain Chain
	// LowestHeight is the height below which Chain has no block. RetainedHeights is the number of sealed
	// heights that every node keeps, or 0 for all.
	LowestHeight, RetainedHeights uint64
	// OnSeal receives each new record, read-only, in height order and before it is synced, so a
	// restart may repeat some. The record's height never exceeds the tip's.
	OnSeal func(*protocol.SealRecord)
	// Copies, if not nil, delays the seal votes (I18). The owner calls HandleCopiedHeight when one of its heights rises.
	Copies CopyTracker
	// GetDrawnTime returns the block time of the latest draw that the verifiers have reported to this process, and whether
	// enough have answered. It is nil if the node can have forgotten no seal vote, or abstains wherever it may have (I18).
	GetDrawnTime func() (timeMs uint64, isKnown bool)
	// OnDecision is called when ListDecisions has gained a decision.
	OnDecision func()
	// IntactNodeCount, if not 0, is the operator's statement that this many nodes have kept their disks.
	IntactNodeCount int
	// IsRecovery is true if the operator states that more than f nodes have lost their disks. The node then votes to keep
	// the heights at which it abstains, and the others join that vote as in any stall.
	IsRecovery bool
	// ReliesOnIntactNodes lets a vote go without verifiers, so that operators who set it on every node can end an epoch
	// whose verifiers are lost. In a recovery, each quorum includes a node without it.
	ReliesOnIntactNodes bool
}

// Sealer is the sealing half of a consensus node. It connects its components, none of which references it: they return
// their outputs, or pass those of background work to a callback. Its methods run on the event loop.
type Sealer struct {
	*localNode
	onSeal     func(*protocol.SealRecord)
	isRecovery bool

	table    *heightTable
	results  *resultTracker
	votes    *voter
	disputes *disputeRules

	offers     *offerQueue
	sums       *sumQueue
	combiner   *combiner
	challenges *challengeQueue
	decisions  *decisionPool
	demotions  *demotionPool
	requester  *recordRequester
	stall      stallTimer
}

// OpenStore opens the store of a Sealer in epoch.
func OpenStore(env node.Env, epoch uint64) (storage.Store, error) {
	store, err := node.OpenEpochStore(env, "sealing", storage.Small, epoch, carryExclusions)
	if err != nil {
		return nil, fmt.Errorf("open sealing store: %w", err)
	}
	return store, nil
}

// New restores the sealing state from the node's store and registers the message handlers.
func New(env node.Env, config Config) (*Sealer, error) {
	store, err := OpenStore(env, config.Committee.Epoch)
	if err != nil {
		return nil, err
	}
	committee := config.Committee
	local := &localNode{
		env: env, committee: committee, store: store, metrics: newMetrics(env),
		peers: listPeers(committee, env.Self()), executors: committee.ListIDs(peer.Executor), faulty: &faultyPeers{env: env},
	}
	table := newHeightTable(local, config)
	votedDecisions, err := table.loadState()
	if err != nil {
		return nil, fmt.Errorf("load sealing store: %w", err)
	}
	s := &Sealer{localNode: local, onSeal: config.OnSeal, isRecovery: config.IsRecovery, table: table, results: &resultTracker{table}}
	s.stall.restart(env.Now())
	s.demotions = newDemotionPool(local)
	s.decisions = newDecisionPool(local, &table.chainPosition, table.commitments, config.Identity.VoteKey,
		config.OnDecision)
	s.decisions.deferred, s.decisions.mayBeSealed = votedDecisions, table.mayBeSealed
	s.disputes = &disputeRules{heightTable: table, ballots: s.decisions}
	searcher := startBatchSearcher(local, s.disputes.findMissingBatch, func(void protocol.Void) {
		s.decisions.castVotes(s.disputes.attestVoid(void))
	})
	s.challenges = newChallengeQueue(s.disputes, s.decisions, config.Application, s.handleWrongChunk)
	startTagAuditor(local, &table.chainPosition, s.decisions, s.challenges.isChunkWrong)
	s.combiner = &combiner{heightTable: table, onSeal: s.advanceHeights}
	s.votes = &voter{
		heightTable: table, shareKey: config.Identity.ShareKey, combiner: s.combiner, copies: config.Copies,
		reliesOnIntactNodes: config.ReliesOnIntactNodes, searcher: searcher,
	}
	s.offers = &offerQueue{
		localNode: local, results: s.results, onVerified: s.handleApproved,
		waiting: map[protocol.Hash][]offer{}, counts: map[peer.ID]int{},
	}
	s.sums = &sumQueue{
		localNode: local, offers: s.offers, results: s.results,
		waiting: make([][]*protocol.ApprovalSums, len(committee.Executors)),
	}
	node.Handle(env, s.handleSignedResult, peer.Executor)
	node.Handle(env, s.sums.handleSums, peer.Executor)
	node.Handle(env, s.offers.handleApprovedNotice, peer.Consensus)
	node.Handle(env, s.combiner.handleSealVote, peer.Consensus)
	node.Handle(env, s.combiner.handleSealNotice, peer.Consensus)
	node.Handle(env, s.handleSealStatus, peer.Consensus)
	s.requester = newRecordRequester(table, &s.stall, s.handleFetchedRecords)
	startSealServer(env, store)
	tracer := &attemptTracer{heightTable: table, fetcher: fetch.NewFetcher(env), onTraced: func(convictions []protocol.Decision) {
		s.decisions.castVotes(convictions)
		s.advanceHeights()
	}}
	env.Connect(slices.Concat(s.peers, s.executors)...)
	node.Repeat(env, tickInterval, func() {
		s.retryStalledHeights()
		tracer.traceAttempts()
		s.decisions.resendVotes()
		s.requestClearance()
	})
	return s, nil
}

func listPeers(committee *protocol.Committee, self peer.ID) []peer.ID {
	return slices.DeleteFunc(committee.ListIDs(peer.Consensus), func(id peer.ID) bool { return id == self })
}

// Start allows signing. The node signs no draw share, seal vote or void attestation at heights up
// to abstainThroughHeight, or up to the argument of an earlier Start on the same disk, unless more
// than f nodes abstain there. lossView identifies the loss of the disk that causes the abstention, and each loss counts once.
// The tip must not be below any block for which the node has voted to seal a result.
func (s *Sealer) Start(abstainThroughHeight uint64, lossView protocol.View) {
	commitments := s.table.commitments
	if abstainThroughHeight > 0 {
		s.table.recordDiskLoss(abstainThroughHeight, lossView)
	}
	if s.isRecovery {
		commitments.AssumeRecovery()
	}
	commitments.Start()
	s.decisions.castVotes(commitments.TakeSettlements(s.table.getChain()))
	s.table.startHeight = s.table.tip.Height
	s.recordAbstention(s.env.Self().Index, commitments.GetAbstentionHeight())
	s.advanceHeights()
}

// CheckVoting returns nil if the node abstains at no unsealed height and shares draws, or else the reason.
func (s *Sealer) CheckVoting() error {
	sealedHeight, abstentionHeight := s.table.getSealedHeight(), s.table.commitments.GetAbstentionHeight()
	if sealedHeight < abstentionHeight {
		return fmt.Errorf("abstaining from sealing through height %d after an empty or old disk: the "+
			"sealed height is %d",
			abstentionHeight, sealedHeight)
	}
	if s.table.commitments.NeedsClearance() {
		return fmt.Errorf("abstaining from draws after an empty or old disk, until %d consensus nodes report no unconvicted wrong result through height %d",
			s.committee.GetQuorum()-1, abstentionHeight)
	}
	return nil
}

// HandleAccepted reports that the node votes to notarize block.
func (s *Sealer) HandleAccepted(block *protocol.Block) {
	state := s.table.getHeight(block.Header.Height)
	if state != nil {
		state.acceptedID = block.Header.ComputeID()
		s.votes.prepareShare(state.height)
	}
}

// HandleFinalizeVote reports that the node's Finalize vote for the last block of branch is synced. The other blocks
// are its unfinalized ancestors. The Sealer retains them read-only.
func (s *Sealer) HandleFinalizeVote(branch []*protocol.Block) { s.votes.recordFinalizeVote(branch) }

// HandleFinalized reports the next finalized block, which the Sealer retains read-only.
func (s *Sealer) HandleFinalized(block *protocol.Block) {
	if block.Header.Height <= s.table.tip.Height {
		return
	}
	s.table.addBlock(block)
	s.decisions.pruneBallots()
	s.decisions.castVotes(s.table.commitments.SettleVoids(s.table.getChain(), block))
	s.advanceHeights()
	if block.Header.ChainState.SealedHeight > s.table.getSealedHeight() {
		s.requester.requestSeals()
	}
}

// DeleteBelow reports that the chain has no block below height. It drops all that the node knows about
// those heights, except for its latest seal.
func (s *Sealer) DeleteBelow(height uint64) {
	if height > s.table.lowestHeight {
		s.table.lowestHeight = height
		s.table.deleteHeights(s.table.getSealedHeight(), height, &storage.Batch{})
	}
}

// FindAwaitedRole returns the role whose signatures the lowest unsealed height lacks.
func (s *Sealer) FindAwaitedRole() peer.Role {
	if state := s.table.heights[s.table.getSealedHeight()+1]; state != nil {
		if r := state.findApproved(); r != nil && s.votes.awaitsVerifiers(r) {
			return peer.Verifier
		}
	}
	return s.results.findAwaitedRole()
}

// HandleCopiedHeight casts the votes that have waited for Config.Copies.
func (s *Sealer) HandleCopiedHeight() {
	if s.votes.awaitsCopy {
		s.votes.awaitsCopy = false
		s.advanceHeights()
	}
}

// RecordSealedHeight reports a proof that height is sealed. The node then attests no missing batch up to that height,
// even if it has forgotten its seal vote (I18).
func (s *Sealer) RecordSealedHeight(height uint64) {
	s.table.provenHeight = max(s.table.provenHeight, height)
}

// GetLatestSeal returns the highest seal, which is the epoch's base seal at first.
func (s *Sealer) GetLatestSeal() protocol.Seal { return s.table.seal }

// GetLatestRecord returns the read-only record of GetLatestSeal, or nil if the epoch has no seal yet.
func (s *Sealer) GetLatestRecord() *protocol.SealRecord { return s.table.record }

// VoteToEndEpoch votes for an EndEpoch decision that the node's operator has approved.
func (s *Sealer) VoteToEndEpoch(decision protocol.Decision) { s.decisions.castVote(decision) }

// VoteToRenewDraws votes for the DrawBudget with number, which the node's operator has approved.
func (s *Sealer) VoteToRenewDraws(number int) {
	s.decisions.castVote(protocol.Decision{Kind: protocol.RenewDraws, Index: number})
}

// ListDecisions returns the certified decisions that the finalized tip allows, lowest height
// first. The caller selects up to MaxBlockDecisions that the ChainState of its block allows in turn.
func (s *Sealer) ListDecisions() []protocol.CertifiedDecision { return s.decisions.listCertified() }

// ListDemotionReports returns nil, or a quorum of reports that changes Demoted in a child of parent.
func (s *Sealer) ListDemotionReports(parent *protocol.BlockHeader) []protocol.DemotionReport {
	return s.demotions.listReports(parent)
}
