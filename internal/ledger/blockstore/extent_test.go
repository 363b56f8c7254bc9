package blockstore

import (
	"encoding/hex"
	"reflect"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/ledger/heights"
	"github.com/remint/remint/internal/wire"
)

// The stored ledgers in test/testdata are too small for pruning, so the records of the extent are pinned here.
func TestPinnedExtentsLoad(t *testing.T) {
	decodeHex := func(text string) []byte {
		data, err := hex.DecodeString(text)
		require.NoError(t, err)
		return data
	}
	var current extent
	require.NoError(t, wire.Decode(decodeHex("030201030809010102"), &current))
	require.Equal(t, heights.Set{{First: 1, Last: 3}, {First: 8, Last: 9}}, current.stored)
	require.Equal(t, heights.MakeSet(1, 2), current.unchecked)
	expectedExtent := openExtent{heights.Set{{First: 1, Last: 3}, {First: 8, Last: MaxHeight}}}
	for _, encoding := range []string{"01080103", "0202010308ffffffffffffffffff01"} {
		var loaded openExtent
		if err := wire.Decode(decodeHex(encoding), &loaded); err != nil || !reflect.DeepEqual(loaded, expectedExtent) {
			t.Errorf("%s gives extent=%+v and error=%v, expected %+v", encoding, loaded, err, expectedExtent)
		}
	}
}
