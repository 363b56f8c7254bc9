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

// TaskCounts holds the total of the speculations that were queued, and that of the tasks that were answered.
type TaskCounts struct{ Queued, Answered uint64 }

// GetTaskCounts returns totals whose growth is the load on the cores and workers, and their throughput.
func (e *Engine) GetTaskCounts() TaskCounts {
	return TaskCounts{Queued: e.speculator.queuedCount, Answered: e.pool.answeredTaskCount}
}

// IsExecuting reports whether a call of Execute is in progress.
func (e *Engine) IsExecuting() bool { return e.current != nil }
