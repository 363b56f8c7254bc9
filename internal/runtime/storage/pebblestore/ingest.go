package pebblestore

import (
	"context"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/remint/remint/internal/runtime/storage"
)

// ingestFileName is the table that Ingest is writing. The next call overwrites one that a crash has left.
const ingestFileName = "ingest.tmp"

// Ingest implements storage.Store. Calls must not be concurrent.
func (p *Pebble) Ingest(batch *storage.Batch) error {
	if !p.open.TryRLock() {
		return ErrClosed
	}
	defer p.open.RUnlock()
	if len(batch.Operations) == 0 {
		return nil
	}
	path := p.options.FS.PathJoin(p.reporter.directory, ingestFileName)
	err := p.writeTable(path, batch)
	if err == nil {
		err = p.db.Ingest(context.Background(), []string{path})
	}
	if err != nil {
		return p.reporter.reportError(fmt.Errorf("ingest %d keys: %w", len(batch.Operations), err))
	}
	return nil
}

func (p *Pebble) writeTable(path string, batch *storage.Batch) error {
	// Create unlinks an existing file, which may be a hard link to a table of the store.
	file, err := p.options.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: p.options.BytesPerSync})
	writer := sstable.NewWriter(objstorageprovider.NewFileWritable(file), p.options.MakeWriterOptions(len(p.options.Levels)-1, p.db.TableFormat()))
	for index := 0; index < len(batch.Operations) && err == nil; index++ {
		err = writer.Set(batch.Operations[index].Key, batch.Operations[index].Value)
	}
	return errors.Join(err, writer.Close())
}

// CopyTo creates in directory a store with the same content. It shares the tables of p through hard links.
func (p *Pebble) CopyTo(directory string) error {
	return errors.Join(p.db.Flush(), p.db.Checkpoint(p.options.FS.PathJoin(directory, formatName)))
}
