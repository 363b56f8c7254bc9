package history

import (
	"math"
	"slices"
)

const (
	genesisBalance   = 1_000_000
	maxBps           = 10_000
	nonceRetentionMs = 3_600_000
)

// partySkipCodes holds the results of findPartyCode in the manual's order.
var partySkipCodes = []string{
	"unknown_account", "wrong_key", "key_expired", "key_not_permitted", "over_key_limit", "too_few_signatures", "nonce_used", "cannot_pay_fee",
}

// Genesis is what the model needs to know about a development genesis.
type Genesis struct {
	AccountCount, RulesVersion, Fee, TimeMs uint64
	// OldDrops and FindOldOwner, which may be nil, describe the sold-out drops and the items of an aged ledger.
	OldDrops     []OldDrop
	FindOldOwner func(drop, serial uint64) (owner uint64, isOld bool)
}

// OldDrop is a drop that is sold out at height 0.
type OldDrop struct{ ID, Creator, Supply, Price, Limit, RoyaltyBps uint64 }

type (
	itemKey     struct{ drop, serial uint64 }
	nonceKey    struct{ account, nonce uint64 }
	purchaseKey struct{ drop, account uint64 }
)

type item struct {
	owner, price, endTimeMs uint64
	isListed, isBurned      bool
	// lockCode is the code of an operation that would move a locked item, or "".
	lockCode string
	// terms are those of the limited keys with which the listing ends.
	terms []keyTerm
}

// model is the marketplace's state. Funds are conserved, so no balance can overflow.
type model struct {
	genesis  Genesis
	balances []uint64
	// supply is what the balances, feePool and escrow must sum to.
	supply, feePool, escrow uint64
	references              map[string]bool
	heldFunds               map[uint64]uint64
	holdReferences          map[accountKey]bool
	sets                    map[uint64]dropSet
	allowedBuyers           map[purchaseKey]bool
	drops                   map[uint64]*drop
	// items omits the genesis items that have never changed.
	items          map[itemKey]item
	offers         map[offerKey]offer
	auctions       map[itemKey]auction
	purchaseCounts map[purchaseKey]uint64
	// packDrafts holds the editions that an account has created for a drop.
	packDrafts     map[purchaseKey][]edition
	sealSignatures map[uint64][]byte
	eventCounts    map[uint64]eventCounts
	// itemChangeCounts counts the transactions that changed an item after its mint.
	itemChangeCounts map[itemKey]uint64
	// usedNonces holds the NonceExpiryMs of the latest use.
	usedNonces map[nonceKey]uint64
	// draftNonces holds those that an atomic transaction has used from rules version 5 on.
	draftNonces map[nonceKey]bool
	// keySets omits the accounts that have never managed their keys.
	keySets    map[uint64]*keySet
	linkedKeys map[string]bool
	// addedKeys holds the keys that an existing account has got from rules version 7 on.
	addedKeys  map[string]bool
	spending   map[spendingKey]uint64
	termCounts map[accountKey]uint64
	// retiredEnds holds the ends of the auctions that were settled before them, and extendedEnds instead the last one that was extended.
	retiredEnds  map[auctionEnd]bool
	extendedEnds map[itemKey]uint64
	// The current block's time is known to be from minTimeMs to maxTimeMs.
	minTimeMs, maxTimeMs uint64
	// rulesVersion and fee are those of the current block.
	rulesVersion, fee uint64
}

func newModel(genesis Genesis) *model {
	m := &model{
		genesis:  genesis,
		balances: slices.Repeat([]uint64{genesisBalance}, int(genesis.AccountCount)),
		drops:    map[uint64]*drop{0: {supply: genesis.AccountCount, minted: genesis.AccountCount}},
		items:    map[itemKey]item{}, purchaseCounts: map[purchaseKey]uint64{}, usedNonces: map[nonceKey]uint64{},
		offers: map[offerKey]offer{}, auctions: map[itemKey]auction{},
		keySets: map[uint64]*keySet{}, linkedKeys: map[string]bool{}, addedKeys: map[string]bool{},
		spending:    map[spendingKey]uint64{},
		retiredEnds: map[auctionEnd]bool{}, extendedEnds: map[itemKey]uint64{},
		termCounts: map[accountKey]uint64{}, eventCounts: map[uint64]eventCounts{}, itemChangeCounts: map[itemKey]uint64{},
		packDrafts: map[purchaseKey][]edition{}, sealSignatures: map[uint64][]byte{},
		supply: genesis.AccountCount * genesisBalance, references: map[string]bool{}, draftNonces: map[nonceKey]bool{},
		heldFunds: map[uint64]uint64{}, holdReferences: map[accountKey]bool{}, sets: map[uint64]dropSet{}, allowedBuyers: map[purchaseKey]bool{},
		minTimeMs: genesis.TimeMs, maxTimeMs: math.MaxUint64, rulesVersion: genesis.RulesVersion, fee: genesis.Fee,
	}
	for _, old := range genesis.OldDrops {
		m.drops[old.ID] = &drop{creator: old.Creator, supply: old.Supply, minted: old.Supply, price: old.Price, limit: old.Limit, royaltyBps: old.RoyaltyBps}
	}
	return m
}

// startBlock moves to the block of record.
func (m *model) startBlock(record *Record) {
	if m.maxTimeMs = math.MaxUint64; record.TimeMs != 0 {
		m.minTimeMs, m.maxTimeMs = record.TimeMs, record.TimeMs
	}
	previousRules := m.rulesVersion
	if m.rulesVersion, m.fee = m.genesis.RulesVersion, m.genesis.Fee; record.RulesVersion != 0 {
		m.rulesVersion, m.fee = record.RulesVersion, record.Fee
	}
	if previousRules < 6 && m.rulesVersion >= 6 {
		m.bindOldListings()
	}
}

func (m *model) hasAccount(account uint64) bool { return account < uint64(len(m.balances)) }

func (m *model) findItem(key itemKey) (item, bool) {
	if found, exists := m.items[key]; exists {
		return found, !found.isBurned
	}
	if m.genesis.FindOldOwner != nil {
		if owner, isOld := m.genesis.FindOldOwner(key.drop, key.serial); isOld {
			return item{owner: owner}, true
		}
	}
	return item{owner: key.serial}, key.drop == 0 && key.serial < m.genesis.AccountCount
}

func (m *model) sumFunds() uint64 {
	total := m.feePool + m.escrow
	for _, balance := range m.balances {
		total += balance
	}
	return total
}

// executeOperation applies an operation whose fee is paid, and returns its failure code or "".
// The claimed code is consulted only where the block's time is not known well enough.
func (m *model) executeOperation(record *Record) string {
	operation := &record.Operation
	switch operation.Op {
	case "transfer":
		return m.transferFunds(operation)
	case "create_account", "rotate_key":
		if m.rulesVersion >= 2 && hasSmallOrder(record.PublicKey) || m.rulesVersion >= 5 && !isSecure(record.PublicKey) {
			return "invalid_argument"
		}
		if operation.Op == "create_account" {
			m.balances = append(m.balances, 0)
			if m.rulesVersion >= 6 {
				m.linkedKeys[record.PublicKey] = true
			}
		} else if record.SignerKey != "" {
			return m.manageKeys(record)
		}
		return ""
	case "revoke":
		return ""
	case "open_account":
		return m.openAccount(record)
	case "link_key", "add_key", "remove_key", "set_recovery", "start_recovery", "cancel_recovery", "finish_recovery",
		"add_limited_key", "set_threshold":
		return m.manageKeys(record)
	case "create_drop":
		return m.createDrop(operation)
	case "buy_drop", "buy_presale":
		return m.buyDrop(record)
	case "allow_buyer", "disallow_buyer":
		return m.changeAllowList(operation)
	case "freeze_item", "unfreeze_item", "force_transfer":
		return m.applyAuthority(record)
	case "hold_funds", "release_funds":
		return m.changeHold(record)
	case "mint_item":
		return m.mintItem(operation)
	case "pause_drop", "resume_drop", "end_drop":
		return m.changeStatus(operation)
	case "create_raffle":
		return m.createRaffle(operation)
	case "enter_raffle":
		return m.enterRaffle(record)
	case "close_raffle", "draw_raffle", "award_entry", "refund_entry":
		return m.updateRaffle(record)
	case "open_pack":
		return m.openPack(record)
	case "reveal_packs":
		return m.revealPacks(record)
	case "deliver_pack":
		return m.deliverPack(record)
	case "issue", "redeem":
		return m.changeSupply(record)
	case "list_item", "cancel_listing", "transfer_item", "burn_item":
		return m.updateOwnedItem(record)
	case "buy_item":
		return m.buyItem(record)
	case "make_offer":
		return m.makeOffer(record)
	case "accept_offer", "cancel_offer":
		return m.finishOffer(record)
	case "create_auction":
		return m.createAuction(record)
	case "place_bid":
		return m.placeBid(record)
	case "settle_auction":
		return m.settleAuction(record)
	}
	return "malformed"
}

func (m *model) moveFunds(from, to, amount uint64) {
	m.balances[from] -= amount
	m.balances[to] += amount
}

func (m *model) transferFunds(operation *Operation) string {
	switch {
	case !m.hasAccount(operation.To):
		return "unknown_recipient"
	case m.balances[operation.Account] < operation.Amount:
		return "insufficient_funds"
	}
	m.moveFunds(operation.Account, operation.To, operation.Amount)
	return ""
}

func (m *model) updateOwnedItem(record *Record) string {
	operation := &record.Operation
	key := itemKey{operation.Drop, operation.Serial}
	target, _ := m.findItem(key)
	switch code := m.checkOwnership(operation.Account, key); {
	case code != "":
		return code
	case operation.Op == "list_item" && operation.EndTimeMs != 0 && operation.EndTimeMs <= m.minTimeMs:
		return "invalid_argument"
	case operation.Op == "list_item" && m.drops[key.drop].isTooCheap(operation.Price):
		return "under_min_royalty"
	case operation.Op == "burn_item":
		m.items[key] = item{isBurned: true}
	case operation.Op == "list_item":
		m.items[key] = m.makeListing(record)
	case operation.Op == "cancel_listing" && !target.isListed:
		return "not_listed"
	case operation.Op == "cancel_listing":
		m.items[key] = item{owner: target.owner}
	case !m.hasAccount(operation.To):
		return "unknown_recipient"
	case !m.drops[key.drop].permitsGift(operation):
		return "sale_only"
	default:
		m.items[key] = item{owner: operation.To}
	}
	return ""
}

// dividePrice returns the royalty of a resale of an item of d, who gets it, and the marketplace's fee.
func (d *drop) dividePrice(price, feeBps uint64) (royalty uint64, shares []share, fee uint64) {
	royalty, shares = d.divideRoyalty(price)
	return royalty, shares, min(takeShare(price, feeBps), price-royalty)
}

func (m *model) buyItem(operation *Record) string {
	target, exists := m.findItem(itemKey{operation.Drop, operation.Serial})
	switch {
	case !exists:
		return "unknown_item"
	case target.lockCode != "":
		return target.lockCode
	case !m.isForSale(target, m.minTimeMs):
		return "not_listed"
	case target.price > operation.MaxPrice.Value:
		return "over_max_price"
	case m.balances[operation.Account] < target.price:
		return "insufficient_funds"
	case !operation.AcceptTerms && (m.drops[operation.Drop].limitsOwners() || m.drops[operation.Drop].payees != nil):
		return "terms_not_accepted"
	}
	return m.resellItem(operation, operation.Account, target.owner, target.price)
}

// resellItem gives the item of record to buyer, whose balance pays price.
func (m *model) resellItem(record *Record, buyer, seller, price uint64) string {
	source := m.drops[record.Drop]
	royalty, shares, fee := source.dividePrice(price, record.MarketplaceFeeBps)
	if !m.hasAccount(record.MarketplaceAccount) {
		return "unknown_recipient"
	}
	m.moveFunds(buyer, record.MarketplaceAccount, fee)
	for _, next := range shares {
		m.moveFunds(buyer, next.Account, next.Amount)
	}
	m.moveFunds(buyer, seller, price-royalty-fee)
	m.items[itemKey{record.Drop, record.Serial}] = item{owner: buyer}
	record.expectedSale = &Sale{Buyer: buyer, Seller: seller, Price: price, Royalty: royalty}
	if source.payees != nil {
		record.expectedSale.RoyaltyShares = makeShareList(shares)
	}
	return ""
}
