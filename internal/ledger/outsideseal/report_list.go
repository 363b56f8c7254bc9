package outsideseal

import (
	"cmp"
	"net/netip"
	"slices"

	"github.com/remint/remint/internal/protocol/peer"
)

// receivedReport is what one gateway has reported.
type receivedReport struct {
	gatewayReport
	sender  peer.ID
	address netip.Addr
	// isAwaited is true if the report came before the last tick of the wait for gateways.
	isAwaited bool
}

// getTimeMs returns the time of the latest seal, or 0.
func (r *receivedReport) getTimeMs() (timeMs uint64) {
	for _, e := range r.listSeals() {
		timeMs = max(timeMs, e.Seal.Header.TimeMs)
	}
	return timeMs
}

// reportList holds one report for each gateway, in order of arrival.
type reportList []*receivedReport

// findReport returns that of sender, or nil.
func (l reportList) findReport(sender peer.ID) *receivedReport {
	if index := slices.IndexFunc(l, func(report *receivedReport) bool { return report.sender == sender }); index >= 0 {
		return l[index]
	}
	return nil
}

func (l *reportList) removeReport(sender peer.ID) {
	*l = slices.DeleteFunc(*l, func(report *receivedReport) bool { return report.sender == sender })
}

// addReport replaces the report of the same sender. Above maxGatewayReports, it drops the one with the earliest seal among those of the
// addresses with the most reports, so that old seals, which anybody has, exclude no later one. added must be verified.
func (l *reportList) addReport(added *receivedReport) {
	l.removeReport(added.sender)
	if *l = append(*l, added); len(*l) <= maxGatewayReports {
		return
	}
	counts := map[netip.Addr]int{}
	for _, report := range *l {
		counts[report.address]++
	}
	dropped := added
	for _, report := range *l {
		if cmp.Or(counts[dropped.address]-counts[report.address], cmp.Compare(report.getTimeMs(), dropped.getTimeMs())) < 0 {
			dropped = report
		}
	}
	l.removeReport(dropped.sender)
}
