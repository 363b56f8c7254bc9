package statesync

import (
	"bytes"
	"encoding/hex"
	"errors"
	"reflect"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/crypto/bls"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/runtime/storage"
	"github.com/remint/remint/internal/wire"
)

// The stored ledgers in test/testdata are too small for a checkpoint, a snapshot or pruning, so the
// records of those are pinned here.
func TestPinnedRecordsLoad(t *testing.T) {
	decodeHex := func(parts ...string) []byte {
		data, err := hex.DecodeString(strings.Join(parts, ""))
		if err != nil {
			t.Fatal(err)
		}
		return data
	}
	padHex := func(prefix string, size int) string { return prefix + strings.Repeat("00", size-len(prefix)/2) }
	var batch storage.Batch
	batch.Set([]byte("m"), decodeHex("01", "02", "07"))
	batch.Set(decodeHex("70", "0000000000000002", padHex("", 18)), decodeHex("01", padHex("05", 18), "02abcd", "06"))
	batch.Set([]byte("s"), decodeHex("01", "01", "07", padHex("11", 32), padHex("22", 32), "00", "09", "00", padHex("33", 32), padHex("44", 32), padHex("55", 48), "08", "0a"))
	store := storage.NewMemory()
	if err := store.Apply(&batch); err != nil {
		t.Fatal(err)
	}

	header := protocol.ResultHeader{Height: 7, Parent: protocol.Hash{0x11}, BlockID: protocol.Hash{0x22}, TimeMs: 9, StateRoot: protocol.Hash{0x33}, ChunksRoot: protocol.Hash{0x44}}
	expectedRecord := Base{Seal: protocol.Seal{Header: header, Signature: bls.Signature{0x55}}, CompleteHeight: 8, OrderedTransactions: 10}
	expected := Manifest{BaseHeight: 7, CompleteHeight: 8, Base: &expectedRecord}
	_, err := MigrateCheckpoint(store)
	require.NoError(t, err)
	var migrated, pinned Manifest
	_, err = storage.LoadRecord(store, manifestTable, &migrated)
	require.NoError(t, errors.Join(err, wire.Decode(append(decodeHex("02", "07", "08", "01"), batch.Operations[2].Value...), &pinned)))
	if !reflect.DeepEqual(migrated, expected) || !reflect.DeepEqual(pinned, expected) {
		t.Errorf("the migrated manifest is %+v and that of version 2 is %+v, expected %+v", migrated, pinned, expected)
	}
	database, err := state.Open(store, state.Options{CacheBytes: 1})
	require.NoError(t, err)
	database.Read(func(trie *state.Trie) {
		if leaf := trie.Get(state.Key{5}); trie.Len() != 1 || !bytes.Equal(leaf.Value, []byte{0xab, 0xcd}) || leaf.Height != 6 {
			t.Errorf("leaf=%+v among %d, expected only the value abcd of height 6", leaf, trie.Len())
		}
	})
}
