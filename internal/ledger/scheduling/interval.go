// Package scheduling holds the pure functions with which executors and verifiers decide who is asked for a chunk,
// and who supplies it.
//
// Safety depends only on the stages of package sampling. Everything here affects speed alone, so its callers
// may rely on clocks and on unproven reports.
package scheduling

import (
	"time"

	"github.com/remint/remint/internal/protocol"
)

// The report interval is blocksPerInterval block intervals, within these bounds.
const (
	blocksPerInterval                    = 4
	minReportInterval, maxReportInterval = 200 * time.Millisecond, time.Second
)

// GetReportGap returns the longest time from report to the verifier's next one.
func GetReportGap(interval time.Duration, report *protocol.VerifierReport) time.Duration {
	if report.IsFrequent {
		return interval * 3 / 10
	}
	return interval
}

// GetReportInterval returns the longest time between two reports of a verifier. It is the unit of the
// scheduler's other durations, so that a network with rare blocks spends less on reacting fast.
func GetReportInterval(committee *protocol.Committee) time.Duration {
	blockInterval := time.Duration(committee.Parameters.BlockIntervalMs) * time.Millisecond
	return min(max(blocksPerInterval*blockInterval, minReportInterval), maxReportInterval)
}
