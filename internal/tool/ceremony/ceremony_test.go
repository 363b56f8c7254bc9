//go:build !fakecrypto

package ceremony

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/assembly/genesisfile"
	"github.com/remint/remint/internal/assembly/nodedir"
	"github.com/remint/remint/internal/crypto/bls"
	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/dkg"
	"github.com/remint/remint/internal/protocol/peer"
)

var (
	terms    = Terms{Network: "test", TimeMs: 1, Parameters: protocol.GetDefaultParameters(), ClusterSize: 4}
	accounts = []contract.Account{{Balance: 7}}
)

type fixture struct {
	*testing.T
	shared string
	nodes  [peer.RoleCount][]*nodedir.Directory
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{T: t, shared: t.TempDir()}
	require.NoError(f, os.Mkdir(filepath.Join(f.shared, registrationsName), 0o700))
	for role, count := range map[peer.Role]int{peer.Collector: 14, peer.Consensus: 4, peer.Executor: 1, peer.Verifier: 1} {
		for _, id := range peer.ListIDs(role, count) {
			node, err := CreateNode(t.TempDir(), NodeSpec{Network: terms.Network, Role: role, Address: id.String() + ".invalid:1"})
			require.NoError(f, err)
			require.NoError(f, os.Link(node.ResolvePath(RegistrationName), filepath.Join(f.shared, registrationsName, id.String()+".json")))
			f.nodes[role] = append(f.nodes[role], node)
		}
	}
	return f
}

// closeRounds runs the ceremony until round is open.
func (f *fixture) closeRounds(round dkg.Round) *Ceremony {
	c, err := Initialize(f.shared, terms, accounts)
	require.NoError(f, err)
	for c.Session.Round() != round {
		require.NoError(f, c.CloseRound(f.contributeAll(c)))
	}
	return c
}

func (f *fixture) contributeAll(c *Ceremony) []dkg.Message {
	for _, node := range f.nodes[peer.Consensus] {
		_, err := c.Contribute(node)
		require.NoError(f, err)
	}
	messages, _ := c.CollectMessages()
	return messages
}

func (f *fixture) replaceText(name, old, replacement string) {
	path := filepath.Join(f.shared, name)
	data, err := os.ReadFile(path)
	if require.NoError(f, err); !bytes.Contains(data, []byte(old)) {
		f.Fatalf("%s does not contain %q", path, old)
	}
	require.NoError(f, os.WriteFile(path, bytes.Replace(data, []byte(old), []byte(replacement), 1), 0o600))
}

func TestInitializeRejectsBadRegistration(t *testing.T) {
	for expected, edit := range map[string][2]string{
		"was edited":               {"invalid:1", "invalid:2"},
		"for network":              {`"test"`, `"other"`},
		"only the ceremony":        {`"role"`, `"cluster": 1, "role"`},
		"has version 2":            {`"version": 1`, `"version": 2`},
		"signature does not match": {`"version": 1`, `"version": 2, "epoch": 1`},
	} {
		f := newFixture(t)
		f.replaceText("registrations/collector-3.json", edit[0], edit[1])
		_, err := Initialize(f.shared, terms, accounts)
		require.ErrorContains(f, err, expected)
		require.ErrorContains(f, err, "collector-3.json")
	}
	f := newFixture(t)
	require.NoError(f, os.Link(f.nodes[peer.Verifier][0].ResolvePath(RegistrationName), filepath.Join(f.shared, registrationsName, "copy.json")))
	_, err := Initialize(f.shared, terms, accounts)
	require.ErrorContains(f, err, "have the same address")
}

func TestInitializeRejectsAbsentAccounts(t *testing.T) {
	f := newFixture(t)
	initializeCeremony := func(issuer, payoutAccount uint64) error {
		moneyTerms := terms
		moneyTerms.Parameters.Issuer = protocol.MakeOptionalAccount(issuer)
		moneyTerms.PayoutAccounts = protocol.PayoutAccounts{f.nodes[peer.Verifier][0].Identity.NodeKey.Public(): payoutAccount}
		_, err := Initialize(f.shared, moneyTerms, accounts)
		return err
	}
	require.ErrorContains(t, initializeCeremony(0, 1), "payout_accounts has account=1")
	require.ErrorContains(t, initializeCeremony(1, 0), "issuer=1")
	require.NoError(t, initializeCeremony(0, 0))
}

// The zero signature is valid for the zero key under ZIP-215.
func TestNodeKeyOfSmallOrderIsRejected(t *testing.T) {
	registration := Registration{Version: formatVersion, Network: "test", Role: peer.Executor, Member: protocol.Member{Address: "executor.invalid:1"}}
	require.ErrorContains(t, registration.Verify("test"), "small order")
}

func TestRosterIsIndependentOfFileNames(t *testing.T) {
	f := newFixture(t)
	first := f.closeRounds(dkg.Deal)
	_, err := Initialize(f.shared, terms, accounts)
	require.ErrorContains(f, err, "needs a new shared directory")
	require.NoError(f, os.Remove(filepath.Join(f.shared, rosterName)))
	require.NoError(f, os.Rename(filepath.Join(f.shared, "registrations/verifier-0.json"), filepath.Join(f.shared, "registrations/a.json")))
	if second := f.closeRounds(dkg.Deal); first.ID != second.ID {
		t.Fatalf("ID=%s, expected %s", second.ID, first.ID)
	}
}

func TestBeaconAssignsClusters(t *testing.T) {
	f := newFixture(t)
	c := f.closeRounds(dkg.Finished)
	committee, err := c.VerifyGenesis()
	require.NoError(f, err)
	if sizes := fmt.Sprint(len(committee.Clusters), len(committee.Clusters[0]), len(committee.Clusters[1]), len(committee.Clusters[2])); sizes != "3 5 5 4" {
		t.Fatalf("cluster count and sizes are %s, expected 3 5 5 4", sizes)
	}
	other, err := c.Roster.makeGenesis(c.Session.Key(), bls.Signature{1})
	if require.NoError(f, err); slices.Equal(other.Collectors, committee.Collectors) {
		t.Fatal("another beacon gives the same clusters")
	}
}

func TestEditedFilesAreDetected(t *testing.T) {
	f := newFixture(t)
	c := f.closeRounds(dkg.Finished)
	f.replaceText(genesisfile.GenesisName, `"fee": 1`, `"fee": 2`)
	_, err := c.VerifyGenesis()
	require.ErrorContains(f, err, "but the ceremony gives")
	f.replaceText(genesisfile.AccountsName, "\x07", "\x08")
	_, err = c.Join(f.nodes[peer.Executor][0])
	require.ErrorContains(f, err, "but the roster has")
	f.replaceText(rosterName, `"fee": 1`, `"fee": 2`)
	_, err = Open(f.shared)
	require.ErrorContains(f, err, "did not sign")
}

// A second confirmation would let whoever closes the rounds choose among several beacons.
func TestNodeConfirmsOnlyOneTranscript(t *testing.T) {
	f := newFixture(t)
	f.contributeAll(f.closeRounds(dkg.Confirm))
	require.NoError(f, os.Remove(filepath.Join(f.shared, "3-justify.json")))
	c, err := Open(f.shared)
	require.NoError(f, err)
	require.NoError(f, c.CloseRound(f.contributeAll(c)[1:]))
	_, err = c.Contribute(f.nodes[peer.Consensus][0])
	require.ErrorContains(f, err, "a closed round changed")
}

func TestNodeRefusesOtherKeysAndChains(t *testing.T) {
	f, other := newFixture(t), newFixture(t)
	c, node := f.closeRounds(dkg.Finished), f.nodes[peer.Consensus][0]
	_, err := CreateNode(node.Path, NodeSpec{})
	require.ErrorContains(f, err, "is not empty")
	_, err = c.Join(other.nodes[peer.Consensus][0])
	require.ErrorContains(f, err, "the roster has no consensus")
	committee, err := c.Join(node)
	require.NoError(f, err)
	node, err = nodedir.Load(node.Path)
	require.NoError(f, err)
	requireRefusal := func(expected string, alter func(*nodedir.Directory)) {
		altered := *node
		alter(&altered)
		_, err := altered.LoadGenesis()
		require.ErrorContains(f, err, expected)
	}
	_, err = node.LoadGenesis()
	require.NoError(f, err)
	requireRefusal("has development keys", func(d *nodedir.Directory) { d.Network = "" })
	requireRefusal(`keys for network "other"`, func(d *nodedir.Directory) { d.Network = "other" })
	requireRefusal("genesis of another chain", func(d *nodedir.Directory) { d.Config.GenesisHash[0] ^= 1 })
	requireRefusal("lacks the vote_key", func(d *nodedir.Directory) { d.Identity.VoteKey = d.Identity.ShareKey })
	require.ErrorContains(f, node.CheckNetwork(terms.Network, true), "is a development network")

	require.NoError(f, os.Mkdir(node.GetDataPath(), 0o700))
	require.NoError(f, node.ClaimData(committee.GenesisHash))
	require.NoError(f, node.ClaimData(committee.GenesisHash))
	require.ErrorContains(f, node.ClaimData(protocol.Hash{1}), "data of another chain")
	node.Identity = f.nodes[peer.Consensus][1].Identity
	require.ErrorContains(f, node.ClaimData(committee.GenesisHash), "data of another node")
}
