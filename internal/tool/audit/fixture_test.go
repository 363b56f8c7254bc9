package audit

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"connectrpc.com/connect"

	remintv1 "github.com/remint/remint/api/remint/v1"
	"github.com/remint/remint/api/remint/v1/remintv1connect"
	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/assembly/genesisfile"
	"github.com/remint/remint/internal/ledger/execution"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/devkeys"
	"github.com/remint/remint/internal/testing/chaintest"
	"github.com/remint/remint/internal/testing/simulation"
	"github.com/remint/remint/internal/wire"
)

const (
	accountCount = 8
	// Each height with transactions has two chunks of two batches each.
	batchSize, heightTransactionCount = 3, 12
)

// ledger is a scripted chain with real signatures, and a gateway that serves it.
type ledger struct {
	remintv1connect.UnimplementedLedgerServiceHandler
	chain *chaintest.Chain
	trie  *state.Trie
	nonce uint64
	// transition, if not nil, is the encoded end of epoch 0.
	transition []byte
	// blocks and chunkData are indexed by height minus 1. A nil element of chunkData is not served.
	blocks    []*protocol.SealedBlock
	chunkData [][][]byte
	// beforeChunk, if not nil, may delay or fail each request for a chunk.
	beforeChunk func() error
}

func newLedger(t *testing.T) *ledger { return newLedgerAt(t, time.Now()) }

func newLedgerAt(t *testing.T, startTime time.Time) *ledger {
	l := &ledger{}
	var err error
	l.chain, err = chaintest.New(simulation.NewWorld(1, simulation.Options{StartTime: startTime}), func(genesis *protocol.Genesis) {
		genesis.Development, genesis.DevelopmentSeed, genesis.AccountCount = true, protocol.Hash{7}, accountCount
		genesis.Parameters.Work, genesis.Parameters.ChunkTransactions = 10, batchSize
		if l.trie, err = state.BuildTrie(genesisfile.MakeSource("", genesis)); err != nil {
			t.Fatal(err)
		}
		genesis.StateRoot = l.trie.Root()
	})
	if err != nil {
		t.Fatal(err)
	}
	return l
}

// signTransfer returns a transfer, of which every fourth exceeds the balance.
func (l *ledger) signTransfer() protocol.RawTransaction {
	committee := l.chain.Committee
	l.nonce++
	transaction := protocol.Transaction{
		ChainID: committee.ChainID, Account: l.nonce % accountCount, Nonce: l.nonce, ExpiryMs: committee.TimeMs + 60_000,
		Payload: market.Operation{Kind: market.Transfer, To: l.nonce * 3 % accountCount, Amount: l.nonce + l.nonce%4/3<<40}.Encode(),
	}
	return transaction.Sign(devkeys.DeriveAccountKey(committee.DevelopmentSeed, transaction.Account))
}

// sealTransfers seals a height of transfers. forge, if not nil, alters it before it is signed.
func (l *ledger) sealTransfers(forge func(*execution.Output)) {
	var batches []protocol.Batch
	for range heightTransactionCount / batchSize {
		batches = append(batches, protocol.NewBatch(0, 100, []protocol.RawTransaction{l.signTransfer(), l.signTransfer(), l.signTransfer()}))
	}
	l.sealBatches(batches, forge)
}

func (l *ledger) sealBatches(batches []protocol.Batch, forge func(*execution.Output)) {
	var headers []protocol.BatchHeader
	for _, batch := range batches {
		headers = append(headers, batch.Header)
	}
	parent, block := l.chain.GetSeal().Header, l.chain.FinalizeBlock(headers)
	output := execution.ExecuteBlock(market.Application{}, l.chain.Committee, l.trie, &parent, block, nil, batches)
	if forge != nil {
		forge(output)
	}
	l.chain.SealResult(protocol.NewResult(&parent, &block.Header, nil, output.Executed.Result.Chunks))
	l.blocks = append(l.blocks, &protocol.SealedBlock{Record: l.chain.GetRecord(block.Header.Height), Block: *block, Effects: output.Executed.Effects})
	l.chunkData = append(l.chunkData, output.ChunkData)
}

// openClient starts the gateway. The ledger must not change afterwards.
func (l *ledger) openClient(t *testing.T) *client.Client {
	_, handler := remintv1connect.NewLedgerServiceHandler(l)
	server := httptest.NewUnstartedServer(handler)
	server.Config.Protocols = &http.Protocols{}
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	t.Cleanup(server.Close)
	genesisFile, err := json.Marshal(&l.chain.Committee.Genesis)
	if err != nil {
		t.Fatal(err)
	}
	ledgerClient, err := client.New(genesisFile, client.Config{
		Gateways: []string{server.URL}, SilenceTimeout: 5 * time.Second, TrustLocalClock: true, MaxStaleness: time.Hour,
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(ledgerClient.Close)
	return ledgerClient
}

func (l *ledger) GetStatus(context.Context, *connect.Request[remintv1.GetStatusRequest]) (*connect.Response[remintv1.GetStatusResponse], error) {
	seal := l.chain.GetSeal()
	return connect.NewResponse(&remintv1.GetStatusResponse{
		GenesisHash: l.chain.Committee.GenesisHash[:], Ready: true, Seal: wire.Encode(&seal), SealedTransactions: l.nonce,
	}), nil
}

func (l *ledger) StreamBlocks(_ context.Context, request *connect.Request[remintv1.StreamBlocksRequest], stream *connect.ServerStream[remintv1.StreamBlocksResponse]) error {
	for _, block := range l.blocks[request.Msg.GetFromHeight()-1 : request.Msg.GetToHeight()] {
		if err := stream.Send(&remintv1.StreamBlocksResponse{Block: wire.Encode(block)}); err != nil {
			return err
		}
	}
	return nil
}

func (l *ledger) GetChunkData(_ context.Context, request *connect.Request[remintv1.GetChunkDataRequest]) (*connect.Response[remintv1.GetChunkDataResponse], error) {
	if l.beforeChunk != nil {
		if err := l.beforeChunk(); err != nil {
			return nil, err
		}
	}
	chunkData := l.chunkData[request.Msg.GetHeight()-1]
	if chunkData == nil {
		return nil, connect.NewError(connect.CodeNotFound, errors.New("the chunk is not recent"))
	}
	return connect.NewResponse(&remintv1.GetChunkDataResponse{Data: chunkData[request.Msg.GetChunkIndex()]}), nil
}

func (l *ledger) GetTransition(context.Context, *connect.Request[remintv1.GetTransitionRequest]) (*connect.Response[remintv1.GetTransitionResponse], error) {
	if l.transition != nil {
		return connect.NewResponse(&remintv1.GetTransitionResponse{Transition: l.transition}), nil
	}
	return nil, connect.NewError(connect.CodeNotFound, nil)
}
