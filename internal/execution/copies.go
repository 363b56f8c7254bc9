package execution

import (
	"slices"

	"github.com/remint/remint/internal/contract"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/state"
)

const (
	// recentPageCount pages hold the transactions of about a third of a second at 25,000 per second.
	recentPageCount = 256
	shortIDBytes    = 16
)

// shortID is the prefix of a transaction ID.
type shortID [shortIDBytes]byte

// recentTransactions mirrors a ring of state entries, to which each chunk appends the IDs that it executed. A
// copy is proven by the page with its ID, which a whole chunk of copies shares, in place of its signature and
// the proof of its account.
type recentTransactions struct {
	pages []*slot
	// pageByID has a nil value for an ID in openIDs.
	pageByID map[shortID]*slot
	// openIDs holds the concatenated IDs that the open chunk has executed.
	openIDs []byte
}

// listRecentIDs returns the IDs in the pages that partial includes.
func listRecentIDs(partial *state.Partial) map[shortID]bool {
	ids := map[shortID]bool{}
	for index := range uint64(recentPageCount) {
		leaf, _ := partial.Get(contract.MakeRecentPageKey(index))
		for id := range slices.Chunk(leaf.Value, shortIDBytes) {
			ids[shortID(id)] = true
		}
	}
	return ids
}

func (t *transition) loadRecentTransactions() {
	if t.parameters.RulesVersion < protocol.Rules2 || len(t.chunks) == 0 {
		return
	}
	t.recent.pageByID = map[shortID]*slot{}
	for index := range uint64(recentPageCount) {
		page := t.getSlot(contract.MakeRecentPageKey(index))
		t.recent.pages = append(t.recent.pages, page)
		t.recent.indexPage(page)
	}
}

func (r *recentTransactions) indexPage(page *slot) {
	for id := range slices.Chunk(page.value, shortIDBytes) {
		r.pageByID[shortID(id)] = page
	}
}

// isCopy reports whether the unexpired c has executed recently, and accesses the page that proves it.
func (t *transition) isCopy(c *candidate) bool {
	page, found := t.recent.pageByID[shortID(c.ID[:])]
	if !found || t.timeMs > c.ExpiryMs {
		return false
	}
	if page != nil {
		t.access(page)
	}
	return true
}

// recordOutcome notes the committed outcome of c. A skip that a copy could have had must prove that it is
// none, so that a chunk has only one valid proof.
func (t *transition) recordOutcome(c *candidate, code protocol.Code) {
	r := &t.recent
	switch {
	case r.pages == nil:
	case code.Status() != protocol.StatusSkipped:
		r.pageByID[shortID(c.ID[:])], r.openIDs = nil, append(r.openIDs, c.ID[:shortIDBytes]...)
	case (code == protocol.CodeNonceUsed || code == protocol.CodeWrongKey) && !t.isCopy(c):
		for _, page := range r.pages {
			t.access(page)
		}
	}
}

// writeRecentPages replaces the oldest pages with the IDs of the open chunk.
func (t *transition) writeRecentPages() {
	r := &t.recent
	for value := range slices.Chunk(r.openIDs, state.MaxValueBytes) {
		counter := t.access(t.getSlot(contract.MakeRecentCountKey()))
		pageCount := contract.GetCounter(counter.value)
		page := t.access(r.pages[pageCount%recentPageCount])
		for id := range slices.Chunk(page.value, shortIDBytes) {
			delete(r.pageByID, shortID(id))
		}
		page.value, counter.value = value, contract.EncodeCounter(pageCount+1)
		r.indexPage(page)
	}
	r.openIDs = nil
	t.commitJournal()
}
