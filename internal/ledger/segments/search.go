package segments

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/remint/remint/internal/ledger/heights"
)

// maxUnverifiedReads bounds the index objects that one Search reads, and the values that it visits,
// without a Catalog.
const maxUnverifiedReads = 256

// Query selects the values of one hash.
type Query struct {
	Hash uint64
	// IsSupplement is that of each IndexID.
	IsSupplement bool
	// Heights selects the segments that overlap it.
	Heights       heights.Range
	IsNewestFirst bool
	// Catalog must have level 0 of every selected segment, and then no value is omitted. If it is nil,
	// the search uses whatever objects exist, and may omit any value.
	Catalog Catalog
	// OnDamage, if not nil, gets each object of Catalog that is missing or altered. Calls may be concurrent.
	OnDamage func(IndexID)
}

// search is the progress of one Search.
type search struct {
	Query
	archive                   *Archive
	firstSegment, lastSegment uint64
	visit                     func(segment uint64, values []uint64) bool
	unverifiedCount           atomic.Int64
}

// groupResult is what the index object of a group says about the hash.
type groupResult struct {
	// isRead is false if the group has no usable object.
	isRead bool
	values []uint64
	err    error
}

// Search visits the values that match query, one segment at a time, until visit returns false. It reads
// at most 15 objects per level at either end of the heights, and one per level on the way to each value.
func (a *Archive) Search(query Query, visit func(segment uint64, values []uint64) bool) error {
	s := &search{Query: query, archive: a, firstSegment: a.FindSegment(query.Heights.First), lastSegment: a.FindSegment(query.Heights.Last), visit: visit}
	_, err := s.searchGroups(LevelCount-1, s.listGroups(LevelCount-1, s.firstSegment, s.lastSegment))
	return err
}

// listGroups returns the first segment of each group of level that overlaps first to last.
func (s *search) listGroups(level int, first, last uint64) (groups []uint64) {
	size := getGroupSize(level)
	for group := first - first%size; group <= last; group += size {
		groups = append(groups, group)
	}
	return groups
}

// searchGroups reads the objects of groups concurrently, and then searches each in order.
func (s *search) searchGroups(level int, groups []uint64) (shouldContinue bool, err error) {
	groups = slices.DeleteFunc(groups, func(group uint64) bool { return group > s.lastSegment || group+getGroupSize(level) <= s.firstSegment })
	if s.IsNewestFirst {
		slices.Reverse(groups)
	}
	results := make([]groupResult, len(groups))
	var reads sync.WaitGroup
	for index, group := range groups {
		reads.Go(func() { results[index] = s.readGroup(level, group) })
	}
	reads.Wait()
	for index, group := range groups {
		if shouldContinue, err = s.searchGroup(level, group, results[index]); !shouldContinue {
			return false, err
		}
	}
	return true, nil
}

func (s *search) readGroup(level int, group uint64) (result groupResult) {
	id := findIndex(level, group, s.Hash, s.IsSupplement)
	var digest *Digest
	if s.Catalog != nil {
		if digest, result.err = s.Catalog(id); digest == nil {
			return result
		}
	} else if s.unverifiedCount.Add(1) > maxUnverifiedReads {
		return result
	}
	entries, err := s.archive.readEntries(id, digest, s.Hash, s.Hash)
	if errors.Is(err, ErrDamaged) && digest != nil && s.OnDamage != nil {
		s.OnDamage(id)
	}
	// The children of a group say all that its object does.
	if errors.Is(err, ErrDamaged) && (level > 0 || s.Catalog == nil) || level > 0 && len(entries) > fanout {
		return result
	}
	for _, entry := range entries {
		result.values = append(result.values, entry.Value)
	}
	result.isRead, result.err = true, err
	return result
}

func (s *search) searchGroup(level int, group uint64, result groupResult) (shouldContinue bool, err error) {
	switch {
	case result.err != nil || s.unverifiedCount.Load() > maxUnverifiedReads:
		return false, result.err
	case level > 0 && !result.isRead:
		return s.searchGroups(level-1, s.listGroups(level-1, group, group+getGroupSize(level)-1))
	case level > 0:
		for index, childIndex := range result.values {
			result.values[index] = group + childIndex%fanout*getGroupSize(level-1)
		}
		return s.searchGroups(level-1, result.values)
	case !result.isRead && s.Catalog != nil:
		return false, errors.New("the catalog lacks " + s.archive.makeIndexName(IndexID{Number: group, IsSupplement: s.IsSupplement}))
	}
	if s.Catalog == nil {
		result.values = result.values[:min(len(result.values), int(s.archive.heightCount))]
		s.unverifiedCount.Add(int64(len(result.values)))
	}
	return s.visit(group, result.values), nil
}
