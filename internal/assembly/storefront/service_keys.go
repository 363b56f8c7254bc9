package storefront

import (
	"context"
	"fmt"

	"connectrpc.com/connect"

	remintv1 "github.com/remint/remint/api/remint/v1"
	"github.com/remint/remint/internal/market/index"
	"github.com/remint/remint/internal/protocol"
)

func (s *service) ListKeyAccounts(
	ctx context.Context, request *connect.Request[remintv1.ListKeyAccountsRequest],
) (*connect.Response[remintv1.ListKeyAccountsResponse], error) {
	key, err := protocol.ParseAccountKey(request.Msg.Key)
	if err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("key: %w", err))
	}
	var first uint64
	limit, err := parsePage(request.Msg.Page, &first)
	if err != nil {
		return nil, err
	}
	return answerList(ctx, s, request, noHeight, func(lists index.Lists) (*remintv1.ListKeyAccountsResponse, error) {
		accounts, err := lists.ListKeyAccounts(key, first, limit+1)
		response := &remintv1.ListKeyAccountsResponse{IndexedHeight: lists.Height}
		response.Accounts, response.NextCursor = splitPage(accounts, limit, formatNumber)
		return response, err
	})
}
