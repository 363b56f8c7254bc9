//go:build byzantine

package verifier

import (
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/remint/remint/internal/ledger/execution"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/cache"
	"github.com/remint/remint/internal/runtime/node"
)

// Behaviors lists the arguments of StartByzantine:
//
//   - approve-all approves every ticket at once, without data or work, and so with a wrong tag.
//   - approve-wrong does the work, and approves wrong chunks too.
//   - silent sends nothing.
//   - intermittent withholds its answers half of the time, in periods of intermittentPeriod.
//   - false-challenge challenges every chunk.
//   - report-idle reports no queue and the highest speed, and sends each approval after approvalDelay.
//   - report-busy reports the longest queue and the lowest speed and declines, so that others get its chunks.
var Behaviors = []string{"approve-all", "approve-wrong", "silent", "intermittent", "false-challenge", "report-idle", "report-busy"}

const (
	intermittentPeriod = 5 * time.Second
	approvalDelay      = 800 * time.Millisecond
)

// StartByzantine starts a verifier with one of Behaviors.
func StartByzantine(env node.Env, config Config, behavior string) error {
	report := node.NewFaultReporter(env, behavior)
	switch behavior {
	case "approve-all":
		startApprovingAll(env, config, report)
		return nil
	case "silent", "intermittent":
		_, err := Start(&mutedEnv{Env: env, isAlways: behavior == "silent", report: report}, config)
		return err
	case "report-idle", "report-busy":
		claimed := protocol.VerifierReport{ChunkMs: math.MaxUint16, QueueMs: math.MaxUint16, BusyPercent: 100}
		if behavior == "report-idle" {
			claimed = protocol.VerifierReport{ChunkMs: 1}
			env = node.DelayMessages[*protocol.Approval](env, func() time.Duration { return approvalDelay }, report)
		} else {
			env = replaceApprovals(env)
		}
		_, err := Start(replaceReports(env, claimed, report), config)
		return err
	case "approve-wrong":
		return startWithVerdict(env, config, nil, report)
	case "false-challenge":
		return startWithVerdict(env, config, errors.New("injected false challenge"), report)
	}
	return fmt.Errorf("unknown verifier behavior %q: expected one of %v", behavior, Behaviors)
}

// replaceReports returns an Env that sends the capacity in claimed with every report.
func replaceReports(env node.Env, claimed protocol.VerifierReport, reportFault func()) node.Env {
	return node.FilterMessages(env, func(message node.Message, _ []peer.ID) node.Message {
		genuine, isReport := message.(*protocol.VerifierReport)
		if !isReport {
			return message
		}
		reportFault()
		forged := claimed
		forged.TimeMs, forged.SupplierRank = genuine.TimeMs, genuine.SupplierRank
		return &forged
	})
}

func startApprovingAll(env node.Env, config Config, report func()) {
	startReporter(env, config.Committee, func() protocol.VerifierReport { return protocol.VerifierReport{} })
	approve := func(sender peer.ID, ticket *protocol.ChunkTicket) {
		height := ticket.Header.Height
		approval := signApproval(config, ticket, env.Self().Index, protocol.Hash{})
		env.Send(approval, listRecipients(config.Committee, height, nil, []peer.ID{sender})...)
		report()
	}
	node.Handle(env, func(sender peer.ID, push *protocol.ChunkPush) { approve(sender, &push.Ticket) }, peer.Executor)
	node.Handle(env, func(sender peer.ID, request *protocol.VerifyRequest) { approve(sender, &request.Ticket) }, peer.Consensus)
	node.Handle(env, func(peer.ID, *protocol.ChunkReply) {}, peer.Executor)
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

// mutedEnv drops every message, or with isAlways false the approvals of every second period.
type mutedEnv struct {
	node.Env
	isAlways bool
	report   func()
}

// Send implements node.Env.
func (e *mutedEnv) Send(message node.Message, recipients ...peer.ID) {
	_, isApproval := message.(*protocol.Approval)
	if e.isAlways || isApproval && e.Now().UnixMilli()/intermittentPeriod.Milliseconds()%2 == 0 {
		e.report()
		return
	}
	e.Env.Send(message, recipients...)
}

// replaceApprovals returns an Env that declines each chunk instead of approving it, and sends the approval
// only when it is requested again.
func replaceApprovals(env node.Env) node.Env {
	declined := cache.NewFIFO[chunkKey, bool](retainedAnswers)
	return node.FilterMessages(env, func(message node.Message, _ []peer.ID) node.Message {
		approval, isApproval := message.(*protocol.Approval)
		if !isApproval {
			return message
		}
		key := chunkKey{ResultID: approval.ResultID, ChunkIndex: approval.ChunkIndex}
		if declined.Get(key) {
			return message
		}
		declined.Add(key, true, 1)
		return &protocol.Decline{Height: approval.Height, ChunkReference: key, IsOverloaded: true}
	})
}
