package availability

import (
	"fmt"

	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/runtime/storage"
)

// backgroundWriter is an Env whose Persist applies each batch off the loop, in call order. A store blocks Apply for a few syncs
// whenever it replaces its log. On the loop, that would stop an author, an assembler or an executor, although a certificate
// needs no particular holder's vote. All batches must be for one store, and are not visible to reads at once.
type backgroundWriter struct {
	node.Env
	// queued and callbacks are those of the calls since the running Apply began.
	queued     storage.Batch
	callbacks  []func()
	isApplying bool
}

// Persist implements node.Env. It retains the slices of batch.
func (w *backgroundWriter) Persist(store storage.Store, batch *storage.Batch, durable func()) {
	w.queued.Operations, w.callbacks = append(w.queued.Operations, batch.Operations...), append(w.callbacks, durable)
	w.applyQueued(store)
}

func (w *backgroundWriter) applyQueued(store storage.Store) {
	if w.isApplying || len(w.callbacks) == 0 {
		return
	}
	batch, callbacks := w.queued, w.callbacks
	w.queued, w.callbacks, w.isApplying = storage.Batch{}, nil, true
	var err error
	w.Go(func() { err = store.Apply(&batch) }, func() {
		if err != nil {
			w.Fail(fmt.Errorf("store batches: %w", err))
			return
		}
		// An empty batch does not wait for the store.
		w.Env.Persist(store, &storage.Batch{}, func() {
			for _, durable := range callbacks {
				if durable != nil {
					durable()
				}
			}
		})
		w.isApplying = false
		w.applyQueued(store)
	})
}
