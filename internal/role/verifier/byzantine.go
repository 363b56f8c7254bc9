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
var Behaviors = []string{
	"approve-all", "approve-wrong", "silent", "intermittent", "false-challenge", "report-idle", "report-busy",
	"report-backlog", "selective",
}

const (
	intermittentPeriod = 5 * time.Second
	approvalDelay      = 800 * time.Millisecond
)

// StartByzantine starts a verifier with one of Behaviors.
func StartByzantine(env node.Env, config Config, behavior string) error {
	report := node.NewFaultReporter(env, behavior)
	switch behavior {
	case "approve-all":
		return startApprovingAll(env, config, report)
	case "silent":
		_, err := Start(node.FilterMessages(env, func(node.Message, []peer.ID) node.Message {
			report()
			return nil
		}), config)
		return err
	case "intermittent":
		return startEditingReports(env, config, withholdApprovals(env, report))
	case "report-idle":
		return startEditingReports(env, config, delayApprovals(env, report, func(forged *protocol.VerifierReport) {
			forged.BusyPercent, forged.CheckMs, forged.BacklogMs = 0, 0, 0
		}))
	case "report-backlog":
		return startEditingReports(env, config, delayApprovals(env, report, func(forged *protocol.VerifierReport) {
			forged.BusyPercent, forged.BacklogMs = 100, encodeMs(approvalDelay)
		}))
	case "report-busy":
		return startEditingReports(env, config, inflateReports(report))
	case "selective":
		return startEditingReports(env, config, approveSelectively(env, config.Committee, report))
	case "approve-wrong":
		return startWithVerdict(env, config, nil, report)
	case "false-challenge":
		return startWithVerdict(env, config, errors.New("injected false challenge"), report)
	}
	return fmt.Errorf("unknown verifier behavior %q: expected one of %v", behavior, Behaviors)
}

// reportEditor changes a copy of a report before it is sent. It may send further ones with send.
type reportEditor func(report *protocol.VerifierReport, recipients []peer.ID, send sendFunc)

func startEditingReports(env node.Env, config Config, edit reportEditor) error {
	v, err := Start(env, config)
	if err != nil {
		return err
	}
	send := v.reporter.send
	v.reporter.send = func(genuine *protocol.VerifierReport, recipients []peer.ID) {
		forged := *genuine
		edit(&forged, recipients, send)
		send(&forged, recipients)
	}
	return nil
}

func withholdApprovals(env node.Env, reportFault func()) reportEditor {
	return func(report *protocol.VerifierReport, _ []peer.ID, _ sendFunc) {
		if report.Approval != nil && env.Now().UnixMilli()/intermittentPeriod.Milliseconds()%2 == 0 {
			report.Approval = nil
			reportFault()
		}
	}
}

func delayApprovals(env node.Env, reportFault func(), forgeLoad func(*protocol.VerifierReport)) reportEditor {
	return func(report *protocol.VerifierReport, recipients []peer.ID, send sendFunc) {
		reportFault()
		forgeLoad(report)
		if report.Approval != nil {
			delayed := *report
			env.After(approvalDelay, func() { send(&delayed, recipients) })
			report.Approval = nil
		}
	}
}

func approveSelectively(env node.Env, committee *protocol.Committee, reportFault func()) reportEditor {
	omitted := env.Random().Perm(len(committee.Executors))[:committee.GetFaultBound(peer.Executor)]
	isOmitted := func(executor peer.ID) bool { return slices.Contains(omitted, executor.Index) }
	return func(report *protocol.VerifierReport, recipients []peer.ID, send sendFunc) {
		if report.Approval != nil {
			genuine := *report
			send(&genuine, slices.DeleteFunc(slices.Clone(recipients), isOmitted))
			report.Approval = nil
			reportFault()
		}
	}
}

func inflateReports(reportFault func()) reportEditor {
	return func(report *protocol.VerifierReport, recipients []peer.ID, _ sendFunc) {
		reportFault()
		report.BusyPercent, report.CheckMs, report.BacklogMs = 100, math.MaxUint16, math.MaxUint16
		report.Routes = slices.Clone(report.Routes)
		for index := range report.Routes {
			report.Routes[index].RoundTripMs = math.MaxUint16
		}
		if len(recipients) > 1 {
			report.Approval = nil
		}
	}
}

func startApprovingAll(env node.Env, config Config, reportFault func()) error {
	suppliers := newSupplierChoice(env, config.Committee)
	reporter := startReporter(env, config.Committee, suppliers, func() protocol.VerifierReport {
		return protocol.VerifierReport{Routes: suppliers.routes}
	})
	approve := func(ticket *protocol.ChunkTicket) {
		reporter.broadcast(signApproval(config, ticket, env.Self().Index, protocol.Hash{}))
		reportFault()
	}
	node.Handle(env, func(_ peer.ID, push *protocol.ChunkPush) { approve(&push.Ticket) }, peer.Executor)
	node.Handle(env, func(_ peer.ID, request *protocol.VerifyRequest) { approve(&request.Ticket) }, peer.Executor)
	node.Handle(env, func(peer.ID, *protocol.ChunkReply) {}, peer.Executor)
	_, err := openAnswerLog(env, config.Committee)
	return err
}

// startWithVerdict starts a verifier that does the work and then treats its error as verdict.
func startWithVerdict(env node.Env, config Config, verdict error, report func()) error {
	v, err := Start(env, config)
	if err != nil {
		return err
	}
	verifyChunk := v.verifyChunk
	v.verifyChunk = func(application execution.Application, committee *protocol.Committee, header *protocol.ResultHeader, chunk *protocol.Chunk, data []byte) (protocol.Hash, error) {
		workDigest, err := verifyChunk(application, committee, header, chunk, data)
		if (err == nil) != (verdict == nil) {
			report()
		}
		return workDigest, verdict
	}
	return nil
}
