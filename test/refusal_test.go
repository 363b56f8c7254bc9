//go:build linux && byzantine

package test

import (
	"testing"
	"time"

	"github.com/remint/remint/client"
)

// The first answers after the stall come with an old seal, while the honest gateway is still overloaded.
func TestFalseRefusalsAfterALongStall(t *testing.T) {
	n := startNetwork(t, small, []fault{{"gateway", "lie", 1}})
	l := n.startLoad(4 * defaultRate)
	n.requireSealing()
	n.killNodes(n.listNodes("verifier")...)
	n.waitForIncrease("remint_gateway_refused_total", "gateway-1")
	time.Sleep(client.DefaultMaxStaleness + 5*time.Second)
	n.startNodes(n.listNodes("verifier")...)
	n.requireSealing()
	summary := l.stop()
	if summary.RefusedCount == 0 {
		t.Errorf("%+v, expected refusals during the stall", summary)
	}
	n.checkPromisesAllowingRefusals()
}
