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
	"github.com/remint/remint/internal/crypto/merkle"
	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/wire"
)

const keepAliveInterval = 500 * time.Millisecond

// Faults are the misbehaviours of a gateway. The zero value is honest.
type Faults struct {
	// RefusalCode, if set, refuses every transaction.
	RefusalCode string
	// RefusedRequestCount, if positive, restricts RefusalCode to that many initial requests.
	RefusedRequestCount int64
	// OrdersRefused seals the transactions that RefusalCode refuses.
	OrdersRefused bool
	// RefusesLastCopy refuses the last of several transactions in a request before it answers the others.
	RefusesLastCopy bool
	// DropsAnswers orders transactions but never answers them.
	DropsAnswers bool
	// IgnoresTransactions neither orders nor answers transactions, and keeps their stream alive.
	IgnoresTransactions bool
	// SkipsEvents omits the events of a stream, reports a cursor after them, and ends the stream.
	SkipsEvents bool
	// OmitsProgress makes an event stream report no progress, like that of an earlier release.
	OmitsProgress bool
	// MaxStreamHeights, if positive, ends an event stream after that many heights without an event.
	MaxStreamHeights uint64
	// MaxHistoryRows, if positive, divides a history without a proof of completeness into pages.
	MaxHistoryRows int
	// FollowsItemCursor makes an inventory begin at its cursor.
	FollowsItemCursor bool
	// OmitsFirstItem omits a row from the first page of an inventory, and rejects the later pages.
	OmitsFirstItem bool
	// HidesExecution answers a duplicate with its own skip and not with the first outcome, and denies having a receipt.
	HidesExecution bool
	// GetStaleHeight, if set, returns the gateway's sealed height, which must precede the ledger's first
	// transaction. It implies IgnoresTransactions, unless RefusalCode is set.
	GetStaleHeight func() uint64
	// OnSubmit, if set, receives the number of transactions of each request.
	OnSubmit func(transactionCount int)
	// AlterReceipt, AlterRead and AlterLatest forge answers.
	AlterReceipt func(*protocol.Receipt)
	AlterRead    func(*remintv1.ReadResponse)
	AlterLatest  func(*remintv1.ProveLatestResponse)
}

// StartGateway serves l on a loopback port until the caller closes the server. It proves a past
// value only if that value is still current.
func (l *Ledger) StartGateway(faults Faults) *httptest.Server {
	server := NewServer(l.NewHandler(faults))
	server.Start()
	return server
}

// NewServer returns an unstarted server with the protocols of a gateway without TLS.
func NewServer(handler http.Handler) *httptest.Server {
	server := httptest.NewUnstartedServer(handler)
	server.Config.Protocols = &http.Protocols{}
	server.Config.Protocols.SetHTTP1(true)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	return server
}

// NewHandler returns the handler of StartGateway.
func (l *Ledger) NewHandler(faults Faults) http.Handler {
	g, mux := &gateway{ledger: l, faults: faults}, http.NewServeMux()
	mux.Handle(remintv1connect.NewLedgerServiceHandler(g))
	mux.Handle(remintv1connect.NewStorefrontServiceHandler(g))
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		g.getProgress().WriteHeader(writer.Header())
		mux.ServeHTTP(writer, request)
	})
}

type gateway struct {
	remintv1connect.UnimplementedLedgerServiceHandler
	remintv1connect.UnimplementedStorefrontServiceHandler
	ledger *Ledger
	faults Faults

	submitCount atomic.Int64
}

// getState returns the gateway's latest seal and state. It requires the ledger's mutex.
func (g *gateway) getState() (protocol.Seal, *state.Trie) {
	if g.faults.GetStaleHeight == nil {
		return g.ledger.seal, g.ledger.trie
	}
	return g.ledger.blocks[g.faults.GetStaleHeight()-1].Record.GetSeal(), g.ledger.getGenesisState()
}

func (g *gateway) getProgress() *remintv1.Progress {
	g.ledger.mutex.Lock()
	defer g.ledger.mutex.Unlock()
	seal, _ := g.getState()
	return &remintv1.Progress{Height: seal.Header.Height, TimeMs: seal.Header.TimeMs}
}

func (g *gateway) Submit(ctx context.Context, request *connect.Request[remintv1.SubmitRequest], stream *connect.ServerStream[remintv1.SubmitResponse]) error {
	if g.faults.OnSubmit != nil {
		g.faults.OnSubmit(len(request.Msg.Transactions))
	}
	response := &remintv1.SubmitResponse{Progress: g.getProgress()}
	for g.faults.IgnoresTransactions || (g.faults.GetStaleHeight != nil && g.faults.RefusalCode == "") {
		if err := stream.Send(&remintv1.SubmitResponse{Progress: g.getProgress()}); err != nil {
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
		if g.faults.OrdersRefused {
			g.ledger.Seal(transactions...)
		}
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
	if receipt == nil || g.faults.GetStaleHeight != nil || g.faults.HidesExecution {
		return nil, connect.NewError(connect.CodeNotFound, errors.New("the transaction has not executed"))
	}
	return connect.NewResponse(&remintv1.GetReceiptResponse{Outcome: g.makeOutcome(receipt)}), nil
}

func (g *gateway) Read(_ context.Context, request *connect.Request[remintv1.ReadRequest]) (*connect.Response[remintv1.ReadResponse], error) {
	l := g.ledger
	l.mutex.Lock()
	defer l.mutex.Unlock()
	seal, trie := g.getState()
	response := &remintv1.ReadResponse{Height: seal.Header.Height}
	if request.Msg.GetHeight() > response.Height {
		return nil, connect.NewError(connect.CodeOutOfRange, errors.New("height is not sealed"))
	}
	for _, query := range request.Msg.Queries {
		answer := &remintv1.Answer{}
		for _, key := range listKeys(query) {
			answer.Proofs = append(answer.Proofs, proveKey(seal, trie, key))
			answer.ReferenceProofs = append(answer.ReferenceProofs, proveReferences(seal, trie, key)...)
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
	seal, trie := g.getState()
	var keys []state.Key
	for _, query := range request.Msg.Queries {
		for _, key := range listKeys(query) {
			keys = appendReferences(append(keys, key), trie, key)
		}
	}
	slices.SortFunc(keys, state.CompareKeys)
	response := &remintv1.ProveLatestResponse{Seal: wire.Encode(&seal)}
	if seal.Header.Height >= request.Msg.MinHeight {
		response.StateProof = trie.Prove(slices.Compact(keys))
	}
	if g.faults.AlterLatest != nil {
		g.faults.AlterLatest(response)
	}
	return connect.NewResponse(response), nil
}

func proveKey(seal protocol.Seal, trie *state.Trie, key state.Key) []byte {
	return wire.Encode(&protocol.ValueProof{Seal: seal, StateProof: trie.Prove([]state.Key{key})})
}

func appendReferences(keys []state.Key, trie *state.Trie, key state.Key) []state.Key {
	return market.AppendReferences(keys, key, trie.Get(key).Value, func(key state.Key) []byte { return trie.Get(key).Value })
}

func proveReferences(seal protocol.Seal, trie *state.Trie, key state.Key) (proofs [][]byte) {
	for _, reference := range appendReferences(nil, trie, key) {
		proofs = append(proofs, proveKey(seal, trie, reference))
	}
	return proofs
}

func listKeys(query *remintv1.Query) []state.Key {
	switch target := query.GetTarget().(type) {
	case *remintv1.Query_Keys:
		return []state.Key{contract.MakeAccountKey(target.Keys), contract.MakeKeyringKey(target.Keys)}
	case *remintv1.Query_KeyLink:
		key, _ := protocol.ParseAccountKey(target.KeyLink)
		return []state.Key{market.MakeKeyLinkKey(key)}
	case *remintv1.Query_KeyHolder:
		key, _ := protocol.ParseAccountKey(target.KeyHolder.Key)
		return []state.Key{market.MakeKeyHolderKey(key, target.KeyHolder.Index)}
	case *remintv1.Query_KeyStatus:
		key, _ := protocol.ParseAccountKey(target.KeyStatus.Key)
		return market.ListKeyStatusKeys(key, target.KeyStatus.GenesisBucket)
	case *remintv1.Query_Migration:
		return market.ListMigrationKeys()
	case *remintv1.Query_Item:
		return []state.Key{market.MakeItemKey(target.Item.Drop, target.Item.Serial)}
	case *remintv1.Query_Drop:
		return []state.Key{market.MakeDropKey(target.Drop), market.MakeMintedKey(target.Drop)}
	case *remintv1.Query_Auction:
		return []state.Key{market.MakeAuctionKey(target.Auction.Drop, target.Auction.Serial), market.MakeItemKey(target.Auction.Drop, target.Auction.Serial)}
	case *remintv1.Query_Raffle:
		return market.ListRaffleKeys(target.Raffle)
	case *remintv1.Query_Nonce:
		return contract.AppendNonceKeys(nil, target.Nonce.Account, target.Nonce.Nonce)
	}
	return []state.Key{contract.MakeAccountKey(query.GetAccount())}
}

func (g *gateway) GetStatus(context.Context, *connect.Request[remintv1.GetStatusRequest]) (*connect.Response[remintv1.GetStatusResponse], error) {
	l := g.ledger
	l.mutex.Lock()
	defer l.mutex.Unlock()
	seal, _ := g.getState()
	return connect.NewResponse(&remintv1.GetStatusResponse{GenesisHash: l.chain.Committee.GenesisHash[:], Ready: true, Seal: wire.Encode(&seal)}), nil
}

// ProveTime answers with the ledger's clock. A stale gateway has lost the consensus nodes, and replays a proof.
func (g *gateway) ProveTime(
	_ context.Context, request *connect.Request[remintv1.ProveTimeRequest],
) (*connect.Response[remintv1.ProveTimeResponse], error) {
	l, challenge := g.ledger, request.Msg.Challenge
	l.mutex.Lock()
	defer l.mutex.Unlock()
	timeMs := uint64(time.Now().Add(l.clockOffset).UnixMilli())
	if g.faults.GetStaleHeight != nil {
		seal, _ := g.getState()
		challenge, timeMs = make([]byte, len(challenge)), seal.Header.TimeMs
	}
	tree := merkle.NewTree([]protocol.Hash{{1}, {2}, merkle.HashLeaf(challenge)})
	proof := protocol.TimeProof{Request: protocol.TimeRequest{Root: tree.Root(), TimeMs: timeMs}, Path: tree.Prove(2)}
	proof.Signature = l.chain.SignByThreshold(l.chain.Committee.Statements().EncodeTime(proof.Request))
	return connect.NewResponse(&remintv1.ProveTimeResponse{Proof: wire.Encode(&proof)}), nil
}

// GetTransition reports that the ledger is in epoch 0.
func (*gateway) GetTransition(context.Context, *connect.Request[remintv1.GetTransitionRequest]) (*connect.Response[remintv1.GetTransitionResponse], error) {
	return nil, connect.NewError(connect.CodeNotFound, nil)
}

func (g *gateway) StreamBlocks(_ context.Context, request *connect.Request[remintv1.StreamBlocksRequest], stream *connect.ServerStream[remintv1.StreamBlocksResponse]) error {
	if request.Msg.GetToHeight() > g.getProgress().Height {
		return connect.NewError(connect.CodeOutOfRange, errors.New("to_height is not sealed"))
	}
	g.ledger.mutex.Lock()
	blocks := g.ledger.blocks[request.Msg.FromHeight-1 : request.Msg.GetToHeight()]
	g.ledger.mutex.Unlock()
	for _, block := range blocks {
		if err := stream.Send(&remintv1.StreamBlocksResponse{Block: wire.Encode(block)}); err != nil {
			return err
		}
	}
	return nil
}
