//go:build byzantine

package verifier

import (
	"errors"
	"fmt"
	"time"

	"github.com/remint/remint/internal/node"
	"github.com/remint/remint/internal/peer"
	"github.com/remint/remint/internal/protocol"
)

// Behaviors lists the arguments of StartByzantine:
//
//   - approve-all approves every ticket at once, without data or work, and so with a wrong tag.
//   - approve-wrong does the work, and approves wrong chunks too.
//   - silent sends nothing.
//   - intermittent withholds its answers half of the time, in periods of intermittentPeriod.
//   - false-challenge challenges every chunk.
var Behaviors = []string{"approve-all", "approve-wrong", "silent", "intermittent", "false-challenge"}

const intermittentPeriod = 5 * time.Second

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
	case "approve-wrong":
		return startWithVerdict(env, config, nil, report)
	case "false-challenge":
		return startWithVerdict(env, config, errors.New("injected false challenge"), report)
	}
	return fmt.Errorf("unknown verifier behavior %q: expected one of %v", behavior, Behaviors)
}

func startApprovingAll(env node.Env, config Config, report func()) {
	startReporter(env, config.Committee, func() protocol.VerifierReport { return protocol.VerifierReport{} })
	approve := func(sender peer.ID, ticket *protocol.ChunkTicket) {
		height := ticket.Header.Height
		approval := signApproval(config, height, makeChunkKey(ticket), protocol.Hash{})
		env.Send(approval, listRecipients(config.Committee, height, []peer.ID{sender})...)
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
	v.verifyChunk = func(committee *protocol.Committee, header *protocol.ResultHeader, chunk *protocol.Chunk, data []byte) (protocol.Hash, error) {
		workDigest, err := verifyChunk(committee, header, chunk, data)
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
