package load

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"net/http"
	"sync/atomic"

	"connectrpc.com/connect"

	remintv1 "github.com/remint/remint/api/remint/v1"
	"github.com/remint/remint/api/remint/v1/remintv1connect"
	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/runtime/gatewayurl"
)

const (
	// codeRequestFailed is the code of a player's transaction whose request ended without a valid answer.
	codeRequestFailed = "request_failed"
	// maxUpdateBytes bounds a response message with one receipt.
	maxUpdateBytes = 64 << 10
)

// Players sends each transaction as a new player would: on its own connection with a full TLS handshake, in
// one request that is never retried. The players share only ledger's genesis, clock and verified seals.
type Players struct {
	ledger   *client.Client
	gateways []*connect.Client[remintv1.SubmitRequest, remintv1.SubmitResponse]
	// The first copy of each transaction goes to the next of the first preferredCount gateways.
	preferredCount int
	sentCount      atomic.Uint64
	firstFailure   atomic.Pointer[error]
}

// NewPlayers returns players of the gateways in config, with which ledger was made. Like browsers, they use
// HTTP/2 over TLS unless isHTTP1 is set, and HTTP/1.1 otherwise.
func NewPlayers(ledger *client.Client, config client.Config, isHTTP1 bool) *Players {
	protocols := []string{"h2", "http/1.1"}
	if isHTTP1 {
		protocols = protocols[1:]
	}
	p := &Players{ledger: ledger, preferredCount: min(cmp.Or(config.PreferredCount, client.MaxGateways), len(config.Gateways))}
	httpClient := singleUseClient{&tls.Config{RootCAs: config.RootCAs, NextProtos: protocols, MinVersion: tls.VersionTLS12}}
	for _, address := range config.Gateways {
		url, _ := gatewayurl.Parse(address) // client.New has accepted it.
		p.gateways = append(p.gateways, connect.NewClient[remintv1.SubmitRequest, remintv1.SubmitResponse](
			gatewayClient{httpClient, url}, url.Base+remintv1connect.LedgerServiceSubmitProcedure,
			connect.WithReadMaxBytes(maxUpdateBytes), connect.WithAcceptCompression("gzip", nil, nil)))
	}
	return p
}

// gatewayClient sends each request with the secrets of url.
type gatewayClient struct {
	next connect.HTTPClient
	url  gatewayurl.URL
}

// Do implements connect.HTTPClient.
func (c gatewayClient) Do(request *http.Request) (*http.Response, error) {
	return c.next.Do(c.url.AddSecrets(request))
}

// GetFirstFailure returns the error of the first request that failed before its timeout, or nil.
func (p *Players) GetFirstFailure() error {
	if failure := p.firstFailure.Load(); failure != nil {
		return *failure
	}
	return nil
}

// copyResult is the result of one request.
type copyResult struct {
	status            client.Status
	code              string
	height, allocated uint64
}

// statusRanks orders the results of the copies of a transaction. A copy without an answer may have
// executed, so it overrules a skip or a refusal of another.
var statusRanks = map[client.Status]int{statusRefused: 1, client.StatusSkipped: 2, statusTimeout: 3, client.StatusFailed: 4, client.StatusOK: 4}

// submitRequest sets the result of the transaction r, as soon as a copy has executed or all have ended.
func (p *Players) submitRequest(ctx context.Context, r *request) {
	copyCount, firstIndex := max(r.copyCount, 1), int(p.sentCount.Add(1)%uint64(p.preferredCount))
	results := make(chan copyResult, copyCount)
	for offset := range copyCount {
		go func() { results <- p.submitCopy(ctx, (firstIndex+offset)%len(p.gateways), r.transaction) }()
	}
	for ; copyCount > 0 && !r.isSealed(); copyCount-- {
		if result := <-results; statusRanks[result.status] > statusRanks[r.status] {
			r.status, r.code, r.height, r.allocated = result.status, result.code, result.height, result.allocated
		}
	}
}

func (p *Players) submitCopy(ctx context.Context, gatewayIndex int, transaction *client.Transaction) copyResult {
	update, err := p.requestUpdate(ctx, gatewayIndex, transaction)
	refusal := update.GetRefusal()
	if refusal.GetCode() == client.RefusalOutcomeUnknown {
		return copyResult{status: statusTimeout, code: refusal.GetCode()}
	}
	if refusal != nil {
		return copyResult{status: statusRefused, code: refusal.GetCode()}
	}
	var receipt *client.Receipt
	if err == nil {
		receipt, err = p.ledger.VerifyReceipt(transaction.ID(), update.GetOutcome().GetReceipt())
	}
	switch {
	case err == nil && (receipt.Code == protocol.CodeCongested.String() || receipt.Code == protocol.CodeNonceUsed.String()):
		return copyResult{status: statusTimeout, code: receipt.Code}
	case err == nil:
		return copyResult{receipt.Status, receipt.Code, receipt.Height, receipt.Allocated}
	case connect.CodeOf(err) == connect.CodeResourceExhausted && connect.IsWireError(err):
		return copyResult{status: statusRefused, code: client.RefusalOverloaded}
	case ctx.Err() != nil || connect.CodeOf(err) == connect.CodeDeadlineExceeded:
		return copyResult{status: statusTimeout}
	}
	p.firstFailure.CompareAndSwap(nil, &err)
	return copyResult{status: statusTimeout, code: codeRequestFailed}
}

func (p *Players) requestUpdate(ctx context.Context, gatewayIndex int, transaction *client.Transaction) (*remintv1.TransactionUpdate, error) {
	stream, err := p.gateways[gatewayIndex].CallServerStream(ctx, connect.NewRequest(&remintv1.SubmitRequest{Transactions: [][]byte{transaction.Bytes()}}))
	if err != nil {
		return nil, err
	}
	defer stream.Close()
	var updates []*remintv1.TransactionUpdate
	for len(updates) <= 1 && stream.Receive() {
		updates = append(updates, stream.Msg().GetUpdates()...)
	}
	if len(updates) == 0 {
		return nil, cmp.Or(stream.Err(), errors.New("the stream ended without an update"))
	}
	return updates[0], nil
}
