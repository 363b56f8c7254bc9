package execution

// Progress describes a queue of transactions.
type Progress struct {
	WaitingCount int
	// ServedCount is the total that has left the queue.
	ServedCount uint64
}

// GetSpeculationProgress describes the transactions that await a speculative job.
func (e *Engine) GetSpeculationProgress() Progress {
	return Progress{WaitingCount: e.speculator.backlog, ServedCount: e.speculator.takenCount}
}

// IsExecuting reports whether a call of Execute is in progress.
func (e *Engine) IsExecuting() bool { return e.current != nil }
