package index

import (
	"cmp"
	"slices"

	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/ledger/heights"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
)

// Span is an inclusive range of chunks of one height. The caller checks each of their events.
type Span struct{ First, Last protocol.Location }

// SpanList holds the spans in which a history may have events.
type SpanList struct {
	// Spans is in descending order of First, and omits nothing at or above floor.
	Spans []Span
	floor protocol.Location
	// IsComplete is true if no older span exists. Otherwise Err may name the heights that could not be searched.
	IsComplete bool
	Err        error
}

// ListHistory returns the first limit chunks up to newest in which account may be a sender or a counterparty.
func (l Lists) ListHistory(account uint64, newest protocol.Location, limit int) SpanList {
	return l.listChunks(historyPostings, makeAccountKey(account), newest, limit)
}

// ListFullHistory is ListHistory with the chunks in which account may have earned or sponsored. Such a chunk writes
// the account unless its debits equal its earnings. The account is then a sender or an unchanged sponsor of the chunk.
func (l Lists) ListFullHistory(account uint64, newest protocol.Location, limit int) SpanList {
	key := contract.MakeAccountKey(account)
	return mergeWriteSpans(l.ListHistory(account, newest, limit), l.listChunks(writePostings, key[:], newest, limit))
}

// ListCountedHistory is ListHistory with exactly the further chunks of filter, among those under protocol.Rules6 and later.
func (l Lists) ListCountedHistory(filter market.EventFilter, newest protocol.Location, limit int) SpanList {
	list := l.ListHistory(*filter.Account, newest, limit)
	for role := market.RoleParty + 1; role < market.RoleCount; role++ {
		if filter.SelectsRole(role) {
			list = mergeSpans(list, l.listChunks(historyPostings, makeTaggedKey(*filter.Account, byte(role)), newest, limit))
		}
	}
	return list
}

// ListItemLosses returns the first limit chunks above baseHeight in which account may have lost an item. Losses have no postings up to
// lastUncountedHeight, the last one before protocol.Rules6, but each makes the account a party.
func (l Lists) ListItemLosses(account, baseHeight, lastUncountedHeight uint64, limit int) (chunks []protocol.Location, _ error) {
	addChunk := func(location protocol.Location) (isFull bool, _ error) {
		if location.Index = 0; len(chunks) == 0 || chunks[len(chunks)-1] != location {
			chunks = append(chunks, location)
		}
		return len(chunks) == limit, nil
	}
	for _, query := range []postingQuery{
		{key: makeTaggedKey(account, lossTag), heights: heights.Range{First: baseHeight + 1, Last: l.Height}},
		{key: makeAccountKey(account), heights: heights.Range{First: baseHeight + 1, Last: min(l.Height, lastUncountedHeight)}},
	} {
		query.table, query.isNewestFirst = historyPostings, true
		if isFull, err := l.findPosting(query, addChunk); isFull || err != nil {
			return chunks, err
		}
	}
	return chunks, nil
}

// ListItemHistory returns the first limit spans up to newest whose transactions may have changed item.
func (l Lists) ListItemHistory(item market.ItemID, newest protocol.Location, limit int) SpanList {
	key := market.MakeItemKey(item.Drop, item.Serial)
	return mergeWriteSpans(l.listChunks(writePostings, key[:], newest, limit), l.listChunks(unchangedItemPostings, key[:], newest, limit))
}

// ListSales returns the first limit chunks up to newest that may have sold an item of drop under protocol.Rules6 or later.
func (l Lists) ListSales(drop uint64, newest protocol.Location, limit int) SpanList {
	return l.listChunks(historyPostings, makeTaggedKey(drop, saleTag), newest, limit)
}

// listChunks returns a span for each of the first limit chunks up to newest that have a posting of key.
func (l Lists) listChunks(table postingTable, key []byte, newest protocol.Location, limit int) (list SpanList) {
	addChunk := func(first protocol.Location) (isFull bool, _ error) {
		first.Index = 0
		if newest.IsBefore(first) || len(list.Spans) > 0 && list.floor == first {
			return false, nil
		}
		if isFull = len(list.Spans) == limit; !isFull {
			last := protocol.Location{Height: first.Height, ChunkIndex: first.ChunkIndex, Index: protocol.MaxLocationIndex}
			list.Spans, list.floor = append(list.Spans, Span{first, last}), first
			isFull = l.IsOverdue != nil && l.IsOverdue()
		}
		return isFull, nil
	}
	list.floor = protocol.MakeEndLocation(protocol.MaxLocationHeight)
	for _, part := range slices.Backward(l.splitHeights(table, heights.Range{First: 1, Last: min(newest.Height, l.Height)})) {
		before := list
		isFull, err := l.searchSource(part.source, postingQuery{table: table, key: key, heights: part.Range, isNewestFirst: true}, addChunk)
		// The archive is read in order, whereas the store may have lost postings of any height during the scan.
		if err != nil && part.source == localSource {
			list = before
		}
		if list.Err = err; isFull || err != nil {
			return list
		}
		list.floor = protocol.Location{Height: part.First}
	}
	list.IsComplete, list.floor = true, protocol.Location{}
	return list
}

// AddChunks returns l with those of chunks that it covers and that do not follow newest.
func (l SpanList) AddChunks(chunks []protocol.Location, newest protocol.Location) SpanList {
	added := SpanList{IsComplete: true}
	for _, first := range chunks {
		if !newest.IsBefore(first) {
			added.Spans = append(added.Spans, Span{first, protocol.Location{Height: first.Height, ChunkIndex: first.ChunkIndex, Index: protocol.MaxLocationIndex}})
		}
	}
	return mergeSpans(l, added)
}

// mergeWriteSpans is mergeSpans for writePostings. Only the first write of a height has one, so each span extends to the
// end of its height.
func mergeWriteSpans(a, b SpanList) SpanList {
	merged := mergeSpans(a, b)
	for offset, span := range merged.Spans {
		merged.Spans[offset].Last = protocol.MakeEndLocation(span.First.Height)
	}
	return merged
}

// mergeSpans returns the union of a and b, as far as both cover it.
func mergeSpans(a, b SpanList) SpanList {
	merged := SpanList{floor: a.floor, IsComplete: a.IsComplete && b.IsComplete, Err: cmp.Or(a.Err, b.Err)}
	if a.floor.IsBefore(b.floor) {
		merged.floor = b.floor
	}
	for _, span := range slices.Concat(a.Spans, b.Spans) {
		if !span.First.IsBefore(merged.floor) {
			merged.Spans = append(merged.Spans, span)
		}
	}
	slices.SortFunc(merged.Spans, func(a, b Span) int { return cmp.Compare(b.First.Pack(), a.First.Pack()) })
	return merged
}
