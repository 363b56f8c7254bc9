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
	var err error
	m.env.Go(func() {
		var change *protocol.Change
		if change, err = protocol.ParseChange(data); err == nil {
			err = m.config.Committee.CheckChange(change, &chainState)
		}
	}, func() {
		if err != nil {
			m.env.Logger().Warn("refusing a membership change", "change", decision.ChangeID.String(), "error", err)
			return
		}
		m.node.sealer.VoteToEndEpoch(decision)
	})
}

// submitTransition has no effect on a node whose operator did not approve the change. That node gets
// the transition from one of the quorum that did.
func (m *membership) submitTransition() {
	endHeight, record := m.node.chain.GetTip().ChainState.EndHeight, m.node.sealer.GetLatestRecord()
	if endHeight == 0 || record == nil || record.Approved.Result.Header.Height != endHeight {
		return
	}
	block, err := m.node.chain.GetBlock(endHeight)
	if err != nil {
		m.env.Fail(fmt.Errorf("assemble transition: %w", err))
		return
	}
	for _, data := range m.changes {
		if block.Payload.HasDecision(protocol.MakeEndDecision(data)) {
			m.config.OnTransition(&protocol.Transition{ChangeData: data, Block: *block, Record: *record})
		}
	}
}
