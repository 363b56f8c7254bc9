package backoffice

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	remintv1 "github.com/remint/remint/api/remint/v1"
	"github.com/remint/remint/api/remint/v1/remintv1connect"
	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/testing/chaintest"
	"github.com/remint/remint/internal/testing/ledgertest"
	"github.com/remint/remint/internal/testing/simulation"
	"github.com/remint/remint/internal/wire"
)

func TestNoHeightOfAnUnknownEpochIsIndexed(t *testing.T) {
	chain, err := chaintest.New(simulation.NewWorld(1, simulation.Options{}), func(*protocol.Genesis) {})
	require.NoError(t, err)
	change := fmt.Appendf(nil, `{"parameters":{"rules_version":%d}}`, protocol.LatestRules+1)
	end := chain.CertifyDecision(protocol.MakeEndDecision(change))
	parent, last := chain.GetSeal().Header, chain.MakeBlock(&chain.GetTip().Header, nil, end.Decision)
	last.Payload.Decisions = []protocol.CertifiedDecision{end}
	last.Header.PayloadHash = last.Payload.ComputeHash()
	chain.AppendBlock(last)
	chain.SealResult(protocol.NewResult(&parent, &last.Header, nil, nil))
	transition := wire.Encode(&protocol.Transition{ChangeData: change, Block: *last, Record: chain.GetRecord(1)})

	var servesTransition atomic.Bool
	handler := connect.NewUnaryHandlerSimple(remintv1connect.LedgerServiceGetTransitionProcedure,
		func(context.Context, *remintv1.GetTransitionRequest) (*remintv1.GetTransitionResponse, error) {
			if !servesTransition.Load() {
				return nil, connect.NewError(connect.CodeNotFound, nil)
			}
			return &remintv1.GetTransitionResponse{Transition: transition}, nil
		})
	gateway := ledgertest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		(&remintv1.Progress{Height: 2}).WriteHeader(writer.Header())
		handler.ServeHTTP(writer, request)
	}))
	gateway.Start()
	defer gateway.Close()
	genesisFile, err := json.Marshal(&chain.Committee.Genesis)
	require.NoError(t, err)
	ledger, err := client.New(genesisFile, client.Config{Gateways: []string{gateway.URL}})
	require.NoError(t, err)
	defer ledger.Close()

	blocks, next := &source{ledger: ledger}, &protocol.SealedBlock{Block: protocol.Block{Header: protocol.BlockHeader{Height: 2}}}
	_, err = blocks.findFee(t.Context(), &protocol.SealedBlock{Block: *last})
	require.NoError(t, err)
	_, err = blocks.findFee(t.Context(), next)
	require.ErrorContains(t, err, "no gateway serves the next")
	require.NotErrorAs(t, err, new(permanentError))
	servesTransition.Store(true)
	_, err = blocks.findFee(t.Context(), next)
	require.ErrorIs(t, err, protocol.ErrUnsupportedRules)
	require.ErrorAs(t, err, new(permanentError))
}
