package index

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/remint/remint/internal/ledger/heights"
	"github.com/remint/remint/internal/ledger/replica"
	"github.com/remint/remint/internal/protocol"
)

// Matcher reports whether the ledger holds the sought entry at location. The postings may name
// locations of other keys, and a lookup ends at the first location that its Matcher accepts.
type Matcher = func(location protocol.Location) (bool, error)

// postingQuery selects the postings of one key. Those of another key match with probability 2^-46
// each, so the caller checks every location.
type postingQuery struct {
	table         postingTable
	key           []byte
	heights       heights.Range
	isNewestFirst bool
	// isUnique says that the Matcher accepts at most one location, so a match is right whatever was omitted.
	isUnique bool
	// isLocal forbids reads of the external archive.
	isLocal bool
}

// postingSource is where the postings of some heights are.
type postingSource int

const (
	noSource postingSource = iota
	localSource
	archiveSource
)

type sourcedRange struct {
	heights.Range
	source postingSource
}

// coverage says where the postings of each height were at one instant. It is safe for concurrent use.
type coverage struct {
	index           *Index
	segment         *segment
	local, archived heights.Set
	// outdated and supplemented are those of the Index.
	outdated, supplemented heights.Set
}

// getCoverage requires mutex, except on the loop.
func (x *Index) getCoverage() coverage {
	local := x.stored.AddRange(heights.Range{First: x.segment.baseHeight + 1, Last: x.indexedHeight})
	return coverage{index: x, segment: x.segment, local: local, archived: x.archived, outdated: x.outdated, supplemented: x.supplemented}
}

// splitHeights divides span by the source of table, in ascending order.
func (c coverage) splitHeights(table postingTable, span heights.Range) (parts []sourcedRange) {
	local, archived := c.local, c.archived
	if table == unchangedItemPostings {
		local, archived = local.RemoveRanges(c.outdated...), c.supplemented
	}
	all := heights.MakeSet(span.First, span.Last)
	remaining := all.RemoveRanges(local...)
	for source, set := range [...]heights.Set{
		localSource: all.IntersectSet(local), archiveSource: remaining.IntersectSet(archived), noSource: remaining.RemoveRanges(archived...),
	} {
		for _, r := range set {
			parts = append(parts, sourcedRange{r, postingSource(source)})
		}
	}
	slices.SortFunc(parts, func(a, b sourcedRange) int { return cmp.Compare(a.First, b.First) })
	return parts
}

func (c coverage) newGapError(gap heights.Range) error {
	// With an archive, indexed heights are a gap only while their supplements are being built.
	unindexed := heights.Set{gap}.RemoveRanges(c.archived...).RemoveRanges(c.outdated...)
	if gap.Last >= c.index.ledger.GetFirstHeight() || c.index.ledger.GetExternalArchive() != nil && len(unindexed) == 0 {
		return fmt.Errorf("%w: it lacks heights %d-%d", replica.ErrIndexLagging, gap.First, gap.Last)
	}
	if c.index.ledger.GetExternalArchive() != nil {
		return fmt.Errorf("%w: heights %d-%d are missing from the archive, damaged or not verified yet", replica.ErrNotRetained, gap.First, gap.Last)
	}
	return fmt.Errorf("%w: the index starts at first_height=%d", replica.ErrNotRetained, gap.Last+1)
}

// findPosting passes the locations of query to isMatch, in order, and reports whether it accepted one.
// It returns false without an error only if it has searched every height.
func (c coverage) findPosting(query postingQuery, isMatch Matcher) (found bool, err error) {
	parts := c.splitHeights(query.table, query.heights)
	if query.isNewestFirst {
		slices.Reverse(parts)
	}
	for _, part := range parts {
		query.heights = part.Range
		found, partErr := c.searchSource(part.source, query, isMatch)
		if found && (partErr == nil || query.isUnique) {
			return true, nil
		}
		if err = cmp.Or(err, partErr); err != nil && !query.isUnique {
			break
		}
	}
	return false, err
}

// searchSource is findPosting for heights of one source. It returns an error if it may have omitted a location.
func (c coverage) searchSource(source postingSource, query postingQuery, isMatch Matcher) (found bool, err error) {
	var matchErr, gapErr error
	visit := func(location protocol.Location) bool {
		if query.heights.First <= location.Height && location.Height <= query.heights.Last {
			found, matchErr = isMatch(location)
		}
		// An unverified index may name a chunk that does not exist.
		if source == noSource && errors.Is(matchErr, replica.ErrNotFound) {
			matchErr = nil
		}
		return !found && matchErr == nil
	}
	if source == noSource {
		gapErr = c.newGapError(query.heights)
	}
	switch x := c.index; {
	case source == localSource:
		err = c.segment.scanPostings(x.store, query, visit)
		if !x.OpenLists().local.ContainsRange(query.heights) {
			gapErr = fmt.Errorf("%w: heights from %d have just moved to the archive",
				replica.ErrIndexLagging, query.heights.First)
		}
	case x.ledger.GetExternalArchive() == nil, source == noSource && !query.isUnique:
	case query.isLocal:
		err = replica.ErrRemote
	default:
		err = x.searchArchive(query, source == archiveSource, visit)
	}
	return found, cmp.Or(err, matchErr, gapErr)
}
