package replica

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/runtime/storage"
)

const (
	// StateStoreName is the store of the state. A new node accepts one that holds an imported genesis state.
	StateStoreName    = "checkpoint"
	defaultCacheBytes = 16 << 20
)

// StateConfig configures the state of a Replica or a Primary.
type StateConfig struct {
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

// Memory holds the ledger of a process between epochs. The zero value is empty.
type Memory struct{ ledger *ledger }

// restoreState sets the state and the seal to the last height of the archive, which must be synced, and
// starts the checkpointer.
func (l *ledger) restoreState(config *Config) error {
	replayHeight, earlierBytes, err := l.openState(config)
	if err != nil {
		return err
	}
	height, byteCount, err := replayWrites(l.store, l.state, replayHeight)
	if err != nil {
		return err
	}
	stored := l.state.writeBack.manifest
	base := cmp.Or(stored.Base, &snapshotRecord{Seal: protocol.Seal{Header: config.Committee.MakeGenesisResult()}})
	l.seal, l.orderedTransactions = base.Seal, base.OrderedTransactions
	if height > base.Seal.Header.Height {
		head, err := l.store.GetHead(height)
		if err != nil {
			return err
		}
		l.seal, l.orderedTransactions = head.Record.GetSeal(), head.Block.Header.OrderedTransactions
	}
	if err := l.state.finishReplay(l.seal); err != nil {
		return fmt.Errorf("restore state: %w", err)
	}
	l.durableSeal = l.seal
	l.checkpointer = startCheckpointer(l, &config.State)
	l.checkpointer.replayBytes = earlierBytes + byteCount
	l.env.Logger().Info("restored state", "sealed_height", l.getHeight(), "checkpoint_height", stored.BaseHeight, "entry_count", l.state.countEntries())
	return nil
}

// openState sets the state to one to which the archive above replayHeight applies: the sealed state of the
// stopped ledger in memory, which l replaces, or else the checkpoint. replayBytes is that of the checkpointer.
func (l *ledger) openState(config *Config) (replayHeight uint64, replayBytes int, err error) {
	var stopped *ledger
	if config.Memory != nil {
		stopped, config.Memory.ledger = config.Memory.ledger, l
	}
	if stopped != nil && stopped.state.isComplete() {
		header := &stopped.state.seal.Load().Header
		l.state = stopped.state
		if err = l.state.rollBack(header); err == nil {
			err = l.state.writeBack.writeQueued(header.Height)
		}
		return header.Height, stopped.checkpointer.replayBytes, err
	}
	opened, err := openCheckpoint(l.env, config)
	if err != nil {
		return 0, 0, err
	}
	l.state = newState(opened)
	return opened.manifest.BaseHeight, 0, nil
}

// openCheckpoint opens the stored state, after it has migrated an earlier version or imported the genesis.
func openCheckpoint(env node.Env, config *Config) (w *writeBack, err error) {
	w = new(writeBack)
	if w.store, err = env.OpenStore(StateStoreName, storage.Pages); err != nil {
		return nil, err
	}
	if isMigrated, err := migrateCheckpoint(w.store); err != nil {
		return nil, fmt.Errorf("migrate checkpoint: %w", err)
	} else if isMigrated {
		env.Logger().Info("migrated the checkpoint", "version", manifestVersion)
	}
	options := state.Options{CacheBytes: cmp.Or(config.State.CacheBytes, defaultCacheBytes), OnReadError: func(err error) {
		if config.State.OnCorruptPage != nil && errors.Is(err, state.ErrCorruptPage) {
			config.State.OnCorruptPage(err)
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
	genesis := config.Committee.MakeGenesisResult()
	if err != nil || checkDatabaseRoot(w.database, &genesis) != nil {
		if _, err = state.Import(w.store, config.State.Genesis); err == nil {
			w.database, err = state.Open(w.store, options)
		}
		if err == nil {
			err = checkDatabaseRoot(w.database, &genesis)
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
