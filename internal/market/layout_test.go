package market

import (
	"reflect"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/wire"
)

type testPayee struct {
	Account uint64 `type:"account"`
	Bps     uint64 `type:"integer"`
}

// testTerms has each kind of option.
type testTerms struct {
	HasAuthority bool
	Drop         uint64      `type:"drop"`
	Authority    uint64      `type:"account"`
	MinRoyalty   uint64      `type:"integer"`
	SaleOnly     bool        `type:"boolean"`
	Payees       []testPayee `type:"list" max:"2"`
}

var testFields = parseFields(reflect.TypeFor[testTerms]())

func makeTestLayouts() []Layout {
	layouts := []Layout{
		{Prefix: []byte{0}, Fields: []string{"drop"}},
		{Prefix: []byte{1}, Fields: []string{"drop"}, Options: []string{"authority", "min_royalty", "sale_only", "payees"}},
	}
	resolveLayouts(layouts, 0, testFields)
	return layouts
}

func encodeTerms(terms testTerms) []byte {
	l := selectLayout(makeTestLayouts(), unsafe.Pointer(&terms))
	c := wire.MakeEncoder(l.Prefix)
	l.code(&c, unsafe.Pointer(&terms))
	return c.GetOutput()
}

func decodeTerms(data []byte) (terms testTerms, _ error) {
	c := wire.MakeDecoder(data[1:])
	makeTestLayouts()[data[0]%2].code(&c, unsafe.Pointer(&terms))
	return terms, c.FinishDecoding()
}

func TestOptionsSurviveRoundTripInEachCombination(t *testing.T) {
	for mask := range uint64(16) {
		expected := testTerms{Drop: 7, HasAuthority: mask&1 != 0, MinRoyalty: mask & 2, SaleOnly: mask&4 != 0}
		if mask&8 != 0 {
			expected.Payees = []testPayee{{0, 2500}, {300, 7500}}
		}
		encoding := encodeTerms(expected)
		actual, err := decodeTerms(encoding)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
		require.Equal(t, mask != 0, encoding[0] == 1, "the layout for mask=%b", mask)
	}
}

func TestOptionsHaveOneEncoding(t *testing.T) {
	for name, data := range map[string][]byte{
		"no option": {1, 7, 0}, "unknown option": {1, 7, 17, 0}, "zero integer": {1, 7, 2, 0}, "false": {1, 7, 4, 0},
		"empty list": {1, 7, 8, 0}, "long list": {1, 7, 8, 3, 1, 1, 1, 1, 1, 1}, "truncated list": {1, 7, 8, 2, 1, 1, 1},
	} {
		_, err := decodeTerms(data)
		require.Error(t, err, name)
	}
}

func TestListHasJSONForm(t *testing.T) {
	const text = `[{"account":0,"bps":2500},{"account":300,"bps":7500}]`
	var terms testTerms
	value := Value{findField(testFields, "payees"), unsafe.Pointer(&terms)}
	require.Empty(t, value.ParseJSON([]byte(text)))
	require.Equal(t, []testPayee{{0, 2500}, {300, 7500}}, terms.Payees)
	require.Equal(t, text, string(value.AppendJSON(nil)))
	for _, invalid := range []string{``, `null`, `[null]`, `[{"account":1}]`, `[{"account":1,"share":1}]`, `[{"account":1,"bps":-1}]`} {
		require.NotEmpty(t, value.ParseJSON([]byte(invalid)), invalid)
	}
	terms.Payees = make([]testPayee, 3)
	require.ErrorContains(t, value.validate(), "payees has 3 elements, expected at most 2")
}

func TestTagMustFitItsMember(t *testing.T) {
	require.Panics(t, func() {
		parseFields(reflect.TypeFor[struct {
			Drop uint32 `type:"drop"`
		}]())
	})
}
