// Package scenario serves the table of faulty gateways and wrong clocks in scenarios.json, against which
// the tests of the Go client and of the TypeScript SDK run every call.
//
// Each ledger has executed one marker transaction, in which account 1 gives item 1 of drop 0 to account 2.
// A stale gateway lacks it, and a right answer reflects it.
package scenario

import (
	"context"
	_ "embed"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"path"
	"sync/atomic"
	"time"

	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/testing/ledgertest"
)

const (
	// The first oldHeightCount heights are about staleAge old.
	staleAge       = 2 * time.Minute
	oldHeightCount = 40
	sealInterval   = 200 * time.Millisecond
)

//go:embed scenarios.json
var table []byte

var allCalls = []string{
	"submit", "read", "read_past", "receipt", "transaction", "list_items", "list_listings", "list_drops", "list_transactions",
	"status", "blocks", "events",
}

// Scenario is one row of the table.
type Scenario struct {
	Name string `json:"name"`
	// Gateways holds the behaviour of each gateway, in the client's order of preference.
	Gateways []string `json:"gateways"`
	// SilentCount is the number of silent gateways that precede Gateways.
	SilentCount int `json:"silent_count"`
	// SilenceTimeoutMs defaults to a time that no test reaches.
	SilenceTimeoutMs int64 `json:"silence_timeout_ms"`
	// IsFrozenLedger stops the sealing of empty blocks, because a gateway serves an inventory only at its latest height.
	IsFrozenLedger bool `json:"is_frozen_ledger"`
	// HasBusyHeight adds a block in which account 5 uses the idempotency key "order-1" before many other transactions.
	HasBusyHeight bool `json:"has_busy_height"`
	// Balancer, if set, puts the gateways behind one URL that rotates by "request" or by "connection". With "stream",
	// only event streams rotate, and the first gateway gets all other requests.
	Balancer string `json:"balancer"`
	// ClockErrorMs is how far the client's clock is ahead of the ledger's.
	ClockErrorMs     int64 `json:"clock_error_ms"`
	TrustsLocalClock bool  `json:"trusts_local_clock"`
	// MaxStalenessMs defaults to the client's default.
	MaxStalenessMs int64 `json:"max_staleness_ms"`
	// HoldsReceipt makes the client verify the marker's receipt before the call.
	HoldsReceipt bool `json:"holds_receipt"`
	// HasLaterRules adds the block of ledgertest.Ledger.SealLaterRules after the marker.
	HasLaterRules bool `json:"has_later_rules"`
	// Calls defaults to allCalls. The tests also know "unknown_receipt", "future_read", "inventory", "retry" and "read_burst".
	// Each has its own client and servers.
	Calls []string `json:"calls"`
	// ExpectsNoAnswer is set if each call must neither answer nor report that the marker does not exist.
	ExpectsNoAnswer bool `json:"expects_no_answer"`
}

// LoadTable returns all scenarios.
func LoadTable() (scenarios []Scenario, err error) {
	err = json.Unmarshal(table, &scenarios)
	return scenarios, err
}

// Network is a running Scenario.
type Network struct {
	Genesis string `json:"genesis"`
	// URLs holds the client's gateways for each call.
	URLs          map[string][]string `json:"urls"`
	MarkerID      client.Hash         `json:"marker_id"`
	MarkerHeight  uint64              `json:"marker_height"`
	MarkerReceipt []byte              `json:"marker_receipt"`
	// LaterSkipReceipt has an unknown skip code. It is nil without HasLaterRules.
	LaterSkipReceipt []byte `json:"later_skip_receipt"`
}

// StartNetwork serves s on loopback ports until ctx ends.
func (s *Scenario) StartNetwork(ctx context.Context) (*Network, error) {
	offset := -time.Duration(s.ClockErrorMs) * time.Millisecond
	ledger := ledgertest.NewWithClockOffset(offset - staleAge)
	for index := 1; index < oldHeightCount; index++ {
		ledger.SetClockOffset(offset - staleAge + time.Duration(index)*sealInterval)
		ledger.Seal()
	}
	ledger.SetClockOffset(offset)
	ledger.Seal()
	marker, err := signMarker(ledger, time.Now().Add(offset+time.Minute))
	if err != nil {
		return nil, err
	}
	network := &Network{
		Genesis: string(ledger.GenesisFile), URLs: map[string][]string{},
		MarkerID: marker.ID(), MarkerHeight: oldHeightCount + 2, MarkerReceipt: ledger.Seal(marker.Bytes())[0],
	}
	if s.HasLaterRules {
		network.LaterSkipReceipt = ledger.SealLaterRules()[3]
	}
	if s.HasBusyHeight {
		if err := sealBusyHeight(ctx, ledger); err != nil {
			return nil, err
		}
	}
	go func() {
		for ; ctx.Err() == nil && !s.IsFrozenLedger; time.Sleep(sealInterval) {
			ledger.Seal()
		}
	}()
	calls := s.Calls
	if calls == nil {
		calls = allCalls
	}
	for _, call := range calls {
		if network.URLs[call], err = s.startServers(ctx, ledger); err != nil {
			return nil, err
		}
	}
	return network, nil
}

func signMarker(ledger *ledgertest.Ledger, expiry time.Time) (*client.Transaction, error) {
	signer, err := client.New(ledger.GenesisFile, client.Config{})
	if err != nil {
		return nil, err
	}
	defer signer.Close()
	key, err := signer.DeriveDevelopmentKey(1)
	if err != nil {
		return nil, err
	}
	return signer.SignWithNonce(1, key, client.TransferItem(0, 1, 2), 0, expiry)
}

func sealBusyHeight(ctx context.Context, ledger *ledgertest.Ledger) error {
	const account, transactionCount = 5, 40
	signer, err := client.New(ledger.GenesisFile, client.Config{})
	if err != nil {
		return err
	}
	defer signer.Close()
	key, err := signer.DeriveDevelopmentKey(account)
	if err != nil {
		return err
	}
	transactions := make([]protocol.RawTransaction, transactionCount)
	for index := range transactions {
		options := client.SignOptions{IdempotencyKey: new(fmt.Sprintf("order-%d", index+1))}
		transaction, err := signer.SignWithOptions(ctx, account, key, client.Transfer(6, 1), options)
		if err != nil {
			return err
		}
		transactions[index] = transaction.Bytes()
	}
	ledger.Seal(transactions...)
	return nil
}

func (s *Scenario) startServers(ctx context.Context, ledger *ledgertest.Ledger) (urls []string, err error) {
	var handlers []http.Handler
	for _, behavior := range s.Gateways {
		faults, isKnown := makeBehaviors()[behavior]
		if !isKnown {
			return nil, fmt.Errorf("scenario %q has the unknown gateway behaviour %q", s.Name, behavior)
		}
		handlers = append(handlers, applyLinkFault(behavior, ledger.NewHandler(faults)))
	}
	startServer := func(server *httptest.Server) {
		server.Start()
		urls = append(urls, server.URL)
		context.AfterFunc(ctx, func() { _ = server.Config.Close() })
	}
	if s.SilentCount > 0 {
		startServer(ledgertest.NewServer(applyLinkFault("silent", nil)))
		for index := 1; index < s.SilentCount; index++ {
			urls = append(urls, fmt.Sprintf("%s/%d", urls[0], index))
		}
	}
	if s.Balancer != "" {
		startServer(newBalancer(handlers, s.Balancer))
		return urls, nil
	}
	for _, handler := range handlers {
		startServer(ledgertest.NewServer(handler))
	}
	return urls, nil
}

// makeBehaviors returns the faults of each behaviour. Every stale gateway claims to be ready.
func makeBehaviors() map[string]ledgertest.Faults {
	startTime := time.Now()
	getRecentHeight := func() uint64 { return oldHeightCount + 1 }
	return map[string]ledgertest.Faults{
		"honest":              {FollowsItemCursor: true},
		"silent":              {},
		"frozen":              {},
		"stalling":            {},
		"slow_link":           {},
		"interrupted_history": {MaxHistoryRows: 2},
		"short_streams":       {MaxStreamHeights: 10},
		"omitting_item":       {OmitsFirstItem: true},
		"censoring":           {IgnoresTransactions: true, SkipsEvents: true},
		"just_cut_off":        {GetStaleHeight: getRecentHeight},
		"cut_off_no_report":   {GetStaleHeight: getRecentHeight, OmitsProgress: true},
		"cut_off_overloaded":  {GetStaleHeight: getRecentHeight, RefusalCode: client.RefusalOverloaded},
		"cut_off_unfunded":    {GetStaleHeight: getRecentHeight, RefusalCode: "cannot_pay_fee"},
		"cut_off":             {GetStaleHeight: func() uint64 { return 1 }},
		"lagging":             {GetStaleHeight: func() uint64 { return min(1+uint64(time.Since(startTime)/sealInterval), oldHeightCount) }},
	}
}

// newBalancer returns an unstarted server that gives each request, connection or stream to the next of handlers. See Scenario.Balancer.
func newBalancer(handlers []http.Handler, rotation string) *httptest.Server {
	type handlerKey struct{}
	var turnCount atomic.Uint64
	takeHandler := func() http.Handler { return handlers[(turnCount.Add(1)-1)%uint64(len(handlers))] }
	server := ledgertest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		handler, isAssigned := request.Context().Value(handlerKey{}).(http.Handler)
		if rotation == "stream" && path.Base(request.URL.Path) != "StreamEvents" {
			handler = handlers[0]
		} else if !isAssigned {
			handler = takeHandler()
		}
		handler.ServeHTTP(writer, request)
	}))
	if rotation == "connection" {
		server.Config.ConnContext = func(ctx context.Context, _ net.Conn) context.Context {
			return context.WithValue(ctx, handlerKey{}, takeHandler())
		}
	}
	return server
}
