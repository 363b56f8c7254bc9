package history

// eventCounts is the value of a get_counters read. Each transaction from rules version 6 on counts in at most one field.
type eventCounts struct {
	Party            uint64 `json:"party"`
	Earner           uint64 `json:"earner"`
	Sponsor          uint64 `json:"sponsor"`
	EarnerAndSponsor uint64 `json:"earner_and_sponsor"`
}

// involvement holds the accounts and the changed items of one transaction.
type involvement struct {
	parties, earners map[uint64]bool
	items            map[itemKey]bool
}

// addOperation notes what operation involves if it succeeds. It reads the state before operation.
func (m *model) addOperation(involved *involvement, operation *Record) {
	if involved.parties == nil {
		*involved = involvement{map[uint64]bool{}, map[uint64]bool{}, map[itemKey]bool{}}
	}
	key, source := itemKey{operation.Drop, operation.Serial}, m.drops[operation.Drop]
	switch operation.Op {
	case "transfer", "issue", "mint_item", "deliver_pack":
		involved.parties[operation.To] = true
	case "allow_buyer", "disallow_buyer":
		involved.parties[operation.To] = true
	case "hold_funds":
		involved.parties[operation.Owner] = true
	case "release_funds":
		involved.parties[operation.Owner], involved.parties[operation.To] = true, true
	case "freeze_item", "unfreeze_item", "force_transfer":
		target, _ := m.findItem(key)
		if involved.parties[target.owner], involved.items[key] = true, true; operation.Op == "force_transfer" {
			involved.parties[operation.To] = true
		}
	case "create_account", "open_account":
		involved.parties[uint64(len(m.balances))] = true
	case "redeem":
		involved.parties[operation.getPayer()] = true
	case "list_item", "cancel_listing", "burn_item", "open_pack":
		involved.items[key] = true
	case "transfer_item":
		involved.parties[operation.To], involved.items[key] = true, true
	case "buy_item":
		if target, exists := m.findItem(key); exists {
			involved.parties[target.owner], involved.items[key] = true, true
			m.addResaleEarners(involved, operation, target.price)
		}
	case "accept_offer", "cancel_offer", "create_auction", "place_bid", "settle_auction":
		m.addOrder(involved, operation)
	case "buy_drop", "buy_presale", "award_entry", "refund_entry":
		if source != nil && operation.Op != "refund_entry" {
			involved.addEarner(source.creator, source.getPrice(operation.Op))
		}
		if source != nil && source.raffle != nil && operation.Entry < uint64(len(source.raffle.entries)) {
			involved.parties[source.raffle.entries[operation.Entry].account] = true
		}
	}
}

func (i *involvement) addEarner(account, amount uint64) {
	i.earners[account] = i.earners[account] || amount > 0
}

// addResaleEarners notes whom operation pays, apart from the seller, if it resells an item for price.
func (m *model) addResaleEarners(involved *involvement, operation *Record, price uint64) {
	if source := m.drops[operation.Drop]; source != nil {
		_, shares, fee := source.dividePrice(price, operation.MarketplaceFeeBps)
		for _, next := range shares {
			involved.addEarner(next.Account, next.Amount)
		}
		involved.addEarner(operation.MarketplaceAccount, fee)
	}
}

// countTransaction counts an executed transaction. involved is empty unless it succeeded.
func (m *model) countTransaction(record *Record, involved involvement) {
	accounts := map[uint64]bool{}
	for account, isEarner := range involved.earners {
		if isEarner {
			accounts[account] = false
		}
	}
	if record.Sponsor.IsSet {
		accounts[record.Sponsor.Value] = false
	}
	for account := range involved.parties {
		accounts[account] = true
	}
	for _, operation := range record.listOperations() {
		accounts[operation.Account] = true
	}
	for account, isParty := range accounts {
		counts := m.eventCounts[account]
		switch isSponsor := record.Sponsor.IsSet && record.Sponsor.Value == account; {
		case isParty:
			counts.Party++
		case isSponsor && involved.earners[account]:
			counts.EarnerAndSponsor++
		case isSponsor:
			counts.Sponsor++
		default:
			counts.Earner++
		}
		m.eventCounts[account] = counts
	}
	for key := range involved.items {
		m.itemChangeCounts[key]++
	}
}
