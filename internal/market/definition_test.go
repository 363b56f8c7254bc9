package market

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMakeOperationSelectsEachLayoutByItsFields(t *testing.T) {
	for _, kind := range ListOperationKinds() {
		for _, expected := range kind.getDefinition().layouts {
			operation := MakeOperation(kind, func(name string) bool { return slices.Contains(expected.fields, name) })
			require.Equal(t, expected.prefix, operation.getLayout().prefix, "%s with fields %v", kind, expected.fields)
		}
	}
}
