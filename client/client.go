package client

import (
	"cmp"
	"context"
	"crypto/x509"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/runtime/cache"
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
	// only signs and calls VerifyReceipt. Each request has the path prefix, the query and the credentials of its URL.
	Gateways []string
	// PreferredCount, if positive, restricts traffic to that many leading Gateways until they fail. Otherwise nearer
	// and less busy gateways get more of it.
	PreferredCount int
	// RootCAs verifies the certificates of https gateways. The default is the system's pool. Proxies are
	// taken from HTTPS_PROXY, HTTP_PROXY and NO_PROXY.
	RootCAs *x509.CertPool
	// RandomNonces gives each transaction the first nonce of a new Client, so that one process can simulate
	// many devices. It is off because consecutive nonces take less state (journal/players.md).
	RandomNonces bool
	// MaxStaleness bounds the age, by Client.Now, of the block behind a latest-height answer.
	MaxStaleness time.Duration
	// TrustLocalClock never asks for a time proof, and so saves its round trip before the first latest-height answer.
	// It is off because a fast clock then fails every latest-height call, and a slow one accepts replayed answers. Set it
	// only on a machine with a synchronized clock (journal/time-proofs.md).
	TrustLocalClock bool
	// SilenceTimeout is the time without any response after which a request moves to another gateway. It grows by
	// a gateway's latency. The default is 1.1 s. All submissions move after half of it if another gateway answers.
	SilenceTimeout time.Duration
	// HedgeDelay is how long a gateway may lack a seal that the Client has verified before its submissions and
	// streams move to another gateway. The default is 2 s. All submissions move after 2/7 of it if the gateway's seal
	// stands still meanwhile. Against censorship, at most 20 transactions per second that have no outcome after
	// twice this time are also sent to another gateway.
	HedgeDelay time.Duration
	// ConfirmationTimeout is how long a submission is retried after one gateway's permanent refusal
	// while all other gateways are unreachable or unready. The default is 10 s.
	ConfirmationTimeout time.Duration
	// OverloadTimeout is how long after its start a submission is retried while gateways refuse it as
	// overloaded. The default is 30 s, and a negative value returns the first confirmed refusal. The refusal
	// is also returned if the context's deadline leaves no time for another attempt. All this applies only to the
	// first submission of a transaction that this process signed with a new nonce. Any other is retried until
	// its context ends, because an earlier copy may be on its way to a seal.
	OverloadTimeout time.Duration
	// RulesVersion is a version that the network is known to have activated. The default is that of the
	// genesis file, or the result of GetRulesVersion once it has been called.
	RulesVersion RulesVersion
}

// validate rejects each value that a Client could not honour.
func (c *Config) validate() error {
	switch {
	case len(c.Gateways) > MaxGateways:
		return fmt.Errorf("%d gateways, expected at most %d", len(c.Gateways), MaxGateways)
	case c.PreferredCount < 0:
		return fmt.Errorf("PreferredCount=%d, expected at least 0", c.PreferredCount)
	case min(c.MaxStaleness, c.SilenceTimeout, c.HedgeDelay, c.ConfirmationTimeout) < 0:
		return fmt.Errorf("MaxStaleness=%s, SilenceTimeout=%s, HedgeDelay=%s and ConfirmationTimeout=%s, "+
			"expected no negative duration", c.MaxStaleness, c.SilenceTimeout, c.HedgeDelay, c.ConfirmationTimeout)
	}
	return nil
}

// Genesis is a validated genesis file.
type Genesis = protocol.Committee

// Client is a connection to one network. It is safe for concurrent use.
type Client struct {
	genesis                  *Genesis
	committee                atomic.Pointer[Committee]
	config                   Config
	ctx                      context.Context
	cancel                   context.CancelCauseFunc
	gateways                 []*gateway
	selector                 *gatewaySelector
	seals                    *cache.Generational[sealKey, func() error]
	forks                    forkDetector
	heights                  heightLog
	clock                    ledgerClock
	challenger               challenger
	nonces                   *nonceSource
	inventories              inventorySources
	pendingCount             atomic.Int64
	trialBudget, probeBudget *rate.Limiter
	surveyBudget             *rate.Limiter
	committeeRefresh         rate.Sometimes
	probeCount               atomic.Uint64
}

// New returns a Client for the network of the genesis file with content genesisFile. It connects
// on first use.
func New(genesisFile []byte, config Config) (*Client, error) {
	genesis, err := protocol.ParseGenesis(genesisFile)
	if err != nil {
		return nil, err
	}
	err = config.validate()
	if err != nil {
		return nil, err
	}
	config.MaxStaleness = cmp.Or(config.MaxStaleness, DefaultMaxStaleness)
	config.SilenceTimeout = cmp.Or(config.SilenceTimeout, 1100*time.Millisecond)
	config.HedgeDelay = cmp.Or(config.HedgeDelay, 2*time.Second)
	config.ConfirmationTimeout = cmp.Or(config.ConfirmationTimeout, 10*time.Second)
	config.OverloadTimeout = cmp.Or(config.OverloadTimeout, 30*time.Second)
	c := &Client{genesis: genesis, config: config, heights: heightLog{maxLag: config.HedgeDelay}, nonces: newNonceSource()}
	c.seals = cache.NewGenerational[sealKey, func() error](sealGenerationSize)
	c.forks.seals = cache.NewGenerational[uint64, *protocol.ProofSeal](sealGenerationSize)
	c.trialBudget = rate.NewLimiter(trialHedgesPerSecond, trialHedgeBurst)
	c.probeBudget = rate.NewLimiter(rate.Every(config.HedgeDelay/4), 1)
	c.surveyBudget = rate.NewLimiter(rate.Every(config.SilenceTimeout), 1)
	c.committeeRefresh.Interval = committeeRefreshInterval
	c.selector = newGatewaySelector()
	c.inventories.sources = cache.NewFIFO[inventoryKey, *gateway](maxInventorySources)
	c.clock.maxStaleness = config.MaxStaleness
	c.committee.Store(genesis)
	for index, address := range config.Gateways {
		g, err := newGateway(c, index, address)
		if err != nil {
			return nil, err
		}
		c.gateways = append(c.gateways, g)
	}
	c.ctx, c.cancel = context.WithCancelCause(context.Background())
	return c, nil
}

// Close ends all pending calls with ErrClosed and releases the connections.
func (c *Client) Close() { c.closeWithCause(ErrClosed) }

// closeWithCause ends all pending and later calls with the first cause that it gets.
func (c *Client) closeWithCause(cause error) {
	c.cancel(cause)
	for _, g := range c.gateways {
		g.getConnection().cancel(cause)
	}
}

// Genesis returns the network's genesis, which the caller must not modify.
func (c *Client) Genesis() *Genesis { return c.genesis }

// SealedHeight returns the highest height whose seal this Client has verified.
func (c *Client) SealedHeight() uint64 { return c.heights.highest.Load() }
