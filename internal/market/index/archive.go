package index

import (
	"slices"

	"github.com/remint/remint/internal/ledger/heights"
	"github.com/remint/remint/internal/ledger/segments"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/runtime/storage"
)

// These are part of the archive's format.
const (
	// chunkPositionCount exceeds every index in a chunk before protocol.Rules6.
	chunkPositionCount = 128
	// highIndexShift is the position of an index divided by chunkPositionCount.
	highIndexShift = 56
)

// packLocation returns a location within the segment of span as a number that is small for low indexes.
func packLocation(span heights.Range, location protocol.Location) uint64 {
	chunk, index := uint64(location.ChunkIndex)*span.CountHeights()+location.Height-span.First, uint64(location.Index)
	return index/chunkPositionCount<<highIndexShift | (chunk*chunkPositionCount + index%chunkPositionCount)
}

func unpackLocation(span heights.Range, value uint64) protocol.Location {
	chunk := value % (1 << highIndexShift) / chunkPositionCount
	index := value>>highIndexShift*chunkPositionCount + value%chunkPositionCount
	return protocol.Location{
		Height:     span.First + chunk%span.CountHeights(),
		ChunkIndex: int(min(chunk/span.CountHeights(), protocol.MaxLocationIndex)), Index: int(min(index, protocol.MaxLocationIndex)),
	}
}

func makeCatalogKey(id segments.IndexID) []byte {
	if id.IsSupplement {
		return storage.MakeKey(supplementCatalogTable, uint64(id.Level), id.Number)
	}
	return storage.MakeKey(catalogTable, uint64(id.Level), id.Number)
}

// getDigest is the segments.Catalog of x.
func (x *Index) getDigest(id segments.IndexID) (*segments.Digest, error) {
	data, found, err := x.store.Get(makeCatalogKey(id))
	if err != nil || !found {
		return nil, err
	}
	return (*segments.Digest)(data), nil
}

// recordDamage has the archiveIndexer store the object of id again. It is safe for concurrent use.
func (x *Index) recordDamage(id segments.IndexID) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.damaged[id.Level] = x.damaged[id.Level].AddRange(x.ledger.GetExternalArchive().GetHeights(id.Number))
}

// searchArchive visits the locations of query in the external archive, until visit returns false.
func (x *Index) searchArchive(query postingQuery, isVerified bool, visit func(protocol.Location) bool) error {
	archive := x.ledger.GetExternalArchive()
	search := segments.Query{
		Hash: segments.HashKey(byte(query.table), query.key), IsSupplement: query.table == unchangedItemPostings,
		Heights: query.heights, IsNewestFirst: query.isNewestFirst, OnDamage: x.recordDamage,
	}
	if isVerified {
		search.Catalog = x.getDigest
	}
	return archive.Search(search, func(number uint64, values []uint64) bool {
		for index, value := range values {
			values[index] = unpackLocation(archive.GetHeights(number), value).Pack()
		}
		if slices.Sort(values); query.isNewestFirst {
			slices.Reverse(values)
		}
		return !slices.ContainsFunc(values, func(packed uint64) bool { return !visit(protocol.UnpackLocation(packed)) })
	})
}
