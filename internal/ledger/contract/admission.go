package contract

import (
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/protocol"
)

// CheckAdmission returns the first code other than CodeCongested that skips transaction in a block with
// timeMs, or CodeNone. get returns the value of a key, empty if absent. It is called at most for the
// sender's AppendNonceKeys, and for the MakeAccountKey and MakeKeyringKey of the sender and the sponsor.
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
	if err != nil {
		return protocol.CodeUnknownAccount
	}
	if transaction.Passkey != nil || account.PublicKey != transaction.PublicKey || transaction.Authority != AuthorityOwner {
		// The chunks of earlier rules have no proof of a keyring.
		if parameters.RulesVersion < protocol.Rules3 {
			return protocol.CodeWrongKey
		}
		keyring := ReadKeyring(get, transaction.Account)
		if code := keyring.checkAuthority(transaction.GetSenderKey(), transaction.Authority, timeMs); code != protocol.CodeNone {
			return code
		}
	}
	switch {
	case isReplay(get, &transaction.Transaction, parameters.RulesVersion):
		return protocol.CodeNonceUsed
	case transaction.Sponsor != nil:
		return checkSponsor(get, transaction.Sponsor, parameters.Fee)
	case account.Balance < parameters.Fee:
		return protocol.CodeCannotPayFee
	}
	return protocol.CodeNone
}

func checkSponsor(get func(state.Key) []byte, sponsor *protocol.Sponsorship, fee uint64) protocol.Code {
	account, err := DecodeAccount(get(MakeAccountKey(sponsor.Account)))
	switch {
	case err != nil,
		account.PublicKey != sponsor.PublicKey && !ReadKeyring(get, sponsor.Account).HasKey(protocol.MakeAccountKey(sponsor.PublicKey)):
		return protocol.CodeWrongSponsorKey
	case account.Balance < fee:
		return protocol.CodeSponsorCannotPay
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

// AdmissionKeyCount is the number of keys that AppendAdmissionKeys appends without a sponsor and a passkey.
const AdmissionKeyCount = 3

// AppendAdmissionKeys appends the keys that CheckAdmission probably reads.
func AppendAdmissionKeys(keys []state.Key, transaction *protocol.Transaction) []state.Key {
	account, nonce := transaction.Account, transaction.Nonce
	if transaction.Sponsor != nil {
		keys = append(keys, MakeAccountKey(transaction.Sponsor.Account))
	}
	if transaction.Passkey != nil {
		keys = append(keys, MakeKeyringKey(account))
	}
	return append(keys, MakeAccountKey(account), MakeNonceKey(account, nonce), MakeNonceBucketKey(account, nonce, 0))
}
