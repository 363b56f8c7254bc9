package contracttest

import (
	"bytes"
	"slices"

	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/protocol"
)

// executedCopy is a transaction of the current chunk, with its outcome.
type executedCopy struct {
	transaction protocol.Transaction
	outcome     protocol.Outcome
}

// FinishChunk ends the chunk that StartChunk began.
func (l *Ledger) FinishChunk() {
	if l.Parameters.RulesVersion >= protocol.Rules6 {
		l.application.FinishChunk(finishedChunk{l}, l.Parameters.RulesVersion, l.Height, l.TimeMs, l.Committee != nil && contract.HasMigration(l.Committee))
	}
}

// finishedChunk implements contract.FinishedChunk.
type finishedChunk struct{ *Ledger }

func (f finishedChunk) VisitExecuted(visit func(int, *protocol.Transaction, protocol.Outcome)) {
	for index, ordered := range f.copies {
		if ordered.outcome.Reason.Status() != protocol.StatusSkipped {
			visit(index, &ordered.transaction, ordered.outcome)
		}
	}
}

func (f finishedChunk) VisitChanges(visit func(key state.Key, oldValue, value []byte)) {
	for key, oldValue := range f.initialValues {
		if !bytes.Equal(oldValue, f.Values[key]) {
			visit(key, oldValue, f.Values[key])
		}
	}
}

func (f finishedChunk) Read(key state.Key) []byte { return f.Values[key] }

func (f finishedChunk) Write(key state.Key, value []byte) {
	f.applyChanges(map[state.Key][]byte{key: slices.Clone(value)})
}
