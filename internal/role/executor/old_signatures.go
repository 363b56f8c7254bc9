package executor

import (
	"bytes"
	"fmt"

	"github.com/remint/remint/internal/ledger/execution"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/runtime/storage"
)

// dropEarlierEpochRecord deletes the signature record without an epoch that conflicts with r, if an earlier epoch's
// execution of the same input gives its result. Any other conflict remains, and stops the signer. It then calls done,
// at once if there is no conflict. The state must end with r, the result of batches on top of parent.
func (e *Executor) dropEarlierEpochRecord(r *result, parent *protocol.ResultHeader, batches []protocol.Batch, done func()) {
	executed := &r.output.Executed
	key := makeInputKey(&executed.Result.Header)
	record, err := e.signer.findConflict(key, r.id)
	if err != nil {
		e.env.Fail(fmt.Errorf("read the signature record of height %d: %w", r.getHeight(), err))
		return
	}
	if record == nil {
		done()
		return
	}
	isEarlier := false
	e.env.Go(func() {
		for committee := e.config.Committee.Previous; committee != nil && !isEarlier; committee = committee.Previous {
			if committee.Chain().CheckBlockBounds(&executed.Block) != nil {
				continue
			}
			result := e.primary.State().ExecuteSibling(executed, func(trie *state.Trie) *protocol.ExecutedBlock {
				voided := executed.Result.Header.Voided
				return &execution.ExecuteBlock(e.config.Application, committee, trie, parent, &executed.Block, voided, batches).Executed
			})
			isEarlier = bytes.Equal(record, encodeRecord(result.Header.ComputeID()))
		}
	}, func() {
		if isEarlier {
			e.env.Logger().Warn("dropping a signature record of an earlier epoch", "height", r.getHeight())
			var batch storage.Batch
			batch.Delete(key)
			e.env.Persist(e.signer.store, &batch, nil)
		}
		done()
	})
}
