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
	isOverdue := startPageTimer(ctx)
	return answerList(ctx, s, request, noHeight, func(lists index.Lists) (*remintv1.ListKeyAccountsResponse, error) {
		response := &remintv1.ListKeyAccountsResponse{IndexedHeight: lists.Height}
		for {
			candidates, err := lists.ListKeyAccounts(key, first, maxPageRows+1)
			if err != nil {
				return nil, err
			}
			candidates, response.NextCursor = splitPage(candidates, maxPageRows, func(next uint64) string {
				first = next
				return formatNumber(next)
			})
			holders, err := s.selectUnlinkedHolders(key, candidates)
			if response.Accounts = append(response.Accounts, holders...); len(response.Accounts) > limit {
				response.Accounts, response.NextCursor = splitPage(response.Accounts, limit, formatNumber)
			}
			if err != nil || response.NextCursor == "" || len(response.Accounts) == limit || isOverdue() {
				return response, err
			}
		}
	})
}

// selectUnlinkedHolders returns those of accounts for which key can sign in the sealed state. Which former holders the index has
// depends on the heights that it has seen. It omits the account to which key is linked, because a client that has just read
// that there is no link would take it for an unlinked one.
func (s *service) selectUnlinkedHolders(key protocol.AccountKey, accounts []uint64) (holders []uint64, _ error) {
	if len(accounts) == 0 {
		return nil, nil
	}
	keys := []state.Key{market.MakeKeyLinkKey(key)}
	for _, account := range accounts {
		keys = append(keys, contract.MakeAccountKey(account), contract.MakeKeyringKey(account))
	}
	_, values, err := s.backend.ReadValues(keys, nil)
	if err != nil {
		return nil, err
	}
	for offset, account := range accounts {
		link, record, keyring := values[0].Value, values[1+2*offset].Value, values[2+2*offset].Value
		if len(record) == 0 || len(link) > 0 && contract.GetCounter(link) == account {
			continue
		}
		accountKeys, err := market.DecodeAccountKeys(record, keyring, 0)
		if err != nil {
			return nil, s.backend.ReportInvalidRecord(keys[1+2*offset], err)
		}
		if slices.Contains(accountKeys.Keys, key) {
			holders = append(holders, account)
		}
	}
	return holders, nil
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
