package protocol_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	. "github.com/remint/remint/internal/protocol"
)

func TestGenesisNamesOnlyLaterRules(t *testing.T) {
	for rules := Rules1; rules <= LatestRules; rules++ {
		genesis := committee.Genesis
		genesis.Parameters.RulesVersion = rules
		data, err := json.Marshal(genesis)
		require.NoError(t, err)
		parsed, err := ParseGenesis(data)
		require.NoError(t, err)
		isNamed, hasNewChainID := bytes.Contains(data, []byte("rules_version")), parsed.ChainID != committee.ChainID
		if parsed.Parameters.RulesVersion != rules || isNamed != (rules > Rules1) || hasNewChainID != isNamed {
			t.Errorf("rules=%d: parsed %d with isNamed=%t and hasNewChainID=%t", rules, parsed.Parameters.RulesVersion, isNamed, hasNewChainID)
		}
	}
	_, err := ParseGenesis(fmt.Appendf(nil, `{"new_field":1,"parameters":{"rules_version":%d}}`, LatestRules+1))
	if !errors.Is(err, ErrUnsupportedRules) {
		t.Errorf("error=%v, expected ErrUnsupportedRules", err)
	}
}

func TestChangeReplacesParametersAboveItsHeight(t *testing.T) {
	change, parameters := makeChange(), committee.Parameters
	parameters.RulesVersion, parameters.Fee, change.Parameters = Rules2, 7, &parameters
	next, err := committee.Changes().ApplyTransition(makeTransition(t, change))
	require.NoError(t, err)
	if next.ChainID != committee.ChainID || next.FindByHeight(1).Parameters != committee.Parameters || next.FindByHeight(2).Parameters != parameters {
		t.Errorf("chain %x has parameters %+v, expected chain %x with %+v from height 2", next.ChainID, next.Parameters, committee.ChainID, parameters)
	}
	change.Epoch++
	for expected, alter := range map[string]func(){
		"expected at least the current 2": func() { parameters.RulesVersion = Rules1 },
		"peer_protocol=1":                 func() { change.PeerProtocol = 1 },
		"security_bits=0":                 func() { parameters.SecurityBits = 0 },
	} {
		parameters, change.PeerProtocol = next.Parameters, 0
		alter()
		if err := next.Changes().CheckChange(change, &ChainState{}); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error=%v, expected one with %q", err, expected)
		}
	}
}

func TestNodeApprovesButDoesNotEnterLaterRules(t *testing.T) {
	change, parameters := makeChange(), committee.Parameters
	later := Versions{PeerProtocol: Implemented.PeerProtocol + 1, Rules: LatestRules + 1}
	change.PeerProtocol = later.PeerProtocol
	// Clients follow an epoch of any peer protocol.
	next, err := committee.Changes().ApplyTransition(makeTransition(t, change))
	require.NoError(t, err)
	require.Equal(t, Versions{PeerProtocol: later.PeerProtocol, Rules: parameters.RulesVersion}, next.GetVersions())

	parameters.RulesVersion, change.Parameters = later.Rules, &parameters
	require.NoError(t, committee.Changes().CheckChange(change, &ChainState{}))
	_, err = committee.Changes().ApplyTransition(makeTransition(t, change))
	var unsupported *UnsupportedEpochError
	require.ErrorAs(t, err, &unsupported)
	require.Equal(t, later, unsupported.Required)
}
