package gateway

import (
	"context"
	"errors"

	"connectrpc.com/connect"

	remintv1 "github.com/remint/remint/api/remint/v1"
	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/wire"
)

func (s *service) Read(ctx context.Context, request *connect.Request[remintv1.ReadRequest]) (*connect.Response[remintv1.ReadResponse], error) {
	client, queries := identifyClient(request.Peer().Addr), request.Msg.Queries
	release, err := s.acquireItems(client, "queries", len(queries))
	if err != nil {
		return nil, err
	}
	defer release()
	keys, keyCounts, err := listKeys(queries)
	if err != nil {
		return nil, err
	}
	response := &remintv1.ReadResponse{Answers: make([]*remintv1.Answer, len(queries))}
	var values []ProvenValue
	class := stateWork
	if request.Msg.Height != nil {
		class = s.selectWorkClass(*request.Msg.Height + 1)
	}
	err = s.runWork(ctx, client, class, func() (err error) {
		response.Height, values, err = s.gateway.ReadValues(keys, request.Msg.Height)
		return err
	})
	for index := 0; err == nil && index < len(queries); index++ {
		response.Answers[index], err = makeAnswer(queries[index], values[:keyCounts[index]])
		if values = values[keyCounts[index]:]; err != nil {
			err = s.gateway.reportInvalidRecord(keys[len(keys)-len(values)-keyCounts[index]], err)
		}
	}
	if err != nil {
		return nil, convertError(err)
	}
	return connect.NewResponse(response), nil
}

func (s *service) ProveLatest(ctx context.Context, request *connect.Request[remintv1.ProveLatestRequest]) (*connect.Response[remintv1.ProveLatestResponse], error) {
	g, client, arrivedAt := s.gateway, identifyClient(request.Peer().Addr), s.gateway.env.Now()
	release, err := s.acquireItems(client, "queries", len(request.Msg.Queries))
	if err != nil {
		return nil, err
	}
	defer release()
	keys, _, err := listKeys(request.Msg.Queries)
	if err != nil {
		return nil, err
	}
	var proof LatestProof
	err = s.runWork(ctx, client, stateWork, func() (err error) {
		proof, err = g.ProveLatest(keys, request.Msg.MinHeight)
		return err
	})
	if err != nil {
		return nil, convertError(err)
	}
	g.metrics.readTimer.Observe(g.env.Now().Sub(arrivedAt))
	return connect.NewResponse(&remintv1.ProveLatestResponse{Seal: wire.Encode(&proof.Seal), StateProof: proof.StateProof}), nil
}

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
	case *remintv1.Query_Nonce:
		if target.Nonce.GetIncludeExpiring() {
			return contract.AppendNonceKeys(keys, target.Nonce.GetAccount(), target.Nonce.GetNonce())
		}
		return append(keys, contract.MakeNonceKey(target.Nonce.GetAccount(), target.Nonce.GetNonce()))
	}
	return keys
}

// makeAnswer decodes values, those of the keys of query.
func makeAnswer(query *remintv1.Query, values []ProvenValue) (*remintv1.Answer, error) {
	answer := &remintv1.Answer{}
	for _, value := range values {
		answer.Proofs = append(answer.Proofs, value.Proof)
	}
	value := values[0].Value
	if nonce := query.GetNonce(); nonce != nil {
		records := make([][]byte, len(values))
		for index := range values {
			records[index] = values[index].Value
		}
		answer.Value = &remintv1.Answer_NonceUsed{NonceUsed: contract.DecodeNonceStatus(records, nonce.Nonce).IsUsed}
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
	default:
		drop, dropErr := market.DecodeDrop(value)
		minted, mintedErr := contract.DecodeCounter(values[1].Value)
		answer.Value = &remintv1.Answer_Drop{Drop: &remintv1.Drop{
			Creator: drop.Creator, Supply: drop.Supply, Minted: minted, Price: drop.Price, Limit: drop.Limit,
			RoyaltyBps: drop.RoyaltyBps, StartTimeMs: drop.StartTimeMs, Metadata: drop.Metadata,
		}}
		return answer, errors.Join(dropErr, mintedErr)
	}
}
