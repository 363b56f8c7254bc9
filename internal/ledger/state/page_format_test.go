package state

import (
	"bytes"
	"flag"
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/runtime/storage"
)

var newPagesPath = flag.String("write-pages", "", "make TestPinnedPagesOpen write a fixture to `FILE`")

// The fixture is never regenerated. Each line has a key and a value, and some pages have appended records.
func TestPinnedPagesOpen(t *testing.T) {
	accounts := makeAccounts(70)
	changes := []Entry{
		{accounts[3].Key, Leaf{Value: []byte("changed"), Height: 300}},
		{makeKey(1, 40, 1, 9), Leaf{Value: []byte("added"), Height: 300}}, {Key: accounts[66].Key},
	}
	if *newPagesPath != "" {
		database := importDatabase(t, storage.NewMemory(), makeSource(accounts, SectionEntries), 1)
		database.Write(func(trie *Trie) { trie.Update(changes) })
		require.NoError(t, database.Trim())
		var text []byte
		require.NoError(t, database.pages.Scan(nil, nil, func(key, value []byte) bool {
			text = fmt.Appendf(text, "%x %x\n", key, value)
			return true
		}))
		require.NoError(t, os.WriteFile(*newPagesPath, text, 0o644))
	}
	text, err := os.ReadFile("testdata/pages-1.txt")
	require.NoError(t, err)
	var batch storage.Batch
	for line := range bytes.Lines(text) {
		var key, value []byte
		_, err := fmt.Sscanf(string(line), "%x %x", &key, &value)
		require.NoError(t, err)
		batch.Set(key, value)
	}
	pages, expected := storage.NewMemory(), reference{}
	require.NoError(t, pages.Apply(&batch))
	database, err := Open(pages, Options{CacheBytes: 1})
	require.NoError(t, err)
	database.FinishRecovery()
	expected.applyWrites(append(accounts, changes...))
	requireState(t, database.trie, expected)
	for key, leaf := range expected {
		requireLeaf(t, key, database.trie.Get(key), leaf)
	}
}
