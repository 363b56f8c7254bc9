package devnet

import (
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"github.com/remint/remint/internal/assembly/genesisfile"
	"github.com/remint/remint/internal/assembly/nodedir"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/parallel"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/devkeys"
	"github.com/remint/remint/internal/protocol/peer"
)

// maxAccountCount keeps the accounts file within 4 GB.
const maxAccountCount = 100_000_000

// Spec describes a network to generate.
type Spec struct {
	Layout       Layout
	AccountCount uint64
	// AgedEntryCount is that of the genesis.
	AgedEntryCount uint64
	Parameters     protocol.Parameters
	// BasePort is the first port on each host. Each node takes two, an upstream a third, and gateways come first.
	BasePort int
	// TLS makes the gateways serve HTTPS, with certificates that AuthorityName verifies.
	TLS bool
	// GetSite, if not nil, replaces the site of its host as the registered site of a node.
	GetSite func(peer.ID) string
}

// plannedNode is a node whose directory is not written yet.
type plannedNode struct {
	directory nodedir.Directory
	entry     NodeEntry
	host      *Host
	address   string
}

// IsGenerated reports whether directory holds a completely generated network.
func IsGenerated(directory string) bool {
	_, err := os.Stat(filepath.Join(directory, manifestName))
	return err == nil
}

// Generate writes a new network to directory. It writes the manifest last, so that an interrupted
// call can be repeated.
func Generate(directory string, spec Spec) error {
	dataPaths, _ := fs.Glob(os.DirFS(directory), "nodes/*/data")
	if IsGenerated(directory) || len(dataPaths) > 0 {
		return fmt.Errorf("%s already holds a network: generating would replace its keys, so choose another directory", directory)
	}
	if spec.AccountCount < 1 || spec.AccountCount > maxAccountCount {
		return fmt.Errorf("accounts=%d, expected 1 to %d", spec.AccountCount, maxAccountCount)
	}
	if _, err := market.PlanAging(spec.AccountCount, spec.AgedEntryCount); err != nil {
		return err
	}
	genesis, nodes, err := planNetwork(directory, spec)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return err
	}
	accountsPath := filepath.Join(directory, genesisfile.AccountsName)
	if err := genesisfile.WriteDerivedAccounts(accountsPath, genesis); err != nil {
		return err
	}
	if err := genesisfile.Write(filepath.Join(directory, genesisfile.GenesisName), genesis, accountsPath); err != nil {
		return err
	}
	scheme := "http://"
	if spec.TLS {
		scheme = "https://"
		if err := writeCertificates(directory, nodes); err != nil {
			return err
		}
	}
	writeErrors := make([]error, len(nodes))
	parallel.ForEach(len(nodes), func(index int) {
		writeErrors[index] = errors.Join(nodes[index].directory.Write(), nodes[index].directory.CreateLaunchFile())
	})
	if err := errors.Join(writeErrors...); err != nil {
		return err
	}
	manifest := Manifest{Version: manifestVersion}
	for _, node := range nodes {
		manifest.Nodes = append(manifest.Nodes, node.entry)
		if len(node.directory.Config.Upstreams) > 0 {
			manifest.Followers = append(manifest.Followers, scheme+node.address)
		} else if node.entry.Role == peer.Gateway {
			manifest.Gateways = append(manifest.Gateways, scheme+node.address)
		}
	}
	return manifest.write(directory)
}

func (l Layout) computeSize() (devkeys.Size, error) {
	var counts [peer.RoleCount]int
	for role := range peer.RoleCount {
		for _, host := range l.Hosts {
			counts[role] += host.Counts[role]
		}
		if count := counts[role]; count < 0 || count > protocol.MaxRoleSize || (count == 0 && role != peer.Worker) {
			return devkeys.Size{}, fmt.Errorf("the network has %d %s nodes, expected 1 to %d", count, role, protocol.MaxRoleSize)
		}
	}
	if l.ClusterSize < 1 || counts[peer.Collector]%l.ClusterSize != 0 {
		return devkeys.Size{}, fmt.Errorf("%d collectors do not form whole clusters of cluster-size=%d", counts[peer.Collector], l.ClusterSize)
	}
	return devkeys.Size{
		Clusters: counts[peer.Collector] / l.ClusterSize, ClusterSize: l.ClusterSize,
		Consensus: counts[peer.Consensus], Executors: counts[peer.Executor], Verifiers: counts[peer.Verifier],
	}, nil
}

// planNetwork deals the keys and assigns the addresses.
func planNetwork(directory string, spec Spec) (*protocol.Genesis, []*plannedNode, error) {
	size, err := spec.Layout.computeSize()
	if err != nil {
		return nil, nil, err
	}
	var secret protocol.Hash
	rand.Read(secret[:])
	genesis, identities := devkeys.Deal(secret, size)
	// The seed is public in any case. A fixed one lets networks of one size share an accounts file.
	genesis.DevelopmentSeed = sha256.Sum256([]byte("remint development accounts"))
	genesis.Parameters, genesis.AccountCount, genesis.TimeMs = spec.Parameters, spec.AccountCount, uint64(time.Now().UnixMilli())
	genesis.AgedEntryCount = spec.AgedEntryCount
	if spec.Parameters.RulesVersion >= protocol.Rules3 {
		genesis.Parameters.GenesisSupply = spec.AccountCount * devkeys.AccountBalance
	}

	var nodes []*plannedNode
	portCounts := map[*Host]int{}
	takeAddresses := func(host *Host) (listen, advertised string) {
		port := strconv.Itoa(spec.BasePort + portCounts[host])
		portCounts[host]++
		if advertised = net.JoinHostPort(host.Address, port); net.ParseIP(host.Address).IsLoopback() {
			return advertised, advertised
		}
		return ":" + port, advertised
	}
	for _, role := range []peer.Role{peer.Gateway, peer.Consensus, peer.Executor, peer.Worker, peer.Collector, peer.Verifier} {
		for index, host := range spec.Layout.assignHosts(role) {
			id := peer.ID{Role: role, Index: index}
			node := newPlannedNode(directory, id, host)
			node.directory.Config.Listen, node.address = takeAddresses(host)
			if role < peer.Gateway {
				member := &genesis.GetMembers(role)[index]
				node.directory.Identity, member.Address, member.Site = identities[id], node.address, host.Site
				if spec.GetSite != nil {
					member.Site = spec.GetSite(id)
				}
			} else {
				node.directory.Identity.NodeKey = devkeys.DeriveNodeKey(secret, id)
			}
			nodes = append(nodes, node)
		}
	}
	for _, node := range nodes {
		listen, advertised := takeAddresses(node.host)
		node.directory.Config.MonitorListen, node.entry.Monitor = listen, "http://"+advertised
	}
	assignUpstreams(spec.Layout, nodes, takeAddresses)
	for _, node := range nodes {
		if spec.BasePort < 1 || spec.BasePort+portCounts[node.host] > 1<<16 {
			return nil, nil, fmt.Errorf("base-port=%d: the ports of %s must be from 1 to 65535", spec.BasePort, node.host.Address)
		}
	}
	return genesis, nodes, assignWorkers(nodes)
}

func newPlannedNode(directory string, id peer.ID, host *Host) *plannedNode {
	config := nodedir.Config{Role: id.Role, GenesisFile: filepath.Join("..", "..", genesisfile.GenesisName)}
	if id.Role.HasState() {
		config.AccountsFile = filepath.Join("..", "..", genesisfile.AccountsName)
	}
	return &plannedNode{
		directory: nodedir.Directory{Path: GetNodePath(directory, id.String()), Config: config},
		entry:     NodeEntry{Name: id.String(), Role: id.Role, Host: host.Address},
		host:      host,
	}
}

// assignWorkers gives each worker to the executor of its site that has the fewest.
func assignWorkers(nodes []*plannedNode) error {
	for _, worker := range nodes {
		if worker.entry.Role != peer.Worker {
			continue
		}
		var executor *nodedir.Directory
		for _, node := range nodes {
			if node.entry.Role == peer.Executor && node.host.Site == worker.host.Site &&
				(executor == nil || len(node.directory.Config.Partners) < len(executor.Config.Partners)) {
				executor = &node.directory
			}
		}
		if executor == nil {
			return fmt.Errorf("host %s has a worker, but its site %q has no executor", worker.host.Address, worker.host.Site)
		}
		executor.Config.Partners = append(executor.Config.Partners,
			nodedir.Partner{Address: worker.address, NodeKey: worker.directory.Identity.NodeKey.Public()})
		worker.directory.Config.Partners = []nodedir.Partner{{NodeKey: executor.Identity.NodeKey.Public()}}
	}
	return nil
}
