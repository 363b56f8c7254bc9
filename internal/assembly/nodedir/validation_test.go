package nodedir

import (
	"maps"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/fileio"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
)

func TestMissingFieldsHaveNoDefault(t *testing.T) {
	d, _ := writeDirectory(t)
	for fileName, names := range map[string][]string{configName: {"version", "role", "genesis_file", "listen"}, keysName: {"version", "node_seed"}} {
		var fields map[string]any
		require.NoError(t, fileio.ReadJSON(d.ResolvePath(fileName), &fields))
		for _, name := range names {
			remaining := maps.Clone(fields)
			delete(remaining, name)
			require.NoError(t, fileio.WriteJSON(d.ResolvePath(fileName), remaining, 0o600))
			_, err := Load(d.Path)
			require.ErrorContains(t, err, `required field "`+name+`"`)
		}
		require.NoError(t, d.Write())
	}
}

func TestValidateNamesTheContradiction(t *testing.T) {
	consensus, other := writeDirectory(t)
	consensus.Config.Role = peer.Gateway
	require.ErrorContains(t, consensus.Validate(), "vote_key in keys.json is set")
	consensus.Config.Role = peer.Verifier
	require.ErrorContains(t, consensus.Validate(), "share_key in keys.json is set")

	key := other.NodeKey.Public()
	for expected, alter := range map[string]func(*Config){
		"genesis_file is empty":       func(c *Config) { c.GenesisFile = "" },
		"accounts_file is not set":    func(c *Config) { c.AccountsFile = "" },
		"accounts_file is set":        func(c *Config) { c.Role = peer.Collector },
		`listen=""`:                   func(c *Config) { c.Listen = "" },
		`listen=":0"`:                 func(c *Config) { c.Listen = ":0" },
		`monitor_listen="9001"`:       func(c *Config) { c.MonitorListen = "9001" },
		"different ports":             func(c *Config) { c.MonitorListen = "127.0.0.1:9000" },
		"tls_certificate_file is set": func(c *Config) { c.TLSCertificateFile, c.TLSKeyFile = "a", "b" },
		"both or neither":             func(c *Config) { c.Role, c.TLSKeyFile = peer.Gateway, "b" },
		"trusted_proxies is set":      func(c *Config) { c.TrustedProxies = []string{"192.0.2.1"} },
		`trusted_proxies[0]="a"`:      func(c *Config) { c.Role, c.TrustedProxies = peer.Gateway, []string{"a"} },
		"client_memory_mib=1,":        func(c *Config) { c.Role, c.ClientMemoryMebibytes = peer.Gateway, 1 },
		"partners is set":             func(c *Config) { c.Role, c.Partners = peer.Gateway, []Partner{{"a:1", key}} },
		"partners has 0 elements":     func(c *Config) { c.Role, c.AccountsFile = peer.Worker, "" },
		`partners[0]: address=""`:     func(c *Config) { c.Partners = []Partner{{NodeKey: key}} },
		"small order":                 func(c *Config) { c.Partners = []Partner{{Address: "a:1"}} },
		"an earlier partner":          func(c *Config) { c.Partners = []Partner{{"a:1", key}, {"a:2", key}} },
	} {
		d := Directory{
			Network: "main", Identity: protocol.Identity{NodeKey: consensus.Identity.NodeKey},
			Config: Config{Role: peer.Executor, GenesisFile: "genesis.json", AccountsFile: "accounts.bin", Listen: ":9000"},
		}
		require.NoError(t, d.Validate())
		alter(&d.Config)
		require.ErrorContains(t, d.Validate(), expected)
	}
}

func TestMakeListenAddress(t *testing.T) {
	for address, expected := range map[string]string{
		"127.0.0.1:1": "127.0.0.1:1", "[::1]:1": "[::1]:1", "localhost:1": "localhost:1",
		"192.0.2.1:0100": ":100", "[2001:db8::1]:1": ":1", "host_a.1a.invalid.:1": ":1", "example:1": ":1",
		// An empty result stands for an error.
		"127.0.0,1:1": "", " 127.0.0.1:1": "", "host one.invalid:1": "", "192.0.2:1": "", "192.0.2.256:1": "", "0127.0.0.1:1": "",
		"0x7f000001:1": "", "a..invalid:1": "", "-a:1": "", "http://a:1": "", "a": "", ":1": "", "0.0.0.0:1": "", "a:0": "", "a:65536": "", "a:0x10": "",
	} {
		if listen, err := MakeListenAddress(address); listen != expected || (err != nil) != (expected == "") {
			t.Errorf("MakeListenAddress(%q) = %q, %v, expected %q", address, listen, err, expected)
		}
	}
}
