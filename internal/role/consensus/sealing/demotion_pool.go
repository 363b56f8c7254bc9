package sealing

import (
	"github.com/remint/remint/internal/crypto/eddsa"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
)

// demotionPool holds the latest DemotionReport of each executor, for the blocks that this node proposes. It verifies
// a report only then, because most are replaced before the node leads.
type demotionPool struct {
	*localNode
	// reports is indexed by executor, and holds nil before an executor's first report.
	reports []*protocol.DemotionReport
}

func newDemotionPool(local *localNode) *demotionPool {
	p := &demotionPool{localNode: local, reports: make([]*protocol.DemotionReport, len(local.executors))}
	node.Handle(p.env, p.handleReport, peer.Executor)
	return p
}

func (p *demotionPool) handleReport(sender peer.ID, report *protocol.DemotionReport) {
	previous := p.reports[sender.Index]
	if p.faulty.hasPeer(sender) || previous != nil && report.Height < previous.Height {
		return
	}
	if report.Signer.Index != sender.Index {
		p.faulty.addPeer(sender, "invalid demotion report")
		return
	}
	p.reports[sender.Index] = report
}

// dropInvalid verifies reports, and returns whether it has dropped any from the pool.
func (p *demotionPool) dropInvalid(reports []protocol.DemotionReport) bool {
	var batch eddsa.Batch
	for index := range reports {
		signer := reports[index].Signer
		batch.AddCached(p.committee.Executors[signer.Index].NodeKey, p.committee.Statements().EncodeDemotion(&reports[index]), signer.Signature)
	}
	allValid, valid := batch.Verify()
	for index, isValid := range valid {
		if executor := reports[index].Signer.Index; !isValid {
			p.reports[executor] = nil
			p.faulty.addPeer(p.executors[executor], "invalid demotion report")
		}
	}
	return !allValid
}

// listReports returns nil, or a quorum of reports that changes Demoted in a child of parent.
func (p *demotionPool) listReports(parent *protocol.BlockHeader) (reports []protocol.DemotionReport) {
	for _, report := range p.reports {
		if report != nil && report.IsUsableAfter(parent.Height) {
			reports = append(reports, *report)
		}
	}
	if len(reports) < p.committee.Chain().GetDemotionQuorum() {
		return nil
	}
	chainState := &parent.ChainState
	if p.committee.Chain().ComputeDemoted(reports, chainState.ConvictedVerifiers, parent.Height+1).Equal(chainState.Demoted) {
		return nil
	}
	if p.dropInvalid(reports) {
		return p.listReports(parent)
	}
	return reports
}
