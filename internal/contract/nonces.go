package contract

import (
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/state"
)

const (
	// NoncesPerWord is the number of consecutive nonces that share a bitmap.
	NoncesPerWord = 256
	// NonceRetentionMs is the least time for which an expiring nonce is kept after its transaction's expiry.
	NonceRetentionMs = 3_600_000
)

// NonceStatus is what the state says about one nonce of an account.
type NonceStatus struct {
	IsUsed bool
	// HorizonMs exceeds the expiry of every transaction whose use of the nonce may have been evicted.
	HorizonMs uint64
}

// MayHaveExecuted reports whether s, the status of transaction's nonce, allows that it has executed.
func (s NonceStatus) MayHaveExecuted(transaction *protocol.Transaction) bool {
	return s.IsUsed || transaction.HasExpiringNonce && transaction.ExpiryMs < s.HorizonMs
}

// AppendNonceKeys appends every key that may record nonce: the word, then the bucket of each level.
func AppendNonceKeys(keys []state.Key, account, nonce uint64) []state.Key {
	keys = append(keys, MakeNonceKey(account, nonce))
	for level := range bucketLevelCount {
		keys = append(keys, MakeNonceBucketKey(account, nonce, level))
	}
	return keys
}

// LookUpNonce returns the status of nonce. It calls get for a prefix of AppendNonceKeys, in order.
func LookUpNonce(get func(state.Key) []byte, account, nonce uint64) NonceStatus {
	status := NonceStatus{IsUsed: IsNonceUsed(get(MakeNonceKey(account, nonce)), nonce)}
	var bucket nonceBucket
	for level := 0; !status.IsUsed && level < bucketLevelCount && (level == 0 || bucket.hasOverflowed); level++ {
		bucket.decode(get(MakeNonceBucketKey(account, nonce, level)))
		entry := bucket.findEntry(nonce)
		status = NonceStatus{entry != nil && IsNonceUsed(entry.bitmap, nonce), max(status.HorizonMs, bucket.horizonMs)}
	}
	return status
}

// DecodeNonceStatus is LookUpNonce on the values of AppendNonceKeys. A missing value is an absent key.
func DecodeNonceStatus(values [][]byte, nonce uint64) NonceStatus {
	return LookUpNonce(func(state.Key) (value []byte) {
		if len(values) > 0 {
			value, values = values[0], values[1:]
		}
		return value
	}, 0, nonce)
}

// UseNonce records the nonce of an admitted transaction in a block with timeMs. set must copy the
// value, which may be in the memory of buffer.
func UseNonce(get func(state.Key) []byte, set func(state.Key, []byte), buffer []byte, transaction *protocol.Transaction, timeMs uint64) {
	account, nonce := transaction.Account, transaction.Nonce
	wordKey, level := MakeNonceKey(account, nonce), bucketLevelCount
	word := get(wordKey)
	if transaction.HasExpiringNonce && len(word) == 0 {
		level = prepareBuckets(get, set, buffer, transaction, timeMs)
	}
	if level == bucketLevelCount {
		set(wordKey, AppendUsedNonce(buffer[:0], word, nonce))
		return
	}
	var bucket nonceBucket
	key := MakeNonceBucketKey(account, nonce, level)
	bucket.decode(get(key))
	set(key, bucket.appendWithNonce(buffer[:0], nonce, transaction.ExpiryMs))
}

// prepareBuckets evicts the old entries on the path of the transaction's nonce. It returns the level
// that has the entry of that nonce, or else the first with space, or else bucketLevelCount.
func prepareBuckets(get func(state.Key) []byte, set func(state.Key, []byte), buffer []byte, transaction *protocol.Transaction, timeMs uint64) int {
	var bucket nonceBucket
	freeLevel := bucketLevelCount
	for level := range bucketLevelCount {
		key := MakeNonceBucketKey(transaction.Account, transaction.Nonce, level)
		bucket.decode(get(key))
		isChanged := bucket.evictEntries(timeMs)
		hasEntry := bucket.findEntry(transaction.Nonce) != nil
		if bucket.entryCount < bucketCapacity {
			freeLevel = min(freeLevel, level)
		}
		if !hasEntry && freeLevel == bucketLevelCount && !bucket.hasOverflowed {
			bucket.hasOverflowed, isChanged = true, true
		}
		if isChanged {
			set(key, bucket.appendExcept(buffer[:0], nil))
		}
		if hasEntry {
			return level
		}
		if !bucket.hasOverflowed {
			break
		}
	}
	return freeLevel
}

// IsNonceUsed reports whether nonce is set in word, its possibly empty bitmap.
func IsNonceUsed(word []byte, nonce uint64) bool {
	index := int(nonce % NoncesPerWord / 8)
	return index < len(word) && word[index]&(1<<(nonce%8)) != 0
}

// AppendUsedNonce appends to buffer a copy of word in which nonce is set.
func AppendUsedNonce(buffer, word []byte, nonce uint64) []byte {
	index := len(buffer) + int(nonce%NoncesPerWord/8)
	for buffer = append(buffer, word...); len(buffer) <= index; {
		buffer = append(buffer, 0)
	}
	buffer[index] |= 1 << (nonce % 8)
	return buffer
}
