package sealing

import (
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
)

// demotionPool holds the latest DemotionReport of each executor, for the blocks that this node proposes.
type demotionPool struct {
	*localNode
	// reports is indexed by executor, and holds nil before an executor's first valid report.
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
	statement := p.committee.MakeDemotionStatement(report)
	if report.Signer.Index != sender.Index ||
		!p.committee.VerifyNodeSignature(sender, statement, report.Signer.Signature) {
		p.faulty.addPeer(sender, "invalid demotion report")
		return
	}
	p.reports[sender.Index] = report
}

// listReports returns nil, or a quorum of reports that changes Demoted in a child of parent.
func (p *demotionPool) listReports(parent *protocol.BlockHeader) (reports []protocol.DemotionReport) {
	for _, report := range p.reports {
		if report != nil && report.IsUsableAfter(parent.Height) {
			reports = append(reports, *report)
		}
	}
	if len(reports) < p.committee.GetDemotionQuorum() {
		return nil
	}
	chainState := &parent.ChainState
	if p.committee.ComputeDemoted(reports, chainState.ConvictedVerifiers, parent.Height+1).Equal(chainState.Demoted) {
		return nil
	}
	return reports
}
