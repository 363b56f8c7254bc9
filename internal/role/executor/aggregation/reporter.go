package aggregation

import (
	"slices"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
)

const (
	// An unchanged report is repeated after repeatHeights, so that it outlasts three lost repeats.
	repeatHeights = protocol.MaxReportAge / 4
	// A report follows the previous one after urgentTicks if a verifier has failed or returned, and after routineTicks
	// if only other weights have changed.
	urgentTicks, routineTicks = 2, 4
)

// reporter sends the executor's DemotionReport to the consensus nodes. Reports cannot conflict, so none is stored.
type reporter struct {
	env    node.Env
	config Config
	// weights and height are those of the latest report, which was sent tickCount ticks ago.
	weights   []int
	height    uint64
	tickCount int
}

// reportWeights is called at each tick.
func (r *reporter) reportWeights(weights []int, tipHeight uint64) {
	r.tickCount++
	isUrgent := !slices.EqualFunc(weights, r.weights, func(x, y int) bool { return (x == 0) == (y == 0) })
	isOutdated := !slices.Equal(weights, r.weights) || tipHeight >= r.height+repeatHeights
	if !isOutdated || r.tickCount < urgentTicks || r.tickCount < routineTicks && !isUrgent {
		return
	}
	r.weights, r.height, r.tickCount = weights, tipHeight, 0
	committee := r.config.Committee
	report := &protocol.DemotionReport{Height: tipHeight, Flagged: protocol.EncodeWeights(weights)}
	signature := r.config.NodeKey.Sign(committee.Statements().EncodeDemotion(report))
	report.Signer = protocol.NodeSignature{Index: r.env.Self().Index, Signature: signature}
	r.env.Send(report, committee.ListIDs(peer.Consensus)...)
}
