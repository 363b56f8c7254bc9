package launch

import (
	"context"
	"fmt"

	"github.com/remint/remint/internal/assembly/genesisfile"
	"github.com/remint/remint/internal/assembly/nodedir"
	"github.com/remint/remint/internal/assembly/roles"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/host"
	"github.com/remint/remint/internal/runtime/httpserver"
	"github.com/remint/remint/internal/runtime/transport"
)

// nodePlan is the configuration of the parts of a node.
type nodePlan struct {
	host host.Config
	role roles.Config
	api  httpserver.Config
}

// planNode checks the settings of a validated directory against committee and the machine. It starts nothing.
func planNode(
	ctx context.Context, directory *nodedir.Directory, committee *protocol.Committee, options *Options,
) (plan nodePlan, err error) {
	plan.host, plan.role, err = makeConfigs(directory, committee)
	if err != nil {
		return plan, err
	}
	plan.role.IntactNodeCount, plan.role.LatestEpoch = options.IntactNodeCount, options.LatestEpoch
	plan.role.LaunchEpoch, err = directory.ReadLaunchEpoch()
	if err != nil {
		return plan, err
	}
	plan.role.IsLaunchForbidden = !directory.HasLaunchFile()
	plan.role.IsFirstStart = !plan.role.IsLaunchForbidden && plan.role.LaunchEpoch == 0
	plan.role.History, err = makeHistoryConfig(ctx, directory, committee)
	if err != nil {
		return plan, err
	}
	plan.api, plan.role.ClientBudget, err = planAPI(directory, committee)
	if err != nil {
		return plan, err
	}
	plan.role.State.CacheBytes, err = selectCacheBytes(&directory.Config, options, plan.api.MaxConnections)
	return plan, err
}

// makeConfigs lists the partners of the node. The members of the network are added with each epoch.
func makeConfigs(directory *nodedir.Directory, committee *protocol.Committee) (host.Config, roles.Config, error) {
	config, nodeKey := &directory.Config, directory.Identity.NodeKey
	hostConfig := host.Config{
		Self: peer.ID{Role: config.Role}, Key: nodeKey.Standard(), ChainID: committee.GenesisHash, DataDirectory: directory.GetDataPath(),
		AllowAnonymous: config.Role == peer.Collector || config.Role == peer.Consensus || config.Role == peer.Executor || config.Role == peer.Gateway,
		ListenAddress:  config.FollowerListen,
	}
	roleConfig := roles.Config{Committee: committee, Identity: directory.Identity}
	roleConfig.State.Genesis = genesisfile.MakeSource(directory.ResolvePath(config.AccountsFile), &committee.FindByEpoch(0).Genesis)
	if config.Role != peer.Gateway {
		hostConfig.ListenAddress = config.Listen
	}
	if config.Role < peer.Gateway {
		if !directory.IsExpectedIn(committee) {
			return hostConfig, roleConfig, fmt.Errorf("node key %s is not registered as a %s in %s, and has not run `remint membership join`",
				nodeKey.Public(), config.Role, config.GenesisFile)
		}
		roleConfig.ListChanges, roleConfig.LoadRejection = directory.ListChanges, directory.ReadRejection
	} else if id, isMember := committee.FindMember(nodeKey.Public()); isMember {
		return hostConfig, roleConfig, fmt.Errorf("role=%s, but node key %s is registered as %s", config.Role, nodeKey.Public(), id)
	}
	for index, upstream := range config.Upstreams {
		// The node itself has index 0.
		id := peer.ID{Role: peer.Gateway, Index: index + 1}
		roleConfig.Upstreams = append(roleConfig.Upstreams, id)
		hostConfig.Peers = append(hostConfig.Peers, transport.Peer{ID: id, Address: upstream.Address, Key: upstream.NodeKey})
	}
	partnerRole := peer.Executor
	if config.Role != peer.Worker {
		partnerRole, roleConfig.Workers = peer.Worker, peer.ListIDs(peer.Worker, len(config.Partners))
	}
	for index, partner := range config.Partners {
		hostConfig.Peers = append(hostConfig.Peers, transport.Peer{ID: peer.ID{Role: partnerRole, Index: index}, Address: partner.Address, Key: partner.NodeKey})
		if partnerRole == peer.Worker {
			roleConfig.WorkerKeys = append(roleConfig.WorkerKeys, partner.NodeKey)
		}
	}
	return hostConfig, roleConfig, nil
}
