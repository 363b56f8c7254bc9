package client_test

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"slices"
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

// serveNextEpoch returns a genesis with chunks of 2 transactions, and a gateway that proves an epoch with changed parameters.
// mux has its other methods.
func serveNextEpoch(t *testing.T, mux *http.ServeMux, change func(*protocol.Parameters)) (genesisFile []byte, url string) {
	chain, err := chaintest.New(simulation.NewWorld(1, simulation.Options{}), func(genesis *protocol.Genesis) {
		genesis.Parameters.ChunkTransactions = 2
	})
	require.NoError(t, err)
	genesisFile, err = json.Marshal(&chain.Committee.Genesis)
	require.NoError(t, err)
	parameters := chain.Committee.Parameters
	change(&parameters)
	last, changeData := chain.MakeLastBlock(&parameters)
	chain.AppendBlock(last)
	parent := chain.GetSeal().Header
	chain.SealResult(protocol.NewResult(&parent, &last.Header, nil, nil))
	transition := wire.Encode(&protocol.Transition{ChangeData: changeData, Block: *last, Record: chain.GetRecord(last.Header.Height)})
	const procedure = remintv1connect.LedgerServiceGetTransitionProcedure
	mux.Handle(procedure, connect.NewUnaryHandlerSimple(procedure,
		func(_ context.Context, request *remintv1.GetTransitionRequest) (*remintv1.GetTransitionResponse, error) {
			if request.Epoch > 1 {
				return nil, connect.NewError(connect.CodeNotFound, errors.New("no such epoch"))
			}
			return &remintv1.GetTransitionResponse{Transition: transition}, nil
		}))
	server := ledgertest.NewServer(mux)
	server.Start()
	t.Cleanup(server.Close)
	return genesisFile, server.URL
}

func TestDraftFollowsTheLimitsOfTheLatestEpoch(t *testing.T) {
	genesisFile, url := serveNextEpoch(t, http.NewServeMux(), func(parameters *protocol.Parameters) { parameters.ChunkTransactions = 3 })
	online, err := client.New(genesisFile, client.Config{Gateways: []string{url}})
	require.NoError(t, err)
	defer online.Close()
	offline, err := client.New(genesisFile, client.Config{})
	require.NoError(t, err)
	defer offline.Close()

	parties := []client.Party{{Account: 1, Keys: []client.AccountKey{client.MakeAccountKey(client.GenerateKey().Public())}}}
	steps := slices.Repeat([]client.Step{{Account: 1, Operation: client.Transfer(2, 1)}}, 4)
	draft, err := online.NewDraft(makeContext(t), parties, steps[:3], client.SignOptions{})
	require.NoError(t, err)
	_, err = offline.ParseDraft(draft.Bytes())
	require.NoError(t, err)
	_, err = online.NewDraft(makeContext(t), parties, steps, client.SignOptions{})
	require.ErrorContains(t, err, "expected at most 3 and 4")
}
