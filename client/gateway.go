package client

import (
	"context"
	"errors"
	"fmt"
	"math/bits"
	"net/url"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/time/rate"

	"github.com/remint/remint/internal/runtime/backoff"
)

const (
	// maxSilenceFactor bounds the growth of Config.SilenceTimeout.
	maxSilenceFactor = 8
	// An avoided gateway is probed after a backoff. A misbehaving one passes the probe, so its
	// backoff is much longer.
	failureBackoff     = 250 * time.Millisecond
	misbehaviorBackoff = 10 * time.Second
	maxBackoffFactor   = 16
	// failureMemory is the time without failures after which backoff and timeout start over.
	failureMemory = time.Minute
)

// errWithheld reports a gateway that kept a stream open but omitted a sealed outcome.
var errWithheld = errors.New("withheld an outcome that another gateway supplied")

// gatewaySet has one bit for each index of Config.Gateways.
type gatewaySet uint64

func (s gatewaySet) count() int { return bits.OnesCount64(uint64(s)) }

// gateway is one endpoint with its request queues and health.
type gateway struct {
	client          *Client
	address         string
	bit             gatewaySet
	current         atomic.Pointer[connection]
	reconnectBudget *rate.Limiter
	submissions     coalescer[*submission]
	reads           coalescer[*read]
	silence         silenceDetector
	isAvoided       atomic.Bool
	// withheldCount is the number of streams that have withheld the outcome of a trial.
	withheldCount atomic.Int64

	mutex                      sync.Mutex
	failureCount, silenceCount int
	probeTime                  time.Time
}

func newGateway(c *Client, index int, address string) (*gateway, error) {
	if parsed, err := url.Parse(address); err != nil || parsed.Host == "" || (parsed.Scheme != "http" && parsed.Scheme != "https") {
		return nil, fmt.Errorf("gateway %q, expected a URL such as http://127.0.0.1:9000", address)
	}
	g := &gateway{client: c, address: address, bit: 1 << index, reconnectBudget: rate.NewLimiter(reconnectsPerSecond, reconnectBurst)}
	g.current.Store(newConnection(g))
	g.submissions.send, g.reads.send = g.sendSubmissions, g.sendReads
	return g, nil
}

func (g *gateway) getConnection() *connection { return g.current.Load() }

// selectGateway returns a gateway outside excluded, or nil. It ranks healthy preferred gateways
// first and avoided ones last, and rotates by time, so that simultaneous calls share a request.
func (c *Client) selectGateway(excluded gatewaySet) *gateway {
	var preferred, healthy, avoided gatewaySet
	for index, g := range c.gateways {
		switch {
		case excluded&g.bit != 0:
		case g.isAvoided.Load():
			avoided |= g.bit
		case index < c.config.PreferredCount:
			preferred |= g.bit
		default:
			healthy |= g.bit
		}
	}
	for _, candidates := range [...]gatewaySet{preferred, healthy, avoided} {
		if candidates != 0 {
			for range time.Now().UnixNano() / int64(coalesceDelay) % int64(candidates.count()) {
				candidates &= candidates - 1
			}
			return c.gateways[bits.TrailingZeros64(uint64(candidates))]
		}
	}
	return nil
}

// isRejection reports whether err is a gateway's claim that it cannot serve this particular request.
func isRejection(err error) bool {
	switch connect.CodeOf(err) {
	case connect.CodeInvalidArgument, connect.CodeNotFound, connect.CodeOutOfRange, connect.CodeFailedPrecondition:
		return true
	}
	return false
}

// isMissingHistory reports whether err is the rejection of a gateway that has pruned a height or not backfilled it yet.
// Another gateway behind the same URL may have that height.
func isMissingHistory(err error) bool { return connect.CodeOf(err) == connect.CodeFailedPrecondition }

// isFinalRejection reports whether err is a rejection that every gateway behind its URL would repeat.
func isFinalRejection(err error) bool { return isRejection(err) && !isMissingHistory(err) }

func (g *gateway) avoid(isMisbehavior, isSilent bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	now := time.Now()
	if now.Sub(g.probeTime) > failureMemory {
		g.failureCount, g.silenceCount = 0, 0
	}
	delay := failureBackoff
	if isMisbehavior {
		delay = misbehaviorBackoff
	}
	delay = backoff.ComputeDelay(delay, g.failureCount, maxBackoffFactor*delay)
	if g.isAvoided.Swap(true) {
		if isMisbehavior {
			g.probeTime = now.Add(delay)
		}
		return
	}
	g.failureCount++
	if isSilent {
		g.silenceCount++
	}
	g.probeTime = now.Add(delay)
	go g.probeUntilReady()
}

// probeUntilReady readmits the gateway when it reports a fresh seal. Probing in the background
// keeps user calls from paying a timeout to learn that the gateway is still down.
func (g *gateway) probeUntilReady() {
	for ctx := g.client.ctx; ctx.Err() == nil; {
		g.mutex.Lock()
		remaining := time.Until(g.probeTime)
		g.mutex.Unlock()
		if remaining <= 0 {
			if status, err := g.getConnection().getStatus(ctx); err == nil && status.IsReady {
				g.isAvoided.Store(false)
				return
			}
		}
		_ = sleep(ctx, max(remaining, 2*failureBackoff))
	}
}

// getSilenceTimeout doubles with each recent silence, so that an overloaded
// gateway is not flooded with resubmissions.
func (g *gateway) getSilenceTimeout() time.Duration {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if time.Since(g.probeTime) > failureMemory && !g.isAvoided.Load() {
		return g.client.config.SilenceTimeout
	}
	return backoff.ComputeDelay(g.client.config.SilenceTimeout, g.silenceCount, maxSilenceFactor*g.client.config.SilenceTimeout)
}

func sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-time.After(duration):
	case <-ctx.Done():
	}
	return ctx.Err()
}
