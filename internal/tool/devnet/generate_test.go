package devnet

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/assembly/nodedir"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
)

// makeSpec describes 4 nodes on host a and 18 on host b. No test connects to these addresses.
func makeSpec(t *testing.T) Spec {
	hosts, err := readHostsText(t, "a site=east gateway=1 executor=1 worker=2\nb site=west consensus=4 executor=3 collector=4 verifier=4 worker=3")
	require.NoError(t, err)
	return Spec{Layout: Layout{Hosts: hosts, ClusterSize: 4}, AccountCount: 10, Parameters: protocol.GetDefaultParameters(), BasePort: 9000}
}

func generateNetwork(t *testing.T) (directory string, manifest *Manifest) {
	directory = t.TempDir()
	require.NoError(t, Generate(directory, makeSpec(t)))
	manifest, err := ReadManifest(directory)
	require.NoError(t, err)
	return directory, manifest
}

func TestGeneratedNodesHaveDistinctPortsAndMatchingKeys(t *testing.T) {
	directory, manifest := generateNetwork(t)
	if len(manifest.Nodes) != 22 || len(manifest.Gateways) != 1 || manifest.Gateways[0] != "http://a:9000" {
		t.Fatalf("manifest %+v, expected 22 nodes and a gateway on the base port", manifest)
	}
	addresses := map[string]bool{}
	for _, entry := range manifest.Nodes {
		node, err := nodedir.Load(GetNodePath(directory, entry.Name))
		require.NoError(t, err)
		_, err = node.LoadGenesis()
		require.NoError(t, err)
		addresses[entry.Host+node.Config.Listen], addresses[entry.Host+node.Config.MonitorListen] = true, true
		if entry.Role != peer.Executor {
			continue
		}
		if expected := map[string]int{"a": 2, "b": 1}[entry.Host]; len(node.Config.Partners) != expected {
			t.Errorf("%s has workers %v, expected %d", entry.Name, node.Config.Partners, expected)
		}
		for _, worker := range node.Config.Partners {
			if worker.Address[:1] != entry.Host {
				t.Errorf("%s on host %s has worker %s, expected one of its site", entry.Name, entry.Host, worker.Address)
			}
		}
	}
	if expected := 2 * len(manifest.Nodes); len(addresses) != expected {
		t.Errorf("%d distinct addresses, expected %d", len(addresses), expected)
	}
}

func TestInvalidSpecGeneratesNothing(t *testing.T) {
	for expected, change := range map[string]func(*Spec){
		"accounts=0":                  func(s *Spec) { s.AccountCount = 0 },
		"base-port=65530":             func(s *Spec) { s.BasePort = 65530 },
		"cluster-size=3":              func(s *Spec) { s.Layout.ClusterSize = 3 },
		"0 gateway nodes":             func(s *Spec) { s.Layout.Hosts[0].Counts[peer.Gateway] = 0 },
		`site "east" has no executor`: func(s *Spec) { s.Layout.Hosts[0].Counts[peer.Executor] = 0 },
		"security_bits=0":             func(s *Spec) { s.Parameters.SecurityBits = 0 },
	} {
		directory, spec := t.TempDir(), makeSpec(t)
		change(&spec)
		if require.ErrorContains(t, Generate(directory, spec), expected); IsGenerated(directory) {
			t.Errorf("%s: IsGenerated=true, expected false", expected)
		}
	}
}

func TestGenerateRepeatsOnlyAnInterruptedCall(t *testing.T) {
	directory, _ := generateNetwork(t)
	manifestPath := filepath.Join(directory, manifestName)
	require.ErrorContains(t, Generate(directory, makeSpec(t)), "already holds a network")
	require.NoError(t, os.Remove(manifestPath))
	require.NoError(t, Generate(directory, makeSpec(t)))

	require.NoError(t, os.Remove(manifestPath))
	require.NoError(t, os.Mkdir(filepath.Join(GetNodePath(directory, "executor-0"), "data"), 0o700))
	require.ErrorContains(t, Generate(directory, makeSpec(t)), "already holds a network")
}
