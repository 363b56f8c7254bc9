package forwarding

import (
	"time"

	"github.com/remint/remint/internal/protocol"
)

const (
	// With two forwarders, a pause of one executor delays no report.
	forwarderCount = 2
	// A bundle with an approval leaves minBundleGap after the previous one at the earliest.
	minBundleGap = 8 * time.Millisecond
	// A bundle of heartbeats waits for 1/heartbeatDelayDivisor of a report interval.
	heartbeatDelayDivisor = 10
	// Under load, an executor sends and receives as many bundles for each other one as bundleCost verifiers send reports.
	bundleCost = 12
	// A verifier has at most maxForwardedReports forwarded in a report interval, and sends further ones directly (I14).
	// A forwarder accepts twice as many, because its intervals are not aligned with the verifier's.
	maxForwardedReports = 16
	// A subscription lasts for shortIntervals or longIntervals report intervals. Every executor gets a direct copy once
	// in directIntervals, so it renews a long subscription in time.
	shortIntervals, longIntervals, directIntervals = 2, 40, 15
)

// savesMessages reports whether forwarding lowers the executors' messages under load.
func savesMessages(committee *protocol.Committee) bool {
	executorCount := len(committee.Executors)
	return len(committee.Verifiers)*(executorCount-forwarderCount) > bundleCost*executorCount*(executorCount-1)
}
