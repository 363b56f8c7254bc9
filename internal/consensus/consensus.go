// Package consensus is the consensus role. It connects the parts that do the work:
//
//   - simplex agrees on a chain of blocks, and rejoins safely after a restart (I4);
//   - ordering pools availability certificates and builds and verifies the blocks (I3, I6);
//   - chain stores the finalized blocks and answers BlockRequest;
//   - sealing draws samples, seals results, decides challenges and answers SealRequest.
//
// This package adds the feed. A collector, executor, verifier or gateway sends Subscribe and, for
// one lease, gets FinalizedBlocks on each finalization, SealRecords on each seal, and ChainStatus
// periodically. An executor also gets a VotedBlock for each accepted proposal. A subscriber requests
// whatever it missed. The feed is silent until the node has caught up, and it stores nothing.
//
// Safety holds while at most f consensus nodes are faulty, under any message delay. Progress also
// needs a quorum that is connected with eventually bounded delay.
package consensus

import (
	"fmt"
	"time"

	"github.com/remint/remint/internal/consensus/chain"
	"github.com/remint/remint/internal/consensus/ordering"
	"github.com/remint/remint/internal/consensus/sealing"
	"github.com/remint/remint/internal/consensus/simplex"
	"github.com/remint/remint/internal/node"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/storage"
)

// storeName names the store that the chain and the engine share.
const storeName = "chain"

// A ready node has a tip that is at most maxReadyTipAge old, and lacks at most maxReadySealLag of the
// seals that its tip records.
const (
	maxReadyTipAge  = 20 * time.Second
	maxReadySealLag = 32
)

// Config configures a consensus node.
type Config struct {
	Committee *protocol.Committee
	Identity  protocol.Identity
	// ListChanges, if not nil, returns the JSON form of each protocol.Change that the operator has
	// approved for the next epoch. It runs off the loop, and requires OnTransition.
	ListChanges func() [][]byte
	// OnTransition is called repeatedly once the epoch has ended with one of those changes.
	OnTransition func(*protocol.Transition)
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
}

// Start starts the role in env.
func Start(env node.Env, config Config) (*Node, error) {
	store, err := node.OpenEpochStore(env, storeName, storage.Small, config.Committee.Epoch, simplex.CarryOver)
	if err != nil {
		return nil, fmt.Errorf("open store %q: %w", storeName, err)
	}
	n := &Node{env: env}
	n.membership = &membership{env: env, config: config, node: n, isReviewed: map[protocol.Decision]bool{}}
	if n.chain, err = chain.Open(env, store, config.Committee); err != nil {
		return nil, err
	}
	n.feed = newFeed(env, n.GetStatus)
	n.sealer, err = sealing.New(env, sealing.Config{
		Committee: config.Committee, Identity: config.Identity, Chain: n.chain, OnSeal: n.handleSeal, OnDecision: n.notifyWork,
	})
	if err != nil {
		return nil, err
	}
	n.orderer, err = ordering.New(env, ordering.Config{Committee: config.Committee, Chain: n.chain, Sealer: n.sealer, OnWork: n.notifyWork})
	if err != nil {
		return nil, err
	}
	n.engine, err = simplex.Start(env, simplex.Config{
		Committee: config.Committee, VoteKey: config.Identity.VoteKey, Store: store, Chain: n.chain,
		Application: n.orderer, OnAccepted: n.feed.pushVotedBlock, OnFinalizeVote: n.sealer.HandleFinalizeVote,
		OnFinalized: n.handleFinalized, OnReady: n.handleReady,
	})
	if err != nil {
		return nil, err
	}
	return n, nil
}

// GetStatus returns the node's latest finalized header and seal.
func (n *Node) GetStatus() *protocol.ChainStatus {
	return &protocol.ChainStatus{
		Tip: *n.chain.GetTip(), Finalization: n.chain.GetFinalization(), Seal: n.sealer.GetLatestSeal(), Backlog: n.orderer.GetBacklog(),
	}
}

// IsReady reports whether the node has rejoined, and has the recent blocks and seals.
func (n *Node) IsReady() bool {
	tip := n.chain.GetTip()
	return n.feed.started && n.env.Now().Sub(time.UnixMilli(int64(tip.TimeMs))) <= maxReadyTipAge &&
		tip.Standing.SealedHeight <= n.sealer.GetLatestSeal().Header.Height+maxReadySealLag
}

func (n *Node) notifyWork() { n.engine.NotifyWork() }

func (n *Node) handleReady(abstainThroughHeight uint64) {
	n.sealer.Start(abstainThroughHeight)
	n.feed.start()
	if n.membership.config.ListChanges != nil {
		n.membership.pollChanges()
	}
}

func (n *Node) handleFinalized(blocks []*protocol.Block) {
	n.feed.pushBlocks(blocks, n.chain.GetFinalization())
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
