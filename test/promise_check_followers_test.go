//go:build linux && byzantine && promises

package test

import (
	"crypto/x509"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// Every client uses TLS, and reaches only followers.
func TestPromiseFollowers(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.roleCounts["gateway"], s.roleCounts["follower"] = 2, 2
		s.generateNetwork("--tls")
		s.rootCAs = x509.NewCertPool()
		require.True(s.T, s.rootCAs.AppendCertsFromPEM(readFile(s.T, s.getPath("ca.pem"))))
		// checkRecord compares the exports of s.Gateways.
		s.Gateways = slices.Concat(s.Gateways, s.Followers)
		upstreams, followers := s.listNodes("gateway")[:2], s.listNodes("gateway")[2:]
		s.createVolume()
		s.startUntilReadyz(s.listNodes()...)
		waitForUpstreams := func() { s.waitForDepths(map[string]float64{followers[0]: 1, followers[1]: 1}) }
		waitForUpstreams()
		s.startLoad(2*defaultRate, "--gateway", s.Followers[0], "--gateway", s.Followers[1])
		s.startProbe(s.Followers...)
		s.startProbe(s.Followers[1])
		s.requireSealing()

		s.logStep("the upstreams are cut off from the members, and still reach their followers")
		s.dropPackets(s.listOtherNodes(s.listNodes("gateway")), upstreams)
		s.waitForDepths(map[string]float64{followers[0]: 0, followers[1]: 0})
		s.waitForIncrease("remint_replica_sealed_height", followers[1])
		s.healPartitions()
		waitForUpstreams()

		faultyNames := append([]string{followers[0]}, firstNodes...)
		s.beginChange()
		s.proposeThroughFaults(faultyNames)
		s.approveThroughFaults(faultyNames, "consensus-1", "consensus-2")
		s.waitForEpoch(s.listNodes(storingRoles...)...)
		s.waitForReadiness("", s.listNodes()...)
		s.logStep("empty every gateway's disk in turn")
		s.restartInTurn(s.emptyDisk, "gateway")
		waitForUpstreams()
		s.checkRecord()
	})
}
