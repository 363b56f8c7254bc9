package consensus

import (
	"fmt"
	"time"

	"github.com/remint/remint/internal/protocol/peer"
)

// A ready node has a tip that is at most maxReadyTipAge old, and lacks at most maxReadySealLag of the
// seals that its tip records.
const (
	maxReadyTipAge  = 20 * time.Second
	maxReadySealLag = 32
)

// CheckReady returns nil if another consensus node may be stopped (I15): this one casts every kind of
// vote, follows the chain, and holds the seal records that existed when it returned.
func (n *Node) CheckReady() error {
	if err := n.engine.CheckVoting(); err != nil {
		return err
	}
	tip, sealedHeight := n.chain.GetTip(), n.sealer.GetLatestSeal().Header.Height
	if age := n.env.Now().Sub(time.UnixMilli(int64(tip.TimeMs))); age > maxReadyTipAge {
		return fmt.Errorf("the finalized block at height %d is %s old, expected at most %s", tip.Height, age.Round(time.Second), maxReadyTipAge)
	}
	if sealedHeight < n.rejoinSealedHeight || sealedHeight+maxReadySealLag < tip.ChainState.SealedHeight {
		return fmt.Errorf("fetching seal records: at height %d of %d", sealedHeight, tip.ChainState.SealedHeight)
	}
	return n.sealer.CheckVoting()
}

// FindAwaitedRole is that of sealing.Sealer.
func (n *Node) FindAwaitedRole() peer.Role { return n.sealer.FindAwaitedRole() }
