package history

import "slices"

type drop struct {
	terms
	creator, supply, minted, price, limit, royaltyBps, startTimeMs uint64
	cosigner                                                       OptionalInteger
	isPaused, isEnded, isEdition                                   bool
	// raffle is nil in a drop that sells directly.
	raffle *raffle
	// pack is nil unless the items are packs.
	pack *pack
}

func (m *model) createDrop(operation *Operation) string {
	switch {
	case operation.Supply == 0 || operation.RoyaltyBps > maxBps || !hasValidPackFields(operation) || !hasValidTerms(operation):
		return "invalid_argument"
	case m.drops[operation.Drop] != nil:
		return "drop_exists"
	case operation.Cosigner.IsSet && !m.hasAccount(operation.Cosigner.Value):
		return "unknown_recipient"
	}
	if code := m.checkNewTerms(operation); code != "" {
		return code
	}
	created := &drop{
		creator: operation.Account, supply: operation.Supply, price: operation.Price,
		limit: operation.Limit, royaltyBps: operation.RoyaltyBps, startTimeMs: operation.StartTimeMs, cosigner: operation.Cosigner,
	}
	if code := m.applyPackFields(operation, created); code != "" {
		return code
	}
	m.drops[operation.Drop] = created
	m.addTerms(operation)
	return ""
}

// decideStarted reports whether the block's time has reached startTimeMs. If the bounds allow both
// answers it accepts the claim and narrows them, so that contradictory claims are still found.
func (m *model) decideStarted(startTimeMs uint64, isClaimedEarly bool) bool {
	if startTimeMs > m.maxTimeMs || (isClaimedEarly && startTimeMs > m.minTimeMs) {
		m.maxTimeMs = min(m.maxTimeMs, startTimeMs-1)
		return false
	}
	m.minTimeMs = max(m.minTimeMs, startTimeMs)
	return true
}

// findRestriction returns the code with which the kind or the status of d refuses a purchase or an entry, or "".
func (d *drop) findRestriction(operation *Operation) string {
	switch {
	case d == nil || operation.Creator.IsSet && operation.Creator.Value != d.creator:
		return "unknown_drop"
	case (d.raffle == nil) != (operation.Op != "enter_raffle") || d.isEdition:
		return "wrong_drop_kind"
	case d.isEnded:
		return "drop_ended"
	case d.isPaused:
		return "drop_paused"
	case d.cosigner.IsSet && !operation.isSignedBy(d.cosigner):
		return "cosigner_required"
	}
	return ""
}

// chargePurchase takes the price of a purchase or an entry from its sender, unless it returns a failure code.
func (m *model) chargePurchase(record *Record) (target *drop, code string) {
	target, purchase := m.drops[record.Drop], purchaseKey{record.Drop, record.Account}
	isPresale := record.Op == "buy_presale"
	if code = target.findRestriction(&record.Operation); code == "" && isPresale {
		code = m.checkPresale(target, record)
	}
	if code != "" {
		return nil, code
	}
	price := target.getPrice(record.Op)
	switch {
	case !isPresale && !m.decideStarted(target.startTimeMs, record.Code == "not_started"):
		return nil, "not_started"
	case target.raffle != nil && m.minTimeMs >= target.raffle.endTimeMs:
		return nil, "raffle_closed"
	case record.MaxPrice.IsSet && price > record.MaxPrice.Value:
		return nil, "over_max_price"
	case target.limitsOwners() && !record.AcceptTerms:
		return nil, "terms_not_accepted"
	case target.minted >= target.supply:
		return nil, "sold_out"
	case target.limit != 0 && m.purchaseCounts[purchase] >= target.limit:
		return nil, "over_limit"
	case m.balances[record.Account] < price:
		return nil, "insufficient_funds"
	}
	if m.balances[record.Account] -= price; target.limit != 0 {
		m.purchaseCounts[purchase]++
	}
	return target, ""
}

func (m *model) buyDrop(record *Record) string {
	target, code := m.chargePurchase(record)
	if code == "" {
		m.balances[target.creator] += target.getPrice(record.Op)
		m.items[itemKey{record.Drop, target.minted}] = item{owner: record.Account}
		target.minted++
	}
	return code
}

func (m *model) mintItem(operation *Operation) string {
	target := m.drops[operation.Drop]
	switch {
	case target == nil:
		return "unknown_drop"
	case target.creator != operation.Account:
		return "not_creator"
	case target.isEdition:
		return "wrong_drop_kind"
	case target.raffle == nil && target.isEnded:
		return "drop_ended"
	case target.raffle == nil || target.isEnded:
	case target.raffle.seed == nil:
		return "not_drawn"
	case uint64(len(target.raffle.entries)) >= target.supply:
		return "sold_out"
	case slices.ContainsFunc(target.raffle.entries, func(e entry) bool { return !e.isSettled }):
		return "awards_pending"
	}
	switch {
	case !m.hasAccount(operation.To):
		return "unknown_recipient"
	case target.minted >= target.supply:
		return "sold_out"
	}
	m.items[itemKey{operation.Drop, target.minted}] = item{owner: operation.To}
	target.minted++
	return ""
}

func (m *model) changeStatus(operation *Operation) string {
	target := m.drops[operation.Drop]
	switch {
	case target == nil:
		return "unknown_drop"
	case operation.Op == "end_drop" && target.raffle != nil && target.raffle.isExpired(m.minTimeMs):
		if target.isEnded {
			return "drop_ended"
		}
	case target.creator != operation.Account:
		return "not_creator"
	case target.isEdition:
		return "wrong_drop_kind"
	case target.isEnded:
		return "drop_ended"
	case target.raffle != nil && target.raffle.closeHeight != 0:
		return "raffle_closed"
	case target.raffle != nil && operation.Op == "pause_drop" && m.rulesVersion >= 4:
		return "wrong_drop_kind"
	}
	target.isPaused, target.isEnded = operation.Op == "pause_drop", operation.Op == "end_drop"
	return ""
}
