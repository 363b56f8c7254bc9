package sealing

import (
	"fmt"
	"slices"
	"time"

	"github.com/remint/remint/internal/ledger/execution"
	"github.com/remint/remint/internal/ledger/follower"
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
	// GetCopiedHeight, if not nil, returns the highest height whose seal the node may combine (I18). The owner calls
	// HandleCopiedHeight when that rises.
	GetCopiedHeight func() uint64
	// OnDecision is called when ListDecisions has gained a decision.
	OnDecision func()
	// IntactNodeCount, if not 0, is the operator's statement that this many nodes have kept their disks.
	IntactNodeCount int
}

// Sealer is the sealing half of a consensus node. Its methods run on the event loop.
type Sealer struct {
	*localNode
	chainPosition
	config Config

	// commitments decides what the node may sign.
	commitments *safety.Commitments
	// record is that of seal, or nil if the epoch has no seal yet.
	record *protocol.SealRecord
	// recentSealed holds the latest sealed headers in height order, ending with seal's.
	recentSealed []protocol.ResultHeader
	heights      map[uint64]*heightState
	// provenHeight is the highest argument of RecordSealedHeight.
	provenHeight uint64

	combiner   *combiner
	offers     *offerQueue
	recovery   recovery
	sums       *sumQueue
	demotions  *demotionPool
	decisions  *decisionPool
	challenges *challengeQueue
}

// OpenStore opens the store of a Sealer in epoch.
func OpenStore(env node.Env, epoch uint64) (storage.Store, error) {
	store, err := node.OpenEpochStore(env, "sealing", storage.Small, epoch, nil)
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
	s := &Sealer{
		localNode: local, chainPosition: chainPosition{tip: *config.Chain.GetTip()}, config: config,
		heights: map[uint64]*heightState{}, recovery: recovery{peerHeights: map[peer.ID]uint64{}},
	}
	s.commitments = safety.New(committee, config.IntactNodeCount)
	s.demotions = newDemotionPool(local)
	s.decisions = newDecisionPool(local, &s.chainPosition, s.commitments, config.Identity.VoteKey, config.OnDecision)
	startBatchSearcher(local, s.findMissingBatch, s.attestVoid)
	s.challenges = newChallengeQueue(local, &s.chainPosition, s.decisions, config.Application, s)
	startTagAuditor(local, &s.chainPosition, s.decisions, s.challenges.isChunkWrong)
	s.combiner = &combiner{
		localNode: local, getHeight: s.getHeight, onSeal: s.advanceHeights,
		getCopiedHeight: config.GetCopiedHeight, deferred: map[uint64]protocol.Hash{},
	}
	s.offers = &offerQueue{
		localNode: local, isNeeded: s.needsApprovals, onVerified: s.acceptApproved,
		waiting: map[protocol.Hash][]offer{}, counts: map[peer.ID]int{},
	}
	s.sums = &sumQueue{
		localNode: local, offers: s.offers, findSigned: s.findSigned,
		waiting: make([][]*protocol.ApprovalSums, len(committee.Executors)),
	}
	if err := s.loadState(); err != nil {
		return nil, fmt.Errorf("load sealing store: %w", err)
	}
	node.Handle(env, s.handleSignedResult, peer.Executor)
	node.Handle(env, s.sums.handleSums, peer.Executor)
	node.Handle(env, s.offers.handleApprovedNotice, peer.Consensus)
	node.Handle(env, s.combiner.handleSealVote, peer.Consensus)
	node.Handle(env, s.combiner.handleSealNotice, peer.Consensus)
	node.Handle(env, s.handleSealStatus, peer.Consensus)
	s.recovery.fetcher = follower.NewRecordFetcher(env, follower.RecordFetcherConfig{
		Committee: committee, SourceRoles: []peer.Role{peer.Consensus, peer.Executor}, MaxOpenRequests: maxOpenRequests, SelectHeights: s.selectNextHeights, OnVerified: s.appendFetchedSeals,
	})
	startSealServer(env, store)
	env.Connect(slices.Concat(s.peers, s.executors)...)
	node.Repeat(env, tickInterval, s.handleTick)
	return s, nil
}

func listPeers(committee *protocol.Committee, self peer.ID) []peer.ID {
	return slices.DeleteFunc(committee.ListIDs(peer.Consensus), func(id peer.ID) bool { return id == self })
}

// Start allows signing. The node signs no draw share, seal vote or void attestation at heights up
// to abstainThroughHeight, or up to the argument of an earlier Start on the same disk, unless more
// than f nodes abstain there.
func (s *Sealer) Start(abstainThroughHeight uint64) {
	if s.commitments.AbstainThrough(abstainThroughHeight) {
		s.saveAbstention()
	}
	s.commitments.Start()
	s.recordAbstention(s.env.Self().Index, s.commitments.GetAbstentionHeight())
	s.advanceHeights()
}

// HandleFinalized reports the next finalized block, which the Sealer retains read-only.
func (s *Sealer) HandleFinalized(block *protocol.Block) {
	if block.Header.Height <= s.tip.Height {
		return
	}
	s.tip = block.Header
	if state := s.getHeight(s.tip.Height); state != nil {
		state.block, state.finalizedAt = block, s.env.Now()
		state.dropAbandoned(block.Header.ComputeID())
	}
	s.commitments.HandleFinalized(s.tip.Height)
	s.decisions.pruneBallots()
	s.advanceHeights()
	if s.tip.ChainState.SealedHeight > s.getSealedHeight() {
		s.requestSeals()
	}
}

// HandleCopiedHeight combines the seals that have waited for Config.GetCopiedHeight.
func (s *Sealer) HandleCopiedHeight() { s.combiner.combineDeferred() }

// RecordSealedHeight reports a proof that height is sealed. The node then attests no missing batch up to that height,
// even if it has forgotten its seal vote (I18).
func (s *Sealer) RecordSealedHeight(height uint64) { s.provenHeight = max(s.provenHeight, height) }

// GetLatestSeal returns the highest seal, which is the epoch's base seal at first.
func (s *Sealer) GetLatestSeal() protocol.Seal { return s.seal }

// GetLatestRecord returns the read-only record of GetLatestSeal, or nil if the epoch has no seal yet.
func (s *Sealer) GetLatestRecord() *protocol.SealRecord { return s.record }

// VoteToEndEpoch votes for an EndEpoch decision that the node's operator has approved.
func (s *Sealer) VoteToEndEpoch(decision protocol.Decision) { s.decisions.castVote(decision) }

// ListDecisions returns the certified decisions that the finalized tip allows, lowest height
// first. The caller selects up to MaxBlockDecisions that the ChainState of its block allows in turn.
func (s *Sealer) ListDecisions() []protocol.CertifiedDecision { return s.decisions.listCertified() }

// ListDemotionReports returns nil, or a quorum of reports that changes Demoted in a child of parent.
func (s *Sealer) ListDemotionReports(parent *protocol.BlockHeader) []protocol.DemotionReport {
	return s.demotions.listReports(parent)
}

func (s *Sealer) handleTick() {
	s.retryStalledHeights()
	s.decisions.resendVotes()
}
