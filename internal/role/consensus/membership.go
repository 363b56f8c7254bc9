package consensus

import (
	"fmt"
	"time"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/runtime/node"
)

// changePollInterval is how often a node looks for the changes that its operator has approved.
const changePollInterval = 500 * time.Millisecond

// membership votes for approved changes, and assembles the transition once the epoch's end is sealed.
type membership struct {
	env    node.Env
	config Config
	node   *Node
	// changes holds the JSON forms from the last poll.
	changes [][]byte
	// isReviewed holds the changes that were voted for or refused.
	isReviewed map[protocol.Decision]bool
}

func (m *membership) pollChanges() {
	var changes [][]byte
	m.env.Go(func() { changes = m.config.ListChanges() }, func() {
		m.changes = changes
		for _, data := range changes {
			m.reviewChange(data)
		}
		m.submitTransition()
		m.env.After(changePollInterval, m.pollChanges)
	})
}

func (m *membership) reviewChange(data []byte) {
	decision, chainState := protocol.MakeEndDecision(data), m.node.chain.GetTip().ChainState
	if m.isReviewed[decision] {
		return
	}
	m.isReviewed[decision] = true
	var change *protocol.Change
	var err error
	m.env.Go(func() {
		if change, err = protocol.ParseChange(data); err == nil {
			err = m.config.Committee.Changes().CheckChange(change, &chainState)
		}
	}, func() {
		switch {
		case err == nil && change.DrawBudget > chainState.Draws.Number:
			// The renewal comes first, and also after the end, because the epoch's last seal may need a void.
			m.node.sealer.VoteToRenewDraws(change.DrawBudget)
			delete(m.isReviewed, decision)
		case chainState.EndHeight > 0:
		case err != nil:
			m.env.Logger().Warn("refusing a membership change", "change", decision.ChangeID.String(), "error", err)
		default:
			m.node.sealer.VoteToEndEpoch(decision)
		}
	})
}

// GetDecidedChangeID returns the ID of the change that ends the epoch, or zero before that decision is finalized.
func (n *Node) GetDecidedChangeID() protocol.Hash {
	if block := n.membership.getLastBlock(); block != nil {
		for _, certified := range block.Payload.Decisions {
			if certified.Decision.Kind == protocol.EndEpoch {
				return certified.Decision.ChangeID
			}
		}
	}
	return protocol.Hash{}
}

// RenewDraws votes for the draw budget with number, which the operator has approved as part of a change that is delayed.
func (n *Node) RenewDraws(number int) { n.sealer.VoteToRenewDraws(number) }

// HasResult is that of sealing.Sealer.
func (n *Node) HasResult(header *protocol.ResultHeader) bool { return n.sealer.HasResult(header) }

// getLastBlock returns the block that ends the epoch, or nil.
func (m *membership) getLastBlock() *protocol.Block {
	endHeight := m.node.chain.GetTip().ChainState.EndHeight
	if endHeight == 0 || endHeight < m.node.chain.GetLowestHeight() {
		return nil
	}
	block, err := m.node.chain.GetBlock(endHeight)
	if err != nil {
		m.env.Fail(fmt.Errorf("read the last block of the epoch: %w", err))
	}
	return block
}

// submitTransition has no effect until Config.ListChanges has the decided change.
func (m *membership) submitTransition() {
	endHeight, record := m.node.chain.GetTip().ChainState.EndHeight, m.node.sealer.GetLatestRecord()
	if endHeight == 0 || record == nil || record.Approved.Result.Header.Height != endHeight {
		return
	}
	block := m.getLastBlock()
	for _, data := range m.changes {
		if block != nil && block.Payload.HasDecision(protocol.MakeEndDecision(data)) {
			m.config.OnTransition(&protocol.Transition{ChangeData: data, Block: *block, Record: *record})
		}
	}
}
