package execution

import (
	"bytes"

	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/protocol"
)

// finishedChunk implements contract.FinishedChunk for the open chunk of a transition.
type finishedChunk struct {
	*workingSet
	chunk *chunkExecution
	// latest is the slot of the last Read or Write, which the next call usually repeats.
	latest *slot
}

// finishChunk commits the result of Application.FinishChunk.
func (t *transition) finishChunk(chunk *chunkExecution) {
	if t.parameters.RulesVersion >= protocol.Rules6 {
		finished := &finishedChunk{&t.workingSet, chunk, t.feePool}
		t.application.FinishChunk(finished, t.parameters.RulesVersion, t.height, t.timeMs, contract.HasMigration(t.committee))
		t.commitJournal()
	}
}

func (f *finishedChunk) VisitExecuted(visit func(int, *protocol.Transaction, protocol.Outcome)) {
	for index, outcome := range f.chunk.outcomes {
		if outcome.Reason.Status() != protocol.StatusSkipped {
			visit(index, &f.chunk.transactions[index].Transaction, outcome)
		}
	}
}

func (f *finishedChunk) VisitChanges(visit func(key state.Key, oldValue, value []byte)) {
	f.commitJournal()
	for _, target := range f.accessed {
		if !bytes.Equal(target.value, target.old.Value) {
			visit(target.key, target.old.Value, target.value)
		}
	}
}

func (f *finishedChunk) accessKey(key state.Key) *slot {
	if !f.latest.key.Equal(&key) {
		f.latest = f.getSlot(key)
	}
	return f.access(f.latest)
}

func (f *finishedChunk) Read(key state.Key) []byte { return f.accessKey(key).value }

func (f *finishedChunk) Write(key state.Key, value []byte) {
	f.accessKey(key).value = f.arena.copyValue(value)
}
