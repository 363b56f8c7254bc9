package gateway

import (
	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/protocol"
)

const (
	// An address's budget, after its priority tokens, for transactions that the sealed state would skip but an
	// unsealed one may fix.
	conditionalPerSecond = 250
	conditionalBurst     = 2000
	// A transaction with less than minLifetimeMs left at the sealed time may expire before its block.
	minLifetimeMs = 5000
)

// verdict is the result of screening one transaction.
type verdict struct {
	id protocol.Hash
	// payer is the sponsor, or else account.
	account, payer uint64
	// parties is nil unless the transaction is atomic.
	parties []protocol.Party
	// costPadding and mayBeDone are the results of CountCostPadding and MayBeAlreadyDone.
	costPadding int
	mayBeDone   bool
	// code is the skip code in the sealed state at height, or CodeNone.
	height      uint64
	code        protocol.Code
	isNonceUsed bool
	expiresSoon bool
	// answer is set if the transaction has executed, or if the gateway cannot tell.
	answer *Update
}

// screener checks transactions against the sealed state. It is safe for concurrent use.
type screener struct {
	ledger      *sealedLedger
	application contract.Declarer
}

// screenTransactions fills verdicts. It runs off the loop.
func (s *screener) screenTransactions(transactions []protocol.RawTransaction, verdicts []verdict) {
	checked := contract.CheckTransactions(s.application, s.ledger.committee.ChainID, transactions)
	finder := proofFinder{ledger: s.ledger, height: s.checkAgainstState(checked, verdicts)}
	for index := range verdicts {
		if v := &verdicts[index]; v.isNonceUsed {
			v.answer = finder.findFirstAnswer(v.id)
		}
	}
}

// checkAgainstState fills verdicts from the sealed state, and sets their answers only if a snapshot
// makes it unreadable. It returns the height of that state, and is safe for concurrent use.
func (s *screener) checkAgainstState(checked []contract.DeclaredTransaction, verdicts []verdict) (height uint64) {
	keys := make([]state.Key, 0, contract.AdmissionKeyCount*len(checked))
	for index := range checked {
		if checked[index].Code == protocol.CodeNone {
			keys = contract.AppendAdmissionKeys(keys, &checked[index].Transaction)
		}
	}
	err := s.ledger.replica.ReadSealed(keys, func(trie *state.Trie, seal *protocol.Seal) {
		height = seal.Header.Height
		get := func(key state.Key) []byte { return trie.Get(key).Value }
		for index := range checked {
			transaction, v := &checked[index], &verdicts[index]
			v.id, v.height, v.costPadding = transaction.ID, height, transaction.CountCostPadding(&s.ledger.latest.Load().Parameters)
			v.mayBeDone = transaction.MayBeAlreadyDone()
			v.code, _ = contract.CheckAdmission(get, transaction, seal.Header.TimeMs, &s.ledger.latest.Load().Parameters)
			v.account, v.payer, v.expiresSoon = transaction.Account, transaction.GetPayer(), transaction.ExpiryMs < seal.Header.TimeMs+minLifetimeMs
			if transaction.Atomic != nil {
				v.parties = transaction.Atomic.Parties
			}
			// An executed transaction may since have expired or lost its key, and those codes come first.
			v.isNonceUsed = v.code != protocol.CodeNone && transaction.Code == protocol.CodeNone &&
				contract.LookUpNonce(get, transaction.Account, transaction.Nonce).MayHaveExecuted(transaction)
		}
	})
	for index := 0; err != nil && index < len(verdicts); index++ {
		verdicts[index].answer = &Update{Refusal: RefusalUnavailable, RetryDelay: minRetryDelay}
	}
	return height
}

// isConditional reports whether the transaction could execute after one that is not sealed yet.
func (v *verdict) isConditional() bool {
	return !v.isNonceUsed && v.code.IsConditional()
}

// isDoubtful reports whether the transaction may be skipped even if its account sends nothing else.
func (v *verdict) isDoubtful() bool { return v.code != protocol.CodeNone || v.expiresSoon }

// makeRefusal returns the answer to a transaction that is not ordered.
func (v *verdict) makeRefusal() Update {
	if v.code == protocol.CodeNone {
		return Update{Refusal: RefusalRateLimited, RetryDelay: minRetryDelay}
	}
	return Update{Refusal: v.code.String(), Height: v.height, isConditional: v.isConditional()}
}
