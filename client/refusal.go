package client

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
)

// committeeRefreshInterval is the least time between two lookups of the latest epoch for refusals.
const committeeRefreshInterval = time.Second

// permissiveParameters skip only the transactions that the parameters of every epoch skip.
var permissiveParameters = protocol.Parameters{
	RulesVersion: protocol.LatestRules, ChunkTransactions: math.MaxInt32, CongestionLimit: math.MaxInt32,
}

// listParties returns the accounts whose nonces transaction consumes.
func listParties(transaction *protocol.Transaction) []protocol.Party {
	if transaction.Atomic != nil {
		return transaction.Atomic.Parties
	}
	return []protocol.Party{{Account: transaction.Account, Nonce: transaction.Nonce}}
}

// readAll returns the answer to each of queries.
func (c *Client) readAll(ctx context.Context, queries []Query) ([]Answer, error) {
	answers, errs := c.readEach(ctx, queries)
	return answers, cmp.Or(errs...)
}

// readEach is readAll with the error of each query.
func (c *Client) readEach(ctx context.Context, queries []Query) ([]Answer, []error) {
	answers, errs := make([]Answer, len(queries)), make([]error, len(queries))
	var group sync.WaitGroup
	group.Add(len(queries))
	for index, query := range queries {
		c.ReadAsync(ctx, query, func(answer Answer, err error) {
			answers[index], errs[index] = answer, err
			group.Done()
		})
	}
	group.Wait()
	return answers, errs
}

// checkNonces reads the nonce of each party of transaction. It returns ErrNonceUsed, ErrNonceEvicted, the error of a
// read, or else the latest sealed time at which a nonce was unused.
func (c *Client) checkNonces(ctx context.Context, transaction *Transaction) (sealedTime time.Time, _ error) {
	var declared contract.DeclaredTransaction
	declared.ParseRaw(market.Application{}, c.genesis.ChainID, transaction.raw)
	var queries []Query
	for _, party := range listParties(&declared.Transaction) {
		queries = append(queries, QueryNonce(party.Account, party.Nonce))
	}
	answers, err := c.readAll(ctx, queries)
	switch {
	case err != nil:
		return sealedTime, err
	case slices.ContainsFunc(answers, func(a Answer) bool { return a.nonceStatus.IsUsedFor(&declared) }):
		return sealedTime, ErrNonceUsed
	case slices.ContainsFunc(answers, func(a Answer) bool { return a.nonceStatus.MayHaveExecuted(&declared) }):
		return sealedTime, ErrNonceEvicted
	}
	return slices.MaxFunc(answers, func(a, b Answer) int { return a.sealedTime.Compare(b.sealedTime) }).sealedTime, nil
}

// verifyRefusal runs the ledger's admission check on the proven accounts of the signers of transaction, and returns
// the refusal that holds if its nonces are unused. It returns nil if they do not bear out the gateways' claim. No
// query proves the spending of a limited key, so a claim about it needs only a key with a daily limit, and is not IsProven.
func (c *Client) verifyRefusal(ctx context.Context, transaction *Transaction, claim RefusalError) (*RefusalError, error) {
	declared := &contract.CheckTransactions(market.Application{}, c.genesis.ChainID, []protocol.RawTransaction{transaction.raw})[0]
	queries := []Query{QueryKeys(declared.GetPayer())}
	for _, party := range listParties(&declared.Transaction) {
		if party.Account != declared.GetPayer() {
			queries = append(queries, QueryKeys(party.Account))
		}
	}
	answers, err := c.readAll(ctx, queries)
	if err != nil {
		return nil, err
	}
	values := map[state.Key][]byte{}
	for index, query := range queries {
		for offset, key := range query.makeKeys() {
			values[key] = answers[index].keyValues[offset]
		}
	}
	timeMs := min(uint64(answers[0].sealedTime.UnixMilli()), transaction.expiryMs)
	checkAdmission := func(parameters *protocol.Parameters) protocol.Code {
		code, _ := contract.CheckAdmission(func(key state.Key) []byte { return values[key] }, declared, timeMs, parameters)
		return code
	}
	code := checkAdmission(&permissiveParameters)
	if code != protocol.CodeNone {
		return &RefusalError{Code: code.String(), IsProven: true}, nil
	}
	c.committeeRefresh.Do(func() { _, _ = c.GetCommittee(ctx) }) // After an error, the known epoch decides.
	for _, key := range listClaimedSpendingKeys(&declared.Transaction, claim.Code) {
		values[key] = contract.AppendSpending(nil, nil, math.MaxUint64, timeMs)
	}
	code = checkAdmission(&c.committee.Load().Parameters)
	if code == protocol.CodeNone || code.String() != claim.Code {
		return nil, nil
	}
	return &claim, nil
}

// listClaimedSpendingKeys returns the spending records of which one has reached its limit, if code applies to transaction.
func listClaimedSpendingKeys(transaction *protocol.Transaction, code string) (keys []state.Key) {
	switch sponsor := transaction.Sponsor; {
	case code == protocol.CodeSponsorOverLimit.String() && sponsor != nil:
		keys = append(keys, contract.MakeSpendingKey(sponsor.Account, protocol.MakeAccountKey(sponsor.PublicKey)))
	case code != protocol.CodeOverKeyLimit.String():
	case transaction.Atomic == nil:
		keys = append(keys, contract.MakeSpendingKey(transaction.Account, transaction.GetSenderKey()))
	default:
		for _, party := range transaction.Atomic.Parties {
			for _, key := range party.ListKeys() {
				keys = append(keys, contract.MakeSpendingKey(party.Account, key))
			}
		}
	}
	return keys
}
