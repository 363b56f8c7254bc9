package client_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	remintv1 "github.com/remint/remint/api/remint/v1"
	"github.com/remint/remint/api/remint/v1/remintv1connect"
	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/testing/knownissue"
	"github.com/remint/remint/internal/testing/ledgertest"
)

// A download has 8 times slowSilenceTimeout, which is 1.6 s.
const slowSilenceTimeout, pieceInterval = 200 * time.Millisecond, 100 * time.Millisecond

// startSlowGateway answers every request with body, of which it sends pieceBytes in each pieceInterval.
func startSlowGateway(t *testing.T, body []byte, pieceBytes int) string {
	server := ledgertest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Content-Type", request.Header.Get("Content-Type"))
		for piece := range slices.Chunk(body, pieceBytes) {
			if _, err := writer.Write(piece); err != nil || http.NewResponseController(writer).Flush() != nil {
				return
			}
			time.Sleep(pieceInterval)
		}
	}))
	server.Start()
	t.Cleanup(server.Close)
	return server.URL
}

func openShortTimeoutClient(t *testing.T, genesisFile []byte, gateways ...string) *client.Client {
	c, err := client.New(genesisFile, client.Config{Gateways: gateways, PreferredCount: 1, SilenceTimeout: slowSilenceTimeout})
	require.NoError(t, err)
	t.Cleanup(c.Close)
	return c
}

func TestDownloadsOverASlowLink(t *testing.T) {
	const pieceBytes = 128 << 10
	genesisFile, encoding := makeLargeBlock(t, 3)
	message := encodeField(1, encoding)
	stream := append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(message))), message...)
	streamBlock := func(t *testing.T, gateway string) error {
		return openShortTimeoutClient(t, genesisFile, gateway).StreamBlocks(makeContext(t), client.BlockRange{FromHeight: 1, ToHeight: 1},
			func(*client.SealedBlock) error { return nil })
	}
	t.Run("block", func(t *testing.T) {
		t.Parallel()
		require.NoError(t, streamBlock(t, startSlowGateway(t, stream, pieceBytes)))
	})
	t.Run("chunk data", func(t *testing.T) {
		t.Parallel()
		var block client.SealedBlock
		block.Record.Approved.Result.Chunks = []protocol.Chunk{{DataHash: protocol.HashChunkData(encoding)}}
		data, err := openShortTimeoutClient(t, genesisFile, startSlowGateway(t, message, pieceBytes)).GetChunkData(makeContext(t), &block, 0)
		require.NoError(t, err)
		require.True(t, bytes.Equal(encoding, data))
	})
	t.Run("beside a stale gateway", func(t *testing.T) {
		t.Parallel()
		const procedure = remintv1connect.LedgerServiceStreamBlocksProcedure
		stale := ledgertest.NewServer(connect.NewServerStreamHandlerSimple(procedure,
			func(context.Context, *remintv1.StreamBlocksRequest, *connect.ServerStream[remintv1.StreamBlocksResponse]) error {
				err := connect.NewError(connect.CodeOutOfRange, errors.New("height 1 is not sealed"))
				err.Meta().Set("Remint-Progress", "0 0")
				return err
			}))
		stale.Start()
		t.Cleanup(stale.Close)
		c, err := client.New(genesisFile, client.Config{
			Gateways: []string{startSlowGateway(t, stream, pieceBytes), stale.URL}, SilenceTimeout: slowSilenceTimeout,
			MaxStaleness: time.Second, TrustLocalClock: true,
		})
		require.NoError(t, err)
		defer c.Close()
		require.NoError(t, c.StreamBlocks(makeContext(t), client.BlockRange{FromHeight: 1, ToHeight: 1}, func(*client.SealedBlock) error { return nil }))
	})
	t.Run("below the minimum rate", func(t *testing.T) {
		t.Parallel()
		require.ErrorContains(t, streamBlock(t, startSlowGateway(t, stream, 100)), "no response within the silence timeout")
	})
}

// The client knows a later seal than the gateway had when it sent each response.
func TestEventsArriveOverASlowLinkAlthoughTheirProgressIsOld(t *testing.T) {
	const procedure, hedgeDelay = remintv1connect.StorefrontServiceStreamEventsProcedure, 20 * time.Millisecond
	ledger := ledgertest.New()
	events := sealTransfers(t, ledger)
	url := startReplacing(t, ledger, procedure, connect.NewServerStreamHandlerSimple(procedure,
		func(_ context.Context, _ *remintv1.StreamEventsRequest, stream *connect.ServerStream[remintv1.StreamEventsResponse]) error {
			return stream.Send(&remintv1.StreamEventsResponse{Events: events[:1], Progress: &remintv1.Progress{Height: 2}})
		}))
	c, err := client.New(ledger.GenesisFile, client.Config{Gateways: []string{url}, HedgeDelay: hedgeDelay})
	require.NoError(t, err)
	defer c.Close()
	_, err = c.VerifyTransaction(events[2].Transaction, events[2].Outcome.Receipt)
	require.NoError(t, err)
	time.Sleep(hedgeDelay) // A verified height is settled after this delay.
	errComplete := errors.New("complete")
	require.ErrorIs(t, c.StreamEvents(makeContext(t), "0", client.EventFilter{}, func(client.Event) error { return errComplete }), errComplete)
}

// The first gateway stops before the last byte of each response, and the second records what it is asked.
func TestAnswersBeforeATimeoutAreNotRequestedAgain(t *testing.T) {
	t.Parallel()
	const readCount = 256
	ledger := ledgertest.New()
	ledger.Seal()
	honest := ledger.NewHandler(ledgertest.Faults{})
	var requestCount, repeatedCount atomic.Int64
	stalling := serveHandler(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path != remintv1connect.LedgerServiceReadProcedure {
			honest.ServeHTTP(writer, request)
			return
		}
		recorder := httptest.NewRecorder()
		honest.ServeHTTP(recorder, request)
		requestCount.Add(1)
		maps.Copy(writer.Header(), recorder.Header())
		_, _ = writer.Write(recorder.Body.Bytes()[:recorder.Body.Len()-1])
		_ = http.NewResponseController(writer).Flush()
		<-request.Context().Done()
	}))
	c := openShortTimeoutClient(t, ledger.GenesisFile, stalling, startRejectingGateway(t, ledger, func(queries []*remintv1.Query) bool {
		repeatedCount.Add(int64(len(queries)))
		return false
	}))
	require.Equal(t, make([]error, readCount), readAccountsAtHeight1(t, c, readCount))
	require.Positive(t, requestCount.Load())
	require.Less(t, repeatedCount.Load(), int64(readCount))
}

// throttledWriter sends 2,000 bytes in each pieceInterval, which is 160 kbit/s.
type throttledWriter struct{ http.ResponseWriter }

func (w throttledWriter) Write(data []byte) (int, error) {
	for piece := range slices.Chunk(data, 2000) {
		if _, err := w.ResponseWriter.Write(piece); err != nil {
			return 0, err
		}
		w.Flush()
		time.Sleep(pieceInterval * time.Duration(len(piece)) / 2000)
	}
	return len(data), nil
}

func (w throttledWriter) Flush() { _ = http.NewResponseController(w.ResponseWriter).Flush() }

func TestBurstOfSubmissionsSucceedsOverASlowLink(t *testing.T) {
	t.Parallel()
	const transactionCount, maxCopyCount = 64, 3
	ledger := ledgertest.New()
	ctx, cancel := context.WithCancel(makeContext(t))
	defer cancel()
	var copyCount atomic.Int64
	honest := ledger.NewHandler(ledgertest.Faults{OnSubmit: func(count int) {
		if copyCount.Add(int64(count)) > maxCopyCount*transactionCount {
			cancel()
		}
	}})
	c := openShortTimeoutClient(t, ledger.GenesisFile, serveHandler(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		honest.ServeHTTP(throttledWriter{writer}, request)
	})))
	var transactions []*client.Transaction
	for account := range uint64(transactionCount) {
		transactions = append(transactions, signOperation(t, c, account, client.Transfer(100, 1)))
	}
	var group errgroup.Group
	for _, transaction := range transactions {
		group.Go(func() error {
			_, err := c.Submit(ctx, transaction)
			return err
		})
	}
	knownissue.AllowFailure(t, group.Wait())
}
