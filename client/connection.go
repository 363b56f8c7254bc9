package client

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"connectrpc.com/connect"

	"github.com/remint/remint/api/remint/v1/remintv1connect"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/runtime/httpguard"
)

const (
	// maxResponseBytes admits 1,024 answers with two proofs each, and maxBlockBytes a full block. A block above
	// maxResponseBytes passes through a blockScanner.
	maxResponseBytes = 16 << 20
	maxBlockBytes    = protocol.MaxSealedBlockBytes + 1<<10
	// The budget of each gateway for replacing its connection.
	reconnectsPerSecond = 2
	reconnectBurst      = 8
)

// connection is the pool of sockets through which a gateway's requests currently go. A failure replaces
// it, because a TCP load balancer keeps each socket on the same backend.
type connection struct {
	*gateway
	// ctx ends when the connection is abandoned, with the cause. That closes its sockets.
	ctx                  context.Context
	cancel               context.CancelCauseFunc
	transport            *transport
	service, bulkService remintv1connect.LedgerServiceClient
	// stalls watches the Submit streams, and silence the attempts of a failover.
	stalls  stallDetector
	silence *stallDetector
	// cachedService reads by GET, which an HTTP cache may answer.
	cachedService remintv1connect.LedgerServiceClient
	storefront    remintv1connect.StorefrontServiceClient
	explorer      remintv1connect.ExplorerServiceClient
}

func newConnection(g *gateway) *connection {
	ctx, cancel := context.WithCancelCause(context.Background())
	transport := newTransport(ctx, g.url, g.client.config.RootCAs)
	silence := new(stallDetector)
	// A gateway is untrusted, so it may not redirect requests to another host.
	httpClient := &http.Client{
		Transport:     responseLimiter{activityReporter{httpguard.RejectUpgrades(transport), silence}, g.client},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
	makeOptions := func(maxBytes int) connect.ClientOption {
		return connect.WithClientOptions(
			connect.WithReadMaxBytes(maxBytes), connect.WithAcceptCompression("gzip", nil, nil), connect.WithCodec(boundedCodec{}),
		)
	}
	return &connection{
		gateway: g, ctx: ctx, cancel: cancel, transport: transport, silence: silence,
		service:       remintv1connect.NewLedgerServiceClient(httpClient, g.url.Base, makeOptions(maxResponseBytes)),
		bulkService:   remintv1connect.NewLedgerServiceClient(httpClient, g.url.Base, makeOptions(maxBlockBytes)),
		cachedService: remintv1connect.NewLedgerServiceClient(httpClient, g.url.Base, makeOptions(maxResponseBytes), connect.WithHTTPGet()),
		explorer:      remintv1connect.NewExplorerServiceClient(httpClient, g.url.Base, makeOptions(maxResponseBytes)),
		storefront:    remintv1connect.NewStorefrontServiceClient(httpClient, g.url.Base, makeOptions(maxResponseBytes)),
	}
}

// reconnect makes later requests use new sockets, unless they already do. Open requests continue.
func (g *connection) reconnect() {
	if g.getConnection() == g && g.reconnectBudget.Allow() && g.current.CompareAndSwap(g, newConnection(g.gateway)) {
		time.AfterFunc(g.client.config.SilenceTimeout, g.transport.closeIdleConnections)
	}
}

// abandon ejects the gateway and fails every open request of the connection, so that all move at once. It closes the
// sockets, because a request that is blocked in a write to a dead peer ignores its context.
func (g *connection) abandon(cause error) {
	g.eject(false)
	g.current.CompareAndSwap(g, newConnection(g.gateway))
	g.cancel(cause)
}

// recordFailure ejects the gateway, unless err concerns only one request.
// It returns err with the gateway's address.
func (g *connection) recordFailure(err error) error {
	if isMissingHistory(err) || errors.Is(err, errCountMismatch) || errors.Is(err, errBatchRejected) {
		g.reconnect()
	} else if !isRejection(err) && !errors.Is(err, errBehind) && connect.CodeOf(err) != connect.CodeResourceExhausted {
		g.reconnect()
		g.eject(errors.Is(err, ErrInvalidProof) || errors.Is(err, errWithheld))
	}
	if errors.Is(err, errSilent) {
		g.ejectSilentAlternatives(func() {})
	}
	return fmt.Errorf("gateway %s: %w", g.url.Name, err)
}
