package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"connectrpc.com/connect"

	remintv1 "github.com/remint/remint/api/remint/v1"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
)

// Event is an executed transaction. Its Receipt proves every field except the amounts and the fee. After the network
// has activated later rules than this package has, Operation.IsUnknown may be true. That such an event matches a filter
// is only the gateway's claim.
type Event struct {
	// Cursor resumes StreamEvents after this event, on any gateway.
	Cursor         string
	Account, Nonce uint64
	Operation      Operation
	Transaction    *Transaction
	Receipt        *Receipt
	// Sponsor, if not nil, is the account that co-signed the transaction and paid its fee.
	Sponsor *uint64
	// ReportedFee is the gateway's unproven report of that fee, or nil. GetCommittee proves the fee of each epoch.
	ReportedFee *uint64
	// Sale and Escrow are nil unless the operation succeeded and paid a price. VerifyTransaction sets neither.
	Sale   *Sale
	Escrow *Escrow
	// Owner, if not nil, had the item before a successful FreezeItem, UnfreezeItem or ForceTransfer.
	Owner *uint64
	// AmountsProof is the encoding from which VerifyAmounts derives them.
	AmountsProof []byte
	// Steps is nil unless Operation has KindAtomic. Each has the Status and Code of the whole transaction, and its own
	// Account, Nonce, Operation, amounts and Receipt.Allocated. VerifyTransaction sets only the first three.
	Steps []Event

	location protocol.Location
}

// EventFilter selects events. Its zero value selects all.
type EventFilter = market.EventFilter

// GetTransaction returns an executed transaction, and fails like GetReceipt.
func (c *Client) GetTransaction(ctx context.Context, transactionID Hash) (Event, error) {
	return callWithFailover(ctx, c, c.requireLatest(), func(ctx context.Context, g *connection) (Event, error) {
		response, err := g.storefront.GetTransaction(ctx, connect.NewRequest(&remintv1.GetTransactionRequest{TransactionId: transactionID[:]}))
		if err != nil {
			return Event{}, err
		}
		event, err := c.verifyEvent(response.Msg.Event, EventFilter{})
		if err == nil && event.Transaction.id != transactionID {
			return Event{}, newProofError("transaction %s, expected %s", event.Transaction.id, transactionID)
		}
		return event, err
	})
}

// VerifyTransaction checks, without network access, that proof is the receipt of the signed
// transaction. Otherwise it returns ErrInvalidProof. The receipt may show a skipped copy.
func (c *Client) VerifyTransaction(transaction, proof []byte) (Event, error) {
	parsed, operation := market.DescribeTransaction(c.genesis.ChainID, transaction)
	if parsed.Code != protocol.CodeNone {
		return Event{}, newProofError("transaction %s: %s", parsed.ID, parsed.Code)
	}
	receipt, err := c.VerifyReceipt(parsed.ID, proof)
	if err != nil {
		return Event{}, err
	}
	var sponsor *uint64
	if parsed.Sponsor != nil {
		sponsor = &parsed.Sponsor.Account
	}
	event := Event{
		Cursor: receipt.location.FormatCursor(), Account: parsed.Account, Nonce: parsed.Nonce, Operation: operation,
		Transaction: newTransaction(transaction, &parsed), Receipt: receipt, Sponsor: sponsor, location: receipt.location,
	}
	if parsed.Atomic != nil {
		event.Steps = makeStepEvents(event, &parsed.Transaction)
	}
	return event, nil
}

func (c *Client) verifyEvent(message *remintv1.Event, filter EventFilter) (Event, error) {
	event, err := c.VerifyTransaction(message.GetTransaction(), message.GetOutcome().GetReceipt())
	if err != nil {
		return event, err
	}
	event.ReportedFee = message.Fee
	if err := c.completeAmounts(&event, message); err != nil {
		return Event{}, err
	}
	if event.Receipt.Status == StatusSkipped || !event.convertToMarket().MatchesFilter(filter) {
		return Event{}, newProofError("transaction %s was skipped or does not match the filter", event.Transaction.id)
	}
	return event, nil
}

func (c *Client) verifyEvents(messages []*remintv1.Event, filter EventFilter) (verified []Event, err error) {
	verified = make([]Event, len(messages))
	for index, message := range messages {
		if verified[index], err = c.verifyEvent(message, filter); err != nil {
			return nil, err
		}
	}
	return verified, nil
}

// StreamEvents calls visit with each event of filter after cursor, in ledger order, until ctx ends
// or visit returns an error. cursor is an Event.Cursor, "0" for all events, or "" for those above
// the latest sealed height. If a gateway fails or lags, it resumes at another. It returns ErrNotFound if the
// gateways lack heights that it has not yet read, or have not sealed the height of cursor. If ctx ends while no gateway
// serves the stream, the error also matches ErrStale or ErrUnavailable.
//
// No event is forged, repeated or out of order. An honest gateway also leaves no gap, but only
// StreamBlocks proves that.
func (c *Client) StreamEvents(ctx context.Context, cursor string, filter EventFilter, visit func(Event) error) error {
	return c.StreamEventsWithOptions(ctx, cursor, filter, StreamOptions{}, visit)
}

// StreamOptions are the optional parameters of an event stream.
type StreamOptions struct {
	// OnFailure gets the errors of all gateways whenever each has failed, before the stream tries them again.
	OnFailure func(error)
}

// StreamEventsWithOptions is StreamEvents with options.
func (c *Client) StreamEventsWithOptions(
	ctx context.Context, cursor string, filter EventFilter, options StreamOptions, visit func(Event) error,
) error {
	if cursor == "" {
		// Unlike a status, a read never comes from a stale gateway.
		answer, err := c.Read(ctx, QueryAccount(0))
		if err != nil {
			return err
		}
		cursor = protocol.MakeEndLocation(answer.Height).FormatCursor()
	}
	location, err := protocol.ParseCursor(cursor)
	if err != nil {
		return err
	}
	stream := eventStream{
		failover: failover{client: c, isPersistent: true, onFailure: options.OnFailure}, filter: filter, visit: visit, last: location,
	}
	stream.claims, stream.resumptions, stream.callTime = map[*gateway]protocol.Location{}, map[*gateway]protocol.Location{}, c.Now()
	for {
		err := stream.run(ctx, stream.receiveFrom)
		if !errors.Is(err, ErrNotFound) || !slices.ContainsFunc(stream.failures, isMissingHistory) || !stream.skipToClaim() {
			return err
		}
	}
}

// eventStream is the progress of StreamEvents across gateways. It moves to another gateway from the last verified
// event and not from a gateway's cursor, so that a faulty gateway cannot make the next one skip. Only if the
// gateways have pruned the height of that event does it rely on the cursor of another.
type eventStream struct {
	failover
	filter EventFilter
	// last is the cursor of the last event, start that of the present request, and reached that of its latest response.
	last, start, reached protocol.Location
	// sealedHeight is the first that the present request has reported.
	sealedHeight uint64
	visit        func(Event) error
	// claims holds the cursor up to which each gateway has claimed to have sent every event.
	claims map[*gateway]protocol.Location
	// resumptions holds a URL's own cursor once a connection has been too short for the range since the last event. Before
	// that, it begins at the last event again, because it may balance an honest gateway and one that has omitted events.
	resumptions map[*gateway]protocol.Location
	// callTime is the ledger's time at the call. A gateway whose seal is older may only lag behind the cursor.
	callTime time.Time
}

// skipToClaim moves the stream to the lowest claim after its cursor, and reports whether there is one.
func (s *eventStream) skipToClaim() (found bool) {
	maps.DeleteFunc(s.claims, func(_ *gateway, claim protocol.Location) bool { return !s.last.IsBefore(claim) })
	for _, claim := range s.claims {
		if !found || claim.IsBefore(s.last) {
			s.last, found = claim, true
		}
	}
	return found
}

func (s *eventStream) receiveFrom(ctx context.Context, g *connection) error {
	if s.start = s.last; s.start.IsBefore(s.resumptions[g.gateway]) {
		s.start = s.resumptions[g.gateway]
	}
	s.reached, s.sealedHeight = s.start, 0
	err := s.receiveResponses(ctx, g)
	if isRejection(err) || errors.Is(err, ErrInvalidProof) {
		delete(s.resumptions, g.gateway)
	} else if isShort := s.last.IsBefore(s.start) || s.reached.Height < s.sealedHeight; isShort && !errors.Is(err, ErrStale) {
		// A stale gateway neither moves nor drops the cursor of another one behind its URL.
		s.resumptions[g.gateway] = s.reached
	}
	return err
}

func (s *eventStream) receiveResponses(ctx context.Context, g *connection) error {
	watchdog := startWatchdog(ctx, s.client.getArchiveTimeout())
	monitor := newStreamMonitor(g, watchdog)
	request := &remintv1.StreamEventsRequest{
		Cursor: s.start.FormatCursor(), Account: s.filter.Account, Drop: s.filter.Drop, WithReceipts: true,
		WithEarnings: s.filter.WithEarnings, WithSponsored: s.filter.WithSponsored, Ancestry: new(remintv1.AncestryRequest),
	}
	responses, err := g.storefront.StreamEvents(watchdog.ctx, connect.NewRequest(request))
	if err != nil {
		return watchdog.stop(err)
	}
	defer responses.Close()
	for err == nil && monitor.receive(responses.Receive) {
		err = s.handleResponse(&monitor, responses.Msg())
	}
	return watchdog.stop(cmp.Or(err, responses.Err(), errors.New("the stream ended")))
}

func (s *eventStream) handleResponse(monitor *streamMonitor, response *remintv1.StreamEventsResponse) error {
	s.sealedHeight = cmp.Or(s.sealedHeight, response.Progress.GetHeight())
	err := monitor.checkProgress(response.Progress)
	if err != nil {
		// On a slow link every response with events is old when it arrives.
		return cmp.Or(s.visitEvents(response), err)
	}
	if response.Progress != nil && response.Progress.Height < max(s.last.Height, s.start.Height) {
		s.pendingErr = fmt.Errorf("cursor %s is above the sealed height %d",
			s.start.FormatCursor(), response.Progress.Height)
		if monitor.hasSealedFor(s.client.config.HedgeDelay) && time.UnixMilli(int64(response.Progress.TimeMs)).After(s.callTime) {
			return connect.NewError(connect.CodeOutOfRange, s.pendingErr)
		}
	} else if response.Cursor != s.last.FormatCursor() && response.Cursor != s.start.FormatCursor() {
		// The first response repeats the cursor, before the gateway has looked for the next height.
		s.recordService()
	}
	err = monitor.checkCursor(response.Cursor)
	if err != nil {
		return err
	}
	err = s.visitEvents(response)
	claim, claimErr := protocol.ParseCursor(response.Cursor)
	if g := monitor.connection.gateway; err == nil && claimErr == nil {
		if s.reached = claim; s.claims[g].IsBefore(claim) {
			s.claims[g] = claim
		}
	}
	return err
}

func (s *eventStream) visitEvents(response *remintv1.StreamEventsResponse) error {
	if response.Ancestry != nil {
		if err := s.client.restoreSeals(response, 0); err != nil {
			return err
		}
	}
	verified, err := s.client.verifyEvents(response.Events, s.filter)
	for _, event := range verified {
		if !s.last.IsBefore(event.location) {
			return newProofError("event %s is not after cursor %s", event.Cursor, s.last.FormatCursor())
		}
		s.last = event.location
		if err := s.recordVisit(s.visit(event)); err != nil {
			return err
		}
	}
	return err
}
