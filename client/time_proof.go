package client

import (
	"context"
	"crypto/rand"
	"errors"
	"math"
	"sync"
	"time"

	"connectrpc.com/connect"

	remintv1 "github.com/remint/remint/api/remint/v1"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/wire"
)

const (
	// challengeInterval is the time after a challenge during which its result stands.
	challengeInterval = time.Second
	// challengeTimeout covers two batches of a gateway.
	challengeTimeout = 2*protocol.TimeTolerance + time.Second
)

// challenge is one request to all gateways for a time proof. The other fields are valid once done is closed.
type challenge struct {
	done    chan struct{}
	endTime time.Time
	err     error
}

// challenger shares one challenge among concurrent calls. It is safe for concurrent use.
type challenger struct {
	mutex  sync.Mutex
	latest *challenge
}

func (h *challenge) isDone() bool {
	select {
	case <-h.done:
		return true
	default:
		return false
	}
}

// isPending reports whether a challenge waits for its proof.
func (r *challenger) isPending() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.latest != nil && !r.latest.isDone()
}

// proveTime returns nil once the clock has recorded a recent time proof.
func (c *Client) proveTime(ctx context.Context) error {
	c.challenger.mutex.Lock()
	current := c.challenger.latest
	if current == nil || current.isDone() && time.Since(current.endTime) > challengeInterval {
		current = &challenge{done: make(chan struct{})}
		c.challenger.latest = current
		go func() {
			current.err = c.challengeGateways()
			current.endTime = time.Now()
			close(current.done)
		}()
	}
	c.challenger.mutex.Unlock()
	select {
	case <-current.done:
		return current.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// challengeGateways records the first valid proof. Each gateway is asked, because any may be the one that replays.
func (c *Client) challengeGateways() error {
	ctx, cancel := context.WithTimeout(c.ctx, challengeTimeout)
	defer cancel()
	var nonce Hash
	rand.Read(nonce[:])
	type reply struct {
		provenTime time.Time
		err        error
	}
	sent, replies := readInstant(), make(chan reply, len(c.gateways))
	for _, g := range c.gateways {
		go func() {
			provenTime, err := g.obtainTime(ctx, nonce)
			replies <- reply{provenTime, err}
		}()
	}
	var failures []error
	for range c.gateways {
		next := <-replies
		if next.err == nil {
			c.clock.recordProof(next.provenTime, sent, readInstant())
			return nil
		}
		failures = append(failures, next.err)
	}
	return errors.Join(failures...)
}

// obtainTime repeats a failed request on a new connection, because a URL may balance several gateways.
func (g *gateway) obtainTime(ctx context.Context, nonce Hash) (provenTime time.Time, err error) {
	for range maxFailedRounds {
		connection := g.getConnection()
		provenTime, err = connection.requestTime(ctx, nonce)
		if err == nil || ctx.Err() != nil {
			break
		}
		connection.reconnect()
	}
	return provenTime, err
}

func (g *connection) requestTime(ctx context.Context, nonce Hash) (time.Time, error) {
	response, err := g.service.ProveTime(ctx, connect.NewRequest(&remintv1.ProveTimeRequest{Challenge: nonce[:]}))
	if err != nil {
		return time.Time{}, err
	}
	var proof protocol.TimeProof
	err = wire.Decode(response.Msg.GetProof(), &proof)
	if err == nil {
		err = g.client.genesis.Signatures().VerifyTimeProof(nonce, &proof)
	}
	return time.UnixMilli(int64(min(proof.Request.TimeMs, math.MaxInt64))), err
}
