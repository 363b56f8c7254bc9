package history

import "slices"

// listOperations returns the operations of an atomic transaction, each completed to a record of its own, or else r.
func (r *Record) listOperations() []*Record {
	if r.Op != "atomic" {
		return []*Record{r}
	}
	for index, step := range r.Operations {
		step.Height, step.TimeMs, step.NonceExpiryMs = r.Height, r.TimeMs, r.NonceExpiryMs
		step.Sponsor, step.SponsorKey = r.Sponsor, r.SponsorKey
		if r.Status == statusSkipped || index == r.FailedOperation {
			step.Code = r.Code
		}
	}
	return r.Operations
}

func isRevocation(operations []*Record) bool {
	return len(operations) == 1 && operations[0].Op == "revoke" && operations[0].NonceExpiryMs == 0
}

// recordSkip notes the claim of a revocation with the code nonce_used: its nonce is permanent.
func (m *model) recordSkip(record *Record) {
	operations := record.listOperations()
	if record.Code == "nonce_used" && isRevocation(operations) {
		m.usedNonces[nonceKey{operations[0].Account, operations[0].Nonce}] = 0
	}
}

// executeTransaction applies a transaction that is not skipped. It returns the failure code or "", and the index of
// the operation that failed.
func (m *model) executeTransaction(record *Record) (code string, failedIndex int) {
	operations := record.listOperations()
	// Only a revocation executes with a recorded nonce.
	isLateRevocation := m.isNonceRecorded(operations[0]) ||
		isRevocation(operations) && m.draftNonces[nonceKey{operations[0].Account, operations[0].Nonce}]
	for _, operation := range operations {
		if m.rulesVersion >= 5 && record.Op == "atomic" {
			m.draftNonces[nonceKey{operation.Account, operation.Nonce}] = true
		}
		m.usedNonces[nonceKey{operation.Account, operation.Nonce}] = operation.NonceExpiryMs
		m.balances[operation.getPayer()] -= m.fee
		m.feePool += m.fee
		m.addSpending(operation.getPayer(), operation.getPayerKey(), m.fee)
	}
	var involved, succeeded involvement
	if m.rulesVersion >= 6 {
		defer func() { m.countTransaction(record, succeeded) }()
	}
	if isLateRevocation {
		return "late_revocation", 0
	}
	var undo undoLog
	for index, operation := range operations {
		// A failed operation has no effect, so the last one needs no log.
		isUnaccepted := m.isUnacceptedTrade(operation, operations)
		if index < len(operations)-1 || isUnaccepted {
			m.saveState(&undo, operation)
		}
		m.addOperation(&involved, operation)
		if code = m.executeOperation(operation); code == "" && isUnaccepted {
			code = "terms_not_accepted"
		}
		isOfSameParty := func(earlier *Record) bool { return earlier.Account == operation.Account }
		if m.rulesVersion < 5 && isRevocation(operations[index:index+1]) && slices.ContainsFunc(operations[:index], isOfSameParty) {
			code = "late_revocation"
		}
		if code != "" {
			undo.restoreState()
			return code, index
		}
	}
	for _, operation := range operations {
		m.addSpending(operation.Account, operation.SignerKey, operation.getSpending())
	}
	succeeded = involved
	return "", 0
}

// isUnacceptedTrade reports whether operation, one of operations, gives away an item whose terms the other parties must accept.
func (m *model) isUnacceptedTrade(operation *Record, operations []*Record) bool {
	source := m.drops[operation.Drop]
	isGift := slices.Contains([]string{"transfer_item", "mint_item", "force_transfer"}, operation.Op)
	return isGift && !operation.AcceptTerms && source != nil && source.limitsOwners() &&
		slices.ContainsFunc(operations, func(other *Record) bool { return other.Account != operation.Account })
}

// undoLog holds a function for each saved value, which restores it.
type undoLog []func()

func (u undoLog) restoreState() {
	for _, restore := range slices.Backward(u) {
		restore()
	}
}

func saveValue[T any](undo *undoLog, value *T) {
	saved := *value
	*undo = append(*undo, func() { *value = saved })
}

func saveEntry[K comparable, V any](undo *undoLog, entries map[K]V, key K) {
	saved, exists := entries[key]
	*undo = append(*undo, func() {
		delete(entries, key)
		if exists {
			entries[key] = saved
		}
	})
}

// saveState adds to undo everything that operation, which does not manage keys, may change.
func (m *model) saveState(undo *undoLog, operation *Record) {
	saveValue(undo, &m.balances)
	m.savePackState(undo, operation)
	saveValue(undo, &m.supply)
	saveValue(undo, &m.escrow)
	saveEntry(undo, m.references, operation.Reference)
	saveEntry(undo, m.linkedKeys, operation.Key)
	saveEntry(undo, m.linkedKeys, operation.PublicKey)
	saveEntry(undo, m.keySets, uint64(len(m.balances)))
	saveEntry(undo, m.drops, operation.Drop)
	saveEntry(undo, m.items, itemKey{operation.Drop, operation.Serial})
	saveEntry(undo, m.purchaseCounts, purchaseKey{operation.Drop, operation.Account})
	target, _ := m.findItem(itemKey{operation.Drop, operation.Serial})
	accounts := []uint64{operation.Account, operation.To, operation.MarketplaceAccount, target.owner}
	accounts = append(accounts, m.saveOrders(undo, operation)...)
	accounts = append(accounts, m.saveTerms(undo, operation)...)
	source := m.drops[operation.Drop]
	if source != nil {
		saveValue(undo, source)
		saveEntry(undo, m.items, itemKey{operation.Drop, source.minted})
		accounts = append(accounts, source.creator)
	}
	if source != nil && source.raffle != nil {
		saveValue(undo, source.raffle)
		if operation.Entry < uint64(len(source.raffle.entries)) {
			saveValue(undo, &source.raffle.entries[operation.Entry])
			accounts = append(accounts, source.raffle.entries[operation.Entry].account)
		}
	}
	for _, account := range accounts {
		if m.hasAccount(account) {
			saveValue(undo, &m.balances[account])
		}
	}
}
