package launch

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/remint/remint/api/remint/v1/remintv1connect"
	"github.com/remint/remint/internal/assembly/nodedir"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/httpserver"
	"github.com/remint/remint/internal/runtime/resources"
	"github.com/remint/remint/internal/runtime/upgrade"
)

const (
	// maxClientHold is how long an upgraded gateway lets its clients wait for it, before it refuses them.
	maxClientHold         = 30 * time.Second
	readinessPollInterval = 20 * time.Millisecond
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
	if peerCount += len(config.Upstreams); config.FollowerListen != "" {
		// The handshakes of listed and of other addresses, and the followers' connections. A peer counts as four descriptors.
		limit := resources.GetDescriptorLimit()
		peerCount += (2*limit.CountPeerHandshakes() + limit.CountAnonymousPeers()) / 4
	}
	budget, err = resources.ComputeClientBudget(memoryBytes, resources.GetDescriptorLimit(), peerCount, len(proxies) > 0)
	return httpserver.Config{
		ServesHTTP2: true, MaxConnections: budget.ConnectionCount, MaxLargeInputs: budget.LargeInputCount, TrustedProxies: proxies,
		CertificateFile: directory.ResolvePath(config.TLSCertificateFile), KeyFile: directory.ResolvePath(config.TLSKeyFile),
		EndlessPaths: []string{remintv1connect.LedgerServiceStreamBlocksProcedure, remintv1connect.StorefrontServiceStreamEventsProcedure},
	}, budget, err
}

// startAPI serves a gateway's clients in group. After an upgrade they wait in the accept queue of the
// inherited listener until the gateway serves, because all gateways restart at once and would refuse them.
func (n *runningNode) startAPI(ctx context.Context, group *errgroup.Group, address string, config httpserver.Config) error {
	listener, err := upgrade.ImportListener()
	isInherited := listener != nil
	if err == nil && !isInherited {
		listener, err = httpserver.Listen(ctx, address, &config)
	}
	if err != nil {
		return err
	}
	drainContext, startDrain := context.WithCancel(ctx)
	stopped := make(chan struct{})
	n.apiListener, config.Drain, n.drainAPI = listener, drainContext.Done(), func() {
		n.isStopping.Store(true)
		startDrain()
		<-stopped
	}
	group.Go(func() error {
		defer close(stopped)
		holdContext, cancel := context.WithTimeout(drainContext, maxClientHold)
		defer cancel()
		for isInherited && n.checkServing(holdContext) != nil && holdContext.Err() == nil {
			time.Sleep(readinessPollInterval)
		}
		return httpserver.Serve(ctx, listener, config)
	})
	return nil
}

// exportListener passes the API's listener to the staged binary. A gateway that is stopping must not switch, and an error would
// end its drain and fail the process, so it returns only once ctx has ended.
func (n *runningNode) exportListener(ctx context.Context) error {
	// isStopping is set before a drain closes the listener.
	if err := upgrade.ExportListener(n.apiListener); !n.isStopping.Load() {
		return err
	}
	<-ctx.Done()
	return ctx.Err()
}
