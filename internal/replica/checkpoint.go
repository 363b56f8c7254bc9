package replica

import (
	"errors"
	"fmt"
	"time"

	"github.com/remint/remint/internal/node"
	"github.com/remint/remint/internal/state"
	"github.com/remint/remint/internal/storage"
	"github.com/remint/remint/internal/wire"
)

const (
	checkpointVersion = 1
	manifestTable     = 'm'
	// pageTable holds the pages of entries, under (generation, page index).
	pageTable = 'p'

	// A page holds the trie's read lock for about a millisecond. With pageInterval, a checkpoint
	// writes at most 20 MB/s, a tenth of a slow disk.
	pageBytes    = 256 << 10
	pageInterval = 12 * time.Millisecond
	// defaultCheckpointBytes is the least amount of archived data between checkpoints.
	defaultCheckpointBytes = 256 << 20
	// checkpointBytesPerEntry, about twice the size of an entry, scales that amount with the state.
	checkpointBytesPerEntry = 96
)

// manifest describes a complete checkpoint. Each page was read at some sealed height from
// BaseHeight on, so the pages alone are not a state. Replaying the archive above BaseHeight makes
// them one, because it overwrites every key that changed since.
type manifest struct {
	Generation, BaseHeight uint64
}

// Code implements wire.Coder.
func (m *manifest) Code(c *wire.Codec) {
	c.Version("checkpoint", checkpointVersion)
	wire.Uint(c, &m.Generation)
	wire.Uint(c, &m.BaseHeight)
}

func makePageKey(generation, pageIndex uint64) []byte {
	return storage.MakeKey(pageTable, generation, pageIndex)
}

// checkpointer copies the sealed state to disk while sealing continues.
type checkpointer struct {
	env     node.Env
	store   storage.Store
	archive archive
	state   *State
	// latest has Generation 0 if there is no checkpoint.
	latest  manifest
	running bool
	// replayBytes is the data archived since the last checkpoint began. The next begins at dueBytes.
	replayBytes, dueBytes, minBytes int
}

// loadTrie returns the entries of the latest checkpoint, or nil if there is none.
func (c *checkpointer) loadTrie() (*state.Trie, error) {
	data, found, err := c.store.Get(storage.MakeKey(manifestTable))
	if err != nil || !found {
		return nil, err
	}
	if err := wire.Decode(data, &c.latest); err != nil {
		return nil, err
	}
	builder := state.NewBuilder()
	var pageErr error
	err = c.store.Scan(makePageKey(c.latest.Generation, 0), makePageKey(c.latest.Generation+1, 0), func(_, page []byte) bool {
		pageErr = addPage(builder, page)
		return pageErr == nil
	})
	if err = errors.Join(err, pageErr); err != nil {
		return nil, err
	}
	return builder.Finish(), nil
}

// addPage adds the entries of page, which are encoded as a list.
func addPage(builder *state.Builder, page []byte) error {
	var entries []state.Entry
	if err := wire.Decode(page, wire.Func(func(c *wire.Codec) { wire.List(c, &entries, pageBytes) })); err != nil {
		return err
	}
	for _, entry := range entries {
		if err := builder.Add(entry); err != nil {
			return err
		}
	}
	return nil
}

// scheduleNext sets dueBytes, with jitter so that the executors do not all load their disks at once.
func (c *checkpointer) scheduleNext(entryCount int) {
	interval := max(c.minBytes, entryCount*checkpointBytesPerEntry)
	c.dueBytes = interval + c.env.Random().IntN(interval/2+1)
}

// addArchivedBytes begins a checkpoint if one is due.
func (c *checkpointer) addArchivedBytes(byteCount int) {
	if c.replayBytes += byteCount; c.running || c.replayBytes < c.dueBytes {
		return
	}
	c.running, c.replayBytes = true, 0
	c.writePage(&checkpointScan{manifest: manifest{c.latest.Generation + 1, c.state.seal.Load().Header.Height}})
}

// checkpointScan is the progress of one checkpoint.
type checkpointScan struct {
	manifest   manifest
	nextKey    state.Key
	pageIndex  uint64
	entryCount int
	finished   bool
}

// readPage returns the encoding of the next page of the sealed state and advances the scan.
func (s *checkpointScan) readPage(source *State) []byte {
	var body []byte
	entryCount := 0
	s.finished = true
	source.scanSealed(s.nextKey, func(entry state.Entry) bool {
		if len(body) >= pageBytes {
			s.nextKey, s.finished = entry.Key, false
			return false
		}
		body = wire.Append(body, &entry)
		entryCount++
		return true
	})
	s.entryCount += entryCount
	return wire.Encode(wire.Func(func(c *wire.Codec) {
		wire.Uint(c, &entryCount)
		c.Fixed(body)
	}))
}

func (c *checkpointer) writePage(scan *checkpointScan) {
	var batch storage.Batch
	generation := scan.manifest.Generation
	if scan.pageIndex == 0 {
		// A crash may have left pages of this generation.
		batch.DeleteRange(makePageKey(generation, 0), makePageKey(generation+1, 0))
	}
	var err error
	c.env.Go(func() {
		batch.Set(makePageKey(generation, scan.pageIndex), scan.readPage(c.state))
		// Syncing each page keeps the backlog of dirty data, which delays other syncs, small.
		err = errors.Join(c.store.Apply(&batch), c.store.Sync())
	}, func() {
		scan.pageIndex++
		switch {
		case err != nil:
			c.env.Fail(fmt.Errorf("write checkpoint %d: %w", generation, err))
		case scan.finished:
			// The archive must durably reach the height of the last page before the manifest exists.
			c.env.Persist(c.archive.store, &storage.Batch{}, func() { c.writeManifest(scan) })
		default:
			c.env.After(pageInterval, func() { c.writePage(scan) })
		}
	})
}

func (c *checkpointer) writeManifest(scan *checkpointScan) {
	var batch storage.Batch
	batch.Set(storage.MakeKey(manifestTable), wire.Encode(&scan.manifest))
	batch.DeleteRange(makePageKey(0, 0), makePageKey(scan.manifest.Generation, 0))
	c.env.Persist(c.store, &batch, func() {
		c.latest, c.running = scan.manifest, false
		c.scheduleNext(scan.entryCount)
		c.env.Logger().Info("wrote checkpoint", "base_height", c.latest.BaseHeight, "entry_count", scan.entryCount)
	})
}
