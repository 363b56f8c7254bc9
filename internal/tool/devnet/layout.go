// Package devnet generates development networks, on one machine or on the machines of a hosts
// file, and runs their nodes as processes.
package devnet

import (
	"fmt"
	"runtime"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/remint/remint/internal/assembly/nodedir"
	"github.com/remint/remint/internal/fileio"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
)

const loopbackAddress = "127.0.0.1"

// Host is one machine and the number of nodes of each role on it.
type Host struct {
	Address string
	// Site groups machines that are near each other. A worker serves an executor of its site.
	Site   string
	Counts [peer.RoleCount]int
	// FollowerCount is the number of further gateways, which follow other gateways.
	FollowerCount int
}

// HasNodes reports whether h runs any node. A host without one is a load generator.
func (h Host) HasNodes() bool { return h.Counts != [peer.RoleCount]int{} || h.FollowerCount > 0 }

// Layout is the shape of a network.
type Layout struct {
	Hosts       []Host
	ClusterSize int
}

// Profile is a named size of a network on one machine.
type Profile struct {
	Clusters, ClusterSize, Consensus, Executors, Verifiers, Gateways int
	// Workers is the number of workers of each executor.
	Workers int
	// Followers is Host.FollowerCount.
	Followers int
	Accounts  uint64
	// BlockIntervalMs replaces the default block interval unless it is 0.
	BlockIntervalMs uint64
}

// GetProfile returns the profile with name.
func GetProfile(name string) (Profile, error) {
	switch name {
	case "small":
		return Profile{
			Clusters: 2, ClusterSize: 4, Consensus: 4, Executors: 4, Verifiers: 7, Gateways: 2, Accounts: 100_000,
			BlockIntervalMs: computeSmallBlockIntervalMs(runtime.GOMAXPROCS(0)),
		}, nil
	case "medium":
		return Profile{Clusters: 4, ClusterSize: 7, Consensus: 16, Executors: 10, Verifiers: 76, Gateways: 2, Accounts: 1_000_000}, nil
	case "full":
		// A block costs 64 consensus nodes over a second of CPU time, so one machine cannot order 20 a second.
		return Profile{Clusters: 40, ClusterSize: 7, Consensus: 64, Executors: 10, Verifiers: 546, Gateways: 4, Accounts: 6_000_000, BlockIntervalMs: 400}, nil
	}
	return Profile{}, fmt.Errorf("unknown profile %q: expected small, medium or full", name)
}

// computeSmallBlockIntervalMs keeps the fixed cost of blocks from saturating fewer than 8 cores. See journal/load.md.
func computeSmallBlockIntervalMs(coreCount int) uint64 {
	const singleCoreIntervalMs = 400
	return max(singleCoreIntervalMs/uint64(coreCount), protocol.GetDefaultParameters().BlockIntervalMs)
}

// MakeLayout returns the layout of p on loopback.
func (p Profile) MakeLayout() Layout {
	return Layout{ClusterSize: p.ClusterSize, Hosts: []Host{{Address: loopbackAddress, FollowerCount: p.Followers, Counts: [peer.RoleCount]int{
		peer.Collector: p.Clusters * p.ClusterSize, peer.Consensus: p.Consensus, peer.Executor: p.Executors,
		peer.Verifier: p.Verifiers, peer.Gateway: p.Gateways, peer.Worker: p.Workers * p.Executors,
	}}}}
}

// ReadHosts reads a hosts file. Each line has an address, then ROLE=COUNT fields and optionally
// follower=COUNT and site=NAME. A # starts a comment.
func ReadHosts(path string) ([]Host, error) {
	text, err := fileio.ReadText(path)
	if err != nil {
		return nil, err
	}
	var hosts []Host
	lineNumbers := map[string]int{}
	for index, line := range strings.Split(string(text), "\n") {
		line, _, _ = strings.Cut(line, "#")
		fields := strings.Fields(line)
		if len(fields) == 0 {
			continue
		}
		host, err := parseHost(fields)
		if earlier := lineNumbers[host.Address]; err == nil && earlier != 0 {
			err = fmt.Errorf("host %s is already on line %d", host.Address, earlier)
		}
		if err != nil {
			return nil, fmt.Errorf("%s line %d: %w", path, index+1, err)
		}
		hosts, lineNumbers[host.Address] = append(hosts, host), index+1
	}
	if len(hosts) == 0 {
		return nil, fmt.Errorf("%s has no host, expected lines of an address and ROLE=COUNT fields that end with LF or CRLF", path)
	}
	return hosts, nil
}

func parseHost(fields []string) (Host, error) {
	host := Host{Address: fields[0]}
	if len(fields) == 1 || strings.Contains(host.Address, "=") {
		return host, fmt.Errorf("found %q, expected an address and then ROLE=COUNT fields", strings.Join(fields, " "))
	}
	if nodedir.CheckHost(host.Address) != nil {
		return host, fmt.Errorf("address %q, expected a host name or an IP address without a port", host.Address)
	}
	isPresent := map[string]bool{}
	for _, field := range fields[1:] {
		name, value, _ := strings.Cut(field, "=")
		if isPresent[name] {
			return host, fmt.Errorf("field %q: the line already has a %s field", field, name)
		}
		isPresent[name] = true
		if name == "site" {
			if value == "" || strings.ContainsAny(value, `=,;"'`) || !utf8.ValidString(value) {
				return host, fmt.Errorf("field %q: expected site=NAME in UTF-8, without quotes, and white space before the next field", field)
			}
			host.Site = value
			continue
		}
		target := &host.FollowerCount
		if name != "follower" {
			role, err := peer.ParseRole(name)
			if err != nil {
				return host, fmt.Errorf("field %q: %w", field, err)
			}
			target = &host.Counts[role]
		}
		count, err := strconv.ParseUint(value, 10, 12)
		if err != nil {
			return host, fmt.Errorf("field %q: expected %s=COUNT with a count from 0 to 4095", field, name)
		}
		*target = int(count)
	}
	return host, nil
}

// assignHosts returns the host of each node of role, by node index. Consecutive indexes go to
// different sites and hosts, so that a cluster spans the sites as independent operators would.
// The followers are the last gateways.
func (l Layout) assignHosts(role peer.Role) []*Host {
	hosts := l.interleaveHosts(func(host *Host) int { return host.Counts[role] })
	if role == peer.Gateway {
		hosts = append(hosts, l.interleaveHosts(func(host *Host) int { return host.FollowerCount })...)
	}
	return hosts
}

func (l Layout) interleaveHosts(countNodes func(*Host) int) []*Host {
	var sites []string
	hostsBySite := map[string][][]*Host{}
	for index := range l.Hosts {
		host := &l.Hosts[index]
		if _, known := hostsBySite[host.Site]; !known {
			sites = append(sites, host.Site)
		}
		slots := make([]*Host, countNodes(host))
		for slot := range slots {
			slots[slot] = host
		}
		hostsBySite[host.Site] = append(hostsBySite[host.Site], slots)
	}
	siteSlots := make([][]*Host, len(sites))
	for index, site := range sites {
		siteSlots[index] = interleaveLists(hostsBySite[site])
	}
	return interleaveLists(siteSlots)
}

// interleaveLists returns the first element of each list, then the second of each, and so on.
func interleaveLists[T any](lists [][]T) []T {
	var merged []T
	for index, previousLength := 0, -1; len(merged) > previousLength; index++ {
		previousLength = len(merged)
		for _, list := range lists {
			if index < len(list) {
				merged = append(merged, list[index])
			}
		}
	}
	return merged
}
