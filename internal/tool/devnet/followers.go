package devnet

import (
	"slices"

	"github.com/remint/remint/internal/assembly/nodedir"
	"github.com/remint/remint/internal/protocol/peer"
)

// followersPerPair is the number of followers that share two upstreams, either of which can then stream to all of them.
const followersPerPair = 12

// assignUpstreams gives each follower two earlier gateways, of its own site if that has one, so that they form a tree. nodes begins
// with the gateways.
func assignUpstreams(layout Layout, nodes []*plannedNode, takeAddresses func(*Host) (listen, advertised string)) {
	gateways, directCount := nodes[:len(layout.assignHosts(peer.Gateway))], 0
	for _, host := range layout.Hosts {
		directCount += host.Counts[peer.Gateway]
	}
	addresses, siteCounts := map[*plannedNode]string{}, map[string]int{}
	for index := directCount; index < len(gateways); index++ {
		follower, site := gateways[index], gateways[index].host.Site
		candidates := slices.DeleteFunc(slices.Clone(gateways[:index]), func(node *plannedNode) bool { return node.host.Site != site })
		if len(candidates) == 0 {
			candidates = gateways[:directCount]
		}
		firstIndex := siteCounts[site] / followersPerPair * 2
		siteCounts[site]++
		for _, upstream := range candidates[firstIndex:min(firstIndex+2, len(candidates))] {
			if addresses[upstream] == "" {
				upstream.directory.Config.FollowerListen, addresses[upstream] = takeAddresses(upstream.host)
			}
			config := &follower.directory.Config
			config.Upstreams = append(config.Upstreams, nodedir.Partner{Address: addresses[upstream], NodeKey: upstream.directory.Identity.NodeKey.Public()})
		}
	}
}
