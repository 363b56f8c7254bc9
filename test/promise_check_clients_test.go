//go:build linux && byzantine && promises

package test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/remint/remint/client"
)

const currentSDKPath = "../sdk/dist/index.js"

// probe is a Go client that follows each of its receipts with every kind of lookup, and follows the event
// stream from the genesis. It writes a history for `remint check`.
type probe struct {
	scenario     *scenario
	gateways     []string
	genesis      []byte
	ledger       *client.Client
	random       *rand.Rand
	history      *os.File
	startTime    time.Time
	transfers    []signedTransfer
	isStopping   atomic.Bool
	rounds       sync.WaitGroup
	eventIDsLock sync.Mutex
	eventIDs     []string
	collection   *collectionProbe
}

// signedTransfer pays 1 from account to account 0.
type signedTransfer struct {
	*client.Transaction
	account uint64
}

// newProbe returns a probe that runs no rounds yet.
func (s *scenario) newProbe(gateways ...string) *probe {
	p := &probe{scenario: s, gateways: gateways, genesis: readFile(s.T, s.getPath("genesis.json")), random: rand.New(rand.NewPCG(s.random.Uint64(), 0)), startTime: time.Now()}
	p.collection = &collectionProbe{probe: p, random: rand.New(rand.NewPCG(p.random.Uint64(), 0))}
	var err error
	p.ledger, err = client.New(p.genesis, client.Config{Gateways: gateways, RootCAs: p.scenario.rootCAs})
	require.NoError(s.T, err)
	p.history, err = os.Create(s.getPath(fmt.Sprintf("probe-%d.jsonl", len(s.probes))))
	require.NoError(s.T, err)
	s.probes = append(s.probes, p)
	var stream sync.WaitGroup
	stream.Go(func() {
		p.reportError(p.ledger.StreamEvents(s.Context(), "0", client.EventFilter{}, func(event client.Event) error {
			p.eventIDsLock.Lock()
			defer p.eventIDsLock.Unlock()
			p.eventIDs = append(p.eventIDs, formatID(event.Transaction))
			return nil
		}))
	})
	s.Cleanup(func() {
		p.stopRounds()
		stream.Wait()
		p.ledger.Close()
		_ = p.history.Close()
	})
	return p
}

// startProbes starts one probe behind a load balancer and, unless a gateway may omit events, one with every URL.
func (s *scenario) startProbes() {
	urlLists := [][]string{{s.startBalancer(honestClientHost)}}
	if s.behaviors["gateway-0"] == "" {
		urlLists = append(urlLists, s.Gateways)
	}
	for _, urls := range urlLists {
		s.startProbe(urls...)
	}
}

func (s *scenario) startProbe(gateways ...string) {
	p := s.newProbe(gateways...)
	for _, runRound := range []func() error{p.runRound, p.collection.runRound, newOrderProbe(p).runRound} {
		p.rounds.Go(func() {
			for !p.isStopping.Load() && s.Context().Err() == nil {
				p.reportError(runRound())
				time.Sleep(pollInterval)
			}
		})
	}
}

func formatID(transaction *client.Transaction) string {
	id := transaction.ID()
	return fmt.Sprintf("%x", id[:])
}

func (p *probe) reportError(err error) {
	if err != nil && p.scenario.Context().Err() == nil {
		p.scenario.Errorf("%s the probe of %v: %v", time.Now().Format("15:04:05.000"), p.gateways, err)
	}
}

func (p *probe) stopRounds() {
	p.isStopping.Store(true)
	p.rounds.Wait()
}

func (p *probe) getElapsedMs() float64 { return float64(time.Since(p.startTime).Microseconds()) / 1000 }

func (p *probe) writeRecord(line traceLine) error {
	line["completed_ms"] = p.getElapsedMs()
	return json.NewEncoder(p.history).Encode(line)
}

func signTransfer(ledger *client.Client, account uint64, lifetime time.Duration) (signedTransfer, error) {
	key, err := ledger.DeriveDevelopmentKey(account)
	if err != nil {
		return signedTransfer{}, err
	}
	transaction, err := ledger.SignWithExpiry(account, key, client.Transfer(0, 1), time.Now().Add(lifetime))
	return signedTransfer{transaction, account}, err
}

// submitUntilAdmitted retries temporary refusals.
func submitUntilAdmitted(ctx context.Context, ledger *client.Client, transaction *client.Transaction) (*client.Receipt, error) {
	receipt, err := ledger.Submit(ctx, transaction)
	for refusal := new(client.RefusalError); errors.As(err, &refusal) && refusal.IsTemporary(); {
		time.Sleep(max(refusal.RetryDelay, pollInterval))
		receipt, err = ledger.Submit(ctx, transaction)
	}
	return receipt, err
}

// submitTransfer records the outcome of transfer.
func (p *probe) submitTransfer(ctx context.Context, ledger *client.Client, transfer signedTransfer) (*client.Receipt, error) {
	receipt, err := submitUntilAdmitted(ctx, ledger, transfer.Transaction)
	if err != nil {
		return nil, fmt.Errorf("submit %s: %w", formatID(transfer.Transaction), err)
	}
	if receipt.Status != client.StatusOK {
		return nil, fmt.Errorf("%s has code=%s at height=%d, expected status=ok", formatID(transfer.Transaction), receipt.Code, receipt.Height)
	}
	return receipt, p.writeRecord(traceLine{
		"op": "transfer", "account": transfer.account, "to": 0, "amount": 1,
		"id": formatID(transfer.Transaction), "nonce": transfer.Nonce(), "status": "ok", "height": receipt.Height,
	})
}

// resubmitTransfer uses a new client, which knows no seal. `remint check` compares the outcome with the first.
func (p *probe) resubmitTransfer(ctx context.Context, transfer signedTransfer, gateways ...string) error {
	ledger, err := client.New(p.genesis, client.Config{Gateways: gateways, RootCAs: p.scenario.rootCAs})
	if err != nil {
		return err
	}
	defer ledger.Close()
	if _, err = p.submitTransfer(ctx, ledger, transfer); err != nil {
		return fmt.Errorf("resubmission: %w", err)
	}
	return nil
}

func (p *probe) runRound() error {
	ctx, cancel := context.WithTimeout(p.scenario.Context(), waitTimeout)
	defer cancel()
	transfer, err := signTransfer(p.ledger, accountCount/2+p.random.Uint64N(accountCount/2), client.DefaultLifetime)
	if err != nil {
		return err
	}
	receipt, err := p.submitTransfer(ctx, p.ledger, transfer)
	if err != nil {
		return err
	}
	p.transfers = append(p.transfers, transfer)
	err = p.runAtomicRound(ctx, transfer.account)
	if err != nil {
		return err
	}
	tradedAccount := p.random.Uint64N(tradedCount)
	calls := []func() error{
		func() error {
			return p.readAccount(ctx, transfer.account, client.QueryAccount(transfer.account), p.getElapsedMs())
		},
		func() error {
			return p.readAccount(ctx, tradedAccount, client.QueryAccount(tradedAccount).AtHeight(p.random.Uint64N(receipt.Height+1)), 0)
		},
		func() error { return p.lookUpReceipt(ctx, receipt) },
		func() error { return p.findInAccountHistory(ctx, transfer.account, receipt) },
		func() error { return p.listItems(ctx, tradedAccount) },
		func() error {
			return p.resubmitTransfer(ctx, p.transfers[p.random.IntN(len(p.transfers))], p.gateways...)
		},
	}
	for _, index := range p.random.Perm(len(calls)) {
		callErr := calls[index]()
		for isConnectionFailure(callErr) && ctx.Err() == nil {
			callErr = calls[index]()
		}
		err = errors.Join(err, callErr)
	}
	return err
}

// isConnectionFailure reports whether a call ended because no gateway answered at all.
func isConnectionFailure(err error) bool {
	return errors.Is(err, client.ErrUnavailable) && !hasGatewayAnswer(err)
}

func hasGatewayAnswer(err error) bool {
	if joined, isJoined := err.(interface{ Unwrap() []error }); isJoined {
		return slices.ContainsFunc(joined.Unwrap(), hasGatewayAnswer)
	}
	return err != nil && (connect.IsWireError(err) || errors.Is(err, client.ErrInvalidProof) || hasGatewayAnswer(errors.Unwrap(err)))
}

// readAccount records an answer that must reflect the receipts from before atMs.
func (p *probe) readAccount(ctx context.Context, account uint64, query client.Query, atMs float64) error {
	answer, err := p.ledger.Read(ctx, query)
	if err != nil {
		return fmt.Errorf("read %+v: %w", query, err)
	}
	return p.writeRecord(traceLine{"op": "get_account", "account": account, "at_ms": atMs, "height": answer.Height, "value": answer.Value()})
}

func (p *probe) lookUpReceipt(ctx context.Context, expected *client.Receipt) error {
	if actual, err := p.ledger.GetReceipt(ctx, expected.TransactionID); err != nil || actual.Height != expected.Height {
		return fmt.Errorf("GetReceipt returned %+v with error=%w, expected height=%d", actual, err, expected.Height)
	}
	return nil
}

func (p *probe) findInAccountHistory(ctx context.Context, account uint64, receipt *client.Receipt) error {
	for request := (client.PageRequest{Limit: 4}); ; {
		page, err := p.ledger.ListTransactions(ctx, account, request)
		if slices.ContainsFunc(page.Rows, func(event client.Event) bool { return event.Transaction.ID() == receipt.TransactionID }) {
			return nil
		}
		if request.Cursor = page.NextCursor; err != nil || request.Cursor == "" {
			return fmt.Errorf("ListTransactions of account=%d lacks the receipt of height=%d: indexed_height=%d, error=%w", account, receipt.Height, page.IndexedHeight, err)
		}
	}
}

func (p *probe) listItems(ctx context.Context, account uint64) error {
	atMs := p.getElapsedMs()
	page, err := p.ledger.ListItems(ctx, account, client.PageRequest{Limit: 4})
	if err != nil {
		return fmt.Errorf("ListItems of account=%d: %w", account, err)
	}
	for _, row := range page.Rows {
		err = errors.Join(err, p.writeRecord(traceLine{"op": "get_item", "drop": row.Drop, "serial": row.Serial, "at_ms": atMs, "height": row.Height, "value": row.Item}))
	}
	return err
}

// requireEvents requires that the event stream had no gap, repeat or other order.
func (p *probe) requireEvents(expectedIDs []string) {
	var actualIDs []string
	p.scenario.waitUntil(fmt.Sprintf("the event stream of %v has the last transaction", p.gateways), func() bool {
		p.eventIDsLock.Lock()
		defer p.eventIDsLock.Unlock()
		actualIDs = p.eventIDs[:slices.Index(p.eventIDs, expectedIDs[len(expectedIDs)-1])+1]
		return len(actualIDs) > 0
	})
	if !slices.Equal(actualIDs, expectedIDs) {
		p.scenario.Errorf("the %d events of %v differ from the %d executed transactions", len(actualIDs), p.gateways, len(expectedIDs))
	}
}

// startSDKClient runs the SDK at sdkPath with a clock that is wrong by clockOffset.
func (s *scenario) startSDKClient(sdkPath string, clockOffset time.Duration, gateways ...string) {
	l := &load{network: s.network, historyPath: s.getPath(fmt.Sprintf("sdk-%d.jsonl", len(s.sdkClients)))}
	command := exec.Command("node", append([]string{"promise_check_sdk.mjs", sdkPath, s.getPath("genesis.json"), l.historyPath, strconv.FormatInt(clockOffset.Milliseconds(), 10)}, gateways...)...)
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	var err error
	l.input, err = command.StdinPipe()
	require.NoError(s.T, err)
	l.process = startProcess(s.T, command, l.historyPath+".log")
	s.sdkClients = append(s.sdkClients, l)
}
