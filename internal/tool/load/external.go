package load

import (
	"time"

	"github.com/remint/remint/client"
)

// Submission is one transaction of a workload that the caller signs and sends to another system,
// such as the baseline in bench/cometbft. Its times count from the start of the schedule.
type Submission struct {
	DueTime   time.Duration
	Account   uint64
	Operation client.Operation
	// The caller sets the remaining fields. Status stays empty for an unanswered transaction.
	SentTime, CompletedTime time.Duration
	Status                  client.Status
}

// GenerateSubmissions returns the transactions of config.Workload, without its reads. All of setup
// must be executed before the schedule starts. config.Client is unused.
func GenerateSubmissions(config Config, accountCount uint64) (setup, scheduled []Submission, err error) {
	if err := config.Validate(); err != nil {
		return nil, nil, err
	}
	g := newGenerator(&config, accountCount)
	if makeSetup := workloads[config.Workload].makeSetup; makeSetup != nil {
		for _, e := range makeSetup(g) {
			setup = append(setup, Submission{Account: e.account, Operation: e.operation})
		}
	}
	for e, err := range g.generateEvents {
		if err != nil {
			return nil, nil, err
		}
		if !e.isRead() {
			scheduled = append(scheduled, Submission{DueTime: e.dueTime, Account: e.account, Operation: e.operation})
		}
	}
	return setup, scheduled, nil
}

// SummarizeSubmissions computes the counts, rate and waits of scheduled by the same rules as Run.
func SummarizeSubmissions(config Config, scheduled []Submission) (Summary, error) {
	r := newRecorder(&config, time.Now())
	for index := range scheduled {
		s := &scheduled[index]
		completed := request{event: event{dueTime: s.DueTime}, sentTime: s.SentTime, completedTime: s.CompletedTime, status: s.Status}
		if s.Status == "" {
			completed.status = statusTimeout
		}
		r.addRequest(&completed, completed.dueTime)
	}
	report, err := r.finish()
	if err != nil {
		return Summary{}, err
	}
	return Summarize(report)
}
