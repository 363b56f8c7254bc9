package replica

import (
	"errors"
	"fmt"
	"time"

	"github.com/remint/remint/internal/node"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/state"
	"github.com/remint/remint/internal/storage"
	"github.com/remint/remint/internal/wire"
)

const (
	checkpointVersion = 1
	manifestTable     = 'm'
	// snapshotTable has one key, if the checkpoint was fetched from executors.
	snapshotTable = 's'
	// pageTable holds the pages of entries, under their generation and the start of their key range.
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

// snapshotRecord accompanies the manifest of a fetched checkpoint, whose archive may still be empty.
type snapshotRecord struct {
	// Seal is that of the manifest's BaseHeight, and CompleteHeight the highest height of any page.
	Seal           protocol.Seal
	CompleteHeight uint64
	// OrderedTransactions approximates the count of the block at Seal.
	OrderedTransactions uint64
}

// Code implements wire.Coder.
func (r *snapshotRecord) Code(c *wire.Codec) {
	c.Version("snapshot", checkpointVersion)
	r.Seal.Code(c)
	wire.Uint(c, &r.CompleteHeight)
	wire.Uint(c, &r.OrderedTransactions)
}

// loadRecord decodes the only key of table into value, which is unchanged if the key is absent.
func loadRecord(store storage.Store, table byte, value wire.Coder) (found bool, err error) {
	data, found, err := store.Get(storage.MakeKey(table))
	if err != nil || !found {
		return false, err
	}
	return true, wire.Decode(data, value)
}

func makeGenerationKey(generation uint64) []byte { return storage.MakeKey(pageTable, generation) }

func makePageKey(generation uint64, start state.Key) []byte {
	return append(makeGenerationKey(generation), start[:]...)
}

func makePageCoder(entries *[]state.Entry) wire.Coder {
	return wire.Func(func(c *wire.Codec) { wire.List(c, entries, pageBytes) })
}

func encodePage(entries []state.Entry) []byte {
	return wire.Append(make([]byte, 0, pageBytes), makePageCoder(&entries))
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
	found, err := loadRecord(c.store, manifestTable, &c.latest)
	if err != nil || !found {
		return nil, err
	}
	builder := state.NewBuilder()
	var pageErr error
	err = c.store.Scan(makeGenerationKey(c.latest.Generation), makeGenerationKey(c.latest.Generation+1), func(_, page []byte) bool {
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
	if err := wire.Decode(page, makePageCoder(&entries)); err != nil {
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
func (c *checkpointer) scheduleNext() {
	interval := max(c.minBytes, int(c.state.entryCount.Load())*checkpointBytesPerEntry)
	c.dueBytes = interval + c.env.Random().IntN(interval/2+1)
}

// addArchivedBytes begins a checkpoint if one is due.
func (c *checkpointer) addArchivedBytes(byteCount int) {
	if c.replayBytes += byteCount; c.running || c.replayBytes < c.dueBytes || !c.state.isComplete() {
		return
	}
	c.running, c.replayBytes = true, 0
	scan := &checkpointScan{manifest: manifest{c.latest.Generation + 1, c.state.seal.Load().Header.Height}}
	c.env.Persist(c.store, c.makeCleanupBatch(), func() { c.writePage(scan) })
}

// makeCleanupBatch deletes the pages that an interrupted attempt left in the next generation.
func (c *checkpointer) makeCleanupBatch() *storage.Batch {
	var batch storage.Batch
	batch.DeleteRange(makeGenerationKey(c.latest.Generation+1), makeGenerationKey(c.latest.Generation+2))
	return &batch
}

// checkpointScan is the progress of one checkpoint.
type checkpointScan struct {
	manifest   manifest
	nextKey    state.Key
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
	key := makePageKey(generation, scan.nextKey)
	var err error
	c.env.Go(func() {
		batch.Set(key, scan.readPage(c.state))
		// Syncing each page keeps the backlog of dirty data, which delays other syncs, small.
		err = errors.Join(c.store.Apply(&batch), c.store.Sync())
	}, func() {
		switch {
		case err != nil:
			c.env.Fail(fmt.Errorf("write checkpoint %d: %w", generation, err))
		case scan.finished:
			// The archive must durably reach the height of the last page before the manifest exists.
			c.env.Persist(c.archive.store, &storage.Batch{}, func() {
				c.writeManifest(scan.manifest, nil, func() {
					c.env.Logger().Info("wrote checkpoint", "base_height", c.latest.BaseHeight, "entry_count", scan.entryCount)
				})
			})
		default:
			c.env.After(pageInterval, func() { c.writePage(scan) })
		}
	})
}

// writeManifest replaces the latest checkpoint with next. snapshot is nil unless next was fetched.
func (c *checkpointer) writeManifest(next manifest, snapshot *snapshotRecord, done func()) {
	var batch storage.Batch
	batch.Set(storage.MakeKey(manifestTable), wire.Encode(&next))
	if snapshot == nil {
		batch.Delete(storage.MakeKey(snapshotTable))
	} else {
		batch.Set(storage.MakeKey(snapshotTable), wire.Encode(snapshot))
	}
	batch.DeleteRange(makeGenerationKey(0), makeGenerationKey(next.Generation))
	c.env.Persist(c.store, &batch, func() {
		c.latest, c.running = next, false
		c.scheduleNext()
		done()
	})
}
