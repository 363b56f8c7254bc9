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
}

// finishChunk commits the result of Application.FinishChunk.
func (t *transition) finishChunk(chunk *chunkExecution) {
	if t.parameters.RulesVersion >= protocol.Rules6 {
		t.application.FinishChunk(finishedChunk{&t.workingSet, chunk}, t.height, contract.HasMigration(t.committee))
		t.commitJournal()
	}
}

func (f finishedChunk) VisitExecuted(visit func(int, *protocol.Transaction, protocol.Outcome)) {
	for index, outcome := range f.chunk.outcomes {
		if outcome.Reason.Status() != protocol.StatusSkipped {
			visit(index, &f.chunk.transactions[index].Transaction, outcome)
		}
	}
}

func (f finishedChunk) VisitChanges(visit func(key state.Key, oldValue, value []byte)) {
	f.commitJournal()
	for _, target := range f.accessed {
		if !bytes.Equal(target.value, target.old.Value) {
			visit(target.key, target.old.Value, target.value)
		}
	}
}

func (f finishedChunk) Read(key state.Key) []byte { return f.access(f.getSlot(key)).value }

func (f finishedChunk) Write(key state.Key, value []byte) {
	f.access(f.getSlot(key)).value = f.arena.copyValue(value)
}
