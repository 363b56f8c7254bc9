package client_test

import (
	"context"
	"net/http"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	remintv1 "github.com/remint/remint/api/remint/v1"
	"github.com/remint/remint/api/remint/v1/remintv1connect"
	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/wire"
)

func TestPayoutOfLaterRulesIsCountedAsUnknown(t *testing.T) {
	const procedure = remintv1connect.StorefrontServiceListPayoutsProcedure
	var ancestry remintv1.Ancestry
	mux := http.NewServeMux()
	mux.Handle(procedure, connect.NewUnaryHandlerSimple(procedure,
		func(context.Context, *remintv1.ListPayoutsRequest) (*remintv1.ListPayoutsResponse, error) {
			return &remintv1.ListPayoutsResponse{Payouts: []*remintv1.Payout{{Epoch: 1, Amount: 5}}, IndexedHeight: 2, Ancestry: &ancestry}, nil
		}))
	genesisFile, url := serveNextEpoch(t, mux, func(parameters *protocol.Parameters) { parameters.RulesVersion = protocol.Implemented.Rules + 1 })
	c, err := client.New(genesisFile, client.Config{Gateways: []string{url}})
	require.NoError(t, err)
	defer c.Close()
	ancestry.Anchor = wire.Encode(&protocol.Anchor{Seal: protocol.Seal{Header: c.Genesis().MakeGenesisResult()}})
	page, err := c.ListPayouts(makeContext(t), 1, client.PageRequest{})
	require.NoError(t, err)
	require.Equal(t, client.Page[client.Payout]{Rows: []client.Payout{}, IndexedHeight: 2, UnknownCount: 1}, page)
}
