package devnet

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/protocol/peer"
)

func readHostsText(t *testing.T, text string) ([]Host, error) {
	path := filepath.Join(t.TempDir(), "hosts")
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	return ReadHosts(path)
}

func TestHostsFileToleratesEditorFormats(t *testing.T) {
	hosts, err := readHostsText(t, "\ufeff# comment\r\n\r\na\tsite=east  verifier=2 gateway=1 # verifier=9\r\nb executor=1")
	expected := []Host{
		{Address: "a", Site: "east", Counts: [peer.RoleCount]int{peer.Verifier: 2, peer.Gateway: 1}},
		{Address: "b", Counts: [peer.RoleCount]int{peer.Executor: 1}},
	}
	if err != nil || !slices.Equal(hosts, expected) {
		t.Errorf("ReadHosts = %v, %v, expected %v", hosts, err, expected)
	}
}

func TestHostsFileErrorsNameTheLine(t *testing.T) {
	for line, expected := range map[string]string{
		"b":                       `found "b", expected an address`,
		"verifier=1 executor=1":   `found "verifier=1 executor=1"`,
		"b miner=1":               `field "miner=1": unknown role`,
		"b verifier":              `field "verifier": expected verifier=COUNT`,
		"b verifier=-1":           `field "verifier=-1"`,
		"b verifier=4096":         `field "verifier=4096"`,
		"b:9000 verifier=1":       `address "b:9000", expected a host name`,
		"b, verifier=1":           `address "b,"`,
		"10.0.1 verifier=1":       `address "10.0.1"`,
		"b verifier=1 verifier=2": `field "verifier=2": the line already has`,
		"b site=x site=y":         `field "site=y": the line already has`,
		"b site verifier=1":       `field "site": expected site=NAME`,
		"b site=x,verifier=1":     `field "site=x,verifier=1": expected site=NAME`,
		"a verifier=1":            "host a is already on line 1",
	} {
		_, err := readHostsText(t, "a executor=1\n\n"+line)
		require.ErrorContains(t, err, "line 3: "+expected)
	}
	_, err := readHostsText(t, "# comment\ra executor=1")
	require.ErrorContains(t, err, "has no host")
}

func TestConsecutiveNodesSpanSitesAndHosts(t *testing.T) {
	hosts, err := readHostsText(t, "a site=east collector=2\nb site=east collector=2\nc site=west collector=3\nd site=south verifier=1")
	require.NoError(t, err)
	var addresses string
	for _, host := range (Layout{Hosts: hosts}).assignHosts(peer.Collector) {
		addresses += host.Address
	}
	if expected := "acbcacb"; addresses != expected {
		t.Errorf("the collectors are on hosts %s, expected %s", addresses, expected)
	}
}

func TestSmallProfileHasFewerBlocksOnFewCores(t *testing.T) {
	for coreCount, expected := range map[int]uint64{2: 200, 8: 50, 32: 50} {
		if intervalMs := computeSmallBlockIntervalMs(coreCount); intervalMs != expected {
			t.Errorf("coreCount=%d: intervalMs=%d, expected %d", coreCount, intervalMs, expected)
		}
	}
}

func TestProfileSizes(t *testing.T) {
	for name, expected := range map[string][peer.RoleCount]int{
		"small":  {peer.Collector: 8, peer.Consensus: 4, peer.Executor: 4, peer.Verifier: 7, peer.Gateway: 2},
		"medium": {peer.Collector: 28, peer.Consensus: 16, peer.Executor: 10, peer.Verifier: 76, peer.Gateway: 2},
		"full":   {peer.Collector: 280, peer.Consensus: 64, peer.Executor: 10, peer.Verifier: 546, peer.Gateway: 4},
	} {
		profile, err := GetProfile(name)
		if counts := profile.MakeLayout().Hosts[0].Counts; err != nil || counts != expected {
			t.Errorf("profile %s has counts %v and error %v, expected %v", name, counts, err, expected)
		}
	}
}
