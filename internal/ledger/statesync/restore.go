package statesync

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/remint/remint/internal/ledger/blockstore"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/runtime/storage"
)

const (
	// StoreName is the store of the state. A new node accepts one that holds an imported genesis state.
	StoreName         = "checkpoint"
	defaultCacheBytes = 16 << 20
)

// Config configures a State.
type Config struct {
	// Genesis is the state at height 0. It is read only if no state is stored.
	Genesis state.Source
	// CacheBytes bounds the memory of the cached pages. 0 selects a default for tests.
	CacheBytes int64
	// CheckpointBytes, if not 0, replaces defaultCheckpointBytes.
	CheckpointBytes int
	// OnPreloaded, if not nil, is called once on the loop, when the cache has loaded its initial pages.
	OnPreloaded func()
	// OnCorruptPage, if not nil, gets each state.ErrCorruptPage of a read before Env.Fail does, on any goroutine.
	OnCorruptPage func(error)
}

// Memory holds the state of a process between epochs. The zero value is empty.
type Memory struct{ stopped *Checkpointer }

// Restore brings the state to the last height of store, which must be synced, and starts its checkpointer. It takes the state from
// memory, which may be nil, or else from the checkpoint. latest describes that height.
func Restore(
	env node.Env, store *blockstore.Store, committee *protocol.Committee, config *Config, memory *Memory, chain Chain,
) (c *Checkpointer, latest Base, err error) {
	genesis, memory := committee.MakeGenesisResult(), cmp.Or(memory, &Memory{})
	restored, replayHeight, earlierBytes, err := openState(env, &genesis, config, memory)
	if err != nil {
		return nil, latest, err
	}
	height, byteCount, err := replayWrites(store, restored, replayHeight)
	if err != nil {
		return nil, latest, err
	}
	stored := restored.writeBack.manifest
	if latest = *cmp.Or(stored.Base, &Base{Seal: protocol.Seal{Header: genesis}}); height > latest.Seal.Header.Height {
		head, err := store.GetHead(height)
		if err != nil {
			return nil, latest, err
		}
		latest = Base{Seal: head.Record.GetSeal(), OrderedTransactions: head.Block.Header.OrderedTransactions}
	}
	if err := restored.finishReplay(latest.Seal); err != nil {
		return nil, latest, fmt.Errorf("restore state: %w", err)
	}
	c = startCheckpointer(env, restored, chain, config)
	c.replayBytes, memory.stopped = earlierBytes+byteCount, c
	env.Logger().Info("restored state",
		"sealed_height", latest.Seal.Header.Height, "checkpoint_height", stored.BaseHeight, "entry_count", restored.GetStatistics().EntryCount)
	return c, latest, nil
}

// openState returns a state to which the blocks above replayHeight apply: the sealed state that it takes from
// memory, or else the checkpoint. replayBytes is that of the checkpointer.
func openState(
	env node.Env, genesis *protocol.ResultHeader, config *Config, memory *Memory,
) (opened *State, replayHeight uint64, replayBytes int, err error) {
	stopped := memory.stopped
	if memory.stopped = nil; stopped != nil && stopped.state.IsComplete() {
		header := &stopped.state.seal.Load().Header
		if err = stopped.state.RollBack(header); err == nil {
			err = stopped.state.writeBack.writeQueued(header.Height)
		}
		return stopped.state, header.Height, stopped.replayBytes, err
	}
	w, err := openCheckpoint(env, genesis, config)
	if err != nil {
		return nil, 0, 0, err
	}
	return newState(w), w.manifest.BaseHeight, 0, nil
}

// openCheckpoint opens the stored state, after it has migrated an earlier version or imported the genesis.
func openCheckpoint(env node.Env, genesis *protocol.ResultHeader, config *Config) (w *writeBack, err error) {
	w = new(writeBack)
	if w.store, err = env.OpenStore(StoreName, storage.Pages); err != nil {
		return nil, err
	}
	if isMigrated, err := MigrateCheckpoint(w.store); err != nil {
		return nil, fmt.Errorf("migrate checkpoint: %w", err)
	} else if isMigrated {
		env.Logger().Info("migrated the checkpoint", "version", manifestVersion)
	}
	options := state.Options{CacheBytes: cmp.Or(config.CacheBytes, defaultCacheBytes), OnReadError: func(err error) {
		if config.OnCorruptPage != nil && errors.Is(err, state.ErrCorruptPage) {
			config.OnCorruptPage(err)
		}
		env.Fail(err)
	}}
	found, err := storage.LoadRecord(w.store, manifestTable, &w.manifest)
	if err == nil {
		w.database, err = state.Open(w.store, options)
	}
	if err != nil && (found || !errors.Is(err, state.ErrNoState)) {
		return nil, fmt.Errorf("load checkpoint: %w", err)
	} else if found {
		// After a process crash, the manifest may not be durable yet.
		return w, w.store.Sync()
	}
	if err != nil || checkDatabaseRoot(w.database, genesis) != nil {
		var root protocol.Hash
		if root, err = state.Import(w.store, config.Genesis); err == nil && root != genesis.StateRoot {
			err = fmt.Errorf("state root at height 0 is %s, expected %s", root, genesis.StateRoot) // No rebuild helps.
		}
		if err == nil {
			w.database, err = state.Open(w.store, options)
		}
		if err != nil {
			return nil, fmt.Errorf("load genesis state: %w", err)
		}
	}
	return w, storeFirstManifest(w.store, &w.manifest)
}

func checkDatabaseRoot(database *state.Database, header *protocol.ResultHeader) (err error) {
	database.Read(func(trie *state.Trie) { err = checkRoot(trie, header) })
	return err
}
