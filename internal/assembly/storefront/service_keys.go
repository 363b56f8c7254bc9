package storefront

import (
	"context"
	"fmt"
	"slices"

	"connectrpc.com/connect"

	remintv1 "github.com/remint/remint/api/remint/v1"
	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/market"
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
		if err != nil {
			return nil, err
		}
		response := &remintv1.ListKeyAccountsResponse{IndexedHeight: lists.Height}
		accounts, response.NextCursor = splitPage(accounts, limit, formatNumber)
		response.Accounts, err = s.removeLinkedAccount(key, accounts)
		return response, err
	})
}

// removeLinkedAccount removes from accounts the one to which key is linked in the sealed state. A client that has just
// read that there is no link would take it for an unlinked one.
func (s *service) removeLinkedAccount(key protocol.AccountKey, accounts []uint64) ([]uint64, error) {
	if len(accounts) == 0 {
		return nil, nil
	}
	_, values, err := s.backend.ReadValues([]state.Key{market.MakeKeyLinkKey(key)}, nil)
	if err != nil || len(values[0].Value) == 0 {
		return accounts, err
	}
	return slices.DeleteFunc(accounts, func(account uint64) bool { return account == contract.GetCounter(values[0].Value) }), nil
}

func decodeKeyStatus(target *remintv1.KeyStatusID, records [][]byte) (*remintv1.Answer, error) {
	key, _ := protocol.ParseAccountKey(target.Key) // AppendQueryKeys has accepted it.
	status, err := market.DecodeKeyStatus(records, key)
	message := &remintv1.KeyStatus{
		LinkedAccount: status.LinkedAccount, IsLinkSigned: status.IsLinkSigned,
		GenesisAccounts: status.GenesisAccounts, Cursor: convertKeyCursor(status.Cursor),
	}
	if holder := status.OldHolder; holder != nil {
		message.OldHolder, message.HasOtherHolders = &holder.Account, holder.HasOthers
	}
	return &remintv1.Answer{Value: &remintv1.Answer_KeyStatus{KeyStatus: message}}, err
}

func decodeMigration(records [][]byte, parameters *protocol.Parameters) *remintv1.Answer {
	migration := market.DecodeMigration(records, parameters.RulesVersion)
	message := &remintv1.Migration{Finished: migration.IsFinished, Keys: convertKeyCursor(migration.Keys)}
	return &remintv1.Answer{Value: &remintv1.Answer_Migration{Migration: message}}
}

func convertKeyCursor(cursor market.KeyCursor) *remintv1.KeyCursor {
	return &remintv1.KeyCursor{MigratedAccounts: cursor.MigratedCount, Accounts: cursor.AccountCount}
}

// MakeFillerPayload implements gateway.Storefront.
func (Storefront) MakeFillerPayload() []byte { return market.Operation{Kind: market.Revoke}.Encode() }
