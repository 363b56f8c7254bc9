package history

import (
	"encoding/json"
	"fmt"
	"slices"
)

const maxPayees, maxSetDrops = 8, 100

// TermsFields are the fields of an Operation that creates a drop with terms.
type TermsFields struct {
	RoyaltyPayees      ShareList       `json:"royalty_payees,omitzero"`
	SaleOnly           bool            `json:"sale_only,omitempty"`
	MinRoyalty         uint64          `json:"min_royalty,omitempty"`
	Authority          OptionalInteger `json:"authority,omitzero"`
	PresalePrice       OptionalInteger `json:"presale_price,omitzero"`
	PresaleStartTimeMs uint64          `json:"presale_start_time_ms,omitempty"`
	Set                OptionalInteger `json:"set,omitzero"`
}

// ShareList is a JSON array of accounts with their bps or amounts, in a canonical form, so that it is comparable.
type ShareList string

type share struct {
	Account uint64 `json:"account"`
	Bps     uint64 `json:"bps,omitempty"`
	Amount  uint64 `json:"amount,omitempty"`
}

func makeShareList(shares []share) ShareList {
	if len(shares) == 0 {
		return ""
	}
	text, _ := json.Marshal(shares) // Integers always encode.
	return ShareList(text)
}

func (l ShareList) listShares() (shares []share) {
	if l != "" {
		_ = json.Unmarshal([]byte(l), &shares) // makeShareList has encoded it.
	}
	return shares
}

// MarshalJSON implements json.Marshaler.
func (l ShareList) MarshalJSON() ([]byte, error) { return []byte(l), nil }

// UnmarshalJSON implements json.Unmarshaler.
func (l *ShareList) UnmarshalJSON(data []byte) error {
	var shares []share
	if err := json.Unmarshal(data, &shares); err != nil {
		return fmt.Errorf("list of payees: %w", err)
	}
	*l = makeShareList(shares)
	return nil
}

// terms are the TermsFields of a drop.
type terms struct {
	TermsFields
	payees []share
}

type dropSet struct{ creator, dropCount uint64 }

func (t *terms) limitsOwners() bool { return t.SaleOnly || t.MinRoyalty != 0 || t.Authority.IsSet }

func (t *terms) isTooCheap(price uint64) bool {
	return price < t.MinRoyalty || t.SaleOnly && price == 0
}

func hasValidTerms(operation *Operation) bool {
	payees, accounts, remainingBps := operation.RoyaltyPayees.listShares(), map[uint64]bool{}, uint64(maxBps)
	for _, payee := range payees {
		if payee.Bps == 0 || payee.Bps > remainingBps {
			return false
		}
		accounts[payee.Account], remainingBps = true, remainingBps-payee.Bps
	}
	if len(payees) > 0 && (remainingBps > 0 || len(accounts) < len(payees) || len(payees) > maxPayees) {
		return false
	}
	if operation.PresalePrice.IsSet {
		return operation.PresaleStartTimeMs < operation.StartTimeMs
	}
	return operation.PresaleStartTimeMs == 0
}

// checkNewTerms returns the code with which the state refuses the terms of the drop that operation creates, or "".
func (m *model) checkNewTerms(operation *Operation) string {
	set, exists := m.sets[operation.Set.Value]
	isUnknown := func(payee share) bool { return !m.hasAccount(payee.Account) }
	switch {
	case slices.ContainsFunc(operation.RoyaltyPayees.listShares(), isUnknown), operation.Authority.IsSet && !m.hasAccount(operation.Authority.Value):
		return "unknown_recipient"
	case !operation.Set.IsSet:
	case exists && set.creator != operation.Account:
		return "not_creator"
	case set.dropCount == maxSetDrops:
		return "set_full"
	}
	return ""
}

// addTerms gives the drop that operation has created its terms.
func (m *model) addTerms(operation *Operation) {
	m.drops[operation.Drop].terms = terms{operation.TermsFields, operation.RoyaltyPayees.listShares()}
	if id := operation.Set; id.IsSet {
		m.sets[id.Value] = dropSet{operation.Account, m.sets[id.Value].dropCount + 1}
	}
}

// divideRoyalty returns the royalty of a resale of an item of d for price, and who gets it.
func (d *drop) divideRoyalty(price uint64) (royalty uint64, shares []share) {
	royalty = max(takeShare(price, d.royaltyBps), d.MinRoyalty)
	shares = []share{{Account: d.creator, Amount: royalty}}
	for index, payee := range d.payees {
		if index == 0 {
			shares[0].Account = payee.Account
			continue
		}
		shares = append(shares, share{Account: payee.Account, Amount: takeShare(royalty, payee.Bps)})
		shares[0].Amount -= shares[index].Amount
	}
	return royalty, shares
}

func takeShare(amount, bps uint64) uint64 { return amount/maxBps*bps + amount%maxBps*bps/maxBps }

// permitsGift reports whether the sender of operation may move an item of d without a sale.
func (d *drop) permitsGift(operation *Operation) bool {
	return !d.SaleOnly || operation.isSignedBy(OptionalInteger{d.creator, true}) || operation.isSignedBy(d.Authority)
}

func (m *model) changeAllowList(operation *Operation) string {
	switch target := m.drops[operation.Drop]; {
	case target == nil || !target.PresalePrice.IsSet:
		return "no_presale"
	case target.creator != operation.Account:
		return "not_creator"
	case !m.hasAccount(operation.To):
		return "unknown_recipient"
	}
	m.allowedBuyers[purchaseKey{operation.Drop, operation.To}] = operation.Op == "allow_buyer"
	return ""
}

// checkPresale returns the code with which the presale of target refuses the sender of record, or "".
func (m *model) checkPresale(target *drop, record *Record) string {
	switch {
	case !target.PresalePrice.IsSet:
		return "no_presale"
	case m.minTimeMs < target.PresaleStartTimeMs:
		return "not_started"
	case m.minTimeMs >= target.startTimeMs:
		return "presale_ended"
	case !m.allowedBuyers[purchaseKey{record.Drop, record.Account}]:
		return "not_allowed"
	}
	return ""
}

// getPrice returns what the purchase or entry op pays to d.
func (d *drop) getPrice(op string) uint64 {
	if op == "buy_presale" {
		return d.PresalePrice.Value
	}
	return d.price
}

// applyAuthority executes freeze_item, unfreeze_item or force_transfer.
func (m *model) applyAuthority(operation *Record) string {
	key, source := itemKey{operation.Drop, operation.Serial}, m.drops[operation.Drop]
	target, exists := m.findItem(key)
	operation.expectedOwner = target.owner
	switch isFrozen := target.lockCode == "item_frozen"; {
	case source == nil || source.Authority != OptionalInteger{operation.Account, true}:
		return "not_authority"
	case !exists:
		return "unknown_item"
	case operation.Op == "freeze_item" && isFrozen:
		return "item_frozen"
	case operation.Op == "freeze_item":
		m.items[key] = item{owner: target.owner, lockCode: "item_frozen"}
	case operation.Op == "unfreeze_item" && !isFrozen:
		return "not_frozen"
	case operation.Op == "unfreeze_item":
		m.items[key] = item{owner: target.owner}
	case !m.hasAccount(operation.To):
		return "unknown_recipient"
	default:
		m.items[key] = item{owner: operation.To}
	}
	return ""
}

// saveTerms is saveState for terms and holds. It returns the further accounts whose balances operation may change.
func (m *model) saveTerms(undo *undoLog, operation *Record) []uint64 {
	saveEntry(undo, m.sets, operation.Set.Value)
	saveEntry(undo, m.allowedBuyers, purchaseKey{operation.Drop, operation.To})
	saveEntry(undo, m.heldFunds, operation.Owner)
	saveEntry(undo, m.holdReferences, accountKey{operation.Account, operation.Reference})
	accounts := []uint64{operation.Owner}
	if source := m.drops[operation.Drop]; source != nil {
		for _, payee := range source.payees {
			accounts = append(accounts, payee.Account)
		}
	}
	return accounts
}
