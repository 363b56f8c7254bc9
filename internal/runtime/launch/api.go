package launch

import (
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/httpserver"
	"github.com/remint/remint/internal/runtime/nodedir"
	"github.com/remint/remint/internal/runtime/resources"
)

// planAPI returns the listener of a gateway, without its Handler, Logger and Metrics, and the budget of its
// clients. Both are zero for other roles.
func planAPI(directory *nodedir.Directory, committee *protocol.Committee) (server httpserver.Config, budget resources.ClientBudget, err error) {
	config := &directory.Config
	if config.Role != peer.Gateway {
		return server, budget, nil
	}
	proxies, err := httpserver.ParseProxies(config.TrustedProxies)
	if err != nil {
		return server, budget, err
	}
	memoryBytes := int64(config.ClientMemoryMebibytes) << 20
	if memoryBytes == 0 {
		memoryBytes = resources.GetDefaultClientBytes()
	}
	peerCount := 0
	for _, role := range []peer.Role{peer.Collector, peer.Consensus, peer.Executor} {
		peerCount += len(committee.GetMembers(role))
	}
	budget, err = resources.ComputeClientBudget(memoryBytes, resources.GetDescriptorLimit(), peerCount, len(proxies) > 0)
	return httpserver.Config{
		ServesHTTP2: true, MaxConnections: budget.ConnectionCount, MaxLargeInputs: budget.LargeInputCount, TrustedProxies: proxies,
		CertificateFile: directory.ResolvePath(config.TLSCertificateFile), KeyFile: directory.ResolvePath(config.TLSKeyFile),
	}, budget, err
}
