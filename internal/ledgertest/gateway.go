package ledgertest

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	remintv1 "github.com/remint/remint/api/remint/v1"
	"github.com/remint/remint/api/remint/v1/remintv1connect"
	"github.com/remint/remint/internal/contract"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/state"
	"github.com/remint/remint/internal/wire"
)

const keepAliveInterval = 500 * time.Millisecond

// Faults are the misbehaviours of a gateway. The zero value is honest.
type Faults struct {
	// RefusalCode, if set, refuses every transaction.
	RefusalCode string
	// RefusedRequestCount, if positive, restricts RefusalCode to that many initial requests.
	RefusedRequestCount int64
	// RefusesLastCopy refuses the last of several transactions in a request before it answers the others.
	RefusesLastCopy bool
	// DropsAnswers orders transactions but never answers them.
	DropsAnswers bool
	// IgnoresTransactions neither orders nor answers transactions, and keeps their stream alive.
	IgnoresTransactions bool
	// HidesExecution answers a duplicate with its own skip and not with the first outcome.
	HidesExecution bool
	// AlterReceipt, AlterRead and AlterLatest forge answers.
	AlterReceipt func(*protocol.Receipt)
	AlterRead    func(*remintv1.ReadResponse)
	AlterLatest  func(*remintv1.ProveLatestResponse)
}

// StartGateway serves l on a loopback port until the caller closes the server. It proves a past
// value only if that value is still current.
func (l *Ledger) StartGateway(faults Faults) *httptest.Server {
	_, handler := remintv1connect.NewLedgerServiceHandler(&gateway{ledger: l, faults: faults})
	server := httptest.NewUnstartedServer(handler)
	server.Config.Protocols = &http.Protocols{}
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	return server
}

type gateway struct {
	remintv1connect.UnimplementedLedgerServiceHandler
	ledger *Ledger
	faults Faults

	submitCount atomic.Int64
}

func (g *gateway) Submit(ctx context.Context, request *connect.Request[remintv1.SubmitRequest], stream *connect.ServerStream[remintv1.SubmitResponse]) error {
	response := &remintv1.SubmitResponse{}
	for g.faults.IgnoresTransactions {
		if err := stream.Send(response); err != nil {
			return err
		}
		time.Sleep(keepAliveInterval)
	}
	var transactions []protocol.RawTransaction
	for index, raw := range request.Msg.Transactions {
		transactions = append(transactions, raw)
		refusal := &remintv1.TransactionUpdate_Refusal{Refusal: &remintv1.Refusal{Code: g.faults.RefusalCode}}
		response.Updates = append(response.Updates, &remintv1.TransactionUpdate{Index: uint32(index), Update: refusal})
	}
	if limit := g.faults.RefusedRequestCount; g.faults.RefusalCode != "" && (limit == 0 || g.submitCount.Add(1) <= limit) {
		return stream.Send(response)
	}
	if last := len(transactions) - 1; g.faults.RefusesLastCopy && last > 0 {
		response.Updates[last].GetRefusal().Code = "overloaded"
		if err := stream.Send(&remintv1.SubmitResponse{Updates: response.Updates[last:]}); err != nil {
			return err
		}
		transactions, response.Updates = transactions[:last], response.Updates[:last]
	}
	for index, receipt := range g.ledger.Seal(transactions...) {
		if first := g.ledger.findReceipt(transactions[index].ComputeID()); first != nil && !g.faults.HidesExecution {
			receipt = first
		}
		response.Updates[index].Update = &remintv1.TransactionUpdate_Outcome{Outcome: g.makeOutcome(receipt)}
	}
	if g.faults.DropsAnswers {
		<-ctx.Done()
		return ctx.Err()
	}
	return stream.Send(response)
}

func (g *gateway) makeOutcome(receipt []byte) *remintv1.SealedOutcome {
	if g.faults.AlterReceipt != nil {
		var decoded protocol.Receipt
		panicOnError(wire.Decode(receipt, &decoded))
		g.faults.AlterReceipt(&decoded)
		receipt = wire.Encode(&decoded)
	}
	return &remintv1.SealedOutcome{Receipt: receipt}
}

func (g *gateway) GetReceipt(_ context.Context, request *connect.Request[remintv1.GetReceiptRequest]) (*connect.Response[remintv1.GetReceiptResponse], error) {
	receipt := g.ledger.findReceipt(protocol.Hash(request.Msg.TransactionId))
	if receipt == nil {
		return nil, connect.NewError(connect.CodeNotFound, errors.New("the transaction has not executed"))
	}
	return connect.NewResponse(&remintv1.GetReceiptResponse{Outcome: g.makeOutcome(receipt)}), nil
}

func (g *gateway) Read(_ context.Context, request *connect.Request[remintv1.ReadRequest]) (*connect.Response[remintv1.ReadResponse], error) {
	l := g.ledger
	l.mutex.Lock()
	defer l.mutex.Unlock()
	response := &remintv1.ReadResponse{Height: l.seal.Header.Height}
	if request.Msg.GetHeight() > response.Height {
		return nil, connect.NewError(connect.CodeOutOfRange, errors.New("height is not sealed"))
	}
	for _, query := range request.Msg.Queries {
		answer := &remintv1.Answer{}
		for _, key := range listKeys(query) {
			answer.Proofs = append(answer.Proofs, wire.Encode(&protocol.ValueProof{Seal: l.seal, StateProof: l.trie.Prove([]state.Key{key})}))
		}
		response.Answers = append(response.Answers, answer)
	}
	if g.faults.AlterRead != nil {
		g.faults.AlterRead(response)
	}
	return connect.NewResponse(response), nil
}

func (g *gateway) ProveLatest(_ context.Context, request *connect.Request[remintv1.ProveLatestRequest]) (*connect.Response[remintv1.ProveLatestResponse], error) {
	l := g.ledger
	l.mutex.Lock()
	defer l.mutex.Unlock()
	var keys []state.Key
	for _, query := range request.Msg.Queries {
		keys = append(keys, listKeys(query)...)
	}
	slices.SortFunc(keys, state.CompareKeys)
	response := &remintv1.ProveLatestResponse{Seal: wire.Encode(&l.seal)}
	if l.seal.Header.Height >= request.Msg.MinHeight {
		response.StateProof = l.trie.Prove(slices.Compact(keys))
	}
	if g.faults.AlterLatest != nil {
		g.faults.AlterLatest(response)
	}
	return connect.NewResponse(response), nil
}

func listKeys(query *remintv1.Query) []state.Key {
	switch target := query.GetTarget().(type) {
	case *remintv1.Query_Item:
		return []state.Key{contract.MakeItemKey(target.Item.Drop, target.Item.Serial)}
	case *remintv1.Query_Drop:
		return []state.Key{contract.MakeDropKey(target.Drop), contract.MakeMintedKey(target.Drop)}
	case *remintv1.Query_Nonce:
		return []state.Key{contract.MakeNonceKey(target.Nonce.Account, target.Nonce.Nonce)}
	}
	return []state.Key{contract.MakeAccountKey(query.GetAccount())}
}

func (g *gateway) GetStatus(context.Context, *connect.Request[remintv1.GetStatusRequest]) (*connect.Response[remintv1.GetStatusResponse], error) {
	l := g.ledger
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return connect.NewResponse(&remintv1.GetStatusResponse{GenesisHash: l.chain.Committee.GenesisHash[:], Ready: true, Seal: wire.Encode(&l.seal)}), nil
}

// GetTransition reports that the ledger is in epoch 0.
func (*gateway) GetTransition(context.Context, *connect.Request[remintv1.GetTransitionRequest]) (*connect.Response[remintv1.GetTransitionResponse], error) {
	return nil, connect.NewError(connect.CodeNotFound, nil)
}
