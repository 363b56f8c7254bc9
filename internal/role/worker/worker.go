// Package worker runs the signature checks and contract work of one executor on another machine.
//
// A worker receives an execution.Job with transactions and their input values, checks the
// signatures, runs the contract and answers with an execution.JobResult. It holds no ledger state,
// signs nothing and persists nothing. It belongs to the executor's operator and is trusted to
// compute correctly: a wrong answer makes that executor faulty. A crash, a delay or a lost message
// costs the executor a retry. A job may also hold the approvals of a seal record to check, so the
// worker follows epochs: it verifies each transition, which its executor sends after every restart.
//
// A worker also forwards the chunk of a RelayRequest to the verifiers that the request describes.
// They tell the executor which workers reach them, so the worker keeps only its connections to them.
package worker

import (
	"cmp"
	"fmt"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/remint/remint/internal/ledger/execution"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
)

// Config configures a Worker.
type Config struct {
	Application execution.Application
	Committee   *protocol.Committee
	// CoreCount is the number of cores for jobs. 0 selects all.
	CoreCount int
}

// Worker serves the jobs of an executor.
type Worker struct {
	env    node.Env
	runner *execution.Runner
	jobs   prometheus.Counter
	drops  prometheus.Counter
	epoch  prometheus.Gauge
}

// Start registers the worker's message handler.
func Start(env node.Env, config Config) (*Worker, error) {
	if config.CoreCount < 0 {
		return nil, fmt.Errorf("start worker: CoreCount=%d, expected at least 0", config.CoreCount)
	}
	w := &Worker{
		env:    env,
		runner: execution.NewRunner(env, config.Application, config.Committee, cmp.Or(config.CoreCount, execution.CountCores())),
		jobs:   node.NewCounter(env, "remint_worker_jobs_total", "Jobs answered, probes included."),
		drops:  node.NewCounter(env, "remint_worker_dropped_jobs_total", "Jobs dropped because the queue was full."),
		epoch:  node.NewGauge(env, "remint_epoch", "The latest epoch that this node knows."),
	}
	w.epoch.Set(float64(config.Committee.Epoch))
	node.Handle(env, w.handleJob, peer.Executor)
	node.Handle(env, w.handleEpochUpdate, peer.Executor)
	node.Handle(env, w.handleRelayRequest, peer.Executor)
	return w, nil
}

func (w *Worker) handleJob(sender peer.ID, job *execution.Job) {
	if w.runner.CountJobs() >= execution.MaxWorkerJobs {
		w.drops.Inc()
		return
	}
	w.runner.Submit(job, func(result *execution.JobResult) {
		w.jobs.Inc()
		w.env.Send(result, sender)
	})
}

func (w *Worker) handleEpochUpdate(sender peer.ID, update *execution.EpochUpdate) {
	w.runner.ApplyUpdate(update, func(epoch uint64, status *execution.JobResult, err error) {
		if err != nil {
			w.env.Logger().Error("cannot follow the executor to the next epoch", "epoch", epoch, "error", err)
			return
		}
		w.epoch.Set(float64(epoch))
		w.env.Send(status, sender)
	})
}

func (w *Worker) handleRelayRequest(sender peer.ID, request *protocol.RelayRequest) {
	var recipients []peer.ID
	for _, recipient := range request.Recipients {
		id := peer.ID{Role: peer.Verifier, Index: recipient.Index}
		if id.Index < protocol.MaxRoleSize && w.env.BindPeer(id, recipient.NodeKey, string(recipient.Address)) == nil {
			recipients = append(recipients, id)
		}
	}
	w.env.Send(&request.Relayed, recipients...)
	w.env.Send(&request.Receipt, sender)
}
