package execution

import (
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/wire"
)

// DelegateEvidence asks a worker whether approved passes SignatureChecker.VerifyApprovedResult, which costs
// a few pairings, and passes the answer to done in a later event. It returns false, and never
// calls done, if approved has no chunk or no active worker knows the epoch. The caller bounds the
// number of unfinished calls, and approved must not change.
func (e *Engine) DelegateEvidence(approved *protocol.ApprovedResult, done func(isValid bool)) (isDelegated bool) {
	job := e.pool.newJob([]task{{evidence: approved}}, prioritySpeculative, 0)
	job.onVerified = func(isValid bool) {
		if isValid && job.lastWorker != nil {
			e.metrics.delegatedEvidence.Inc()
		}
		done(isValid)
	}
	worker := e.pool.chooseWorker(func(worker *remoteWorker) bool { return worker.epoch >= job.epoch })
	if worker == nil || len(approved.Approvals) == 0 || len(wire.Encode(&job.Job)) > maxJobBytes/2 {
		return false
	}
	e.pool.sendJob(job, worker)
	return true
}
