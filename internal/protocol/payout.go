package protocol

import (
	"fmt"
	"maps"
	"slices"

	"github.com/remint/remint/internal/crypto/eddsa"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/wire"
)

// maxPayoutAccounts bounds the distinct accounts of a Payout, all of which one chunk writes.
const maxPayoutAccounts = 1024

// PayoutAccounts maps a node key to the account that receives the node's share of the fees.
type PayoutAccounts map[eddsa.PublicKey]uint64

func (g *Genesis) listAllMembers() []Member {
	return slices.Concat(g.Collectors, g.Consensus, g.Executors, g.Verifiers)
}

func (c *Committee) validatePayoutAccounts() error {
	for nodeKey := range c.PayoutAccounts {
		if _, isMember := c.FindMember(nodeKey); !isMember {
			return fmt.Errorf("payout_accounts has node_key=%s, expected only members", nodeKey)
		}
	}
	if count := len(slices.Compact(slices.Sorted(maps.Values(c.PayoutAccounts)))); count > maxPayoutAccounts {
		return fmt.Errorf("payout_accounts has %d distinct accounts, expected at most %d", count, maxPayoutAccounts)
	}
	return nil
}

// encodePayoutAccounts encodes the account of each member, in order of role and index.
func (g *Genesis) encodePayoutAccounts(c *wire.Codec) {
	for _, member := range g.listAllMembers() {
		var account OptionalAccount
		account.ID, account.IsSet = g.PayoutAccounts[member.NodeKey]
		account.Code(c)
	}
}

// applyChange returns a copy of p with the accounts of change, and without those of its leaving nodes.
func (p PayoutAccounts) applyChange(change *Change) PayoutAccounts {
	next := PayoutAccounts{}
	maps.Copy(next, p)
	for _, nodeKey := range change.Leaving {
		delete(next, nodeKey)
	}
	maps.Copy(next, change.PayoutAccounts)
	return next
}

// Payout divides the fee pool of an epoch into NodeCount equal shares.
type Payout struct {
	NodeCount uint64 `json:"node_count"`
	// Accounts has the recipient of one share for each node that has a payout account and was not convicted.
	Accounts []uint64 `json:"accounts"`
}

// ComputeShare returns one share of poolBalance.
func (p Payout) ComputeShare(poolBalance uint64) uint64 { return poolBalance / p.NodeCount }

// ComputePayout returns the payout for epoch, which must be below c.Epoch.
func (c *Committee) ComputePayout(epoch uint64) (payout Payout) {
	next := c.FindByEpoch(epoch + 1)
	ended, chainState := next.Previous, &next.Transition.Block.Header.ChainState
	for role := range peer.Gateway {
		for index, member := range ended.GetMembers(role) {
			payout.NodeCount++
			if account, hasAccount := ended.PayoutAccounts[member.NodeKey]; hasAccount && !chainState.GetConvicted(role).Has(index) {
				payout.Accounts = append(payout.Accounts, account)
			}
		}
	}
	return payout
}
