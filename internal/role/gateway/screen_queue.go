package gateway

import (
	"time"

	"github.com/remint/remint/internal/parallel"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/runtime/node"
)

const (
	// While maxScreenJobs run, submissions queue and are then screened together, up to about
	// screenJobTransactions, because signatures cost half as much in a batch.
	maxScreenJobs         = 4
	screenJobTransactions = 1024
	signatureBatchSize    = 64
	// A job with fewer than minScreenTransactions starts at least smallJobInterval after the previous job.
	minScreenTransactions = 16
	smallJobInterval      = 4 * time.Millisecond
)

// screenQueue groups the admitted submissions into screening jobs.
type screenQueue struct {
	env node.Env
	// screenTransactions runs off the loop, and applyVerdicts then on it.
	screenTransactions func([]protocol.RawTransaction, []verdict)
	applyVerdicts      func([]admittedPart, []verdict)

	waiting   []admittedPart
	jobCount  int
	lastJobAt time.Time
	hasTimer  bool
}

func (q *screenQueue) addPart(part admittedPart) {
	q.waiting = append(q.waiting, part)
	q.startJobs()
}

func (q *screenQueue) startJobs() {
	for q.jobCount < maxScreenJobs && len(q.waiting) > 0 && !q.deferSmallJob() {
		q.lastJobAt = q.env.Now()
		var parts []admittedPart
		var transactions []protocol.RawTransaction
		for len(q.waiting) > 0 && len(transactions) < screenJobTransactions {
			parts = append(parts, q.waiting[0])
			transactions = append(transactions, q.waiting[0].transactions...)
			q.waiting[0], q.waiting = admittedPart{}, q.waiting[1:]
		}
		q.jobCount++
		verdicts := make([]verdict, len(transactions))
		q.env.Go(func() {
			parallel.ForEach((len(transactions)+signatureBatchSize-1)/signatureBatchSize, func(batchIndex int) {
				start := batchIndex * signatureBatchSize
				end := min(start+signatureBatchSize, len(transactions))
				q.screenTransactions(transactions[start:end], verdicts[start:end])
			})
		}, func() {
			q.jobCount--
			q.applyVerdicts(parts, verdicts)
			q.startJobs()
		})
	}
}

// deferSmallJob reports whether q waits for more transactions, and then schedules its screening.
func (q *screenQueue) deferSmallJob() bool {
	transactionCount := 0
	for _, part := range q.waiting {
		transactionCount += len(part.transactions)
		if transactionCount >= minScreenTransactions {
			return false
		}
	}
	delay := smallJobInterval - q.env.Now().Sub(q.lastJobAt).Abs()
	if delay > 0 && !q.hasTimer {
		q.hasTimer = true
		q.env.After(delay, func() {
			q.hasTimer = false
			q.startJobs()
		})
	}
	return delay > 0
}
