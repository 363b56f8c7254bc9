package gateway

import (
	"context"
	"net/http"
	"time"

	"connectrpc.com/connect"

	"github.com/remint/remint/api/remint/v1/remintv1connect"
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
)

// quotas divides a resources.ClientBudget among addresses.
type quotas struct {
	// requests counts admitted calls, refusals the others until their error is sent, and items the
	// transactions and queries whose answers may be in memory.
	requests, refusals, items   *quota
	requestBytes, responseBytes *quota
	blockStreams, eventStreams  *quota
}

// newQuotas reserves for each address at least what one player needs.
func newQuotas(budget resources.ClientBudget) quotas {
	refusalCount := budget.RequestCount / 8
	q := quotas{
		requests:      newQuota("concurrent requests", budget.RequestCount-refusalCount, 8),
		refusals:      newQuota("unsent refusals", refusalCount, 1),
		items:         newQuota("open transactions and queries", budget.ItemCount, 16),
		requestBytes:  newQuota("bytes in open requests", budget.RequestBytes, 16<<10),
		responseBytes: newQuota("bytes in unread responses", budget.ResponseBytes, 128<<10),
		blockStreams:  newQuota("block streams", maxBlockStreams, 1),
		eventStreams:  newQuota("event streams", maxEventStreams, 1),
	}
	q.blockStreams.clientLimit, q.eventStreams.clientLimit = maxClientStreams, maxClientStreams
	q.responseBytes.allowOverdrafts(maxResponseOverdraft)
	return q
}

// limitRequests charges each request to the quotas of its address, until its response has left the process.
func (s *service) limitRequests(next http.Handler) http.Handler {
	errorWriter := connect.NewErrorWriter()
	return http.HandlerFunc(func(original http.ResponseWriter, request *http.Request) {
		client := identifyClient(request.RemoteAddr)
		writer := &deadlineWriter{ResponseWriter: original, controller: http.NewResponseController(original), isMultiplexed: request.ProtoMajor > 1}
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
	meter := &responseMeter{quota: s.responseBytes, client: client, writer: writer}
	defer meter.releaseAll()
	metered := request.WithContext(allowYielding(context.WithValue(request.Context(), responseMeterKey{}, meter)))
	metered.Body = body
	next.ServeHTTP(writer, metered)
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

// deadlineWriter renews the write deadline while a response makes progress.
type deadlineWriter struct {
	http.ResponseWriter
	controller               *http.ResponseController
	renewedAt                time.Time
	isMultiplexed, isFlushed bool
	// isEnding defers flushes, so that the last message of a stream and its trailer share one system call.
	isEnding bool
	// mayIdle is set for a stream without keep-alive messages. HTTP/2 resets a stream at its deadline even without a write.
	mayIdle bool
}

func (w *deadlineWriter) renewDeadline() {
	if now := time.Now(); now.Sub(w.renewedAt) > deadlineStep {
		w.renewedAt = now
		_ = w.controller.SetWriteDeadline(now.Add(transferTimeout))
	}
}

func (w *deadlineWriter) Write(data []byte) (writtenCount int, _ error) {
	w.isFlushed = false
	for {
		w.renewDeadline()
		byteCount, err := w.ResponseWriter.Write(data[writtenCount:min(writtenCount+maxWriteBytes, len(data))])
		if writtenCount += byteCount; err != nil || writtenCount == len(data) {
			return writtenCount, err
		}
	}
}

func (w *deadlineWriter) Flush() {
	if !w.isEnding {
		w.isFlushed = true
		_ = w.controller.Flush()
	}
	if w.mayIdle {
		w.renewedAt = time.Time{}
		_ = w.controller.SetWriteDeadline(time.Time{})
	}
}

// drainBuffer waits until the client's HTTP/2 flow control admits the rest of the response. net/http would
// otherwise wait after the handler, with a goroutine for each stream that no quota counts.
func (w *deadlineWriter) drainBuffer() {
	if w.isMultiplexed && !w.isFlushed {
		_ = w.controller.Flush()
	}
}
