package bls

import (
	"cmp"
	"slices"

	"github.com/remint/remint/internal/wire/bitmap"
)

// Share is the unverified signature of the signer at Index of a key list.
type Share struct {
	Index     int
	Signature Signature
	// Hint is optional.
	Hint Hint
}

// Tally collects at most one unverified share per signer for one message. The caller must
// authenticate the sender of a share, because the first share of an index excludes later ones.
// The zero value is empty. A Tally is not safe for concurrent use.
type Tally struct {
	shares []Share       // Sorted by Index.
	seen   bitmap.Bitmap // The indexes of shares and the rejected indexes.
}

// Add stores a share and returns true, unless index was added or rejected before or is outside
// [0, bitmap.MaxBits).
func (t *Tally) Add(index int, signature Signature) bool {
	return t.AddShare(Share{Index: index, Signature: signature})
}

// AddShare is Add for a share that may have a Hint.
func (t *Tally) AddShare(share Share) bool {
	if !t.markSeen(share.Index) {
		return false
	}
	offset, _ := t.findShare(share.Index)
	t.shares = slices.Insert(t.shares, offset, share)
	return true
}

// Count returns the number of shares that have not been rejected.
func (t *Tally) Count() int { return len(t.shares) }

// Has reports whether index has a share that has not been rejected.
func (t *Tally) Has(index int) bool {
	_, found := t.findShare(index)
	return found
}

// Shares returns a copy of the shares in index order, which may be passed to another goroutine.
func (t *Tally) Shares() []Share { return slices.Clone(t.shares) }

// Reject removes the shares of the invalid indexes and refuses later ones, so that each faulty
// signer causes at most one failed verification.
func (t *Tally) Reject(invalid []int) {
	for _, index := range invalid {
		t.markSeen(index)
		if offset, found := t.findShare(index); found {
			t.shares = slices.Delete(t.shares, offset, offset+1)
		}
	}
}

// markSeen records index and reports whether it is in range and new.
func (t *Tally) markSeen(index int) bool {
	if index < 0 || index >= bitmap.MaxBits || t.seen.Has(index) {
		return false
	}
	t.seen.Set(index)
	return true
}

func (t *Tally) findShare(index int) (offset int, found bool) {
	return slices.BinarySearchFunc(t.shares, index, func(share Share, index int) int {
		return cmp.Compare(share.Index, index)
	})
}

// normalizeShares returns the first share of each index that has a key, in index order, and the
// indexes that have no key.
func normalizeShares(keys []*PublicKey, shares []Share) (usable []Share, invalid []int) {
	var tally Tally
	for _, share := range shares {
		if hasKey(keys, share.Index) {
			tally.AddShare(share)
		} else {
			invalid = append(invalid, share.Index)
		}
	}
	return tally.shares, invalid
}
