package state

import (
	"bytes"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/remint/remint/internal/runtime/storage"
)

// pageIngester ingests pages that arrive nearly in key order, in batches that do not overlap.
type pageIngester struct {
	pages      storage.Store
	batchBytes int
	// ordered holds the pages above lastKey, the end of the previous batch, and late the others.
	ordered, late storage.Batch
	lastKey       []byte
	byteCount     int
	// background writes the previous batch while the next one fills.
	background errgroup.Group
}

func (w *pageIngester) addPages(pages []storage.Operation) error {
	for _, page := range pages {
		if w.byteCount += len(page.Value); bytes.Compare(page.Key, w.lastKey) > 0 {
			w.ordered.Set(page.Key, page.Value)
		} else {
			w.late.Set(page.Key, page.Value)
		}
	}
	if w.byteCount < w.batchBytes {
		return nil
	}
	return w.startWrite()
}

// startWrite waits for the previous write, and starts that of the pages since.
func (w *pageIngester) startWrite() error {
	ordered, late := w.ordered, w.late
	w.ordered, w.late, w.byteCount = storage.Batch{}, storage.Batch{}, 0
	slices.SortFunc(ordered.Operations, func(a, b storage.Operation) int { return bytes.Compare(a.Key, b.Key) })
	if count := len(ordered.Operations); count > 0 {
		w.lastKey = slices.Clone(ordered.Operations[count-1].Key)
	}
	if err := w.background.Wait(); err != nil {
		return err
	}
	w.background.Go(func() error {
		if err := w.pages.Ingest(&ordered); err != nil {
			return err
		}
		return w.pages.Apply(&late)
	})
	return nil
}
