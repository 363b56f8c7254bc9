package contract

import (
	"math/bits"

	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/protocol"
)

// Metering says which signers of an admitted transaction are limited keys whose spending counts. Their fees, and the spending
// of their successful operations, must be added to their MakeSpendingKey. The sender of a single operation is party 0.
type Metering struct {
	Parties [protocol.MaxAtomicParties]bool
	Sponsor bool
}

// CheckAdmission returns the first code that skips every copy of transaction in a block with timeMs, or CodeNone.
// get returns the value of a key, empty if absent. It is called at most for the AppendNonceKeys of each party, and
// for the MakeAccountKey, MakeKeyringKey and MakeSpendingKey of each party and the sponsor.
func CheckAdmission(
	get func(state.Key) []byte, transaction *DeclaredTransaction, timeMs uint64, parameters *protocol.Parameters,
) (code protocol.Code, metering Metering) {
	check := admissionCheck{get, transaction, timeMs, parameters}
	switch {
	case !transaction.IsDefinedUnder(parameters.RulesVersion), !transaction.FitsChunk(parameters):
		return protocol.CodeMalformed, metering
	case transaction.Code != protocol.CodeNone:
		return transaction.Code, metering
	case timeMs > transaction.ExpiryMs:
		return protocol.CodeExpired, metering
	case transaction.Atomic != nil:
		return check.checkParties()
	}
	request := keyRequest{account: transaction.Account, keys: []protocol.AccountKey{transaction.GetSenderKey()}}
	request.addOperation(&transaction.Declaration)
	code, metering.Parties[0] = check.checkParty(&request, transaction.Nonce, 1)
	if code == protocol.CodeNone && transaction.Sponsor != nil {
		code, metering.Sponsor = check.checkSponsor()
	}
	return code, metering
}

// admissionCheck holds the arguments of CheckAdmission.
type admissionCheck struct {
	get         func(state.Key) []byte
	transaction *DeclaredTransaction
	timeMs      uint64
	parameters  *protocol.Parameters
}

// keyRequest is what keys sign for account.
type keyRequest struct {
	account     uint64
	keys        []protocol.AccountKey
	authority   Authority
	permissions uint64
	// amount is the most that the transaction adds to the spending of a limited key.
	amount uint64
}

func (r *keyRequest) addOperation(declaration *Declaration) {
	r.authority = declaration.Authority
	r.permissions |= declaration.Permission
	r.amount = AddSaturating(r.amount, declaration.GetSpending())
}

func (r *keyRequest) addFees(fee uint64, count int) {
	for range count {
		r.amount = AddSaturating(r.amount, fee)
	}
}

// checkParty checks the keys, the nonce and the fees of an account that sends operationCount operations.
func (a *admissionCheck) checkParty(
	request *keyRequest, nonce uint64, operationCount int,
) (code protocol.Code, isMetered bool) {
	account, err := DecodeAccount(a.get(MakeAccountKey(request.account)))
	if err != nil {
		return protocol.CodeUnknownAccount, false
	}
	sponsor := a.transaction.Sponsor
	if sponsor == nil {
		request.addFees(a.parameters.Fee, operationCount)
	} else if sponsor.Account == request.account && protocol.MakeAccountKey(sponsor.PublicKey) == request.keys[0] {
		request.addFees(a.parameters.Fee, a.transaction.CountOperations())
	}
	code, isMetered = a.checkKeys(&account, request)
	switch {
	case code != protocol.CodeNone:
		return code, false
	case a.isReplay(request.account, nonce):
		return protocol.CodeNonceUsed, false
	case sponsor == nil && !a.coversFees(account.Balance, operationCount):
		return protocol.CodeCannotPayFee, false
	}
	return protocol.CodeNone, isMetered
}

func (a *admissionCheck) checkSponsor() (code protocol.Code, isMetered bool) {
	sponsor, operationCount := a.transaction.Sponsor, a.transaction.CountOperations()
	account, err := DecodeAccount(a.get(MakeAccountKey(sponsor.Account)))
	if err != nil {
		return protocol.CodeWrongSponsorKey, false
	}
	keys := []protocol.AccountKey{protocol.MakeAccountKey(sponsor.PublicKey)}
	request := keyRequest{account: sponsor.Account, keys: keys, permissions: PermissionSponsor}
	request.addFees(a.parameters.Fee, operationCount)
	code, isMetered = a.checkKeys(&account, &request)
	switch {
	case code == protocol.CodeOverKeyLimit:
		return protocol.CodeSponsorOverLimit, false
	case code != protocol.CodeNone:
		return protocol.CodeWrongSponsorKey, false
	case !a.coversFees(account.Balance, operationCount):
		return protocol.CodeSponsorCannotPay, false
	}
	return protocol.CodeNone, isMetered
}

func (a *admissionCheck) coversFees(balance uint64, operationCount int) bool {
	overflow, total := bits.Mul64(a.parameters.Fee, uint64(operationCount))
	return overflow == 0 && total <= balance
}

// checkKeys reads no keyring for the primary key, which an account with a threshold does not have.
func (a *admissionCheck) checkKeys(account *Account, request *keyRequest) (code protocol.Code, isMetered bool) {
	primaryKey := protocol.MakeAccountKey(account.PublicKey)
	if len(request.keys) == 1 && request.keys[0] == primaryKey && request.authority == AuthorityOwner {
		return protocol.CodeNone, false
	}
	// The chunks of earlier rules have no proof of a keyring.
	if a.parameters.RulesVersion < protocol.Rules3 {
		return protocol.CodeWrongKey, false
	}
	keyring := ReadKeyring(a.get, request.account)
	if request.authority != AuthorityOwner {
		return keyring.checkRecoveryKey(request, a.timeMs), false
	}
	limitedKey := keyring.FindLimitedKey(request.keys[0])
	if limitedKey != nil && len(request.keys) == 1 {
		isMetered = limitedKey.DailyLimit != NoDailyLimit || a.parameters.RulesVersion >= protocol.Rules5
		return limitedKey.checkRequest(a.get, request, a.timeMs), isMetered
	}
	return keyring.checkOwnerKeys(primaryKey, request.keys), false
}

// isReplay reads no bucket under protocol.Rules1, whose chunks have no proof of one.
func (a *admissionCheck) isReplay(account, nonce uint64) bool {
	if a.parameters.RulesVersion < protocol.Rules2 {
		return IsNonceUsed(a.get(MakeNonceKey(account, nonce)), nonce)
	}
	return LookUpNonce(a.get, account, nonce).IsUsedFor(a.transaction)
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
