package aggregation

import (
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/wire/bitmap"
)

// An unchanged report is repeated after repeatHeights, so that it outlasts three lost repeats.
const repeatHeights = protocol.MaxReportAge / 4

// reporter sends the executor's DemotionReport to the consensus nodes. Reports cannot conflict, so none is stored.
type reporter struct {
	env    node.Env
	config Config
	// last is the latest report, or nil.
	last *protocol.DemotionReport
	// isPausing limits the reports to one in two ticks.
	isPausing bool
}

// reportFlagged is called at each tick.
func (r *reporter) reportFlagged(flagged bitmap.Bitmap, tipHeight uint64) {
	isCurrent := r.last != nil && r.last.Flagged.Equal(flagged) && tipHeight < r.last.Height+repeatHeights
	if isCurrent || r.isPausing {
		r.isPausing = false
		return
	}
	r.isPausing = true
	committee := r.config.Committee
	r.last = &protocol.DemotionReport{Height: tipHeight, Flagged: flagged}
	signature := r.config.NodeKey.Sign(committee.MakeDemotionStatement(r.last))
	r.last.Signer = protocol.NodeSignature{Index: r.env.Self().Index, Signature: signature}
	r.env.Send(r.last, committee.ListIDs(peer.Consensus)...)
}
