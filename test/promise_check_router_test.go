//go:build linux && byzantine && promises

package test

import (
	"fmt"
	"io"
	"net"
	"net/url"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// Each node has a network namespace, and that of the test process routes between them. A scenario has one
// /24 network, in which the clients have these two host numbers.
const honestClientHost, abusiveClientHost = 254, 253

var subnetCount atomic.Int32

// prepareRouter refuses to change anything unless the test process has namespaces of its own.
var prepareRouter = sync.OnceValue(func() error {
	for _, kind := range []string{"net", "mnt"} {
		own, _ := os.Readlink("/proc/self/ns/" + kind)
		if parent, err := os.Readlink(fmt.Sprintf("/proc/%d/ns/%s", os.Getppid(), kind)); err != nil || own == "" || own == parent {
			return fmt.Errorf("the test has no private %s namespace: run test/promise_check.sh", kind)
		}
	}
	// ip keeps the named namespaces in /run.
	if err := unix.Mount("tmpfs", "/run", "tmpfs", 0, ""); err != nil {
		return fmt.Errorf("mount /run: %w", err)
	}
	return os.WriteFile("/proc/sys/net/ipv4/ip_forward", []byte("1"), 0o600)
})

func (s *scenario) runTool(input string, arguments ...string) {
	s.Helper()
	command := exec.Command(arguments[0], arguments[1:]...)
	command.Stdin = strings.NewReader(input)
	if output, err := command.CombinedOutput(); err != nil {
		s.Fatalf("%q with input %q: %v\n%s", arguments, input, err, output)
	}
}

func (s *scenario) getAddress(hostNumber int) string {
	return fmt.Sprintf("198.18.%d.%d", s.subnet, hostNumber)
}

// getNodeAddress returns the address of the node with name, which is also the name of its namespace.
func (s *scenario) getNodeAddress(name string) string {
	monitor, err := url.Parse(s.Nodes[slices.Index(s.listNodes(), name)].Monitor)
	require.NoError(s.T, err)
	return monitor.Hostname()
}

// createHosts creates a namespace for each node of roleCounts, and returns the hosts file.
func (s *scenario) createHosts(roleCounts map[string]int) (hosts []byte) {
	s.runTool(fmt.Sprintf("link set lo up\naddress add %s dev lo\naddress add %s dev lo\n", s.getAddress(honestClientHost), s.getAddress(abusiveClientHost)), "ip", "-batch", "-")
	for role, count := range roleCounts {
		for range count {
			hosts = fmt.Appendf(hosts, "%s %s=1\n", s.createHost(), role)
		}
	}
	return hosts
}

// createHost returns the address of a new namespace.
func (s *scenario) createHost() string {
	s.hostCount++
	address := s.getAddress(s.hostCount)
	expander := strings.NewReplacer("NODE", address, "ROUTER", s.getAddress(honestClientHost), "LINK", fmt.Sprintf("veth%d-%d", s.subnet, s.hostCount))
	s.runTool(expander.Replace("netns add NODE\nlink add LINK up type veth peer name eth0 netns NODE\nroute add NODE dev LINK src ROUTER\n"), "ip", "-batch", "-")
	s.runTool(expander.Replace("link set lo up\nlink set eth0 up\naddress add NODE peer ROUTER dev eth0\nroute add default via ROUTER\n"), "ip", "-netns", address, "-batch", "-")
	return address
}

// dropPackets silently discards what senders send to receivers, until healPartitions. Clients reach every node.
func (s *scenario) dropPackets(senders, receivers []string) {
	var rules strings.Builder
	for _, sender := range senders {
		for _, receiver := range receivers {
			fmt.Fprintf(&rules, "rule add priority %d from %s to %s blackhole\n", s.subnet, s.getNodeAddress(sender), s.getNodeAddress(receiver))
			s.dropRuleCount++
		}
	}
	s.runTool(rules.String(), "ip", "-batch", "-")
}

func (s *scenario) listOtherNodes(names []string) []string {
	return slices.DeleteFunc(s.listNodes(), func(name string) bool { return slices.Contains(names, name) })
}

func (s *scenario) partitionNodes(names ...string) {
	s.dropPackets(names, s.listOtherNodes(names))
	s.dropPackets(s.listOtherNodes(names), names)
}

func (s *scenario) healPartitions() {
	s.runTool(strings.Repeat(fmt.Sprintf("rule delete priority %d\n", s.subnet), s.dropRuleCount), "ip", "-batch", "-")
	s.dropRuleCount = 0
}

func (s *scenario) dialGateway(clientHost int, gatewayURL string) (net.Conn, error) {
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(s.getAddress(clientHost))}}
	return dialer.DialContext(s.Context(), "tcp", strings.TrimPrefix(gatewayURL, "http://"))
}

// startBalancer returns the URL of a round-robin TCP load balancer of the honest gateways. It has no health
// check, so clients also reach the gateways that lag.
func (s *scenario) startBalancer(clientHost int) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(s.T, err)
	s.Cleanup(func() { _ = listener.Close() })
	var backends []string
	for index, name := range s.listNodes("gateway") {
		if s.behaviors[name] == "" {
			backends = append(backends, s.Gateways[index])
		}
	}
	copyAndClose := func(destination, source net.Conn) {
		_, _ = io.Copy(destination, source)
		_ = destination.Close()
	}
	go func() {
		for index := 0; ; index++ {
			frontend, err := listener.Accept()
			if err != nil {
				return
			}
			backend, err := s.dialGateway(clientHost, backends[index%len(backends)])
			if err != nil {
				_ = frontend.Close()
				continue
			}
			go copyAndClose(frontend, backend)
			go copyAndClose(backend, frontend)
		}
	}()
	return "http://" + listener.Addr().String()
}
