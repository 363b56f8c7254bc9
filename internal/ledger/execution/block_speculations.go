package execution

import (
	"slices"

	"github.com/remint/remint/internal/protocol"
)

// attachFinished gives the unchecked transactions of chunk the results of their finished speculations. It takes the mutex,
// and calls may be concurrent.
func (s *speculator) attachFinished(chunk *chunkExecution) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for index := range chunk.transactions {
		if tx := &chunk.transactions[index]; !tx.isChecked {
			tx.speculation = s.speculations[tx.ID]
		}
	}
	// A second loop lets the cache misses of the speculations overlap.
	for index := range chunk.transactions {
		if tx := &chunk.transactions[index]; !tx.isChecked && tx.speculation != nil && tx.speculation.stage.Load() == stageFinished {
			tx.acceptResult(tx.speculation.result)
			for range tx.visitUndeclaredKeys {
				chunk.maxSlotCount += 2 // The key and its derived one.
			}
		}
	}
}

// attachBlock makes t the current block, after attachFinished. For the transactions without a result, it marks the
// speculations in flight, whose results Engine.deliverResults forwards, and cancels those that have not started. It takes the mutex.
func (s *speculator) attachBlock(t *transition) {
	var unchecked []*transactionState
	for _, at := range t.positions {
		if !at.transaction.isChecked {
			unchecked = append(unchecked, at.transaction)
		}
	}
	if s.block.Store(t); len(unchecked) == 0 {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, tx := range unchecked {
		tx.speculation = s.findSpeculation(tx)
		switch current := tx.speculation; {
		case current == nil || tx.isChecked:
		case current.stage.Load() <= stageQueued:
			s.remove(current)
		case current.stage.Load() == stageInFlight:
			tx.isInFlight, current.isAwaited = true, true
		default:
			tx.acceptResult(current.result)
		}
	}
}

// findBlockTransaction returns the transaction of the current block with the task ID id, or nil.
func (s *speculator) findBlockTransaction(id protocol.Hash) *transactionState {
	if t := s.block.Load(); t != nil {
		return t.transactions[id]
	}
	return nil
}

// visitSpeculations calls visit under the mutex, for each position of t that has a speculation.
func (s *speculator) visitSpeculations(t *transition, visit func(*speculation)) {
	// Speculation waits for at most one group.
	for group := range slices.Chunk(t.positions, protocol.MaxBatchTransactions) {
		s.mutex.Lock()
		for _, at := range group {
			if current := s.findSpeculation(at.transaction); current != nil {
				visit(current)
			}
		}
		s.mutex.Unlock()
	}
}

// removeCopy drops current, one of whose copies was executed, unless it has a further one.
func (s *speculator) removeCopy(current *speculation) {
	if current.copyCount--; current.copyCount == 0 {
		s.remove(current)
	}
}

// findSpeculation returns the speculation with the ID of tx, or nil.
func (s *speculator) findSpeculation(tx *transactionState) *speculation {
	if tx.speculation != nil && tx.speculation.stage.Load() != stageRemoved {
		return tx.speculation
	}
	return s.speculations[tx.ID]
}
