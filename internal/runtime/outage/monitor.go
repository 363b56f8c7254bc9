package outage

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
)

const (
	minCheckInterval = 5 * time.Second
	// checkIntervalPerMember limits each role to 10 checks per second, whatever its size.
	checkIntervalPerMember = 100 * time.Millisecond
	// confirmationDelay separates the two checks that must find a stall before it is published.
	confirmationDelay = 2 * time.Second
)

// Config configures a Monitor. Its functions are called off the event loop.
type Config struct {
	Role         peer.Role
	Logger       *slog.Logger
	Query        QueryFunc
	GetCommittee func() *protocol.Committee
	// GetProgress returns nil unless the process runs a consensus role.
	GetProgress func(context.Context) *Progress
}

// Monitor maintains the diagnosis of one node. All methods but Run are safe for concurrent use.
type Monitor struct {
	config    Config
	detector  chainDetector
	published atomic.Pointer[snapshot]
	// previous holds the findings of the last check, also the unconfirmed ones.
	previous []finding
	log      stallLog
}

// NewMonitor returns a Monitor that reports no stall in the epoch of committee.
func NewMonitor(config Config, committee *protocol.Committee) *Monitor {
	m := &Monitor{config: config, detector: chainDetector{clusterIndex: rand.IntN(len(committee.Clusters))}, log: stallLog{logger: config.Logger}}
	m.published.Store(newSnapshot(committee, nil))
	return m
}

// Run checks the network until ctx ends.
func (m *Monitor) Run(ctx context.Context) {
	// The random phase spreads the queries of nodes that start together.
	for delay := minCheckInterval/2 + rand.N(m.computeInterval()); ; {
		select {
		case <-time.After(delay):
			delay = m.checkNetwork(ctx)
		case <-ctx.Done():
			return
		}
	}
}

func (m *Monitor) computeInterval() time.Duration {
	return max(minCheckInterval, time.Duration(len(m.config.GetCommittee().GetMembers(m.config.Role)))*checkIntervalPerMember)
}

// checkNetwork publishes the findings whose cause the previous check had too, and returns the delay of the next.
func (m *Monitor) checkNetwork(ctx context.Context) time.Duration {
	progress := m.config.GetProgress(ctx)
	p := prober{m.config.GetCommittee(), m.config.Query}
	var findings []finding
	if progress != nil {
		findings = m.detector.findStalls(ctx, p, progress)
	} else if len(m.previous) > 0 || !p.isSampleHealthy(ctx) {
		findings = p.pollConsensus(ctx)
	}
	if ctx.Err() != nil {
		return m.computeInterval() // The cancellation has failed the queries.
	}
	confirmed := slices.DeleteFunc(slices.Clone(findings), func(current finding) bool {
		return !slices.ContainsFunc(m.previous, func(earlier finding) bool { return earlier.stallCause == current.stallCause })
	})
	next := newSnapshot(p.committee, confirmed)
	m.previous = findings
	m.log.recordStalls(next.stalls)
	m.published.Store(next)
	if len(confirmed) < len(findings) {
		return confirmationDelay
	}
	return m.computeInterval()
}

// GetEncodedReport returns the answer to another node's Config.Query.
func (m *Monitor) GetEncodedReport() []byte {
	// The epoch changes between checks, and a report of an earlier one would make this node count as missing.
	current, committee := m.published.Load(), m.config.GetCommittee()
	if current.epoch != committee.Epoch {
		current = newSnapshot(committee, nil)
	}
	return current.encodedReport
}

// CheckReady returns an error while a stage waits for this node's role, because it is then not safe to stop
// another node of that role (I15).
func (m *Monitor) CheckReady() error {
	for _, stall := range m.published.Load().stalls {
		if stall.Role == m.config.Role {
			return errors.New(stall.Message)
		}
	}
	return nil
}

// ServeHTTP answers with the JSON form of the protocol.Diagnosis. All responses share one buffer.
func (m *Monitor) ServeHTTP(writer http.ResponseWriter, _ *http.Request) {
	header := writer.Header()
	header.Set("Content-Type", "application/json")
	header.Set("X-Content-Type-Options", "nosniff")
	header.Set("Cache-Control", "no-store")
	_, _ = writer.Write(m.published.Load().encodedDiagnosis)
}
