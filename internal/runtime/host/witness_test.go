package host

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/runtime/storage"
	"github.com/remint/remint/internal/runtime/storage/pebblestore"
)

// syncOnce runs a node that clears the lost writes of the store "test" in one sync, and returns whether
// there were any. beforeSync, if not nil, runs while the store is open.
func syncOnce(t *testing.T, config Config, beforeSync func()) (hadLostWrites bool) {
	t.Helper()
	runUntilFinished(t, config, func(env node.Env) error {
		store, err := env.OpenStore("test", storage.Small)
		if err != nil {
			return err
		}
		if hadLostWrites, err = node.HasLostWrites(store); beforeSync != nil {
			beforeSync()
		}
		var batch storage.Batch
		node.ClearLostWrites(&batch)
		env.Persist(store, &batch, func() { env.Fail(errFinished) })
		return err
	})
	return hadLostWrites
}

func openTestStore(env node.Env) error {
	_, err := env.OpenStore("test", storage.Small)
	return errors.Join(errFinished, err)
}

// copyOpenStore starts again if the store deletes an obsolete file during the copy.
func copyOpenStore(destination, source string) error {
	const attemptCount = 10
	for attempt := 1; ; attempt++ {
		err := errors.Join(os.RemoveAll(destination), os.CopyFS(destination, os.DirFS(source)))
		if !errors.Is(err, os.ErrNotExist) || attempt == attemptCount {
			return err
		}
	}
}

func TestLostWritesAreDetected(t *testing.T) {
	type paths struct{ store, witness, liveCopy string }
	for name, test := range map[string]struct {
		damage   func(p paths) error
		expected bool
	}{
		"intact":                    {func(paths) error { return nil }, false},
		"deleted witness":           {func(p paths) error { return os.Remove(p.witness) }, false},
		"witness of zeros":          {func(p paths) error { return os.WriteFile(p.witness, make([]byte, 9), 0o600) }, false},
		"deleted store":             {func(p paths) error { return os.RemoveAll(p.store) }, true},
		"deleted store and witness": {func(p paths) error { return errors.Join(os.RemoveAll(p.store), os.Remove(p.witness)) }, true},
		"copy from before one sync": {func(p paths) error { return errors.Join(os.RemoveAll(p.store), os.Rename(p.liveCopy, p.store)) }, true},
	} {
		t.Run(name, func(t *testing.T) {
			config := makeConfig(t, peer.Consensus)
			p := paths{filepath.Join(config.DataDirectory, "test"), filepath.Join(config.DataDirectory, witnessDirectoryName, "test"), config.DataDirectory + ".copy"}
			syncOnce(t, config, nil)
			syncOnce(t, config, func() { require.NoError(t, copyOpenStore(p.liveCopy, p.store)) })
			require.NoError(t, test.damage(p))
			// A start that does not deal with the loss must not hide it from the next.
			runUntilFinished(t, config, openTestStore)
			if actual := syncOnce(t, config, nil); actual != test.expected {
				t.Errorf("HasLostWrites=%t, expected %t", actual, test.expected)
			}
			if syncOnce(t, config, nil) {
				t.Error("HasLostWrites=true after ClearLostWrites")
			}
		})
	}
}

func TestStoreWithoutSyncCountIsIntact(t *testing.T) {
	config := makeConfig(t, peer.Consensus)
	store, err := pebblestore.Open(filepath.Join(config.DataDirectory, "test"), storage.Small, nil, nil)
	require.NoError(t, err)
	require.NoError(t, store.Close())
	if syncOnce(t, config, nil) {
		t.Error("HasLostWrites=true, expected false")
	}
}

func TestInterruptedCreationLeavesTheStoreNew(t *testing.T) {
	config := makeConfig(t, peer.Collector)
	directory := filepath.Join(config.DataDirectory, "test")
	// The creation fails at a file that pebblestore.Open refuses, and is then completed without a sync count.
	require.NoError(t, errors.Join(os.MkdirAll(directory, 0o700), os.WriteFile(filepath.Join(directory, "format-0"), nil, 0o600)))
	require.ErrorIs(t, Run(t.Context(), config, openTestStore), pebblestore.ErrUnsupportedFormat)
	require.NoError(t, os.RemoveAll(directory))
	store, err := pebblestore.Open(directory, storage.Small, nil, nil)
	require.NoError(t, err)
	require.NoError(t, store.Close())

	require.True(t, syncOnce(t, config, nil), "HasLostWrites after the interrupted creation")
	require.False(t, syncOnce(t, config, nil), "HasLostWrites after ClearLostWrites")
}

func TestWitnessRecordSurvivesAPowerLoss(t *testing.T) {
	files := vfs.NewCrashableMem()
	file, err := files.OpenReadWrite("witness", vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	directory, err := files.OpenDir("")
	require.NoError(t, err)
	require.NoError(t, errors.Join(directory.Sync(), witnessFile{File: file}.WriteRecord([]byte{1, 7})))

	file, err = files.CrashClone(vfs.CrashCloneCfg{}).Open("witness")
	require.NoError(t, err)
	record, err := witnessFile{File: file}.ReadRecord()
	require.NoError(t, err)
	require.Equal(t, []byte{1, 7}, record)
}

func BenchmarkSync(b *testing.B) {
	h := &host{config: Config{DataDirectory: b.TempDir(), Logger: slog.Default()}}
	witnessed, err := h.OpenStore("test", storage.Small)
	require.NoError(b, err)
	for name, store := range map[string]storage.Store{"plain": h.stores[0].database, "witnessed": witnessed} {
		b.Run(name, func(b *testing.B) {
			var batch storage.Batch
			batch.Set([]byte{1}, make([]byte, 200))
			for b.Loop() {
				require.NoError(b, errors.Join(store.Apply(&batch), store.Sync()))
			}
		})
	}
	require.NoError(b, h.closeStores())
}

func TestDamagedWitnessCountsAsLostWritesOnce(t *testing.T) {
	for name, damageRecord := range map[string]func([]byte) []byte{
		"other version":  func(record []byte) []byte { return append([]byte{3}, record[1:]...) },
		"truncated":      func(record []byte) []byte { return record[:4] },
		"longer garbage": func([]byte) []byte { return []byte("more than a record") },
	} {
		t.Run(name, func(t *testing.T) {
			config := makeConfig(t, peer.Consensus)
			syncOnce(t, config, nil)
			path := filepath.Join(config.DataDirectory, witnessDirectoryName, "test")
			record, err := os.ReadFile(path)
			require.NoError(t, errors.Join(err, os.WriteFile(path, damageRecord(record), 0o600)))
			require.True(t, syncOnce(t, config, nil))
			require.False(t, syncOnce(t, config, nil))
		})
	}
}
