package client_test

import (
	"context"
	"encoding/json"
	"errors"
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

func TestDraftFollowsTheLimitsOfTheLatestEpoch(t *testing.T) {
	chain, err := chaintest.New(simulation.NewWorld(1, simulation.Options{}), func(genesis *protocol.Genesis) {
		genesis.Parameters.ChunkTransactions = 2
	})
	require.NoError(t, err)
	genesisFile, err := json.Marshal(&chain.Committee.Genesis)
	require.NoError(t, err)
	parameters := chain.Committee.Parameters
	parameters.ChunkTransactions = 3
	last, changeData := chain.MakeLastBlock(&parameters)
	chain.AppendBlock(last)
	parent := chain.GetSeal().Header
	chain.SealResult(protocol.NewResult(&parent, &last.Header, nil, nil))
	transition := wire.Encode(&protocol.Transition{ChangeData: changeData, Block: *last, Record: chain.GetRecord(last.Header.Height)})
	server := ledgertest.NewServer(connect.NewUnaryHandlerSimple(remintv1connect.LedgerServiceGetTransitionProcedure,
		func(_ context.Context, request *remintv1.GetTransitionRequest) (*remintv1.GetTransitionResponse, error) {
			if request.Epoch > 1 {
				return nil, connect.NewError(connect.CodeNotFound, errors.New("no such epoch"))
			}
			return &remintv1.GetTransitionResponse{Transition: transition}, nil
		}))
	server.Start()
	defer server.Close()
	online, err := client.New(genesisFile, client.Config{Gateways: []string{server.URL}})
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
