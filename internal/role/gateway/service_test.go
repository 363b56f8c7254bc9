package gateway_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	remintv1 "github.com/remint/remint/api/remint/v1"
	"github.com/remint/remint/api/remint/v1/remintv1connect"
	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/devkeys"
	"github.com/remint/remint/internal/role/gateway"
	"github.com/remint/remint/internal/wire"
)

// serveAPI runs the simulator in another goroutine until the test ends, and returns a client of g.
// The caller must not use the simulator afterwards.
func (n *network) serveAPI(g *testGateway) (context.Context, remintv1connect.LedgerServiceClient) {
	ctx, server := n.startServer(g)
	return ctx, remintv1connect.NewLedgerServiceClient(server.Client(), server.URL)
}

// startServer is serveAPI for a caller that makes its own clients.
func (n *network) startServer(g *testGateway) (context.Context, *httptest.Server) {
	server := httptest.NewUnstartedServer(g.Handler())
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetHTTP1(true)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	stop, stopped := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(stopped)
		ticker := time.NewTicker(time.Millisecond)
		defer ticker.Stop()
		for {
			select {
			case callback := <-g.posted:
				callback()
			case <-ticker.C:
				n.world.RunFor(2 * time.Millisecond)
			case <-stop:
				return
			}
		}
	}()
	n.Cleanup(func() {
		server.Close()
		close(stop)
		<-stopped
	})
	ctx, cancel := context.WithTimeout(n.Context(), time.Minute)
	n.Cleanup(cancel)
	return ctx, server
}

// collectStream returns all messages of a stream and its final error.
func collectStream[T any](stream *connect.ServerStreamForClient[T], err error) (messages []*T, _ error) {
	if err != nil {
		return nil, err
	}
	for stream.Receive() {
		messages = append(messages, stream.Msg())
	}
	return messages, stream.Err()
}

func getError[T any](_ T, err error) error { return err }

func TestServiceFollowsATransaction(t *testing.T) {
	n := newNetwork(t, keyedAccountCount)
	g, transaction := n.addGateway(gateway.Start), n.signTransfer(1, 3, 9)
	ctx, api := n.serveAPI(g)

	responses, err := collectStream(api.Submit(ctx, connect.NewRequest(&remintv1.SubmitRequest{Transactions: [][]byte{{1}, transaction}})))
	require.NoError(t, err)
	var updates [2]*remintv1.TransactionUpdate
	for _, response := range responses {
		for _, update := range response.Updates {
			updates[update.Index] = update
		}
	}
	outcome := updates[1].GetOutcome()
	if _, err := n.verifyReceipt(outcome.GetReceipt()); err != nil || outcome.Status != "ok" || updates[0].GetRefusal().GetCode() != "malformed" {
		t.Fatalf("updates %v, expected a refusal and a receipt; error: %v", updates, err)
	}

	id := transaction.ComputeID()
	found, err := api.GetReceipt(ctx, connect.NewRequest(&remintv1.GetReceiptRequest{TransactionId: id[:]}))
	if require.NoError(t, err); !bytes.Equal(found.Msg.Outcome.Receipt, outcome.Receipt) {
		t.Errorf("GetReceipt returned %v, expected %v", found.Msg.Outcome, outcome)
	}

	status, err := api.GetStatus(ctx, connect.NewRequest(&remintv1.GetStatusRequest{}))
	if require.NoError(t, err); !status.Msg.Ready || status.Msg.SealedHeight < outcome.Height || status.Msg.SealedTransactions != 1 {
		t.Errorf("status %v, expected one transaction sealed by height %d", status.Msg, outcome.Height)
	}

	read, err := api.Read(ctx, connect.NewRequest(&remintv1.ReadRequest{Queries: []*remintv1.Query{
		{Target: &remintv1.Query_Drop{Drop: 0}},
		{Target: &remintv1.Query_Account{Account: 1}},
		{Target: &remintv1.Query_Item{Item: &remintv1.ItemID{Serial: 2}}},
		{Target: &remintv1.Query_Nonce{Nonce: &remintv1.NonceID{Account: 1, Nonce: 3}}},
		{Target: &remintv1.Query_Drop{Drop: 1}},
	}}))
	require.NoError(t, err)
	answers := read.Msg.Answers
	require.NoError(t, getError(n.verifyValue(answers[1].Proofs[0], contract.MakeAccountKey(1), read.Msg.Height)))
	if answers[0].GetDrop().GetMinted() != keyedAccountCount || answers[1].GetAccount().GetBalance() != devkeys.AccountBalance-10 ||
		answers[2].GetItem().GetOwner() != 2 || !answers[3].GetNonceUsed() || answers[4].Value != nil {
		t.Errorf("answers %v do not match the state", answers)
	}

	latestRequest := &remintv1.ProveLatestRequest{MinHeight: outcome.Height}
	for _, account := range []uint64{2, 1, 1 << 40, 1} {
		latestRequest.Queries = append(latestRequest.Queries, &remintv1.Query{Target: &remintv1.Query_Account{Account: account}})
	}
	latest, err := api.ProveLatest(ctx, connect.NewRequest(latestRequest))
	require.NoError(t, err)
	var seal protocol.Seal
	require.NoError(t, errors.Join(wire.Decode(latest.Msg.Seal, &seal), n.committee.Signatures().VerifySeal(&seal)))
	partial, err := state.OpenProof(seal.Header.StateRoot, latest.Msg.StateProof)
	require.NoError(t, err)
	for account, expected := range map[uint64]uint64{1: devkeys.AccountBalance - 10, 1 << 40: 0} {
		if leaf, err := partial.Get(contract.MakeAccountKey(account)); err != nil || contract.GetCounter(leaf.Value) != expected {
			t.Errorf("account %d is proven as %x, %v, expected balance %d", account, leaf.Value, err, expected)
		}
	}
	latestRequest.MinHeight = 1 << 40
	latest, err = api.ProveLatest(ctx, connect.NewRequest(latestRequest))
	if require.NoError(t, err); wire.Decode(latest.Msg.Seal, &seal) != nil || len(latest.Msg.StateProof) > 0 {
		t.Errorf("response %v below min_height, expected only a seal", latest.Msg)
	}

	// The stream starts in the archive and then follows new seals.
	stream, err := api.StreamBlocks(ctx, connect.NewRequest(&remintv1.StreamBlocksRequest{FromHeight: outcome.Height}))
	require.NoError(t, err)
	blocks := make([]protocol.SealedBlock, read.Msg.Height-outcome.Height+3)
	for index := range blocks {
		if !stream.Receive() {
			t.Fatalf("the stream ended after %d blocks: %v", index, stream.Err())
		}
		require.NoError(t, wire.Decode(stream.Msg().Block, &blocks[index]))
		if height, expected := blocks[index].Block.Header.Height, outcome.Height+uint64(index); height != expected {
			t.Fatalf("streamed height %d, expected %d", height, expected)
		}
	}

	chunk, err := api.GetChunkData(ctx, connect.NewRequest(&remintv1.GetChunkDataRequest{Height: outcome.Height}))
	if require.NoError(t, err); protocol.HashChunkData(chunk.Msg.Data) != blocks[0].Record.Approved.Result.Chunks[0].DataHash {
		t.Error("the chunk data does not match the sealed DataHash")
	}
}

func TestServiceRejectsInvalidRequests(t *testing.T) {
	n := newNetwork(t, keyedAccountCount)
	g := n.addGateway(gateway.Start)
	n.submitAndWait(g, n.signTransfer(1, 0, 1))
	ctx, api := n.serveAPI(g)
	submit := func(transactions [][]byte) error {
		return getError(collectStream(api.Submit(ctx, connect.NewRequest(&remintv1.SubmitRequest{Transactions: transactions}))))
	}
	read := func(request *remintv1.ReadRequest) error { return getError(api.Read(ctx, connect.NewRequest(request))) }
	getReceipt := func(idLength int) error {
		return getError(api.GetReceipt(ctx, connect.NewRequest(&remintv1.GetReceiptRequest{TransactionId: make([]byte, idLength)})))
	}
	streamBlocks := func(fromHeight, toHeight uint64) error {
		return getError(collectStream(api.StreamBlocks(ctx, connect.NewRequest(&remintv1.StreamBlocksRequest{FromHeight: fromHeight, ToHeight: &toHeight}))))
	}
	getChunk := func(height uint64, chunkIndex uint32) error {
		return getError(api.GetChunkData(ctx, connect.NewRequest(&remintv1.GetChunkDataRequest{Height: height, ChunkIndex: chunkIndex})))
	}
	submitWithAge := func(retryAge string) error {
		request := connect.NewRequest(&remintv1.SubmitRequest{Transactions: [][]byte{{1}}})
		request.Header().Set(remintv1.RetryAgeHeader, retryAge)
		return getError(collectStream(api.Submit(ctx, request)))
	}
	require.NoError(t, submitWithAge("1500"))
	const unsealedHeight = 1 << 40
	for _, test := range []struct {
		name     string
		err      error
		expected connect.Code
	}{
		{"too many transactions", submit(make([][]byte, 1025)), connect.CodeInvalidArgument},
		{"too many bytes", submit([][]byte{make([]byte, 2<<20)}), connect.CodeResourceExhausted},
		{"retry age with a unit", submitWithAge("2s"), connect.CodeInvalidArgument},
		{"retry age of 2^40", submitWithAge("1099511627776"), connect.CodeInvalidArgument},
		{"query without a target", read(&remintv1.ReadRequest{Queries: []*remintv1.Query{{}}}), connect.CodeInvalidArgument},
		{"read above the seal", read(&remintv1.ReadRequest{Height: new(uint64(unsealedHeight))}), connect.CodeOutOfRange},
		{"short transaction ID", getReceipt(31), connect.CodeInvalidArgument},
		{"unknown transaction ID", getReceipt(32), connect.CodeNotFound},
		{"stream from height 0", streamBlocks(0, 1), connect.CodeInvalidArgument},
		{"stream above the seal", streamBlocks(1, unsealedHeight), connect.CodeOutOfRange},
		{"chunk at height 0", getChunk(0, 0), connect.CodeNotFound},
		{"chunk index out of range", getChunk(1, 1<<31), connect.CodeNotFound},
		{"chunk above the seal", getChunk(unsealedHeight, 0), connect.CodeOutOfRange},
	} {
		if connect.CodeOf(test.err) != test.expected {
			t.Errorf("%s: error %v, expected code %s", test.name, test.err, test.expected)
		}
	}
}

func TestMisspelledJSONFieldIsRejected(t *testing.T) {
	n := newNetwork(t, keyedAccountCount)
	_, server := n.startServer(n.addGateway(gateway.Start))
	for _, method := range []string{"LedgerService/GetStatus", "StorefrontService/ListItems", "ExplorerService/GetPipeline"} {
		response, err := server.Client().Post(server.URL+"/remint.v1."+method, "application/json", strings.NewReader(`{"acount": 3}`))
		require.NoError(t, err)
		body, err := io.ReadAll(response.Body)
		require.NoError(t, errors.Join(err, response.Body.Close()))
		if response.StatusCode != http.StatusBadRequest || !strings.Contains(string(body), "acount") {
			t.Errorf("%s: status %d and body %s, expected 400 with the field's name", method, response.StatusCode, body)
		}
	}
}

func TestRequestWithTooManyFieldsIsNotDecoded(t *testing.T) {
	n := newNetwork(t, keyedAccountCount)
	ctx, server := n.startServer(n.addGateway(gateway.Start))
	request := &remintv1.ReadRequest{Queries: slices.Repeat([]*remintv1.Query{{}}, 100_000)}
	for name, option := range map[string]connect.ClientOption{"binary": connect.WithClientOptions(), "JSON": connect.WithProtoJSON()} {
		_, err := remintv1connect.NewLedgerServiceClient(server.Client(), server.URL, option).Read(ctx, connect.NewRequest(request))
		if connect.CodeOf(err) != connect.CodeInvalidArgument || !strings.Contains(err.Error(), "100000 fields exceed") {
			t.Errorf("%s: error %v, expected invalid_argument with the number of fields", name, err)
		}
	}
}
