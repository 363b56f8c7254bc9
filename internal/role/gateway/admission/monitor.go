package admission

import (
	"slices"
	"time"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
)

// reportLifetime is the time after which an executor without a newer report counts as silent.
const reportLifetime = time.Second

type receivedReport struct {
	queueTime  time.Duration
	receivedAt time.Time
}

// Monitor collects the executors' load reports. Its methods may be called only from the loop.
type Monitor struct {
	env        node.Env
	executors  []peer.ID
	faultBound int
	reports    []receivedReport
}

// NewMonitor returns a monitor without reports, and connects to the executors of committee.
func NewMonitor(env node.Env, committee *protocol.Committee) *Monitor {
	m := &Monitor{
		env: env, executors: committee.ListIDs(peer.Executor), faultBound: committee.GetFaultBound(peer.Executor),
		reports: make([]receivedReport, len(committee.Executors)),
	}
	env.Connect(m.executors...)
	node.Handle(env, m.handleReport, peer.Executor)
	return m
}

// RequestReports polls every executor.
func (m *Monitor) RequestReports() { m.env.Send(&protocol.LoadRequest{}, m.executors...) }

func (m *Monitor) handleReport(sender peer.ID, report *protocol.LoadReport) {
	queueTime := (time.Duration(report.ExecutorQueueMs) + time.Duration(report.VerifierQueueMs)) * time.Millisecond
	m.reports[sender.Index] = receivedReport{queueTime, m.env.Now()}
}

// GetQueueTime returns the queue time at executors and verifiers.
func (m *Monitor) GetQueueTime() time.Duration {
	queueTimes := make([]time.Duration, 0, len(m.reports))
	for _, report := range m.reports {
		if m.env.Now().Sub(report.receivedAt).Abs() < reportLifetime {
			queueTimes = append(queueTimes, report.queueTime)
		}
	}
	return combineQueueTimes(queueTimes, m.faultBound)
}

// combineQueueTimes sorts queueTimes and returns their median, or a lower value if faultBound of them
// could otherwise raise it above all others.
func combineQueueTimes(queueTimes []time.Duration, faultBound int) time.Duration {
	if len(queueTimes) <= faultBound {
		return 0
	}
	slices.Sort(queueTimes)
	lastIndex := len(queueTimes) - 1
	return queueTimes[min(lastIndex/2, lastIndex-faultBound)]
}
