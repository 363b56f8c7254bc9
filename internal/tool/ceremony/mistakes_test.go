//go:build !fakecrypto

package ceremony

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/protocol"
)

func TestInitializeRejectsImplausibleTerms(t *testing.T) {
	for expected, alter := range map[string]func(*Terms){
		"work=5000000":            func(terms *Terms) { terms.Parameters.Work = 5_000_000 },
		"block_interval_ms=50000": func(terms *Terms) { terms.Parameters.BlockIntervalMs = 50_000 },
		"security_bits=3":         func(terms *Terms) { terms.Parameters.SecurityBits = 3 },
		"over a year ahead": func(terms *Terms) {
			terms.TimeMs = uint64(time.Now().AddDate(10, 0, 0).UnixMilli())
		},
	} {
		altered := terms
		alter(&altered)
		_, err := Initialize(t.TempDir(), altered, nil)
		require.ErrorContains(t, err, expected)
	}
}

func TestUnchangedParametersAreNotMistakes(t *testing.T) {
	current := protocol.Parameters{Work: 5_000_000, BlockIntervalMs: 50_000, SecurityBits: 3}
	next := current
	next.Fee++
	require.NoError(t, checkParameters(&next, &current))
}

func TestOnlyNewRolesOfLaterAccountsNeedAProof(t *testing.T) {
	committee := &protocol.Committee{Genesis: protocol.Genesis{AccountCount: 10}}
	parameters := protocol.Parameters{Money: protocol.Money{Issuer: protocol.MakeOptionalAccount(10)}}
	change := &protocol.Change{
		Parameters: &parameters, PayoutAccounts: protocol.PayoutAccounts{{1}: 9, {2}: 11, {3}: 11},
	}
	require.Equal(t, []NamedAccount{{10, "issuer"}, {11, "payout account"}}, ListUnprovenAccounts(committee, change))
	committee.Parameters = parameters
	require.Equal(t, []NamedAccount{{11, "payout account"}}, ListUnprovenAccounts(committee, change))
}
