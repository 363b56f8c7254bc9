package history

import "math"

const maxAuctionMs, maxExtensionMs = 30 * dayMs, dayMs

type offerKey struct{ buyer, id uint64 }

type offer struct {
	drop, price, endTimeMs uint64
	serial                 OptionalInteger
	terms                  []keyTerm
}

type auction struct {
	seller, price, bid                              uint64
	bidder                                          OptionalInteger
	scheduledEndMs, endMs, latestEndMs, extensionMs uint64
	terms                                           []keyTerm
}

// auctionEnd is the end of an auction of an item.
type auctionEnd struct {
	itemKey
	timeMs uint64
}

// checkOwnership returns the code of an operation with which account would move, list or consume the item at key.
func (m *model) checkOwnership(account uint64, key itemKey) string {
	target, exists := m.findItem(key)
	switch {
	case !exists:
		return "unknown_item"
	case target.owner != account:
		return "not_owner"
	}
	return target.lockCode
}

// checkOrder returns the code of an order of record for price, as far as that follows from its drop.
func (m *model) checkOrder(record *Record) string {
	price := record.Price
	if record.Op == "place_bid" {
		price = record.Amount
	}
	switch source := m.drops[record.Drop]; {
	case source == nil:
		return "unknown_drop"
	case record.Op != "create_auction" && source.limitsOwners() && !record.AcceptTerms:
		return "terms_not_accepted"
	case source.isTooCheap(price):
		return "under_min_royalty"
	}
	return ""
}

func (m *model) depositEscrow(account, amount uint64) {
	m.balances[account] -= amount
	m.escrow += amount
}

func (m *model) refundEscrow(account, amount uint64) {
	m.balances[account] += amount
	m.escrow -= amount
}

func (m *model) makeOffer(record *Record) string {
	key := offerKey{record.Account, record.Offer}
	if record.EndTimeMs <= m.minTimeMs {
		return "invalid_argument"
	}
	_, exists := m.offers[key]
	switch code := m.checkOrder(record); {
	case code != "":
		return code
	case record.hasSerial && record.Serial >= m.drops[record.Drop].supply,
		record.hasSerial && m.rulesVersion >= 7 && m.items[itemKey{record.Drop, record.Serial}].isBurned:
		return "unknown_item"
	case exists:
		return "offer_exists"
	case m.balances[record.Account] < record.Price:
		return "insufficient_funds"
	}
	m.depositEscrow(record.Account, record.Price)
	m.offers[key] = offer{record.Drop, record.Price, record.EndTimeMs, OptionalInteger{record.Serial, record.hasSerial}, m.listSignerTerms(record)}
	return ""
}

// finishOffer executes an acceptance or a cancellation.
func (m *model) finishOffer(record *Record) string {
	key := offerKey{record.Buyer, record.Offer}
	target, exists := m.offers[key]
	isOpen := exists && m.minTimeMs < target.endTimeMs && m.areInForce(target.terms, m.minTimeMs)
	switch ownerCode := m.checkOwnership(record.Account, itemKey{record.Drop, record.Serial}); {
	case !exists:
		return "unknown_offer"
	case record.Op == "cancel_offer":
		if isOpen && record.Account != record.Buyer {
			return "not_buyer"
		}
	case !isOpen:
		return "offer_expired"
	case target.drop != record.Drop || target.serial.IsSet && target.serial.Value != record.Serial:
		return "wrong_item"
	case ownerCode != "":
		return ownerCode
	case target.price < record.MinPrice:
		return "under_min_price"
	}
	delete(m.offers, key)
	if m.refundEscrow(record.Buyer, target.price); record.Op == "cancel_offer" {
		return ""
	}
	return m.resellItem(record, record.Buyer, record.Account, target.price)
}

func (m *model) createAuction(record *Record) string {
	key := itemKey{record.Drop, record.Serial}
	if code := m.checkOwnership(record.Account, key); code != "" {
		return code
	}
	terms, keyEndMs := m.listSignerTerms(record), uint64(math.MaxUint64)
	if terms != nil && m.keySets[record.Account].limited[record.SignerKey].endTimeMs != 0 {
		keyEndMs = m.keySets[record.Account].limited[record.SignerKey].endTimeMs
	}
	_, exists := m.auctions[key]
	switch code := m.checkOrder(record); {
	case exists:
		return "in_auction"
	case record.EndTimeMs <= m.minTimeMs, record.EndTimeMs-m.minTimeMs > maxAuctionMs, record.EndTimeMs > keyEndMs, record.ExtensionMs > maxExtensionMs,
		m.retiredEnds[auctionEnd{key, record.EndTimeMs}], record.EndTimeMs <= m.extendedEnds[key]:
		return "invalid_argument"
	case code != "":
		return code
	}
	m.items[key] = item{owner: record.Account, lockCode: "in_auction"}
	m.auctions[key] = auction{
		seller: record.Account, price: record.Price, scheduledEndMs: record.EndTimeMs, endMs: record.EndTimeMs,
		latestEndMs: min(record.EndTimeMs+maxAuctionMs, keyEndMs), extensionMs: record.ExtensionMs, terms: terms,
	}
	return ""
}

// isVoid reports whether the auction of the item at key has lost its item or its key. An expiry of that key only ends the bidding.
func (m *model) isVoid(key itemKey) bool {
	return m.items[key].lockCode != "in_auction" || !m.areInForce(m.auctions[key].terms, 0)
}

func (m *model) placeBid(record *Record) string {
	key := itemKey{record.Drop, record.Serial}
	target, exists := m.auctions[key]
	funds := m.balances[record.Account]
	if target.bidder == (OptionalInteger{record.Account, true}) {
		funds += target.bid
	}
	switch code := m.checkOrder(record); {
	case !exists:
		return "unknown_auction"
	case record.EndTimeMs != 0 && record.EndTimeMs < target.scheduledEndMs, m.retiredEnds[auctionEnd{key, record.EndTimeMs}]:
		return "auction_replaced"
	case m.isVoid(key) || m.minTimeMs >= target.endMs:
		return "auction_closed"
	case record.Amount < target.price, target.bidder.IsSet && record.Amount <= target.bid:
		return "bid_too_low"
	case code != "":
		return code
	case funds < record.Amount:
		return "insufficient_funds"
	}
	m.refundEscrow(target.bidder.Value, target.bid)
	m.depositEscrow(record.Account, record.Amount)
	target.bidder, target.bid = OptionalInteger{record.Account, true}, record.Amount
	target.endMs = min(max(target.endMs, m.minTimeMs+target.extensionMs), target.latestEndMs)
	m.auctions[key] = target
	return ""
}

func (m *model) settleAuction(record *Record) string {
	key := itemKey{record.Drop, record.Serial}
	target, exists := m.auctions[key]
	isVoid := m.isVoid(key)
	switch {
	case !exists:
		return "unknown_auction"
	case !isVoid && m.minTimeMs < target.endMs:
		return "auction_open"
	}
	delete(m.auctions, key)
	if isEarly := m.rulesVersion >= 7 && m.minTimeMs < target.endMs; isEarly && target.endMs > target.scheduledEndMs {
		m.extendedEnds[key] = target.endMs
	} else if isEarly {
		m.retiredEnds[auctionEnd{key, target.endMs}] = true
	}
	if m.refundEscrow(target.bidder.Value, target.bid); target.bidder.IsSet && !isVoid {
		return m.resellItem(record, target.bidder.Value, target.seller, target.bid)
	}
	if m.items[key].lockCode == "in_auction" {
		m.items[key] = item{owner: target.seller}
	}
	return ""
}

// addOrder is addOperation for an operation on an offer or an auction.
func (m *model) addOrder(involved *involvement, operation *Record) {
	key := itemKey{operation.Drop, operation.Serial}
	switch target := m.auctions[key]; operation.Op {
	case "cancel_offer":
		involved.parties[operation.Buyer] = true
		return
	case "accept_offer":
		involved.parties[operation.Buyer] = true
		m.addResaleEarners(involved, operation, m.offers[offerKey{operation.Buyer, operation.Offer}].price)
	case "place_bid", "settle_auction":
		if involved.parties[target.seller] = true; target.bidder.IsSet {
			involved.parties[target.bidder.Value] = true
		}
		if operation.Op == "settle_auction" && target.bidder.IsSet && !m.isVoid(key) {
			m.addResaleEarners(involved, operation, target.bid)
		}
	}
	involved.items[key] = true
}

// saveOrders is saveState for offers and auctions. It returns the accounts that operation may refund.
func (m *model) saveOrders(undo *undoLog, operation *Record) []uint64 {
	key := itemKey{operation.Drop, operation.Serial}
	saveEntry(undo, m.offers, offerKey{operation.Account, operation.Offer})
	saveEntry(undo, m.offers, offerKey{operation.Buyer, operation.Offer})
	saveEntry(undo, m.auctions, key)
	saveEntry(undo, m.extendedEnds, key)
	saveEntry(undo, m.retiredEnds, auctionEnd{key, m.auctions[key].endMs})
	return []uint64{operation.Buyer, m.auctions[key].bidder.Value}
}
