package client

import (
	"cmp"
	"errors"
	"net"
	"slices"
	"time"

	"connectrpc.com/connect"

	remintv1 "github.com/remint/remint/api/remint/v1"
)

// maxRefusalCodeBytes bounds the text that a gateway can place in a RefusalError.
const maxRefusalCodeBytes = 32

// submitStream is one Submit request. The gateway's keep-alive messages serve as its clock.
type submitStream struct {
	gateway *gateway
	// pending is indexed like the request. An answered submission is nil.
	pending   []*submission
	startTime time.Time
	// hedgeTime and trialTime are the earliest times of the next hedge and the next trial hedge.
	hedgeTime, trialTime time.Time
	// trial is the submission of the latest trial hedge, or nil.
	trial *submission
}

func (g *gateway) sendSubmissions(submissions []*submission) {
	submissions = slices.DeleteFunc(submissions, func(s *submission) bool { return s.isDone.Load() })
	if len(submissions) == 0 {
		return
	}
	now := time.Now()
	stream := submitStream{gateway: g, pending: submissions, startTime: now, hedgeTime: now.Add(g.client.getHedgeDelay())}
	timeout := g.getSilenceTimeout()
	watchdog := startWatchdog(g.silence.recordRequest(g.client.ctx, now, timeout), timeout)
	err := watchdog.stop(stream.run(watchdog))
	if err == nil {
		return
	}
	var networkErr *net.OpError
	isUnsent := errors.As(err, &networkErr) && networkErr.Op == "dial"
	isOverloaded := connect.CodeOf(err) == connect.CodeResourceExhausted && connect.IsWireError(err)
	err = g.recordFailure(err)
	for _, s := range stream.pending {
		switch {
		case s == nil:
		case isOverloaded:
			s.handleRefusal(g, &RefusalError{Code: RefusalOverloaded, RetryDelay: failureBackoff})
		default:
			s.handleFailure(g, err, !isUnsent)
		}
	}
}

// run returns nil once no submission of the stream needs an answer.
func (s *submitStream) run(watchdog *watchdog) error {
	request := &remintv1.SubmitRequest{Transactions: make([][]byte, len(s.pending))}
	for index, submission := range s.pending {
		request.Transactions[index] = submission.transaction.raw
	}
	responses, err := s.gateway.service.Submit(watchdog.ctx, connect.NewRequest(request))
	if err != nil {
		return err
	}
	defer responses.Close()
	for isFirst := true; watchdog.guard(responses.Receive); isFirst = false {
		var latency time.Duration
		if isFirst {
			latency = time.Since(s.startTime)
		}
		s.gateway.silence.recordMessage(latency)
		if err := s.handleUpdates(responses.Msg().GetUpdates()); err != nil {
			return err
		}
		if isNeeded, err := s.reviewPending(); !isNeeded || err != nil {
			return err
		}
	}
	return cmp.Or(responses.Err(), errors.New("the stream ended before every transaction had an update"))
}

func (s *submitStream) handleUpdates(updates []*remintv1.TransactionUpdate) error {
	g, hasOutcome := s.gateway, false
	for _, update := range updates {
		index := update.GetIndex()
		if uint64(index) >= uint64(len(s.pending)) || s.pending[index] == nil {
			return newProofError("update for index %d, which is not pending", index)
		}
		submission := s.pending[index]
		if refusal := update.GetRefusal(); refusal != nil {
			code := refusal.GetCode()
			s.pending[index] = nil
			submission.handleRefusal(g, &RefusalError{
				Code: code[:min(len(code), maxRefusalCodeBytes)], RetryDelay: time.Duration(refusal.GetRetryDelayMs()) * time.Millisecond,
			})
			continue
		}
		receipt, err := g.client.VerifyReceipt(submission.transaction.id, update.GetOutcome().GetReceipt())
		if err != nil {
			return err
		}
		s.pending[index], hasOutcome = nil, true
		submission.handleReceipt(g, receipt)
	}
	if hasOutcome {
		g.outcomeTime.advanceTo(time.Now())
		// A lost concurrent update only drops one sample.
		average := g.averageWait.Load()
		g.averageWait.Store(average + (int64(time.Since(s.startTime))-average)/16)
	}
	return nil
}

// reviewPending hedges overdue submissions and reports whether the stream is still needed. After
// another gateway supplied the outcome of a hedged submission, this one has HedgeDelay/2 to do so.
func (s *submitStream) reviewPending() (isNeeded bool, err error) {
	now := time.Now()
	var open []*submission
	for _, submission := range s.pending {
		switch {
		case submission == nil:
		case !submission.isDone.Load():
			if isNeeded = true; now.After(s.hedgeTime) {
				open = append(open, submission)
			}
		case submission.executedTime.Load() != 0:
			isNeeded = true
			if min(submission.getTimeSinceExecution(now), now.Sub(s.startTime)/2) > s.gateway.client.config.HedgeDelay/2 {
				return false, errWithheld
			}
		}
	}
	if len(open) > 0 {
		s.hedgeOverdue(now, open)
	}
	return isNeeded, nil
}
