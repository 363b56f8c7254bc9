package gateway

import (
	"context"
	"net/http"
	"time"

	"connectrpc.com/connect"

	"github.com/remint/remint/api/remint/v1/remintv1connect"
	"github.com/remint/remint/internal/cache"
	"github.com/remint/remint/internal/events"
	"github.com/remint/remint/internal/gateway/explorer"
)

const (
	// maxRequestItems bounds the transactions or queries of a request.
	maxRequestItems = 1024
	// maxRequestBytes fits maxRequestItems of the largest transactions in JSON.
	maxRequestBytes = 1536 << 10
	// maxQueryBytes bounds the requests of the storefront and explorer services.
	maxQueryBytes = 4 << 10
	// transferTimeout bounds the upload of a request and each write of a response, so that a client
	// that stops reading releases its quotas. deadlineStep is the resolution of the latter.
	transferTimeout = 60 * time.Second
	deadlineStep    = 5 * time.Second
)

// service implements the Connect API on top of a Gateway.
type service struct {
	gateway *Gateway
	// requests counts all calls, items the transactions and queries whose answers may be in memory.
	requests, requestBytes, items, blockStreams, eventStreams *quota
	slots                                                     workSlots
	// The values of these caches load on first use.
	chunks      *cache.Generational[events.Location, func() (*eventChunk, error)]
	chunkCounts *cache.Generational[uint64, func() (int, error)]
	pipeline    pipelineMonitor
}

// Handler returns the client API, which serves Connect, gRPC and gRPC-Web. Each handler has its own
// quotas. It is safe for concurrent use.
func (g *Gateway) Handler() http.Handler {
	s := &service{
		gateway:      g,
		requests:     newQuota("concurrent requests", 1<<16, 1<<15),
		requestBytes: newQuota("bytes in open requests", 512<<20, 256<<20),
		items:        newQuota("open transactions and queries", 1<<20, 1<<19),
		blockStreams: newQuota("block streams", 256, 64),
		eventStreams: newQuota("event streams", 1024, 64),
		slots:        newWorkSlots(),
		chunks:       cache.NewGenerational[events.Location, func() (*eventChunk, error)](chunkGenerationSize),
		chunkCounts:  cache.NewGenerational[uint64, func() (int, error)](chunkGenerationSize),
	}
	// Proofs are hashes, which compression would spend CPU on without shrinking.
	uncompressed, smallRequests := connect.WithCompression("gzip", nil, nil), connect.WithReadMaxBytes(maxQueryBytes)
	shared := connect.WithHandlerOptions(uncompressed, withBoundedCodecs(), connect.WithInterceptors(connect.UnaryInterceptorFunc(g.delayUntilAnswered)))
	mux := http.NewServeMux()
	mux.Handle(remintv1connect.NewLedgerServiceHandler(s, shared, connect.WithReadMaxBytes(maxRequestBytes)))
	mux.Handle(remintv1connect.NewStorefrontServiceHandler(s, shared, smallRequests))
	mux.Handle(remintv1connect.NewExplorerServiceHandler(s, shared, smallRequests))
	return allowAnyOrigin(s.limitRequests(explorer.Mount(g.reportProgress(mux))))
}

// allowAnyOrigin serves CORS. The API has no cookies or other ambient authority.
func allowAnyOrigin(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if header := writer.Header(); request.Header.Get("Origin") != "" {
			header.Set("Access-Control-Allow-Origin", "*")
			header.Set("Access-Control-Expose-Headers", "*")
			if request.Method == http.MethodOptions {
				header.Set("Access-Control-Allow-Methods", "POST")
				header.Set("Access-Control-Allow-Headers", "*")
				header.Set("Access-Control-Max-Age", "7200")
				writer.WriteHeader(http.StatusNoContent)
				return
			}
		}
		next.ServeHTTP(writer, request)
	})
}

func (s *service) limitRequests(next http.Handler) http.Handler {
	errorWriter := connect.NewErrorWriter()
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		client := identifyClient(request.RemoteAddr)
		if !s.gateway.getClientLimits(client).requests.AllowN(s.gateway.env.Now(), 1) {
			_ = errorWriter.Write(writer, request, newError(connect.CodeResourceExhausted,
				"address %s exceeds the limit of %d requests per second: send several transactions or queries per request", client, requestsPerSecond))
			return
		}
		release, err := s.requests.acquire(client, 1)
		if err != nil {
			_ = errorWriter.Write(writer, request, err)
			return
		}
		defer release()
		body := &meteredBody{ReadCloser: request.Body, quota: s.requestBytes, client: client}
		defer func() { s.requestBytes.release(client, body.byteCount) }()
		metered := *request
		metered.Body = body
		controller := http.NewResponseController(writer)
		_ = controller.SetReadDeadline(time.Now().Add(transferTimeout))
		next.ServeHTTP(&deadlineWriter{ResponseWriter: writer, controller: controller}, &metered)
	})
}

// deadlineWriter renews the write deadline while a response makes progress.
type deadlineWriter struct {
	http.ResponseWriter
	controller *http.ResponseController
	renewedAt  time.Time
}

func (w *deadlineWriter) Write(data []byte) (int, error) {
	if now := time.Now(); now.Sub(w.renewedAt) > deadlineStep {
		w.renewedAt = now
		_ = w.controller.SetWriteDeadline(now.Add(transferTimeout))
	}
	return w.ResponseWriter.Write(data)
}

func (w *deadlineWriter) Flush() { _ = w.controller.Flush() }

// acquireItems admits a request whose field holds count items.
func (s *service) acquireItems(client, field string, count int) (release func(), err error) {
	if count > maxRequestItems {
		return nil, newError(connect.CodeInvalidArgument, "%d %s exceed the limit of %d per request", count, field, maxRequestItems)
	}
	return s.items.acquire(client, count)
}

// callOnLoop runs start on the loop and waits for the one value that it passes to deliver.
func callOnLoop[T any](ctx context.Context, g *Gateway, start func(deliver func(T))) (value T, err error) {
	values := make(chan T, 1)
	g.env.Post(func() { start(func(value T) { values <- value }) })
	select {
	case value = <-values:
		return value, nil
	case <-ctx.Done():
		return value, ctx.Err()
	}
}
