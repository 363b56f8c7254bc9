package chaintest

import (
	"encoding/json"

	"github.com/remint/remint/internal/protocol"
)

// MakeLastBlock returns a child of the tip that ends the epoch, and the change that it approves. The change keeps
// the members, and sets parameters unless that is nil.
func (c *Chain) MakeLastBlock(parameters *protocol.Parameters) (last *protocol.Block, changeData []byte) {
	// A Change always has a JSON form.
	changeData, _ = json.Marshal(protocol.Change{
		Version: protocol.Version, GenesisHash: c.Committee.GenesisHash, Epoch: c.Committee.Epoch + 1, ClusterSize: 4, Parameters: parameters,
	})
	certified := c.CertifyDecision(protocol.MakeEndDecision(changeData))
	last = c.MakeBlock(&c.GetTip().Header, nil, certified.Decision)
	last.Payload.Decisions = []protocol.CertifiedDecision{certified}
	last.Header.PayloadHash = last.Payload.ComputeHash()
	return last, changeData
}

// MakeNextCommittee returns the committee that follows the results of MakeLastBlock, whose block must be sealed.
func (c *Chain) MakeNextCommittee(last *protocol.Block, changeData []byte) (*protocol.Committee, error) {
	return c.Committee.Changes().ApplyTransition(&protocol.Transition{ChangeData: changeData, Block: *last, Record: c.GetRecord(last.Header.Height)})
}
