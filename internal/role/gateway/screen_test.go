package gateway_test

import (
	"testing"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/role/gateway"
	"github.com/remint/remint/internal/runtime/node"
)

// jobCountingEnv counts the calls of Go.
type jobCountingEnv struct {
	node.Env
	jobCount *int
}

func (e jobCountingEnv) Go(work, done func()) {
	*e.jobCount++
	e.Env.Go(work, done)
}

func TestSmallSubmissionsShareAScreeningJob(t *testing.T) {
	// The first starts a job at once, the next 16 fill a second one, and the last two wait.
	const submissionCount, expectedJobCount = 19, 2
	n, jobCount := newNetwork(t, keyedAccountCount), 0
	g := n.addGateway(func(env node.Env, config gateway.Config) (*gateway.Gateway, error) {
		return gateway.Start(jobCountingEnv{env, &jobCount}, config)
	})
	jobCount = 0
	var transactions [submissionCount]protocol.RawTransaction
	var updates [submissionCount]map[int]gateway.Update
	for index := range transactions {
		transactions[index] = n.signTransfer(uint64(index+1), 0, 1)
		updates[index], _ = n.startSubmission(g, transactions[index])
	}
	if jobCount != expectedJobCount {
		t.Errorf("jobCount=%d, expected %d", jobCount, expectedJobCount)
	}
	for index, transaction := range transactions {
		n.waitUntil("the submission has an update", func() bool { return len(updates[index]) == 1 })
		n.requireReceipt(updates[index][0], transaction, protocol.CodeNone)
	}
}
