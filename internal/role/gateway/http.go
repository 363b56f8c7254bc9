package gateway

import (
	"cmp"
	"context"
	"net/http"

	"connectrpc.com/connect"
	"connectrpc.com/grpcreflect"

	"github.com/remint/remint/api/remint/v1/remintv1connect"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/role/gateway/explorer"
	"github.com/remint/remint/internal/runtime/resources"
)

const (
	// maxRequestItems bounds the transactions or queries of a request.
	maxRequestItems = 1024
	// maxRequestBytes fits maxRequestItems of the largest transactions in JSON.
	maxRequestBytes = 1536 << 10
	// maxQueryBytes bounds the requests of the storefront and explorer services.
	maxQueryBytes = 4 << 10
)

// service implements LedgerService on top of a Gateway.
type service struct {
	gateway *Gateway
	quotas
	challenges *quota
	slots      workSlots
	fetches    fetchQueue
	pipeline   pipelineMonitor
}

// Handler returns the client API, which serves Connect, gRPC and gRPC-Web. Each handler has its own
// quotas. It is safe for concurrent use.
func (g *Gateway) Handler() http.Handler {
	s := &service{
		gateway:    g,
		quotas:     newQuotas(cmp.Or(g.clientBudget, resources.DivideMemory(resources.MaxDefaultClientBytes))),
		slots:      g.slots,
		fetches:    newFetchQueue(),
		challenges: newChallengeQuota(),
	}
	services := g.index.NewServices(Backend{s})
	// Proofs are hashes, which compression would spend CPU on without shrinking.
	uncompressed, smallRequests := connect.WithCompression("gzip", nil, nil), connect.WithReadMaxBytes(maxQueryBytes)
	interceptors := connect.WithInterceptors(errorConverter{}, responseLimiter{}, connect.UnaryInterceptorFunc(s.delayUntilAnswered))
	shared := connect.WithHandlerOptions(uncompressed, withBoundedCodecs(), interceptors)
	mux := http.NewServeMux()
	mux.Handle(remintv1connect.NewLedgerServiceHandler(s, shared, connect.WithReadMaxBytes(maxRequestBytes)))
	mux.Handle(remintv1connect.NewStorefrontServiceHandler(services, shared, smallRequests))
	mux.Handle(remintv1connect.NewExplorerServiceHandler(services, shared, smallRequests))
	reflector := grpcreflect.NewStaticReflector(remintv1connect.LedgerServiceName, remintv1connect.StorefrontServiceName, remintv1connect.ExplorerServiceName)
	mux.Handle(grpcreflect.NewHandlerV1(reflector, shared, smallRequests))
	mux.Handle(grpcreflect.NewHandlerV1Alpha(reflector, shared, smallRequests))
	if g.diagnosis != nil {
		mux.Handle("GET "+protocol.DiagnosisPath, g.diagnosis)
	}
	return allowAnyOrigin(acceptGRPCWebText(s.reportProgress(controlCaching(s.limitRequests(explorer.Mount(mux))))))
}

// allowAnyOrigin serves CORS. The API has no cookies or other ambient authority.
func allowAnyOrigin(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		// A cache may give the response to a GET to a browser later.
		if header := writer.Header(); request.Header.Get("Origin") != "" || isReadByGet(request) {
			header.Set("Access-Control-Allow-Origin", "*")
			header.Set("Access-Control-Expose-Headers", "*")
			header.Set("Timing-Allow-Origin", "*") // The SDK needs the version of HTTP.
			if request.Method == http.MethodOptions {
				header.Set("Access-Control-Allow-Methods", "GET, POST")
				header.Set("Access-Control-Allow-Headers", "*, Authorization") // The wildcard excludes that header.
				header.Set("Access-Control-Max-Age", "7200")
				writer.WriteHeader(http.StatusNoContent)
				return
			}
		}
		next.ServeHTTP(writer, request)
	})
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
