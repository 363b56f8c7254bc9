package index

import (
	"cmp"
	"slices"

	"github.com/remint/remint/internal/ledger/heights"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/protocol"
)

// Span is an inclusive range of locations of one height. The caller checks each of its events.
type Span struct{ First, Last protocol.Location }

// SpanList holds the spans in which a history may have events.
type SpanList struct {
	// Spans is in descending order of First, and omits nothing above the First of its last element.
	Spans []Span
	// IsComplete is true if no older span exists. Otherwise Err may name the heights that could not be searched.
	IsComplete bool
	Err        error
}

// ListHistory returns the first limit transactions up to newest that may involve account.
func (l Lists) ListHistory(account uint64, newest protocol.Location, limit int) SpanList {
	return l.listPostings(historyPostings, makeAccountKey(account), newest, limit)
}

// ListWrites returns the first limit spans up to newest whose transactions may have changed key. Only the
// first write of a height has a posting, so each span extends to the end of its height.
func (l Lists) ListWrites(key state.Key, newest protocol.Location, limit int) SpanList {
	list := l.listPostings(writePostings, key[:], newest, limit)
	for index, span := range list.Spans {
		list.Spans[index].Last = protocol.MakeEndLocation(span.First.Height)
	}
	return list
}

func (l Lists) listPostings(table postingTable, key []byte, newest protocol.Location, limit int) (list SpanList) {
	query := postingQuery{table: table, key: key, heights: heights.Range{First: 1, Last: min(newest.Height, l.Height)}, isNewestFirst: true}
	hasMore, err := l.findPosting(query, func(location protocol.Location) (isFull bool, _ error) {
		if isFull = len(list.Spans) == limit; !isFull && !newest.IsBefore(location) {
			list.Spans = append(list.Spans, Span{location, location})
		}
		return isFull, nil
	})
	list.IsComplete, list.Err = !hasMore && err == nil, err
	return list
}

// isCovered reports whether l omits nothing at or above location.
func (l SpanList) isCovered(location protocol.Location) bool {
	return l.IsComplete || len(l.Spans) > 0 && !location.IsBefore(l.Spans[len(l.Spans)-1].First)
}

// MergeSpans returns the union of l and other, as far as both cover it. Each span extends to the end of its height.
func (l SpanList) MergeSpans(other SpanList) SpanList {
	merged := SpanList{IsComplete: l.IsComplete && other.IsComplete, Err: cmp.Or(l.Err, other.Err)}
	for _, span := range slices.Concat(l.Spans, other.Spans) {
		if l.isCovered(span.First) && other.isCovered(span.First) {
			merged.Spans = append(merged.Spans, Span{span.First, protocol.MakeEndLocation(span.First.Height)})
		}
	}
	slices.SortFunc(merged.Spans, func(a, b Span) int { return cmp.Compare(b.First.Pack(), a.First.Pack()) })
	return merged
}
