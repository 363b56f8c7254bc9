package market

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"math/bits"
	"slices"

	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/parallel"
	"github.com/remint/remint/internal/protocol"
)

const (
	tableKeyBuckets = 6

	// A bucket holds a posting for each of its genesis keys: bytes 4 to 7 of the key, and the account as 4 bytes.
	postingBytes = 8
	// meanBucketLength is a quarter of the postings that fit in a value.
	meanBucketLength = 32
)

// emitKeys emits the entries by which a key finds its genesis account.
func (g Genesis) emitKeys(emitter *sectionEmitter) error {
	switch {
	case emitter.isStopped:
		return nil
	case g.Rules >= protocol.Rules6 && g.IsDevelopment:
		return g.emitKeyBuckets(emitter)
	case g.Rules >= protocol.Rules6:
		return g.emitKeyLinks(emitter)
	case g.Rules == protocol.Rules5 && !g.IsDevelopment:
		return g.emitKeyHolders(emitter)
	}
	return nil
}

// mapGenesisKeys returns the result of convert for each account of g, which it calls on all cores.
func mapGenesisKeys[T any](g Genesis, convert func(account uint64, key protocol.AccountKey) T) ([]T, error) {
	results, errs := make([]T, g.AccountCount), make([]error, (g.AccountCount+state.SectionEntries-1)/state.SectionEntries)
	parallel.ForEach(len(errs), func(index int) {
		first := uint64(index) * state.SectionEntries
		accounts := make([]contract.Account, min(state.SectionEntries, g.AccountCount-first))
		errs[index] = g.ReadAccounts(first, accounts)
		for id := first; id < first+uint64(len(accounts)); id++ {
			results[id] = convert(id, protocol.MakeAccountKey(accounts[id-first].PublicKey))
		}
	})
	return results, cmp.Or(errs...)
}

// emitKeyLinks links each key to its first account. Their order needs 32 bytes of memory for each account.
func (g Genesis) emitKeyLinks(emitter *sectionEmitter) error {
	type link struct {
		key     state.Key
		account uint64
	}
	links, err := mapGenesisKeys(g, func(account uint64, key protocol.AccountKey) link { return link{MakeKeyLinkKey(key), account} })
	if err != nil {
		return err
	}
	slices.SortFunc(links, func(a, b link) int { return cmp.Or(state.CompareKeys(a.key, b.key), cmp.Compare(a.account, b.account)) })
	links = slices.CompactFunc(links, func(a, b link) bool { return a.key == b.key })
	emitter.emitRanges(uint64(len(links)), func(add addFunc, start, end uint64) error {
		for _, next := range links[start:end] {
			add(next.key, contract.EncodeCounter(next.account))
		}
		return nil
	})
	return nil
}

// MakeKeyBucketKey returns the state key of a bucket of the keys of a development genesis. Links would enlarge that state
// by half. They would not protect its keys either, which are public.
func MakeKeyBucketKey(bucket uint64) state.Key {
	return contract.MakeKey(tableKeyBuckets, bucket, 0, 0)
}

// SelectKeyBucket returns the bucket of key in a development genesis with accountCount accounts.
func SelectKeyBucket(key protocol.AccountKey, accountCount uint64) uint64 {
	return selectBucket(getKeyPrefix(key), accountCount)
}

// getKeyPrefix needs no hash, because the keys of a development genesis are random.
func getKeyPrefix(key protocol.AccountKey) uint64 { return binary.BigEndian.Uint64(key.Bytes()) }

func countBuckets(accountCount uint64) uint64 { return accountCount/meanBucketLength + 1 }

func selectBucket(prefix, accountCount uint64) uint64 {
	bucket, _ := bits.Mul64(prefix, countBuckets(accountCount))
	return bucket
}

// SearchKeyBucket returns the accounts in the state value bucket whose genesis key may be key.
func SearchKeyBucket(bucket []byte, key protocol.AccountKey) (accounts []uint64) {
	for ; len(bucket) >= postingBytes; bucket = bucket[postingBytes:] {
		if binary.BigEndian.Uint32(bucket) == uint32(getKeyPrefix(key)) {
			accounts = append(accounts, uint64(binary.BigEndian.Uint32(bucket[4:])))
		}
	}
	return accounts
}

// emitKeyBuckets emits the buckets that are not empty. Their counting sort needs 16 bytes of memory for each account.
func (g Genesis) emitKeyBuckets(emitter *sectionEmitter) error {
	if g.AccountCount > math.MaxUint32 {
		return fmt.Errorf("a development genesis has %d accounts, expected at most %d", g.AccountCount, uint32(math.MaxUint32))
	}
	prefixes, err := mapGenesisKeys(g, func(_ uint64, key protocol.AccountKey) uint64 { return getKeyPrefix(key) })
	if err != nil {
		return err
	}
	// offsets[b] becomes the end of bucket b in postings, and then its start.
	offsets, postings := make([]int, countBuckets(g.AccountCount)+1), make([]byte, postingBytes*len(prefixes))
	for _, prefix := range prefixes {
		offsets[selectBucket(prefix, g.AccountCount)] += postingBytes
	}
	if byteCount := slices.Max(offsets); byteCount > state.MaxValueBytes {
		return fmt.Errorf("%d keys of a development genesis have similar first bytes, expected random keys", byteCount/postingBytes)
	}
	for bucket := range offsets[1:] {
		offsets[bucket+1] += offsets[bucket]
	}
	for account, prefix := range slices.Backward(prefixes) {
		offset := &offsets[selectBucket(prefix, g.AccountCount)]
		*offset -= postingBytes
		binary.BigEndian.PutUint64(postings[*offset:], prefix<<32|uint64(account))
	}
	emitter.emitRanges(countBuckets(g.AccountCount), func(add addFunc, start, end uint64) error {
		for bucket := start; bucket < end; bucket++ {
			if value := postings[offsets[bucket]:offsets[bucket+1]]; len(value) > 0 {
				add(MakeKeyBucketKey(bucket), value)
			}
		}
		return nil
	})
	return nil
}
