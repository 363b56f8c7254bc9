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
	*protocol.LoadReport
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
	m.reports[sender.Index] = receivedReport{report, m.env.Now()}
}

// AddReports adds the queue time at executors and verifiers to signal, and sets its rates.
func (m *Monitor) AddReports(signal *Signal) {
	var queueTimes []time.Duration
	var serviceRates, loads []float64
	for _, report := range m.reports {
		if report.LoadReport != nil && m.env.Now().Sub(report.receivedAt).Abs() < reportLifetime {
			queueTimes = append(queueTimes, (time.Duration(report.ExecutorQueueMs)+time.Duration(report.VerifierQueueMs))*time.Millisecond)
			serviceRates = append(serviceRates, float64(report.ServiceRate))
			loads = append(loads, float64(report.ArrivalRate)/float64(max(report.ServiceRate, 1)))
		}
	}
	signal.QueueTime += combineReports(queueTimes, m.faultBound)
	signal.ServiceRate, signal.Load = combineReports(serviceRates, m.faultBound), combineReports(loads, m.faultBound)
}

// combineReports sorts values and returns their median, or a lower value if faultBound of them
// could otherwise raise it above all others.
func combineReports[T time.Duration | float64](values []T, faultBound int) T {
	if len(values) <= faultBound {
		return 0
	}
	slices.Sort(values)
	lastIndex := len(values) - 1
	return values[min(lastIndex/2, lastIndex-faultBound)]
}
