package history

import (
	"slices"
)

// findSkipCode returns the first skip code that the state alone gives the transaction, or "".
// Before rules version 5, a transaction with several parties gets that of the first party that has one.
func (m *model) findSkipCode(record *Record) string {
	operations := record.listOperations()
	parties := slices.Clone(operations)
	slices.SortFunc(parties, func(a, b *Record) int { return a.Party - b.Party })
	var codes []string
	for _, party := range parties {
		codes = append(codes, m.findPartyCode(party, operations))
	}
	precedence := codes
	if m.rulesVersion >= 5 {
		precedence = partySkipCodes
	}
	for _, code := range precedence {
		if code != "" && slices.Contains(codes, code) {
			return code
		}
	}
	if !record.Sponsor.IsSet {
		return m.findDoneCode(record)
	}
	sponsor := record.Sponsor.Value
	code := m.findSignerCode(sponsor, []string{record.SponsorKey}, "sponsor", operations)
	switch {
	case code == "over_key_limit":
		return "sponsor_over_limit"
	case code != "" || !m.hasAccount(sponsor):
		return "wrong_sponsor_key"
	case !m.coversFees(sponsor, operations):
		return "sponsor_cannot_pay"
	}
	return m.findDoneCode(record)
}

func (r *Record) isConditional() bool {
	return r.NonceExpiryMs != 0 && r.Nonce >= 1<<52 && r.Nonce < 1<<53
}

// findDoneCode returns "already_done" if record is a conditional transaction whose operation has been done, or else "".
func (m *model) findDoneCode(record *Record) string {
	target := m.drops[record.Drop]
	if m.rulesVersion < 6 || !record.isConditional() || target == nil {
		return ""
	}
	r, p, isDone := target.raffle, m.findPack(record.Drop), false
	switch record.Op {
	case "end_drop":
		isDone = target.isEnded
	case "close_raffle":
		isDone = r != nil && r.closeHeight != 0
	case "draw_raffle":
		isDone = r != nil && r.seed != nil
	case "award_entry", "refund_entry":
		isDone = r != nil && record.Entry < uint64(len(r.entries)) && r.entries[record.Entry].isSettled
	case "deliver_pack":
		isDone = p != nil && record.Opening < uint64(len(p.openings)) && p.openings[record.Opening].isDelivered
	}
	if isDone {
		return "already_done"
	}
	return ""
}

// findPartyCode is findSkipCode for the account of party, which is one of operations.
func (m *model) findPartyCode(party *Record, operations []*Record) string {
	if !m.hasAccount(party.Account) {
		return "unknown_account"
	}
	code, signers := "", append([]string{party.SignerKey}, party.OtherSignerKeys...)
	for _, operation := range operations {
		if operation.Account == party.Account && code != "key_not_permitted" {
			code = m.findSignerCode(party.Account, signers, operation.Op, operations)
		}
	}
	// The ledger may have stored an expiring nonce as a permanent one, so the claimed code decides.
	mayRevoke := isRevocation(operations) && m.usedNonces[nonceKey{party.Account, party.Nonce}] != 0 &&
		party.Code != "nonce_used"
	switch {
	case code != "":
		return code
	case m.isNonceRecorded(party) && !mayRevoke:
		return "nonce_used"
	case !party.Sponsor.IsSet && !m.coversFees(party.Account, operations):
		return "cannot_pay_fee"
	}
	return ""
}

// isNonceRecorded reports whether the ledger has a use of the nonce of party. After the retention it may or may not
// have evicted one, so the claimed code decides.
func (m *model) isNonceRecorded(party *Record) bool {
	expiryMs, isUsed := m.usedNonces[nonceKey{party.Account, party.Nonce}]
	mayBeEvicted := expiryMs != 0 && m.minTimeMs > expiryMs && m.minTimeMs-expiryMs > nonceRetentionMs
	return isUsed && (!mayBeEvicted || party.Code == "nonce_used" || party.Code == "late_revocation")
}

// coversFees reports whether account can pay for those of operations whose payer it is, which are at least one.
func (m *model) coversFees(account uint64, operations []*Record) bool {
	var feeCount uint64
	for _, operation := range operations {
		if operation.getPayer() == account {
			feeCount++
		}
	}
	return m.balances[account]/max(feeCount, 1) >= m.fee
}

// isSkipPossible reports whether the code of record can be the first that applies, given findSkipCode's stateCode.
// The model does not know the key of an account that has never managed its keys.
func (m *model) isSkipPossible(record *Record, stateCode string) bool {
	switch record.Code {
	case "malformed", "bad_signature", "wrong_chain", "expired":
		return true
	case "wrong_key", "recovery_pending", "recovery_not_due":
		return m.hasAccount(record.Account)
	case "wrong_sponsor_key":
		return stateCode == "" || stateCode == record.Code || stateCode == "sponsor_cannot_pay" || stateCode == "already_done"
	case "congested", "missing_padding":
		return stateCode == ""
	}
	return record.Code != "" && record.Code == stateCode
}
