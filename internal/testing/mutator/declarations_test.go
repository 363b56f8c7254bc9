package mutator

import (
	"go/token"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/wire"
)

// A node.Router detects a shared number only if one node receives both types.
func TestMessageTypeNumbersAreUnique(t *testing.T) {
	declarations, err := ListDeclarations("../..")
	require.NoError(t, err)
	require.NotEmpty(t, declarations)
	positions := map[wire.MessageType]token.Position{}
	for _, declaration := range declarations {
		other, isUsed := positions[declaration.Type]
		if isUsed {
			t.Errorf("%s and %s both declare message type %d", other, declaration.Position, declaration.Type)
		}
		positions[declaration.Type] = declaration.Position
	}
}
