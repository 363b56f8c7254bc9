//go:build byzantine

package verifier

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/remint/remint/internal/ledger/execution"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
)

// Behaviors lists the arguments of StartByzantine:
//
//   - approve-all approves every ticket at once, without data or work, and so with a wrong tag.
//   - approve-wrong does the work, and approves wrong chunks too.
//   - silent sends nothing.
//   - intermittent withholds its approvals half of the time, in periods of intermittentPeriod.
//   - false-challenge challenges every chunk.
//   - report-idle reports that it is idle, and sends each approval after approvalDelay.
//   - report-busy reports the highest load and the longest round trips, and approves only on request.
//   - report-backlog reports a backlog of approvalDelay, and sends each approval after that time.
//   - selective withholds its approvals from f executors, which are too few to demote it.
//   - lazy sends its heartbeats, and no approval.
//   - late reports the truth, and sends each approval after lateDelay, shortly before it would be ejected.
//   - flap sends nothing half of the time, in periods of flapPeriod.
//   - probation approves only its first probationApprovals chunks after a pause of its pushes.
var Behaviors = []string{
	"approve-all", "approve-wrong", "silent", "intermittent", "false-challenge", "report-idle", "report-busy",
	"report-backlog", "selective", "lazy", "late", "flap", "probation",
}

const (
	intermittentPeriod, flapPeriod = 5 * time.Second, 300 * time.Millisecond
	approvalDelay, lateDelay       = 800 * time.Millisecond, 300 * time.Millisecond
	probationApprovals             = 8
	probationPause                 = 2 * time.Second
)

// fault is the state of one behaviour.
type fault struct {
	env      node.Env
	hasBegun func() bool
	report   func()
}

// StartByzantine starts a verifier with one of Behaviors, in the form of node.ParseBehavior.
func StartByzantine(env node.Env, config Config, behavior string) error {
	name, hasBegun, err := node.ParseBehavior(env, behavior)
	if err != nil {
		return err
	}
	f := fault{env, hasBegun, node.NewFaultReporter(env, name)}
	switch name {
	case "approve-all":
		return f.startApprovingAll(config)
	case "silent":
		return f.startDroppingMessages(config, func() bool { return true })
	case "flap":
		return f.startDroppingMessages(config, func() bool { return f.isInEvenPeriod(flapPeriod) })
	case "intermittent":
		return f.startEditingReports(config, f.withholdApprovals(func() bool { return f.isInEvenPeriod(intermittentPeriod) }))
	case "lazy":
		return f.startEditingReports(config, f.withholdApprovals(func() bool { return true }))
	case "probation":
		return f.startEditingReports(config, f.approveOnProbation())
	case "late":
		return f.startEditingReports(config, f.delayApprovals(lateDelay, func(*protocol.VerifierReport) {}))
	case "report-idle":
		return f.startEditingReports(config, f.delayApprovals(approvalDelay, func(forged *protocol.VerifierReport) {
			forged.BusyPercent, forged.CheckMs, forged.BacklogMs = 0, 0, 0
		}))
	case "report-backlog":
		return f.startEditingReports(config, f.delayApprovals(approvalDelay, func(forged *protocol.VerifierReport) {
			forged.BusyPercent, forged.BacklogMs = 100, encodeMs(approvalDelay)
		}))
	case "report-busy":
		return f.startEditingReports(config, f.inflateReport)
	case "selective":
		return f.startEditingReports(config, f.approveSelectively(config.Committee))
	case "approve-wrong":
		return f.startWithVerdict(config, nil)
	case "false-challenge":
		return f.startWithVerdict(config, errors.New("injected false challenge"))
	}
	return fmt.Errorf("unknown verifier behavior %q: expected one of %v", name, Behaviors)
}

func (f fault) isInEvenPeriod(period time.Duration) bool {
	return f.env.Now().UnixMilli()/period.Milliseconds()%2 == 0
}

func (f fault) startDroppingMessages(config Config, isDropping func() bool) error {
	_, err := Start(node.FilterMessages(f.env, func(message node.Message, _ []peer.ID) node.Message {
		if !f.hasBegun() || !isDropping() {
			return message
		}
		f.report()
		return nil
	}), config)
	return err
}

// reportEditor changes a copy of a report before it is sent. It may send further ones with send.
type reportEditor func(report *protocol.VerifierReport, recipients []peer.ID, send sendFunc)

func (f fault) startEditingReports(config Config, edit reportEditor) error {
	v, err := Start(f.env, config)
	if err != nil {
		return err
	}
	send := v.reporter.send
	v.reporter.send = func(genuine *protocol.VerifierReport, recipients []peer.ID) {
		forged := *genuine
		if f.hasBegun() {
			edit(&forged, recipients, send)
		}
		send(&forged, recipients)
	}
	return nil
}

func (f fault) withholdApprovals(isWithholding func() bool) reportEditor {
	return func(report *protocol.VerifierReport, _ []peer.ID, _ sendFunc) {
		if report.Approval != nil && isWithholding() {
			report.Approval = nil
			f.report()
		}
	}
}

func (f fault) approveOnProbation() reportEditor {
	answeredAt, remainingCount := time.Time{}, 0
	return f.withholdApprovals(func() bool {
		if !answeredAt.IsZero() && f.env.Now().Sub(answeredAt) >= probationPause {
			remainingCount = probationApprovals
		}
		answeredAt = f.env.Now()
		remainingCount--
		return remainingCount < 0
	})
}

func (f fault) delayApprovals(delay time.Duration, forgeLoad func(*protocol.VerifierReport)) reportEditor {
	return func(report *protocol.VerifierReport, recipients []peer.ID, send sendFunc) {
		f.report()
		forgeLoad(report)
		if report.Approval != nil {
			delayed := *report
			f.env.After(delay, func() { send(&delayed, recipients) })
			report.Approval = nil
		}
	}
}

func (f fault) approveSelectively(committee *protocol.Committee) reportEditor {
	omitted := f.env.Random().Perm(len(committee.Executors))[:committee.GetFaultBound(peer.Executor)]
	isOmitted := func(executor peer.ID) bool { return slices.Contains(omitted, executor.Index) }
	return func(report *protocol.VerifierReport, recipients []peer.ID, send sendFunc) {
		if report.Approval != nil {
			genuine := *report
			send(&genuine, slices.DeleteFunc(slices.Clone(recipients), isOmitted))
			report.Approval = nil
			f.report()
		}
	}
}

func (f fault) inflateReport(report *protocol.VerifierReport, recipients []peer.ID, _ sendFunc) {
	f.report()
	report.BusyPercent, report.CheckMs, report.BacklogMs = 100, math.MaxUint16, math.MaxUint16
	report.Routes = slices.Clone(report.Routes)
	for index := range report.Routes {
		report.Routes[index].RoundTripMs = math.MaxUint16
	}
	if len(recipients) > 1 {
		report.Approval = nil
	}
}

// ticketEnv gives each ticket to divert instead of the verifier, if that returns true.
type ticketEnv struct {
	node.Env
	divert func(*protocol.ChunkTicket) bool
}

func (e ticketEnv) Register(route node.Route) {
	deliver := route.Deliver
	route.Deliver = func(sender peer.ID, message node.Message) {
		var ticket *protocol.ChunkTicket
		switch message := message.(type) {
		case *protocol.ChunkPush:
			ticket = &message.Ticket
		case *protocol.VerifyRequest:
			ticket = &message.Ticket
		case *protocol.RelayedPush:
			if message.Push != nil {
				ticket = &message.Push.Ticket
			}
		}
		if ticket == nil || !e.divert(ticket) {
			deliver(sender, message)
		}
	}
	e.Env.Register(route)
}

func (f fault) startApprovingAll(config Config) (err error) {
	var v *Verifier
	v, err = Start(ticketEnv{f.env, func(ticket *protocol.ChunkTicket) bool {
		if !f.hasBegun() {
			return false
		}
		v.reporter.broadcast(signApproval(config, ticket, f.env.Self().Index, protocol.Hash{}))
		f.report()
		return true
	}}, config)
	return err
}

// startWithVerdict starts a verifier that does the work and then treats its error as verdict.
func (f fault) startWithVerdict(config Config, verdict error) error {
	v, err := Start(f.env, config)
	if err != nil {
		return err
	}
	verifyChunk := v.verifyChunk
	v.verifyChunk = func(application execution.Application, committee *protocol.Committee, header *protocol.ResultHeader, chunk *protocol.Chunk, data []byte) (protocol.Hash, error) {
		workDigest, err := verifyChunk(application, committee, header, chunk, data)
		if !f.hasBegun() || (err == nil) == (verdict == nil) {
			return workDigest, err
		}
		f.report()
		return workDigest, verdict
	}
	return nil
}
