package history

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
)

// Random traffic grants only some operations, so it does not reveal one that the model lacks.
func TestModelKnowsThePermissionOfEachOperation(t *testing.T) {
	kinds := market.ListGrantableKinds()
	for _, kind := range kinds {
		permissions := market.KeyLimits{Kinds: market.OperationKinds{kind}}.MakeOperation(protocol.AccountKey{}).Permissions
		require.Equal(t, permissions, uint64(1)<<permissionBits[kind.String()], kind.String())
		require.Equal(t, market.GetDefinition(kind).Layouts[0].Rules == protocol.Rules6, slices.Contains(rules6Actions, kind.String()), kind.String())
	}
	require.Len(t, permissionBits, len(kinds)+1, "the operations and sponsor")
}
