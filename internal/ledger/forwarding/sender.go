package forwarding

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/remint/remint/internal/crypto/mac"
	"github.com/remint/remint/internal/ledger/scheduling"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
)

// retainedReports covers the reports of two intervals, within which an executor subscribes.
const retainedReports = 2 * maxForwardedReports

// recipient is a verifier's state for one executor.
type recipient struct {
	key           mac.Key
	authenticator *mac.Authenticator
	// subscribedUntil is the end of the executor's subscription.
	subscribedUntil time.Time
}

// sentReport is a report that a subscription may ask for.
type sentReport struct {
	taggedReport
	hasApproval bool
	// isRepeated is indexed by executor, and nil before the first repeat.
	isRepeated []bool
}

// Sender is a verifier's end. Its methods run on the event loop.
type Sender struct {
	env       node.Env
	interval  time.Duration
	executors []peer.ID
	// recipients is indexed by executor, and empty in a small network.
	recipients []recipient
	sequence   uint64
	// recent holds the latest reports, oldest first.
	recent []sentReport
	// forwardedCount counts the forwarded reports of the current interval, and intervalCount the intervals.
	forwardedCount, intervalCount int
	// isDirectDue means that the next report goes to all executors.
	isDirectDue bool
	onSubscribe func()
}

// StartSender returns a running Sender. It calls onSubscribe when an executor misses reports.
func StartSender(env node.Env, committee *protocol.Committee, onSubscribe func()) *Sender {
	s := &Sender{
		env: env, interval: scheduling.GetReportInterval(committee), executors: committee.ListIDs(peer.Executor),
		isDirectDue: true, onSubscribe: onSubscribe,
	}
	if !savesMessages(committee) {
		return s
	}
	for range s.executors {
		var key mac.Key
		binary.BigEndian.PutUint64(key[:], env.Random().Uint64())
		binary.BigEndian.PutUint64(key[8:], env.Random().Uint64())
		s.recipients = append(s.recipients, recipient{key: key, authenticator: mac.New(key)})
	}
	s.intervalCount = env.Self().Index // The verifiers' direct copies are then spread over the intervals.
	node.Repeat(env, s.interval, func() {
		s.forwardedCount = 0
		s.intervalCount++
		s.isDirectDue = s.isDirectDue || s.intervalCount%directIntervals == 0
	})
	node.Handle(env, s.handleSubscription, peer.Executor)
	return s
}

// Broadcast sends report, which has a route for each executor, to all executors.
func (s *Sender) Broadcast(report *protocol.VerifierReport) {
	if len(s.recipients) == 0 || s.forwardedCount == maxForwardedReports {
		s.env.Send(report, s.executors...)
		return
	}
	s.forwardedCount++
	s.sequence++
	tagged := taggedReport{data: encodeReport(s.sequence, report), tags: make([]mac.Tag, len(s.recipients))}
	for index, to := range s.recipients {
		tagged.tags[index] = to.authenticator.ComputeTag(tagged.data)
	}
	untagged, now := taggedReport{data: tagged.data}, s.env.Now()
	for rank, route := range report.Routes {
		if rank < forwarderCount {
			s.sendDirectly(tagged, route.Executor)
		} else if s.isDirectDue || now.Before(s.recipients[route.Executor].subscribedUntil) {
			s.sendDirectly(untagged, route.Executor)
		}
	}
	s.isDirectDue = false
	s.recent = slices.Delete(s.recent, 0, max(len(s.recent)+1-retainedReports, 0))
	s.recent = append(s.recent, sentReport{taggedReport: untagged, hasApproval: report.Approval != nil})
}

func (s *Sender) sendDirectly(report taggedReport, executor int) {
	s.env.Send(&directReport{taggedReport: report, key: s.recipients[executor].key}, s.executors[executor])
}

// handleSubscription sends the latest report, and each missing approval once.
func (s *Sender) handleSubscription(sender peer.ID, request *subscription) {
	duration := shortIntervals * s.interval
	if request.isLong {
		duration = longIntervals * s.interval
	}
	if to, end := &s.recipients[sender.Index], s.env.Now().Add(duration); end.After(to.subscribedUntil) {
		to.subscribedUntil = end
	}
	for index := range s.recent {
		sent := &s.recent[index]
		if sent.isRepeated == nil {
			sent.isRepeated = make([]bool, len(s.executors))
		}
		isMissing := sent.hasApproval && sent.getSequence() >= request.firstMissing && !sent.isRepeated[sender.Index]
		if isMissing || index == len(s.recent)-1 {
			sent.isRepeated[sender.Index] = true
			s.sendDirectly(sent.taggedReport, sender.Index)
		}
	}
	s.onSubscribe()
}
