package ceremony

import (
	"context"
	"sync"

	"github.com/remint/remint/internal/assembly/membership"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/transport"
	"github.com/remint/remint/internal/wire/bitmap"
)

// FetchReport returns the report of the operator's node. If another node answers in its place, the result has only the
// convictions that f+1 nodes report, because a proposal makes every convicted node leave.
func (a *Approver) FetchReport(ctx context.Context) (*membership.Report, error) {
	report, err := a.Client.FetchReport(ctx)
	if err != nil || report.Reporter == a.Nodes[0].ID.String() || report.ConvictedExecutors.Count()+report.ConvictedVerifiers.Count() == 0 {
		return report, err
	}
	reports := make([]*membership.Report, len(a.Nodes))
	var requests sync.WaitGroup
	for index, entry := range a.Nodes {
		requests.Go(func() {
			client := membership.Client{Committee: a.Committee, Nodes: []transport.Peer{entry}}
			reports[index], _ = client.FetchReport(ctx) // A node that does not answer confirms nothing.
		})
	}
	requests.Wait()
	keepConfirmedConvictions(report, reports, a.Committee.GetFaultBound(peer.Consensus))
	return report, nil
}

// keepConfirmedConvictions removes from report each conviction that at most faultBound of reports have. Those may be nil.
func keepConfirmedConvictions(report *membership.Report, reports []*membership.Report, faultBound int) {
	selectConfirmed := func(role peer.Role) (confirmed bitmap.Bitmap) {
		for index := range report.GetChainState().GetConvicted(role).All() {
			reporterCount := 0
			for _, other := range reports {
				if other != nil && other.GetChainState().GetConvicted(role).Has(index) {
					reporterCount++
				}
			}
			if reporterCount > faultBound {
				confirmed.Set(index)
			}
		}
		return confirmed
	}
	report.ConvictedExecutors, report.ConvictedVerifiers = selectConfirmed(peer.Executor), selectConfirmed(peer.Verifier)
}
