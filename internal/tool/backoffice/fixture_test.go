//go:build linux

package backoffice

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"math"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	remintv1 "github.com/remint/remint/api/remint/v1"
	"github.com/remint/remint/api/remint/v1/remintv1connect"
	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/testing/ledgertest"
	"github.com/remint/remint/internal/testing/postgrestest"
)

// waitTimeout is far above any expected duration, so it detects only a stall.
const waitTimeout = 90 * time.Second

// blockInterval is the block time between two heights of a network, whatever the real time.
const blockInterval = 100 * time.Millisecond

// network is a ledger with one gateway.
type network struct {
	testing.TB
	*ledgertest.Ledger
	gatewayURL string
	// signer has no gateway.
	signer *client.Client
	// firstHeight is the lowest that the gateway has not pruned.
	firstHeight atomic.Uint64
	// isCatchingUp makes the gateway report that it is not ready.
	isCatchingUp atomic.Bool
	// lacksTransactions makes GetTransaction fail as if a later block were lost.
	lacksTransactions atomic.Bool
	// transition, if set, is the encoded Transition into epoch 1.
	transition atomic.Pointer[[]byte]
	// checkBlock, if set, returns the gateway's error for a height.
	checkBlock atomic.Pointer[func(height uint64) error]
	// beforeRange, if set, runs before the gateway proves a range of more than one record.
	beforeRange atomic.Pointer[func()]

	mutex     sync.Mutex
	height    uint64
	blockTime time.Time
	seals     map[uint64]protocol.Seal
}

func newNetwork(t testing.TB, configure func(*protocol.Genesis)) *network {
	postgrestest.SkipWithoutServer(t)
	n := &network{TB: t, Ledger: ledgertest.NewWithGenesis(configure), height: 1, blockTime: time.Now(), seals: map[uint64]protocol.Seal{}}
	handler, mux := n.NewHandler(ledgertest.Faults{}), http.NewServeMux()
	unpruned := ledgertest.NewServer(handler)
	unpruned.Start()
	t.Cleanup(unpruned.Close)
	mux.Handle("/", handler)
	const procedure = remintv1connect.LedgerServiceStreamBlocksProcedure
	upstream := remintv1connect.NewLedgerServiceClient(unpruned.Client(), unpruned.URL, connect.WithAcceptCompression("gzip", nil, nil))
	const rangeProcedure = remintv1connect.LedgerServiceProveRangeProcedure
	mux.Handle(rangeProcedure, connect.NewUnaryHandler(rangeProcedure,
		func(ctx context.Context, request *connect.Request[remintv1.ProveRangeRequest]) (*connect.Response[remintv1.ProveRangeResponse], error) {
			const lastIndex = state.KeySize - 1
			if hook := n.beforeRange.Load(); hook != nil && !bytes.Equal(request.Msg.StartKey[:lastIndex], request.Msg.EndKey[:lastIndex]) {
				(*hook)()
			}
			response, err := upstream.ProveRange(ctx, connect.NewRequest(request.Msg))
			if err != nil {
				return nil, err
			}
			return connect.NewResponse(response.Msg), nil
		}))
	const transitionProcedure = remintv1connect.LedgerServiceGetTransitionProcedure
	mux.Handle(transitionProcedure, connect.NewUnaryHandlerSimple(transitionProcedure,
		func(_ context.Context, request *remintv1.GetTransitionRequest) (*remintv1.GetTransitionResponse, error) {
			if transition := n.transition.Load(); transition != nil && request.Epoch == 1 {
				return &remintv1.GetTransitionResponse{Transition: *transition}, nil
			}
			return nil, connect.NewError(connect.CodeNotFound, nil)
		}))
	const statusProcedure = remintv1connect.LedgerServiceGetStatusProcedure
	mux.Handle(statusProcedure, connect.NewUnaryHandler(statusProcedure,
		func(ctx context.Context, request *connect.Request[remintv1.GetStatusRequest]) (*connect.Response[remintv1.GetStatusResponse], error) {
			isCatchingUp := n.isCatchingUp.Load()
			response, err := upstream.GetStatus(ctx, connect.NewRequest(request.Msg))
			if err != nil {
				return nil, err
			}
			response.Msg.Ready = !isCatchingUp
			return connect.NewResponse(response.Msg), nil
		}))
	pruning := connect.NewServerStreamHandlerSimple(procedure,
		func(ctx context.Context, request *remintv1.StreamBlocksRequest, stream *connect.ServerStream[remintv1.StreamBlocksResponse]) error {
			if request.FromHeight < n.firstHeight.Load() {
				return connect.NewError(connect.CodeFailedPrecondition, fmt.Errorf("height %d is pruned", request.FromHeight))
			}
			blocks, err := upstream.StreamBlocks(ctx, connect.NewRequest(request))
			if err != nil {
				return err
			}
			defer blocks.Close()
			for height := request.FromHeight; err == nil && blocks.Receive(); height++ {
				if check := n.checkBlock.Load(); check != nil {
					err = (*check)(height)
				}
				if err == nil {
					err = stream.Send(blocks.Msg())
				}
			}
			return err
		})
	mux.HandleFunc(procedure, func(writer http.ResponseWriter, request *http.Request) {
		if n.firstHeight.Load() > 0 || n.checkBlock.Load() != nil {
			pruning.ServeHTTP(writer, request)
		} else {
			handler.ServeHTTP(writer, request)
		}
	})
	mux.HandleFunc(remintv1connect.StorefrontServiceGetTransactionProcedure, func(writer http.ResponseWriter, request *http.Request) {
		if n.lacksTransactions.Load() {
			_ = connect.NewErrorWriter().Write(writer, request, connect.NewError(connect.CodeFailedPrecondition, nil))
		} else {
			handler.ServeHTTP(writer, request)
		}
	})
	server := ledgertest.NewServer(mux)
	server.Start()
	t.Cleanup(server.Close)
	n.gatewayURL, n.signer = server.URL, n.openClient()
	return n
}

func withRules(rules protocol.RulesVersion) func(*protocol.Genesis) {
	return func(genesis *protocol.Genesis) { genesis.Parameters.RulesVersion = rules }
}

func (n *network) openClient(gateways ...string) *client.Client {
	ledger, err := client.New(n.GenesisFile, client.Config{Gateways: gateways, MaxStaleness: time.Hour, TrustLocalClock: true})
	require.NoError(n, err)
	n.Cleanup(ledger.Close)
	return ledger
}

// sealBlock seals the result of generate, which gets the block's time, and returns the outcomes.
func (n *network) sealBlock(generate func(timeMs uint64) []protocol.RawTransaction) (outcomes []protocol.Outcome) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.height, n.blockTime = n.height+1, n.blockTime.Add(blockInterval)
	transactions := generate(uint64(n.blockTime.UnixMilli()))
	n.SetClockOffset(time.Until(n.blockTime))
	for _, data := range n.Seal(transactions...) {
		var receipt protocol.Receipt
		_, err := protocol.DecodeProof(data, &receipt)
		require.NoError(n, err)
		n.seals[n.height], outcomes = receipt.Seal, append(outcomes, receipt.Outcome)
	}
	return outcomes
}

var lastNonce atomic.Uint64

func (n *network) signOperation(account uint64, operation client.Operation) protocol.RawTransaction {
	key, err := n.signer.DeriveDevelopmentKey(account)
	require.NoError(n, err)
	transaction := protocol.Transaction{
		ChainID: n.signer.Genesis().ChainID, Account: account, PublicKey: key.Public(), Nonce: lastNonce.Add(1), ExpiryMs: math.MaxUint64, Payload: operation.Encode(),
	}
	return transaction.Sign(key)
}

// sealOperations seals one height in which every one of operations succeeds.
func (n *network) sealOperations(account uint64, operations ...client.Operation) {
	n.Helper()
	outcomes := n.sealBlock(func(uint64) (transactions []protocol.RawTransaction) {
		for _, operation := range operations {
			transactions = append(transactions, n.signOperation(account, operation))
		}
		return transactions
	})
	for index, outcome := range outcomes {
		require.Equal(n, protocol.CodeNone, outcome.Reason, operations[index].Kind.String())
	}
}

func (n *network) newIndex(server *postgrestest.Server) *Index { return n.newIndexAt(server.URL) }

func (n *network) newIndexAt(url string) *Index {
	database, err := ParseDatabaseURL(url)
	require.NoError(n, err)
	return &Index{Ledger: n.openClient(n.gatewayURL), Database: database, Logger: slog.New(slog.NewTextHandler(n.Output(), nil)), confirmationTimeout: pollInterval}
}

// startIndex runs index until the test ends or calls stop.
func (n *network) startIndex(index *Index) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	group.Go(func() {
		if err := index.Run(ctx); ctx.Err() == nil {
			n.Errorf("the index has exited: %v", err)
		}
	})
	stop = func() {
		cancel()
		group.Wait()
	}
	n.Cleanup(stop)
	return stop
}

func (n *network) waitUntilIndexed(server *postgrestest.Server) {
	n.Helper()
	n.mutex.Lock()
	height := n.height
	n.mutex.Unlock()
	server.WaitUntil("is_ready AND height >= $1 FROM progress", height)
}

func (n *network) reconcile(server *postgrestest.Server) (string, error) {
	var output strings.Builder
	err := n.newIndex(server).Reconcile(n.Context(), math.MaxUint64, &output)
	return output.String(), err
}

func (n *network) requireReconciled(server *postgrestest.Server) {
	n.Helper()
	output, err := n.reconcile(server)
	require.NoError(n, err, output)
}
