package gateway

import (
	"context"
	"net/http"
	"time"

	"connectrpc.com/connect"

	"github.com/remint/remint/api/remint/v1/remintv1connect"
	"github.com/remint/remint/internal/runtime/httpserver"
	"github.com/remint/remint/internal/runtime/resources"
)

const (
	// transferTimeout bounds the upload of a request and each write of a response, so that a client
	// that stops reading releases its quotas. deadlineStep is the resolution of the latter.
	transferTimeout = 60 * time.Second
	deadlineStep    = 5 * time.Second
	// maxWriteBytes is the largest write under one deadline, so that a slow client can read a message of any size.
	maxWriteBytes = 1 << 20
	// Each stream costs CPU time at every seal, so these limits do not grow with the memory.
	maxBlockStreams, maxEventStreams, maxClientStreams = 384, 1536, 64
	// headerFieldBytes is what a field of a header costs besides its text, in the unit of requestBytes.
	headerFieldBytes = 32
	// maxResponseOverdraft fits a page of a history. With its proof of completeness, a page has all selected events of
	// its last chunk, so a client cannot keep it within the share of an address.
	maxResponseOverdraft = 1 << 20
	// maxRequestOverdraft fits the largest request with its header.
	maxRequestOverdraft = maxRequestBytes + 64<<10
)

// quotas divides a resources.ClientBudget among addresses.
type quotas struct {
	// requests counts admitted calls, refusals the others until their error is sent, and items the
	// transactions and queries whose answers may be in memory.
	requests, refusals, items   *quota
	requestBytes, responseBytes *quota
	blockStreams, eventStreams  *quota
	// responses is the only user of responseBytes.
	responses *responsePool
}

// newQuotas reserves for each address at least what one player needs.
func newQuotas(budget resources.ClientBudget) quotas {
	refusalCount := budget.RequestCount / 8
	q := quotas{
		requests:      newQuota("concurrent requests", budget.RequestCount-refusalCount, 8),
		refusals:      newQuota("unsent refusals", refusalCount, 1),
		items:         newQuota("open transactions and queries", budget.ItemCount, 32),
		requestBytes:  newQuota("bytes in open requests", budget.RequestBytes, 32<<10),
		responseBytes: newQuota("bytes in unread responses", budget.ResponseBytes, 128<<10),
		blockStreams:  newQuota("block streams", maxBlockStreams, 1),
		eventStreams:  newQuota("event streams", maxEventStreams, 1),
	}
	q.blockStreams.clientLimit, q.eventStreams.clientLimit = maxClientStreams, maxClientStreams
	q.items.allowOverdrafts(maxRequestItems)
	q.requestBytes.allowOverdrafts(maxRequestOverdraft)
	q.responseBytes.allowOverdrafts(maxResponseOverdraft)
	q.responses = newResponsePool(q.responseBytes)
	return q
}

// limitRequests charges each request to the quotas of its address, until its response has left the process.
func (s *service) limitRequests(next http.Handler) http.Handler {
	errorWriter := connect.NewErrorWriter()
	return http.HandlerFunc(func(original http.ResponseWriter, request *http.Request) {
		client := identifyClient(request.RemoteAddr)
		writer := &deadlineWriter{ResponseWriter: original, controller: http.NewResponseController(original), isMultiplexed: request.ProtoMajor > 1}
		writer.closeConnection = func() { httpserver.CloseClientConnection(request.Context()) }
		writer.mayIdle = request.URL.Path == remintv1connect.LedgerServiceStreamBlocksProcedure
		_ = writer.controller.SetReadDeadline(time.Now().Add(transferTimeout))
		refusal := s.serveWithinQuotas(next, client, writer, request)
		if refusal == nil {
			return
		}
		// An error that the client does not read holds a goroutine too.
		release, err := s.refusals.acquire(client, 1)
		if err != nil {
			panic(http.ErrAbortHandler)
		}
		defer release()
		_ = errorWriter.Write(writer, request, refusal)
		clear(request.Header)
		writer.drainBuffer()
	})
}

// serveWithinQuotas calls next, or returns the limit that client exceeds.
func (s *service) serveWithinQuotas(next http.Handler, client string, writer *deadlineWriter, request *http.Request) error {
	if !s.gateway.clients.getClientLimits(client).requests.AllowN(s.gateway.env.Now(), 1) {
		return newError(connect.CodeResourceExhausted,
			"address %s exceeds the limit of %d requests per second: send several transactions or queries per request", client, requestsPerSecond)
	}
	release, err := s.requests.acquire(client, 1)
	if err != nil {
		return err
	}
	defer release()
	body := &meteredBody{ReadCloser: request.Body, quota: s.requestBytes, client: client, byteCount: measureHeader(request)}
	if _, err := s.requestBytes.acquire(client, body.byteCount); err != nil {
		return err
	}
	defer func() { s.requestBytes.release(client, body.byteCount) }()
	meter := &responseMeter{pool: s.responses, client: client, writer: writer}
	defer s.responses.releaseMeter(meter)
	metered := request.WithContext(allowYielding(context.WithValue(request.Context(), responseMeterKey{}, meter)))
	metered.Body = body
	if writer.jsonSlot = s.newJSONSlot(request, client); writer.jsonSlot != nil {
		metered.Body = &jsonBody{ReadCloser: body, slot: writer.jsonSlot}
		defer writer.jsonSlot.releaseSlot()
	}
	next.ServeHTTP(writer, metered)
	writer.jsonSlot.releaseSlot()
	if writer.mayIdle {
		writer.renewDeadline() // It bounds the trailer.
	}
	writer.drainBuffer()
	return nil
}

func measureHeader(request *http.Request) int {
	byteCount := len(request.RequestURI) + len(request.Host)
	for name, values := range request.Header {
		for _, value := range values {
			byteCount += len(name) + len(value) + headerFieldBytes
		}
	}
	return byteCount
}

// acquireItems admits a request whose field holds count items.
func (s *service) acquireItems(client, field string, count int) (release func(), err error) {
	if count > maxRequestItems {
		return nil, newError(connect.CodeInvalidArgument, "%d %s exceed the limit of %d per request", count, field, maxRequestItems)
	}
	return s.items.acquire(client, count)
}
