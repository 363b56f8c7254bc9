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
	listed := item{owner: record.Account, price: record.Price, isListed: true}
	if keys := m.keySets[record.Account]; m.rulesVersion >= 6 && keys != nil && keys.isLimited(record.SignerKey) {
		listed.terms = []keyTerm{m.getTerm(record.Account, record.SignerKey)}
	}
	return listed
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

// isForSale reports whether target has a listing whose keys are all still in force at timeMs.
func (m *model) isForSale(target item, timeMs uint64) bool {
	return target.isListed && !slices.ContainsFunc(target.terms, func(term keyTerm) bool {
		limits, isLimited := m.keySets[term.account].limited[term.key]
		return !isLimited || term != m.getTerm(term.account, term.key) || limits.endTimeMs != 0 && timeMs >= limits.endTimeMs
	})
}
