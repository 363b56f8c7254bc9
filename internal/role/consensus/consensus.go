// Package consensus is the consensus role. It connects the parts that do the work:
//
//   - simplex agrees on a chain of blocks, and rejoins safely after a restart (I4);
//   - relay carries its votes through a few combiners in each site;
//   - ordering pools availability certificates and builds and verifies the blocks (I3, I6);
//   - chain stores the finalized blocks and answers BlockRequest;
//   - sealing draws samples, seals results, decides challenges and answers SealRequest.
//
// This package adds the feed. A collector, executor, verifier or gateway sends Subscribe and, for
// one lease, gets FinalizedBlocks on each finalization, SealRecords on each seal, and ChainStatus
// periodically. An executor also gets a VotedBlock for each accepted proposal. A subscriber requests
// whatever it missed. The feed is silent until the node has caught up, and it stores nothing.
//
// A node keeps a bounded range of blocks and seal records. One that returns after the others have deleted
// its next height skips to their lowest.
//
// Safety holds while at most f consensus nodes are faulty, under any message delay. Progress also
// needs a quorum that is connected with eventually bounded delay.
package consensus

import (
	"cmp"
	"fmt"

	"github.com/remint/remint/internal/ledger/chaincopy"
	"github.com/remint/remint/internal/ledger/execution"
	"github.com/remint/remint/internal/ledger/outsideseal"
	"github.com/remint/remint/internal/ledger/timestamp"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/role/consensus/chain"
	"github.com/remint/remint/internal/role/consensus/ordering"
	"github.com/remint/remint/internal/role/consensus/sealing"
	"github.com/remint/remint/internal/role/consensus/simplex"
	"github.com/remint/remint/internal/runtime/node"
)

// Config configures a consensus node.
type Config struct {
	Application execution.Application
	Committee   *protocol.Committee
	Identity    protocol.Identity
	// IntactNodeCount, if not nil, lets the node resume after more than f nodes lost their disks, by relying on this
	// many that kept theirs and on the executors. It is off by default, because it tolerates only IntactNodeCount-f-1
	// Byzantine nodes. Set it only for the procedure in docs/operations.md; see journal/restored-disks.md.
	IntactNodeCount *int
	// LatestEpoch, if not nil, is the operator's statement of the network's epoch. The node waits in any earlier one.
	LatestEpoch *uint64
	// IsLaunchForbidden is true if the node may have run before, so that it begins no epoch with an empty disk.
	IsLaunchForbidden bool
	// LaunchEpoch is the only epoch that the node may otherwise begin with an empty disk, unless it is a joiner.
	LaunchEpoch uint64
	// IsFirstStart is true if the node is known never to have voted, which a joiner then need not learn from its peers.
	IsFirstStart bool
	// OnRejoined, if not nil, is called in each epoch once the node may vote.
	OnRejoined func()
	// Memory, if not nil, is shared by the epochs of a process.
	Memory *Memory
	// OutsideSeals, if not nil, is the inbox of the process.
	OutsideSeals *outsideseal.Inbox
	// RetainedHeights, if not 0, replaces defaultRetainedHeights in a simulation. It must be the same on
	// all nodes and exceed protocol.MaxBatchLifetime.
	RetainedHeights uint64
	// ListChanges, if not nil, returns the JSON form of each protocol.Change that the operator has
	// approved for the next epoch. It runs off the loop, and requires OnTransition.
	ListChanges func() [][]byte
	// OnTransition is called repeatedly once the epoch has ended with one of those changes.
	OnTransition func(*protocol.Transition)
}

// Memory is what a process knows from its earlier epochs. The zero value is that of a new process.
type Memory struct {
	// hasRejoined is true once the process has established that its disk is not behind any seal.
	hasRejoined bool
}

// Node is a running consensus node. Its methods run on the loop.
type Node struct {
	env        node.Env
	chain      *chain.Chain
	sealer     *sealing.Sealer
	orderer    *ordering.Orderer
	engine     *simplex.Engine
	feed       *feed
	membership *membership
	memory     *Memory
	presence   *presence
	syncs      *chaincopy.SyncTracker
	committee  *protocol.Committee
	// copies is nil if the process has rejoined in an earlier epoch.
	copies *chaincopy.Poll
	// rejoinSealedHeight is the sealed height that the chain recorded when the node had caught up.
	rejoinSealedHeight uint64
	retainedHeights    uint64
}

// Start starts the role in env.
func Start(env node.Env, config Config) (*Node, error) {
	if err := checkIntactNodeCount(env, config); err != nil {
		return nil, err
	}
	if epoch := config.Committee.Epoch; config.LatestEpoch != nil && epoch < *config.LatestEpoch {
		return nil, fmt.Errorf("%w: it is in epoch %d, and --latest-epoch is %d", node.ErrLaterEpoch, epoch, *config.LatestEpoch)
	}
	store, err := openStores(env, config.Committee.Epoch)
	if err != nil {
		return nil, err
	}
	n := &Node{
		env: env, committee: config.Committee, retainedHeights: cmp.Or(config.RetainedHeights, defaultRetainedHeights),
	}
	n.membership = &membership{env: env, config: config, node: n, isReviewed: map[protocol.Decision]bool{}}
	if n.chain, err = chain.Open(env, store, config.Committee); err != nil {
		return nil, err
	}
	n.memory = cmp.Or(config.Memory, &Memory{})
	// A joiner, or a process that has switched binaries, can have run the node since before the epoch. Only a clock shows that, so it still polls the members.
	isNewEpoch := n.chain.GetTip().Height <= config.Committee.MakeFirstBlock().Header.Height
	predatesEpoch := isNewEpoch && config.OutsideSeals != nil && config.OutsideSeals.PredatesEpoch(config.Committee)
	var getDrawnTime func() (uint64, bool)
	if !n.memory.hasRejoined {
		n.copies = chaincopy.NewPoll(env, config.Committee)
		// In a recovery, the seal votes of the intact nodes forbid a void, so a drawn batch that every holder has lost can be voided.
		if config.IntactNodeCount == nil {
			getDrawnTime = n.copies.GetDrawnTime
		}
	}
	var review *outsideseal.Review
	if config.OutsideSeals != nil {
		// A process that has rejoined, or predates the epoch, only answers the reviews of others.
		review = outsideseal.NewReview(env, config.Committee, config.OutsideSeals)
		if n.memory.hasRejoined || predatesEpoch {
			review = nil
		}
	}
	timestamp.StartSigner(env, config.Committee, config.Identity.ShareKey)
	n.syncs = chaincopy.StartSyncTracker(env, config.Committee, func() { n.sealer.HandleCopiedHeight() })
	n.presence = startPresence(env, config.Committee, n.makeHeartbeat)
	n.feed = newFeed(env, config.Committee, n.GetStatus)
	n.sealer, err = sealing.New(env, sealing.Config{
		Application: config.Application, Committee: config.Committee, Identity: config.Identity, Chain: n.chain, OnSeal: n.handleSeal, OnDecision: n.notifyWork,
		ReliesOnIntactNodes: reliesOnIntactNodes(config), IsRecovery: isRecovery(config),
		IntactNodeCount: *cmp.Or(config.IntactNodeCount, new(0)), Copies: n.syncs, GetDrawnTime: getDrawnTime,
		LowestHeight: n.chain.GetLowestHeight(), RetainedHeights: n.retainedHeights,
	})
	if err != nil {
		return nil, err
	}
	n.orderer, err = ordering.New(env, ordering.Config{
		Committee: config.Committee, Chain: chain.Recent{Chain: n.chain}, Sealer: n.sealer, OnWork: n.notifyWork,
	})
	if err != nil {
		return nil, err
	}
	n.engine, err = simplex.Start(env, simplex.Config{
		Committee: config.Committee, VoteKey: config.Identity.VoteKey, Store: store, Chain: n.chain, RetainedHeights: n.retainedHeights,
		Application: n.orderer, OnAccepted: n.handleAccepted, OnFinalizeVote: n.sealer.HandleFinalizeVote,
		OnUpcomingTurn: n.orderer.RequestAnnouncements, OnFinalized: n.handleFinalized, OnReady: n.handleReady, IntactNodeCount: config.IntactNodeCount,
		Copies: n.copies, IsJoiner: isJoiner(config), IsLaunchForbidden: isLaunchForbidden(config), IsFirstStart: config.IsFirstStart,
		IsLatestEpoch: config.LatestEpoch != nil && *config.LatestEpoch == config.Committee.Epoch,
		OutsideSeals:  review, FindSealedID: n.sealer.FindSealedID,
	})
	if err != nil {
		return nil, err
	}
	n.orderer.Consensus = n.engine
	return n, nil
}

func isJoiner(config Config) bool {
	previous := config.Committee.Previous
	if previous != nil && config.IsFirstStart {
		// The node may have missed the epoch in which it joined.
		previous = previous.FindByEpoch(0)
	}
	return previous != nil && !previous.HasEverIncluded(config.Identity.NodeKey.Public())
}

// hasTooManyJoiners reports whether more than f consensus nodes have joined in the epoch of committee.
func hasTooManyJoiners(committee *protocol.Committee) bool {
	joinerCount := 0
	for _, member := range committee.Consensus {
		if protocol.FindKey(committee.Previous.Consensus, member.NodeKey) < 0 {
			joinerCount++
		}
	}
	return joinerCount > max(committee.GetFaultBound(peer.Consensus), 1)
}

// isLaunchForbidden reports whether an empty disk must be a lost one. After epoch 0 it is, except on a joiner, because the
// other members carry their disks over. Only an operator who states both that and the intact nodes can overrule it.
func isLaunchForbidden(config Config) bool {
	if config.Committee.Epoch > 0 && config.IntactNodeCount == nil {
		// At most f joiners and the at most f intact nodes that have missed the epoch are no quorum. More joiners
		// could be one, so each of those needs its launch file.
		return !isJoiner(config) || !config.IsFirstStart && hasTooManyJoiners(config.Committee)
	}
	isPermitted := !config.IsLaunchForbidden && config.LaunchEpoch == config.Committee.Epoch
	return !isPermitted && (!config.IsFirstStart || !isJoiner(config))
}

// isRecovery reports whether the operator states that more than f nodes have lost their disks.
func isRecovery(config Config) bool {
	return config.IntactNodeCount != nil && *config.IntactNodeCount < config.Committee.GetQuorum()
}

// reliesOnIntactNodes reports whether the operator states that more than f nodes are intact, or all others.
func reliesOnIntactNodes(config Config) bool {
	count, committee := config.IntactNodeCount, config.Committee
	return count != nil && (*count > committee.GetFaultBound(peer.Consensus) || *count == len(committee.Consensus)-1)
}

// GetStatus returns the node's latest finalized header and seal.
func (n *Node) GetStatus() *protocol.ChainStatus {
	voteHeight, possibleVoteHeight := n.sealer.GetVoteHeights()
	return &protocol.ChainStatus{
		Tip: *n.chain.GetTip(), Finalization: n.chain.GetFinalization(), Seal: n.sealer.GetLatestSeal(), Backlog: n.orderer.GetBacklog(),
		SealVoteHeight: voteHeight, PossibleVoteHeight: possibleVoteHeight,
	}
}

func (n *Node) notifyWork() { n.engine.NotifyWork() }

func (n *Node) handleReady(abstainThroughHeight uint64) {
	n.rejoinSealedHeight = n.chain.GetTip().ChainState.SealedHeight
	n.memory.hasRejoined = true
	if n.copies != nil {
		n.sealer.RecordSealedHeight(n.copies.SealedHeight)
	}
	if inbox := n.membership.config.OutsideSeals; inbox != nil {
		inbox.Close()
	}
	n.sealer.Start(abstainThroughHeight, n.engine.GetLossView())
	n.feed.start()
	if n.membership.config.ListChanges != nil {
		n.membership.pollChanges()
	}
	if n.membership.config.OnRejoined != nil {
		n.membership.config.OnRejoined()
	}
}

func (n *Node) handleAccepted(block *protocol.Block) {
	n.feed.pushVotedBlock(block)
	n.sealer.HandleAccepted(block)
}

func (n *Node) handleFinalized(blocks []*protocol.Block) {
	n.feed.pushBlocks(blocks, n.chain.GetFinalization())
	n.pruneStores()
	for _, block := range blocks {
		n.orderer.HandleFinalized(block)
		n.sealer.HandleFinalized(block)
	}
}

func (n *Node) handleSeal(record *protocol.SealRecord) {
	n.feed.pushSeal(record)
	seal := record.GetSeal()
	n.orderer.RememberSeal(&seal)
	n.membership.submitTransition()
	n.notifyWork()
}
