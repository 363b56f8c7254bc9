//go:build byzantine && fakecrypto

package dropday

import (
	"encoding/binary"
	"math"
	"time"

	"github.com/remint/remint/internal/assembly/roles"
	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/devkeys"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/role/worker"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/runtime/topology"
	"github.com/remint/remint/internal/testing/simulation"
	"github.com/remint/remint/internal/wire/bitmap"
)

const (
	accountCount = 20_000
	// localDelay is the least delay of any message. It is part of the round trips between sites.
	localDelay = time.Millisecond
	// The contract takes 0.6 to 1.2 times its mean on the reference machines.
	maxSlowness, slownessRange = 1.2, 0.6
	// Other tenants and the kernel take 6 to 24% of a machine, and mostly near the lower end.
	minLostShare, lostShareRange = 0.06, 0.18
)

// layout is the shape of a network.
type layout struct {
	size                  devkeys.Size
	gateways, workersEach int
	work, coreCount       int
	linkBitsPerSecond     float64
	// scale is the number of transactions for which a simulated one stands.
	scale         int
	machineCounts roleCounts
	sites         *topology.Topology
	labeling      topology.Labeling
}

type roleCounts [peer.RoleCount]int

var fullSize = devkeys.Size{Clusters: 40, ClusterSize: 7, Consensus: 64, Executors: 10, Verifiers: 546}

// layouts holds the networks A, C, E, H, R and W of bench/hosts.sh, and a small one for tests.
var layouts = map[string]layout{
	"A": {
		size: fullSize, gateways: 6, workersEach: 3, work: 5000, coreCount: 8, scale: 16,
		machineCounts: roleCounts{
			peer.Collector: 6, peer.Consensus: 16, peer.Executor: 10, peer.Verifier: 110, peer.Gateway: 6,
			peer.Worker: 30,
		},
	},
	"C": {
		size: fullSize, gateways: 6, workersEach: 4, work: 5000, coreCount: 8, scale: 16,
		machineCounts: roleCounts{
			peer.Collector: 6, peer.Consensus: 12, peer.Executor: 10, peer.Verifier: 104, peer.Gateway: 6,
			peer.Worker: 40,
		},
	},
	"H": {
		size: fullSize, gateways: 6, workersEach: 1, work: 1000, coreCount: 8, scale: 16,
		machineCounts: roleCounts{
			peer.Collector: 6, peer.Consensus: 16, peer.Executor: 10, peer.Verifier: 39, peer.Gateway: 6,
			peer.Worker: 10,
		},
	},
	"W": {
		size:     devkeys.Size{Clusters: 4, ClusterSize: 7, Consensus: 16, Executors: 10, Verifiers: 96},
		gateways: 6, work: 500, coreCount: 2, scale: 2,
		machineCounts: roleCounts{
			peer.Collector: 6, peer.Consensus: 16, peer.Executor: 10, peer.Verifier: 24, peer.Gateway: 6,
		},
	},
	"R": {
		size:     devkeys.Size{Clusters: 4, ClusterSize: 7, Consensus: 16, Executors: 10, Verifiers: 96},
		gateways: 6, work: 5000, coreCount: 4, scale: 2,
		machineCounts: roleCounts{
			peer.Collector: 6, peer.Consensus: 16, peer.Executor: 10, peer.Verifier: 16, peer.Gateway: 6,
		},
	},
	"E": {
		size:     devkeys.Size{Clusters: 4, ClusterSize: 7, Consensus: 16, Executors: 10, Verifiers: 190},
		gateways: 3, work: 500, coreCount: 4, scale: 8,
		machineCounts: roleCounts{
			peer.Collector: 4, peer.Consensus: 8, peer.Executor: 10, peer.Verifier: 19, peer.Gateway: 3,
		},
	},
	"small": {
		size:     devkeys.Size{Clusters: 6, ClusterSize: 3, Consensus: 13, Executors: 10, Verifiers: 150},
		gateways: 3, workersEach: 1, work: 5000, coreCount: 8, scale: 16,
		machineCounts: roleCounts{
			peer.Collector: 6, peer.Consensus: 13, peer.Executor: 10, peer.Verifier: 30, peer.Gateway: 3,
			peer.Worker: 10,
		},
	},
}

// machine is a simulated machine with the nodes of one role.
type machine struct {
	*simulation.Machine
	site    int
	members []*member
	// speed is the product of the processor's speed and of the current faults.
	speed    float64
	isCutOff bool
	// stallEnd is the end of the latest stall. hasFrozen is set by a pause, and by overlapping stalls, whose factors multiply.
	stallEnd  time.Time
	hasFrozen bool
}

func (m *machine) multiplySpeed(factor float64) {
	m.speed *= factor
	m.SetSpeed(m.speed)
}

type member struct {
	*simulation.Node
	machine *machine
	// role is the state machine of the current process, or nil.
	role any
	// epoch is that in which role has started.
	epoch uint64
}

// network is a running network.
type network struct {
	layout
	world               *simulation.World
	committee           *protocol.Committee
	machines            [peer.RoleCount][]*machine
	members             [peer.RoleCount][]*member
	faultsOnlyVerifiers bool
	stoppedVerifiers    bitmap.Bitmap
	// slowedVerifiers has an element for each call of slowTenth.
	slowedVerifiers []bitmap.Bitmap
	// approvedChanges holds the JSON form of each change that ends epoch 0.
	approvedChanges [][]byte
}

// startNetwork starts the nodes of shape. behaviors names the Byzantine ones.
func startNetwork(world *simulation.World, shape layout, behaviors map[peer.ID]string, isSupervised bool) (*network, error) {
	n := &network{layout: shape, world: world}
	var secret protocol.Hash
	binary.BigEndian.PutUint64(secret[:], world.Random().Uint64())
	genesis, identities := devkeys.Deal(secret, shape.size)
	n.assignMachines(shape, genesis)
	world.SetLinkDelay(func(from, to peer.ID) time.Duration {
		return max(n.sites.GetDelay(n.getSite(from), n.getSite(to))-localDelay, 0)
	})
	config, err := n.completeGenesis(genesis)
	if err != nil {
		return nil, err
	}
	for role, members := range n.members {
		for index, m := range members {
			id, config := peer.ID{Role: peer.Role(role), Index: index}, config
			config.Identity = identities[id]
			for offset := 0; id.Role == peer.Executor && offset < shape.workersEach; offset++ {
				workerID := peer.ID{Role: peer.Worker, Index: index*shape.workersEach + offset}
				config.Workers, config.WorkerKeys = append(config.Workers, workerID), append(config.WorkerKeys, devkeys.DeriveNodeKey(secret, workerID).Public())
			}
			m.Node = m.machine.AddNode(id, func(env node.Env) error {
				if isSupervised {
					return n.superviseRole(env, m, config, behaviors[id])
				}
				return m.startRole(env, config, behaviors[id], n.coreCount)
			})
			m.SetKey(devkeys.DeriveNodeKey(secret, id).Public())
		}
	}
	return n, world.Err()
}

func (n *network) getSite(id peer.ID) int { return n.members[id.Role][id.Index].machine.site }

// assignMachines deals machines to sites and nodes to machines in turn. A worker is in its executor's site.
func (n *network) assignMachines(shape layout, genesis *protocol.Genesis) {
	costs := makeCosts(shape)
	nodeCounts := [peer.RoleCount]int{peer.Gateway: shape.gateways, peer.Worker: shape.workersEach * shape.size.Executors}
	for role := range peer.RoleCount {
		for index := range shape.machineCounts[role] {
			m := &machine{Machine: n.world.NewMachine(n.coreCount, costs), site: n.sites.GetSite(index), speed: 1}
			if role == peer.Worker {
				m.site = n.sites.GetSite(index / shape.workersEach)
			}
			fraction := (math.Pow(n.world.Random().Float64(), 2) + math.Pow(n.world.Random().Float64(), 2)) / 2
			m.multiplySpeed(1 / (maxSlowness - slownessRange*fraction))
			m.SetLostShare(minLostShare + lostShareRange*math.Pow(n.world.Random().Float64(), 3))
			n.machines[role] = append(n.machines[role], m)
		}
		registered := genesis.GetMembers(role)
		for index := range max(nodeCounts[role], len(registered)) {
			m := &member{machine: n.machines[role][index%len(n.machines[role])]}
			m.machine.members, n.members[role] = append(m.machine.members, m), append(n.members[role], m)
			if registered != nil {
				registered[index].Site = n.sites.GetLabel(n.labeling, index, m.machine.site)
			}
		}
	}
}

// completeGenesis sets the committee, and returns the configuration that all nodes share.
func (n *network) completeGenesis(genesis *protocol.Genesis) (config roles.Config, err error) {
	var accounts []contract.Account
	for _, key := range devkeys.DeriveAccountKeys(genesis.DevelopmentSeed, accountCount) {
		accounts = append(accounts, contract.Account{PublicKey: key, Balance: devkeys.AccountBalance})
	}
	config.State.Genesis, config.State.CacheBytes = market.MakeGenesis(accounts, true).EmitSections, 512<<20
	trie, err := state.BuildTrie(config.State.Genesis)
	if err != nil {
		return config, err
	}
	genesis.TimeMs, genesis.AccountCount, genesis.StateRoot = uint64(n.world.Now().UnixMilli()), accountCount, trie.Root()
	parameters := &genesis.Parameters
	parameters.Work = 1
	parameters.ChunkTransactions /= n.scale
	parameters.WindowTransactions /= uint64(n.scale)
	parameters.WindowBytes /= uint64(n.scale)
	n.committee, err = protocol.NewCommittee(genesis)
	config.Committee = n.committee
	return config, err
}

func (m *member) startRole(env node.Env, config roles.Config, behavior string, coreCount int) (err error) {
	var running roles.Running
	switch {
	case behavior != "":
		running, err = roles.StartByzantine(env, config, behavior)
	case env.Self().Role == peer.Worker:
		_, err = worker.Start(env, worker.Config{Application: market.Application{}, Committee: config.Committee, CoreCount: coreCount})
	default:
		running, err = roles.Start(env, config)
	}
	m.role = running.Role
	return err
}
