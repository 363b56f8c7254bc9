//go:build linux && byzantine

package test

import (
	"slices"
	"strconv"
	"strings"
	"testing"
)

// checkBlame passes if it finds nothing, so this test requires that it finds a real blame.
func TestBlamedPeerIsInTheMetricAndTheLog(t *testing.T) {
	directory, basePort := reserveResources(t, small.slotCount)
	n := newNetwork(t, directory)
	// Collectors assemble certificates for other authors only between distant sites.
	devnet := n.startDevnet("--base-port", strconv.Itoa(basePort), "--emulate-round-trip", "80ms", "--byzantine", "collector:forge:8")
	n.startLoad(defaultRate)
	var match []string
	n.waitUntil("the metric of consensus-1 names a peer", func() bool {
		metrics, _ := n.fetchMonitorPage("consensus-1", "/metrics")
		match = blameMetricPattern.FindStringSubmatch(metrics)
		return match != nil
	})
	devnet.kill()
	if logged := n.listBlamedPeers("consensus-1"); !strings.HasPrefix(match[1], "collector-") || !slices.Contains(logged, match[1]) {
		t.Errorf("the metric names %s and the log %v, expected the same collector", match[1], logged)
	}
}
