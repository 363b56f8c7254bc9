package contract

import (
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/protocol"
)

// CheckAdmission returns the first code up to CodeCannotPayFee that skips transaction in a block
// with timeMs, or CodeNone. get returns the value of a key, empty if absent. It is called at most
// for the sender's MakeAccountKey and AppendNonceKeys.
func CheckAdmission(get func(state.Key) []byte, transaction *DeclaredTransaction, timeMs uint64, parameters *protocol.Parameters) protocol.Code {
	if transaction.RequiredRules > max(parameters.RulesVersion, protocol.Rules1) {
		return protocol.CodeMalformed
	}
	if transaction.Code != protocol.CodeNone {
		return transaction.Code
	}
	if timeMs > transaction.ExpiryMs {
		return protocol.CodeExpired
	}
	account, err := DecodeAccount(get(MakeAccountKey(transaction.Account)))
	switch {
	case err != nil:
		return protocol.CodeUnknownAccount
	case account.PublicKey != transaction.PublicKey:
		return protocol.CodeWrongKey
	case isReplay(get, &transaction.Transaction, parameters.RulesVersion):
		return protocol.CodeNonceUsed
	case account.Balance < parameters.Fee:
		return protocol.CodeCannotPayFee
	}
	return protocol.CodeNone
}

// isReplay reads no bucket under protocol.Rules1, whose chunks have no proof of one.
func isReplay(get func(state.Key) []byte, transaction *protocol.Transaction, rules protocol.RulesVersion) bool {
	if rules < protocol.Rules2 {
		return IsNonceUsed(get(MakeNonceKey(transaction.Account, transaction.Nonce)), transaction.Nonce)
	}
	return LookUpNonce(get, transaction.Account, transaction.Nonce).IsUsed
}

// AdmissionKeyCount is the number of keys that AppendAdmissionKeys appends.
const AdmissionKeyCount = 3

// AppendAdmissionKeys appends the keys that CheckAdmission reads for all but the busiest senders.
func AppendAdmissionKeys(keys []state.Key, transaction *protocol.Transaction) []state.Key {
	account, nonce := transaction.Account, transaction.Nonce
	return append(keys, MakeAccountKey(account), MakeNonceKey(account, nonce), MakeNonceBucketKey(account, nonce, 0))
}
