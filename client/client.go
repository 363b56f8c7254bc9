// Package client signs and submits Remint transactions and reads the ledger.
//
// A Client trusts only the genesis file. It verifies every receipt, value and block against a seal,
// and treats errors, silence and forged answers of a gateway alike: it asks another gateway.
// Concurrent submissions and reads are coalesced into requests, so one Client serves a whole
// process. Calls retry until their context ends, so give each context a deadline.
//
//	ledger, err := client.New(genesis, client.Config{Gateways: urls})
//	transaction, err := ledger.Sign(account, key, client.BuyDrop(7, 10))
//	receipt, err := ledger.Submit(ctx, transaction)
//
// An error of Submit leaves the outcome open, except for ErrExpired. Submitting the same
// Transaction again is always safe, whereas signing the operation again may execute it twice.
package client

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/remint/remint/internal/cache"
	"github.com/remint/remint/internal/protocol"
)

const (
	// MaxGateways bounds Config.Gateways.
	MaxGateways = 64
	// MaxPendingCalls bounds the unanswered submissions and reads of a Client.
	MaxPendingCalls = 1 << 21
	// DefaultMaxStaleness is the default of Config.MaxStaleness.
	DefaultMaxStaleness = 30 * time.Second
)

// Config configures a Client. Its durations default to values that suit a wide-area network.
type Config struct {
	// Gateways holds base URLs, such as http://127.0.0.1:9000. It may be empty for a Client that
	// only signs and calls VerifyReceipt.
	Gateways []string
	// PreferredCount, if positive, restricts traffic to that many leading Gateways until they fail.
	PreferredCount int
	// MaxStaleness bounds the age, by the local clock, of the block behind a latest-height read.
	MaxStaleness time.Duration
	// SilenceTimeout is the time without any response after which a request moves to another
	// gateway. It grows for a gateway that proves to be slow. The default is 1.1 s. Half of it
	// suffices when submissions are frequent and all of them go unanswered.
	SilenceTimeout time.Duration
	// HedgeDelay is the least time without an outcome after which a transaction is also sent to
	// another gateway. It grows when all gateways are slow. The default is 2 s. Without evidence
	// against a gateway, at most 20 transactions per second are hedged.
	HedgeDelay time.Duration
	// ConfirmationTimeout is how long a submission is retried after one gateway's permanent refusal
	// while all other gateways are unreachable or unready. The default is 10 s.
	ConfirmationTimeout time.Duration
}

// Genesis is a validated genesis file.
type Genesis = protocol.Committee

// Client is a connection to one network. It is safe for concurrent use.
type Client struct {
	genesis      *Genesis
	committee    atomic.Pointer[Committee]
	config       Config
	ctx          context.Context
	cancel       context.CancelFunc
	transport    *http.Transport
	gateways     []*gateway
	seals        sealCache
	nonces       *nonceSource
	pendingCount atomic.Int64
	trialBudget  *rate.Limiter
	// executedStartTime is the latest startTime of the submissions that have executed.
	executedStartTime latestTime
}

// New returns a Client for the network of the genesis file with content genesisFile. It connects
// on first use.
func New(genesisFile []byte, config Config) (*Client, error) {
	genesis, err := protocol.ParseGenesis(genesisFile)
	if err != nil {
		return nil, err
	}
	if len(config.Gateways) > MaxGateways {
		return nil, fmt.Errorf("%d gateways, expected at most %d", len(config.Gateways), MaxGateways)
	}
	config.MaxStaleness = cmp.Or(config.MaxStaleness, DefaultMaxStaleness)
	config.SilenceTimeout = cmp.Or(config.SilenceTimeout, 1100*time.Millisecond)
	config.HedgeDelay = cmp.Or(config.HedgeDelay, 2*time.Second)
	config.ConfirmationTimeout = cmp.Or(config.ConfirmationTimeout, 10*time.Second)
	c := &Client{genesis: genesis, config: config, transport: newTransport(), nonces: newNonceSource()}
	c.seals.verifiers = cache.NewGenerational[sealKey, func() error](sealGenerationSize)
	c.trialBudget = rate.NewLimiter(trialHedgesPerSecond, trialHedgeBurst)
	c.committee.Store(genesis)
	for index, address := range config.Gateways {
		g, err := newGateway(c, index, address)
		if err != nil {
			return nil, err
		}
		c.gateways = append(c.gateways, g)
	}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	return c, nil
}

// newTransport returns an HTTP/2 transport. It opens further connections when a gateway's stream
// limit is reached, and its pings discard the connections to a host that lost power.
func newTransport() *http.Transport {
	var protocols http.Protocols
	protocols.SetHTTP2(true)
	protocols.SetUnencryptedHTTP2(true)
	return &http.Transport{
		Protocols:           &protocols,
		DialContext:         (&net.Dialer{Timeout: 5 * time.Second}).DialContext,
		TLSHandshakeTimeout: 10 * time.Second,
		IdleConnTimeout:     time.Minute,
		DisableCompression:  true,
		HTTP2:               &http.HTTP2Config{SendPingTimeout: 2 * time.Second, PingTimeout: 8 * time.Second, MaxReadFrameSize: 1 << 20},
	}
}

// Close ends all pending calls with ErrClosed and releases the connections.
func (c *Client) Close() {
	c.cancel()
	c.transport.CloseIdleConnections()
}

// Genesis returns the network's genesis, which the caller must not modify.
func (c *Client) Genesis() *Genesis { return c.genesis }

// SealedHeight returns the highest height whose seal this Client has verified.
func (c *Client) SealedHeight() uint64 { return c.seals.maxHeight.Load() }
