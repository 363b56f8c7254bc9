package consensus

import (
	"cmp"
	"fmt"
	"time"

	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/role/consensus/safety"
	"github.com/remint/remint/internal/runtime/health"
	"github.com/remint/remint/internal/runtime/outage"
)

// maxReadySealLag is the number of the seals that its tip records which a ready node may lack.
const maxReadySealLag = 32

// checkVoting returns nil if the node casts every kind of vote, or else the reason.
func (n *Node) checkVoting() error {
	if err := n.engine.CheckVoting(); err != nil {
		return err
	}
	// Such a node votes for no block in time. Half of the limit covers a block that is itself ahead by ClockSkewMs.
	tip, maxLead := n.chain.GetTip(), 2*time.Duration(n.committee.Parameters.ClockSkewMs)*time.Millisecond
	lead := -n.getTipAge()
	if lead > maxLead {
		return fmt.Errorf("the clock is %s behind the finalized block at height %d, expected at most %s",
			lead.Round(100*time.Millisecond), tip.Height, maxLead)
	}
	// The sealer signs nothing more than MaxPendingHeights above its own seal.
	return cmp.Or(n.sealer.CheckVoting(), n.checkSealLag(safety.MaxPendingHeights, 0))
}

// checkSealLag returns an error if the node's seal is below minHeight, or more than maxLag below the one that its tip records.
func (n *Node) checkSealLag(maxLag, minHeight uint64) error {
	sealedHeight, recordedHeight := n.sealer.GetLatestSeal().Header.Height, n.chain.GetTip().ChainState.SealedHeight
	if sealedHeight < minHeight || sealedHeight+maxLag < recordedHeight {
		return fmt.Errorf("fetching seal records: at height %d of %d", sealedHeight, recordedHeight)
	}
	return nil
}

func (n *Node) getTipAge() time.Duration {
	return n.env.Now().Sub(time.UnixMilli(int64(n.chain.GetTip().TimeMs)))
}

func (n *Node) getHealth() health.Level { return health.GetLevel(n.CheckReady()) }

func (n *Node) makeHeartbeat() *heartbeat {
	return &heartbeat{IsVoting: n.getHealth() > health.Abstaining, TipHeight: n.chain.GetTip().Height}
}

// CheckReady returns nil if the node does its part of I15: it casts every kind of vote, follows the chain, and holds
// the seal records that existed when it returned. Package outage adds the absences of the other nodes.
func (n *Node) CheckReady() error {
	if err := n.checkVoting(); err != nil {
		return health.MarkError(health.Abstaining, err)
	}
	tip := n.chain.GetTip()
	age, maxAge := n.getTipAge(), n.committee.Parameters.GetMaxTipAge()
	if age > maxAge {
		return health.MarkError(health.Stale,
			fmt.Errorf("the finalized block at height %d is %s old, expected at most %s", tip.Height, age.Round(time.Second), maxAge))
	}
	return n.checkSealLag(maxReadySealLag, n.rejoinSealedHeight)
}

// GetProgress returns what package outage needs for its diagnosis.
func (n *Node) GetProgress() *outage.Progress {
	tip := n.chain.GetTip()
	progress := &outage.Progress{
		Epoch: n.committee.Epoch, Tip: *tip, SealedHeight: n.sealer.GetLatestSeal().Header.Height,
		AwaitedRole: n.sealer.FindAwaitedRole(), OutsideSeals: n.engine.ListOutsideSeals(),
		Health: n.getHealth(),
	}
	if progress.SealedHeight >= n.syncs.GetCopiedHeight() {
		progress.AwaitedRole = peer.Executor
	}
	progress.Absent[peer.Consensus] = n.presence.listAbsent()
	progress.Absent[peer.Verifier] = tip.ChainState.ConvictedVerifiers
	minHeight, minTime := tip.Height-min(tip.Height, maxPeerLag), n.env.Now().Add(-heartbeatTimeout)
	for _, id := range n.committee.ListIDs(peer.Executor) {
		isFollowing := n.env.GetLink(id).Up && n.syncs.IsFollowing(id.Index, minHeight, minTime)
		if !isFollowing || tip.ChainState.ConvictedExecutors.Has(id.Index) {
			progress.Absent[peer.Executor].Set(id.Index)
		}
	}
	return progress
}
