package client

import (
	"cmp"
	"context"
	"errors"
	"net"
	"slices"
	"strconv"
	"time"

	"connectrpc.com/connect"

	remintv1 "github.com/remint/remint/api/remint/v1"
)

// maxRefusalCodeBytes bounds the text that a gateway can place in a RefusalError.
const maxRefusalCodeBytes = 32

// submitStream is one Submit request. The gateway's keep-alive messages serve as its clock.
type submitStream struct {
	streamMonitor
	hedger hedger
	// pending is indexed like the request. An answered submission is nil.
	pending []*submission
	ageErr  error
	// hasResponse is set with the first message. From then on, the gateway may have ordered every copy.
	hasResponse bool
}

// sendRetries sends submissions that are in doubt. No refusal ends them, so an overloaded gateway must admit them
// before the client's new ones, which it could otherwise prefer forever.
func (g *gateway) sendRetries(submissions []*submission) {
	slices.SortFunc(submissions, func(a, b *submission) int { return a.startTime.Compare(b.startTime) })
	g.sendSubmissions(submissions, time.Since(submissions[0].startTime))
}

// sendSubmissions sends remintv1.RetryAgeHeader if retryAge is positive.
func (g *gateway) sendSubmissions(submissions []*submission, retryAge time.Duration) {
	submissions = slices.DeleteFunc(submissions, func(s *submission) bool { return s.isDone.Load() })
	if len(submissions) == 0 {
		return
	}
	connection := g.getConnection()
	defer g.startRequest()()
	defer connection.watchStream()()
	watchdog := startWatchdog(g.client.ctx, g.getSilenceTimeout())
	stream := submitStream{
		streamMonitor: newStreamMonitor(connection, watchdog), hedger: newHedger(g), pending: submissions,
	}
	err := watchdog.stop(stream.run(retryAge))
	if err == nil {
		return
	}
	var networkErr *net.OpError
	isUnsent := !stream.hasResponse && errors.As(err, &networkErr) && networkErr.Op == "dial"
	isOverloaded := !stream.hasResponse && connect.CodeOf(err) == connect.CodeResourceExhausted &&
		connect.IsWireError(err)
	if connection.ctx.Err() != nil && !errors.Is(err, ErrInvalidProof) {
		err = context.Cause(connection.ctx)
	}
	err = connection.recordFailure(err)
	for _, s := range stream.pending {
		switch {
		case s == nil:
		case isOverloaded:
			s.handleRefusal(g, &RefusalError{Code: RefusalOverloaded, RetryDelay: failureBackoff})
		default:
			s.handleFailure(g, err, !isUnsent, 0)
		}
	}
}

// run returns nil once no submission of the stream needs an answer.
func (s *submitStream) run(retryAge time.Duration) error {
	request := connect.NewRequest(&remintv1.SubmitRequest{Transactions: make([][]byte, len(s.pending))})
	for index, submission := range s.pending {
		request.Msg.Transactions[index] = submission.transaction.raw
	}
	if retryAge > 0 {
		request.Header().Set(remintv1.RetryAgeHeader, strconv.FormatInt(retryAge.Milliseconds(), 10))
	}
	recordLatency := s.connection.startLatencySample(s.watchdog)
	defer recordLatency(false)
	responses, err := s.connection.service.Submit(s.watchdog.ctx, request)
	if err != nil {
		return err
	}
	defer responses.Close()
	for s.receive(responses.Receive) {
		s.hasResponse = true
		recordLatency(true)
		s.connection.stalls.recordMessage(responses.Msg().GetProgress().GetHeight())
		if err := s.handleUpdates(responses.Msg()); err != nil {
			return err
		}
		if !slices.ContainsFunc(s.pending, func(s *submission) bool { return s != nil }) {
			// Reading the end of the stream keeps an HTTP/1.1 connection reusable.
			s.receive(responses.Receive)
			return nil
		}
		if !slices.ContainsFunc(s.pending, (*submission).isOpen) && !s.hedger.isTrialWithheld(s.pending) {
			return nil
		}
		if err := s.checkProgress(responses.Msg().GetProgress()); err != nil {
			return err
		}
		if err := s.hedger.hedgeOverdue(s.waitedTime, s.pending); err != nil {
			return err
		}
	}
	return cmp.Or(responses.Err(), errors.New("the stream ended before every transaction had an update"))
}

func (s *submitStream) handleUpdates(response *remintv1.SubmitResponse) error {
	g := s.connection.gateway
	for _, update := range response.GetUpdates() {
		index := update.GetIndex()
		if uint64(index) >= uint64(len(s.pending)) || s.pending[index] == nil {
			return newProofError("update for index %d, which is not pending", index)
		}
		submission := s.pending[index]
		if refusal := update.GetRefusal(); refusal != nil {
			code := refusal.GetCode()
			s.pending[index] = nil
			s.handleRefusal(submission, response.GetProgress(), &RefusalError{
				Code: code[:min(len(code), maxRefusalCodeBytes)], RetryDelay: time.Duration(refusal.GetRetryDelayMs()) * time.Millisecond,
			})
			continue
		}
		receipt, err := g.client.VerifyReceipt(submission.transaction.id, update.GetOutcome().GetReceipt())
		if err != nil {
			return err
		}
		s.pending[index] = nil
		submission.handleReceipt(g, receipt)
	}
	return nil
}

// handleRefusal treats the refusal of an unready or stale gateway as a failure of that gateway, because
// it says nothing about the ledger's load or state.
func (s *submitStream) handleRefusal(submission *submission, progress *remintv1.Progress, refusal *RefusalError) {
	var failure error
	switch c := s.connection.client; {
	case refusal.Code == RefusalOutcomeUnknown:
		failure = errors.New("ordered a copy, and cannot look up the outcome")
	case refusal.Code == refusalUnavailable:
		failure = refusal
	case progress == nil:
	case refusal.IsTemporary():
		// A cut-off gateway fills up although the ledger has capacity. With several URLs, a second one must
		// confirm the refusal anyway.
		if failure = c.checkHeight(progress.GetHeight(), submission.startHeight); len(c.gateways) > 1 && errors.Is(failure, errBehind) {
			failure = nil
		}
	default:
		submission.recordPossibleOrdering()
		// The verdict is kept, so that the refusals of a stale gateway wait for only one time proof.
		if s.ageErr == nil {
			s.ageErr = c.checkProgress(c.ctx, progress, 0)
		}
		failure = cmp.Or(s.ageErr, c.checkHeight(progress.GetHeight(), submission.startHeight))
	}
	if failure != nil {
		mayBeOrdered := refusal.Code == RefusalOutcomeUnknown
		submission.handleFailure(s.connection.gateway, s.connection.recordFailure(failure), mayBeOrdered,
			refusal.RetryDelay)
		return
	}
	submission.handleRefusal(s.connection.gateway, refusal)
}
