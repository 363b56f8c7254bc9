package market

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMakeOperationSelectsEachLayoutByItsFields(t *testing.T) {
	for _, kind := range ListOperationKinds() {
		for _, expected := range GetDefinition(kind).Layouts {
			names := slices.Concat(expected.Fields, expected.Options)
			operation := MakeOperation(kind, func(name string) bool { return slices.Contains(names, name) })
			for _, value := range ListAllValues(&operation) {
				if !slices.Contains(expected.Options, value.Name) {
					continue
				}
				// An option without a flag is present only if it is not zero.
				if integer := value.GetInteger(); integer != nil {
					*integer = 1
				} else if value.Type == TypeBoolean {
					value.ParseJSON([]byte("true"))
				}
			}
			require.Equal(t, expected.Prefix, operation.getLayout().Prefix, "%s with fields %v", kind, expected.Fields)
		}
	}
}

func TestDefinitionsAreConsistent(t *testing.T) {
	for _, kind := range ListOperationKinds() {
		d := GetDefinition(kind)
		last := d.Layouts[len(d.Layouts)-1]
		for _, l := range d.Layouts {
			require.Subset(t, slices.Concat(last.Fields, last.Options), slices.Concat(l.Fields, l.Options), kind)
			require.Equal(t, l.Prefix, findLayout(l.Prefix).Prefix, "another prefix hides one of %s", kind)
			require.Equal(t, kind, findLayout(l.Prefix).kind)
		}
		require.Subset(t, last.Fields, d.Defaults, kind)
		require.True(t, kind.ManagesKeys() || d.Layouts[0].Prefix[0] < 64, "%s has no permission bit", kind)
		require.True(t, d.ItemEffect == "" || d.AllocatedName == "serial" || slices.Contains(last.Fields, "serial") ||
			slices.Contains(last.Fields, "contents"), kind)
		require.True(t, d.UnchangedCode == 0 || d.Repetition == SetsValue, kind)
	}
	require.Equal(t, MaxMetadataBytes, GetField("metadata").MaxLength)
}
