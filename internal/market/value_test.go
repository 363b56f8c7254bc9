package market_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/market"
)

func TestListWithRepeatedMemberIsRefused(t *testing.T) {
	operation := market.Operation{Kind: market.CreateDrop}
	values := market.ListAllValues(&operation)
	odds := values[slices.IndexFunc(values, func(value market.Value) bool { return value.Name == "odds" })]
	require.Empty(t, odds.ParseJSON([]byte(`[{"weight":9,"slot":1}]`)))
	require.Equal(t, []market.Odds{{Slot: 1, Weight: 9}}, operation.Odds)
	require.Contains(t, odds.ParseJSON([]byte(`[{"slot":0,"weight":9,"slot":1,"weight":1}]`)), "exactly the members")
}
