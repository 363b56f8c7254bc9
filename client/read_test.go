package client_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	remintv1 "github.com/remint/remint/api/remint/v1"
	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/testing/ledgertest"
	"github.com/remint/remint/internal/wire"
)

func TestReadReturnsProvenValues(t *testing.T) {
	ledger := ledgertest.New()
	c := openClient(t, ledger, startGateway(t, ledger, ledgertest.Faults{}))
	purchase := signOperation(t, c, 2, client.BuyDrop(7, 10))
	ledger.Seal(signOperation(t, c, 1, client.CreateDrop(7, client.DropTerms{Supply: 9, Price: 10, Limit: 2, RoyaltyBps: 500})).Bytes(),
		purchase.Bytes(), signOperation(t, c, 2, client.ListItem(7, 0, 0)).Bytes())
	for query, expected := range map[client.Query]string{
		client.QueryAccount(2):                       `{"balance":999988}`,
		client.QueryAccount(3).AtHeight(0):           `{"balance":1000000}`,
		client.QueryAccount(ledgertest.AccountCount): `null`,
		client.QueryItem(0, 5):                       `{"owner":5,"price":null}`,
		client.QueryItem(7, 0):                       `{"owner":2,"price":0}`,
		client.QueryItem(7, 1):                       `null`,
		client.QueryDrop(7):                          `{"creator":1,"minted":1,"supply":9,"price":10,"limit":2,"royalty_bps":500}`,
		client.QueryDrop(8).AtHeight(1):              `null`,
	} {
		answer, err := c.Read(makeContext(t), query)
		if actual, _ := json.Marshal(answer.Value()); err != nil || string(actual) != expected {
			t.Errorf("Read(%+v) = %s, %v, expected %s", query, actual, err, expected)
		}
	}
	for nonce, expected := range map[uint64]bool{purchase.Nonce(): true, purchase.Nonce() + 2: false, 0: false} {
		if answer, err := c.Read(makeContext(t), client.QueryNonce(2, nonce)); err != nil || answer.IsNonceUsed != expected {
			t.Errorf("nonce %d: IsNonceUsed = %t, %v, expected %t", nonce, answer.IsNonceUsed, err, expected)
		}
	}
	if _, err := c.Read(makeContext(t), client.QueryAccount(2).AtHeight(3)); !errors.Is(err, client.ErrNotFound) {
		t.Errorf("Read at an unsealed height = %v, expected ErrNotFound", err)
	}
	// The test gateway offers the current value, which was written after height 1.
	if _, err := c.Read(makeContext(t), client.QueryAccount(2).AtHeight(1)); !errors.Is(err, client.ErrInvalidProof) {
		t.Errorf("Read of a later value = %v, expected ErrInvalidProof", err)
	}
}

func TestReadRejectsForgeries(t *testing.T) {
	alterValue := func(alter func(*protocol.ValueProof)) ledgertest.Faults {
		return ledgertest.Faults{AlterRead: func(response *remintv1.ReadResponse) {
			var proof protocol.ValueProof
			if err := wire.Decode(response.Answers[0].Proofs[0], &proof); err != nil {
				t.Error(err)
			}
			alter(&proof)
			response.Answers[0].Proofs[0] = wire.Encode(&proof)
		}}
	}
	alterLatest := func(alter func(seal *protocol.Seal, stateProof []byte) []byte) ledgertest.Faults {
		return ledgertest.Faults{AlterLatest: func(response *remintv1.ProveLatestResponse) {
			var seal protocol.Seal
			if err := wire.Decode(response.Seal, &seal); err != nil {
				t.Error(err)
			}
			response.StateProof = alter(&seal, response.StateProof)
			response.Seal = wire.Encode(&seal)
		}}
	}
	raiseBalance := func(proof []byte) []byte {
		return bytes.Replace(proof, []byte{0x0f, 0x42, 0x40}, []byte{0x0f, 0x42, 0x41}, 1)
	}
	ledger := ledgertest.New()
	honest := startGateway(t, ledger, ledgertest.Faults{})
	for name, faults := range map[string]ledgertest.Faults{
		"past without answer":  {AlterRead: func(r *remintv1.ReadResponse) { r.Answers = nil }},
		"past without proof":   {AlterRead: func(r *remintv1.ReadResponse) { r.Answers[0].Proofs = nil }},
		"past seal time":       alterValue(func(p *protocol.ValueProof) { p.Seal.Header.TimeMs++ }),
		"past balance":         alterValue(func(p *protocol.ValueProof) { p.StateProof = raiseBalance(p.StateProof) }),
		"latest without seal":  {AlterLatest: func(r *remintv1.ProveLatestResponse) { r.Seal = nil }},
		"latest without proof": alterLatest(func(*protocol.Seal, []byte) []byte { return nil }),
		"latest height":        alterLatest(func(s *protocol.Seal, proof []byte) []byte { s.Header.Height++; return proof }),
		"latest seal time":     alterLatest(func(s *protocol.Seal, proof []byte) []byte { s.Header.TimeMs++; return proof }),
		"latest balance":       alterLatest(func(_ *protocol.Seal, proof []byte) []byte { return raiseBalance(proof) }),
		// This proof is valid, but reveals only the root.
		"latest omits the key": alterLatest(func(s *protocol.Seal, _ []byte) []byte { return append([]byte{1, 0}, s.Header.StateRoot[:]...) }),
	} {
		t.Run(name, func(t *testing.T) {
			lying, query := startGateway(t, ledger, faults), client.QueryAccount(1)
			if faults.AlterRead != nil {
				query = query.AtHeight(1)
			}
			if _, err := openClient(t, ledger, lying).Read(makeContext(t), query); !errors.Is(err, client.ErrInvalidProof) {
				t.Errorf("Read = %v, expected ErrInvalidProof", err)
			}
			answer, err := openClient(t, ledger, lying, honest).Read(makeContext(t), query)
			if err != nil || answer.Account.Balance != 1_000_000 || answer.Trace.FailureCount != 1 || !answer.Trace.IsFallback {
				t.Errorf("Read = %+v, %v, expected balance 1000000 from the second gateway", answer, err)
			}
		})
	}
}

func TestConcurrentReadsGetTheirOwnAnswers(t *testing.T) {
	ledger := ledgertest.New()
	c := openClient(t, ledger, startGateway(t, ledger, ledgertest.Faults{}))
	var group sync.WaitGroup
	for index := range uint64(64) {
		// Each item is read twice, and in descending order.
		serial := (63 - index) / 2
		group.Add(1)
		c.ReadAsync(makeContext(t), client.QueryItem(0, serial), func(answer client.Answer, err error) {
			defer group.Done()
			if err != nil || answer.Item == nil || answer.Item.Owner != serial || answer.Trace.FailureCount != 0 || answer.Trace.IsFallback {
				t.Errorf("item %d = %+v, %v, expected owner %d from the first attempt", serial, answer, err, serial)
			}
		})
	}
	group.Wait()
}

func TestReadReflectsEarlierReceipt(t *testing.T) {
	current, lagging := ledgertest.New(), ledgertest.New()
	c := openClient(t, current, startGateway(t, lagging, ledgertest.Faults{}), startGateway(t, current, ledgertest.Faults{}))
	transaction := signOperation(t, c, 1, client.Transfer(2, 10))
	if _, err := c.VerifyReceipt(transaction.ID(), current.Seal(transaction.Bytes())[0]); err != nil {
		t.Fatal(err)
	}
	checkBalance(t, c, 2, 1_000_010)
}

func TestReadRejectsOldSeal(t *testing.T) {
	t.Parallel()
	ledger := ledgertest.New()
	ledger.SetClockOffset(-2 * client.DefaultMaxStaleness)
	ledger.Seal()
	ledger.SetClockOffset(0)
	ctx, cancel := context.WithCancel(makeContext(t))
	defer cancel()
	var readCount atomic.Int64
	cancelOnRetry := func(*remintv1.ProveLatestResponse) {
		if readCount.Add(1) == 3 {
			cancel()
		}
	}
	c := openClient(t, ledger, startGateway(t, ledger, ledgertest.Faults{AlterLatest: cancelOnRetry}))
	if _, err := c.Read(ctx, client.QueryAccount(1)); !errors.Is(err, client.ErrStale) {
		t.Errorf("Read = %v, expected ErrStale", err)
	}
	if status, err := c.GetStatus(makeContext(t)); err != nil || status.IsReady || status.SealedHeight != 2 {
		t.Errorf("GetStatus = %+v, %v, expected height 2 and not ready", status, err)
	}
	if _, err := c.Read(makeContext(t), client.QueryAccount(1).AtHeight(2)); err != nil {
		t.Errorf("Read at a fixed height = %v, expected an answer", err)
	}
}

func TestStaleGatewayDoesNotPostponeNotFound(t *testing.T) {
	ledger := ledgertest.NewWithClockOffset(-time.Hour)
	ledger.SetClockOffset(0)
	ledger.Seal()
	stale := startGateway(t, ledger, ledgertest.Faults{GetStaleHeight: func() uint64 { return 1 }})
	c := openClient(t, ledger, stale, startGateway(t, ledger, ledgertest.Faults{}))
	_, readErr := c.Read(makeContext(t), client.QueryAccount(1).AtHeight(99))
	if _, err := c.GetReceipt(makeContext(t), client.Hash{1}); !errors.Is(err, client.ErrNotFound) || !errors.Is(readErr, client.ErrNotFound) {
		t.Errorf("Read = %v and GetReceipt = %v, expected ErrNotFound", readErr, err)
	}
}

func TestReadsShareOneTimeProof(t *testing.T) {
	ledger := ledgertest.New()
	handler := ledger.NewHandler(ledgertest.Faults{})
	var proofCount atomic.Int64
	server := ledgertest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if !strings.HasSuffix(request.URL.Path, "/ProveLatest") {
			proofCount.Add(1)
		}
		handler.ServeHTTP(writer, request)
	}))
	server.Start()
	defer server.Close()
	c := openClient(t, ledger, server.URL)
	for range 10 {
		checkBalance(t, c, 2, 1_000_000)
	}
	if proofCount.Load() != 1 {
		t.Errorf("%d requests other than ProveLatest, expected one ProveTime", proofCount.Load())
	}
}
