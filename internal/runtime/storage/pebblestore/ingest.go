package pebblestore

import (
	"context"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/remint/remint/internal/parallel"
	"github.com/remint/remint/internal/runtime/storage"
)

// ingestTableBytes is the approximate size of the tables that Ingest writes concurrently.
const ingestTableBytes = 32 * mebibyte

// Ingest implements storage.Store. It must not be concurrent with another write.
func (p *Pebble) Ingest(batch *storage.Batch) error {
	if !p.open.TryRLock() {
		return storage.ErrClosed
	}
	defer p.open.RUnlock()
	if len(batch.Operations) == 0 {
		return nil
	}
	operations := batch.Operations
	tableCount := min(max(batch.CountBytes()/ingestTableBytes, 1), len(operations))
	paths, errs := make([]string, tableCount), make([]error, tableCount)
	parallel.ForEach(tableCount, func(index int) {
		// A later call overwrites the files that a crash has left.
		paths[index] = p.options.FS.PathJoin(p.reporter.directory, fmt.Sprintf("ingest-%d.tmp", index))
		errs[index] = p.writeTable(paths[index], operations[index*len(operations)/tableCount:(index+1)*len(operations)/tableCount])
	})
	// Without the flush, the sequence numbers of the tables could lie between two logs, which checkLogs takes for a loss.
	err := errors.Join(errors.Join(errs...), p.db.Flush())
	if err == nil {
		err = p.db.Ingest(context.Background(), paths)
	}
	if err != nil {
		return p.reporter.reportError(fmt.Errorf("ingest %d keys: %w", len(batch.Operations), err))
	}
	return nil
}

func (p *Pebble) writeTable(path string, operations []storage.Operation) error {
	// Create unlinks an existing file, which may be a hard link to a table of the store.
	file, err := p.options.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: p.options.BytesPerSync})
	writer := sstable.NewWriter(objstorageprovider.NewFileWritable(file), p.options.MakeWriterOptions(len(p.options.Levels)-1, p.db.TableFormat()))
	for index := 0; index < len(operations) && err == nil; index++ {
		err = writer.Set(operations[index].Key, operations[index].Value)
	}
	return errors.Join(err, writer.Close())
}

// CopyTo creates in directory a store with the same content. It shares the tables of p through hard links.
func (p *Pebble) CopyTo(directory string) error {
	return errors.Join(p.db.Flush(), p.db.Checkpoint(p.options.FS.PathJoin(directory, formatName)))
}
