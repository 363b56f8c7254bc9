package client

import (
	"context"
	"errors"
	"fmt"
	"math/bits"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/time/rate"

	"github.com/remint/remint/internal/runtime/gatewayurl"
)

// errWithheld reports a gateway that kept a stream open but omitted a sealed outcome.
var errWithheld = errors.New("withheld an outcome that another gateway supplied")

// gatewaySet has one bit for each index of Config.Gateways.
type gatewaySet uint64

func (s gatewaySet) count() int { return bits.OnesCount64(uint64(s)) }

// gateway is one endpoint with its request queues.
type gateway struct {
	client *Client
	// address is the entry of Config.Gateways. It may hold secrets, so messages use url.Name.
	address         string
	url             gatewayurl.URL
	bit             gatewaySet
	isPreferred     bool
	current         atomic.Pointer[connection]
	reconnectBudget *rate.Limiter
	submissions     coalescer[*submission]
	retries         coalescer[*submission]
	reads           coalescer[*read]
	// singleReads has one element for each open request of sendSingleRead.
	singleReads chan struct{}
	// isEjected holds from a failure until readmit has seen the gateway catch up.
	isEjected atomic.Bool
	// withheldCount is the number of streams that have withheld the outcome of a trial.
	withheldCount atomic.Int64
}

func newGateway(c *Client, index int, address string) (*gateway, error) {
	url, err := gatewayurl.Parse(address)
	if err != nil {
		return nil, fmt.Errorf("gateway %d of %d: %w", index+1, len(c.config.Gateways), err)
	}
	g := &gateway{client: c, address: address, url: url, bit: 1 << index, reconnectBudget: rate.NewLimiter(reconnectsPerSecond, reconnectBurst)}
	g.isPreferred = c.config.PreferredCount == 0 || index < c.config.PreferredCount
	g.singleReads = make(chan struct{}, maxSingleReads)
	g.current.Store(newConnection(g))
	g.submissions.send = func(submissions []*submission) { g.sendSubmissions(submissions, 0) }
	g.retries.send, g.reads.send = g.sendRetries, g.sendReads
	return g, nil
}

func (g *gateway) getConnection() *connection { return g.current.Load() }

// isRejection reports whether err is a gateway's claim that it cannot serve this particular request.
func isRejection(err error) bool {
	switch connect.CodeOf(err) {
	case connect.CodeInvalidArgument:
		return connect.IsWireError(err) // Connect also gives this code to a response that it cannot decode.
	case connect.CodeNotFound, connect.CodeOutOfRange, connect.CodeFailedPrecondition:
		return true
	}
	return false
}

// isMissingHistory reports whether err is the rejection of a gateway that has pruned a height or not backfilled it yet.
// Another gateway behind the same URL may have that height.
func isMissingHistory(err error) bool { return connect.CodeOf(err) == connect.CodeFailedPrecondition }

// isFinalRejection reports whether err is a rejection that every gateway behind its URL would repeat.
func isFinalRejection(err error) bool { return isRejection(err) && !isMissingHistory(err) }

func sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-time.After(duration):
	case <-ctx.Done():
	}
	return ctx.Err()
}
