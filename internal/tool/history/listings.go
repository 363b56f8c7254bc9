package history

import "slices"

// keyTerm is the time from one add_limited_key of key to the next.
type keyTerm struct {
	accountKey
	// number counts those operations.
	number uint64
}

type accountKey struct {
	account uint64
	key     string
}

func (m *model) getTerm(account uint64, key string) keyTerm {
	return keyTerm{accountKey{account, key}, m.termCounts[accountKey{account, key}]}
}

// makeListing returns the item after record, a list_item of its owner.
func (m *model) makeListing(record *Record) item {
	return item{owner: record.Account, price: record.Price, endTimeMs: record.EndTimeMs, isListed: true, terms: m.listSignerTerms(record)}
}

// listSignerTerms returns the terms with which the order of record ends, or nil.
func (m *model) listSignerTerms(record *Record) []keyTerm {
	if keys := m.keySets[record.Account]; m.rulesVersion >= 6 && keys != nil && keys.isLimited(record.SignerKey) {
		return []keyTerm{m.getTerm(record.Account, record.SignerKey)}
	}
	return nil
}

// bindOldListings activates rules version 6: each listing then counts as made by every limited key that could have made it.
func (m *model) bindOldListings() {
	for id, listed := range m.items {
		if keys := m.keySets[listed.owner]; listed.isListed && keys != nil {
			for key, limits := range keys.limited {
				if limits.permitsAction("list_item") {
					listed.terms = append(listed.terms, m.getTerm(listed.owner, key))
				}
			}
			m.items[id] = listed
		}
	}
}

// isForSale reports whether target has a listing that has not ended at timeMs.
func (m *model) isForSale(target item, timeMs uint64) bool {
	return target.isListed && (target.endTimeMs == 0 || timeMs < target.endTimeMs) && m.areInForce(target.terms, timeMs)
}

// areInForce reports whether no key of terms was removed or renewed, or has expired at timeMs.
func (m *model) areInForce(terms []keyTerm, timeMs uint64) bool {
	return !slices.ContainsFunc(terms, func(term keyTerm) bool {
		limits, isLimited := m.keySets[term.account].limited[term.key]
		return !isLimited || term != m.getTerm(term.account, term.key) || limits.endTimeMs != 0 && timeMs >= limits.endTimeMs
	})
}
