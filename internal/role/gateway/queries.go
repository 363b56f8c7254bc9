package gateway

import (
	"errors"

	"connectrpc.com/connect"

	remintv1 "github.com/remint/remint/api/remint/v1"
	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
)

// listKeys returns the concatenated state keys of queries, and their number for each query.
func listKeys(queries []*remintv1.Query) (keys []state.Key, keyCounts []int, err error) {
	keys, keyCounts = make([]state.Key, 0, 2*len(queries)), make([]int, len(queries))
	for index, query := range queries {
		previousCount := len(keys)
		keys = appendKeys(keys, query)
		if keyCounts[index] = len(keys) - previousCount; keyCounts[index] == 0 {
			return nil, nil, newError(connect.CodeInvalidArgument, "query %d has no target, such as account or item, or its key_link is not a public key of 32 or 33 bytes", index)
		}
	}
	return keys, keyCounts, nil
}

// appendKeys appends the state keys of query, in the order of its proofs.
func appendKeys(keys []state.Key, query *remintv1.Query) []state.Key {
	switch target := query.GetTarget().(type) {
	case *remintv1.Query_Account:
		return append(keys, contract.MakeAccountKey(target.Account))
	case *remintv1.Query_Keys:
		return append(keys, contract.MakeAccountKey(target.Keys), contract.MakeKeyringKey(target.Keys))
	case *remintv1.Query_KeyLink:
		if key, err := protocol.ParseAccountKey(target.KeyLink); err == nil {
			return append(keys, market.MakeKeyLinkKey(key))
		}
	case *remintv1.Query_Item:
		return append(keys, market.MakeItemKey(target.Item.GetDrop(), target.Item.GetSerial()))
	case *remintv1.Query_Drop:
		return append(keys, market.MakeDropKey(target.Drop), market.MakeMintedKey(target.Drop))
	case *remintv1.Query_Raffle:
		return append(keys, market.ListRaffleKeys(target.Raffle)...)
	case *remintv1.Query_Entry:
		return append(keys, market.MakeEntryKey(target.Entry.GetDrop(), target.Entry.GetEntry()))
	case *remintv1.Query_Funds:
		return append(keys, market.ListFundsKeys()...)
	case *remintv1.Query_Payment:
		return append(keys, market.MakePaymentKey(target.Payment))
	case *remintv1.Query_Nonce:
		if target.Nonce.GetIncludeExpiring() {
			return contract.AppendNonceKeys(keys, target.Nonce.GetAccount(), target.Nonce.GetNonce())
		}
		return append(keys, contract.MakeNonceKey(target.Nonce.GetAccount(), target.Nonce.GetNonce()))
	}
	return keys
}

// makeAnswer decodes values, those of the keys of query.
func (s *service) makeAnswer(query *remintv1.Query, values []ProvenValue) (*remintv1.Answer, error) {
	answer := &remintv1.Answer{}
	records := make([][]byte, len(values))
	for index, value := range values {
		answer.Proofs, records[index] = append(answer.Proofs, value.Proof), value.Value
	}
	value := values[0].Value
	if nonce := query.GetNonce(); nonce != nil {
		answer.Value = &remintv1.Answer_NonceUsed{NonceUsed: contract.DecodeNonceStatus(records, nonce.Nonce).IsUsed}
		return answer, nil
	}
	if _, isFunds := query.Target.(*remintv1.Query_Funds); isFunds {
		funds := market.DecodeFunds(records, s.gateway.committee.Parameters.GenesisSupply)
		answer.Value = &remintv1.Answer_Funds{Funds: &remintv1.Funds{Supply: funds.Supply, FeePool: funds.FeePool}}
		return answer, nil
	}
	if len(value) == 0 {
		return answer, nil
	}
	switch query.Target.(type) {
	case *remintv1.Query_Account:
		account, err := contract.DecodeAccount(value)
		answer.Value = &remintv1.Answer_Account{Account: &remintv1.Account{Balance: account.Balance, PublicKey: account.PublicKey[:]}}
		return answer, err
	case *remintv1.Query_Keys:
		keys, err := market.DecodeAccountKeys(value, values[1].Value)
		answer.Value = &remintv1.Answer_Keys{Keys: convertAccountKeys(keys)}
		return answer, err
	case *remintv1.Query_KeyLink:
		account, err := contract.DecodeCounter(value)
		answer.Value = &remintv1.Answer_LinkedAccount{LinkedAccount: account}
		return answer, err
	case *remintv1.Query_Item:
		item, err := market.DecodeItem(value)
		converted := &remintv1.Item{Owner: item.Owner}
		if item.Listed {
			converted.Price = &item.Price
		}
		answer.Value = &remintv1.Answer_Item{Item: converted}
		return answer, err
	case *remintv1.Query_Raffle:
		raffle, err := market.DecodeRaffle(records)
		if raffle != nil {
			answer.Value = &remintv1.Answer_Raffle{Raffle: convertRaffle(raffle)}
		}
		return answer, err
	case *remintv1.Query_Entry:
		entry, err := market.DecodeEntry(value)
		answer.Value = &remintv1.Answer_Entry{Entry: &remintv1.Entry{Account: entry.Account, Status: entry.Status.String()}}
		return answer, err
	case *remintv1.Query_Payment:
		payment, err := market.DecodePayment(value)
		answer.Value = &remintv1.Answer_Payment{Payment: &remintv1.Payment{Redemption: payment.IsRedemption, Account: payment.Account, Amount: payment.Amount}}
		return answer, err
	default:
		drop, dropErr := market.DecodeDrop(value)
		minted, mintedErr := contract.DecodeCounter(values[1].Value)
		answer.Value = &remintv1.Answer_Drop{Drop: convertDrop(&drop, minted)}
		return answer, errors.Join(dropErr, mintedErr)
	}
}

func convertDrop(drop *market.Drop, minted uint64) *remintv1.Drop {
	return &remintv1.Drop{
		Creator: drop.Creator, Supply: drop.Supply, Minted: minted, Price: drop.Price, Limit: drop.Limit, RoyaltyBps: drop.RoyaltyBps,
		StartTimeMs: drop.StartTimeMs, Metadata: drop.Metadata, Status: drop.Status.String(), Cosigner: drop.Cosigner.GetPointer(), EndTimeMs: drop.EndTimeMs,
	}
}

func convertRaffle(raffle *market.Raffle) *remintv1.Raffle {
	message := &remintv1.Raffle{
		Supply: raffle.Supply, EndTimeMs: raffle.EndTimeMs, Canceled: raffle.IsCanceled, EntryCount: raffle.EntryCount,
		SettledCount: raffle.SettledCount, Escrow: raffle.Escrow, CloseHeight: raffle.CloseHeight,
	}
	if raffle.IsDrawn() {
		message.Seed = raffle.Seed[:]
	}
	return message
}
