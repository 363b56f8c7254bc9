package contract

import (
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/protocol"
)

const (
	// NoncesPerWord is the number of consecutive nonces that share a bitmap.
	NoncesPerWord = 256
	// NonceRetentionMs is the least time for which an expiring nonce is kept after its transaction's expiry.
	NonceRetentionMs = 3_600_000
)

// NonceStatus is what the state says about one nonce of an account.
type NonceStatus struct {
	// IsPermanent is set if the key of the nonce's word has its bit, and IsUsed also if a bucket does.
	IsUsed, IsPermanent bool
	// HorizonMs exceeds the expiry of every transaction whose use of the nonce may have been evicted.
	HorizonMs uint64
}

// IsUsedFor reports whether s, the status of a nonce of transaction, makes it a replay.
func (s NonceStatus) IsUsedFor(transaction *DeclaredTransaction) bool {
	return s.IsPermanent || s.IsUsed && !transaction.IsRevocation()
}

// MayHaveExecuted reports whether s, the status of transaction's nonce, allows that it has executed.
func (s NonceStatus) MayHaveExecuted(transaction *DeclaredTransaction) bool {
	return s.IsUsedFor(transaction) || transaction.HasExpiringNonce && transaction.ExpiryMs < s.HorizonMs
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
	if IsNonceUsed(get(MakeNonceKey(account, nonce)), nonce) {
		return NonceStatus{IsUsed: true, IsPermanent: true}
	}
	var status NonceStatus
	var bucket nonceBucket
	for level := 0; !status.IsUsed && level < bucketLevelCount && (level == 0 || bucket.hasOverflowed); level++ {
		bucket.decode(get(MakeNonceBucketKey(account, nonce, level)))
		entry := bucket.findEntry(nonce)
		status.IsUsed = entry != nil && IsNonceUsed(entry.bitmap, nonce)
		status.HorizonMs = max(status.HorizonMs, bucket.horizonMs)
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

// FindNonceFailure returns the code that replaces the outcome of the run of an admitted transaction, or
// protocol.CodeNone. It must precede UseNonce.
func FindNonceFailure(get func(state.Key) []byte, transaction *DeclaredTransaction, rules protocol.RulesVersion) protocol.Code {
	if !transaction.IsRevocation() {
		return protocol.CodeNone
	}
	account, nonce := transaction.Account, transaction.Nonce
	if LookUpNonce(get, account, nonce).IsUsed || rules >= protocol.Rules5 && IsNonceUsed(get(makeDraftNonceKey(account, nonce)), nonce) {
		return transaction.UsedNonceCode
	}
	return protocol.CodeNone
}

// RecordDraftNonce keeps the expiring nonce of step, an admitted step of an atomic transaction, for FindNonceFailure.
// set and buffer are as in UseNonce.
func RecordDraftNonce(
	get func(state.Key) []byte, set func(state.Key, []byte), buffer []byte, step *protocol.Transaction, rules protocol.RulesVersion,
) {
	if step.HasExpiringNonce && rules >= protocol.Rules5 {
		key := makeDraftNonceKey(step.Account, step.Nonce)
		set(key, AppendUsedNonce(buffer[:0], get(key), step.Nonce))
	}
}

// UseNonce records the nonce of an admitted transaction in a block with timeMs. set must copy the
// value, which may be in the memory of buffer.
func UseNonce(get func(state.Key) []byte, set func(state.Key, []byte), buffer []byte, transaction *protocol.Transaction, timeMs uint64) {
	wordKey := MakeNonceKey(transaction.Account, transaction.Nonce)
	if word := get(wordKey); len(word) > 0 || !transaction.HasExpiringNonce || !addToBuckets(get, set, buffer, transaction, timeMs) {
		set(wordKey, AppendUsedNonce(buffer[:0], word, transaction.Nonce))
	}
}

// addToBuckets evicts the old entries on the path of the transaction's nonce. It records the nonce in
// the bucket that has its entry, or else in the first with space, and reports whether there was one.
func addToBuckets(get func(state.Key) []byte, set func(state.Key, []byte), buffer []byte, transaction *protocol.Transaction, timeMs uint64) bool {
	account, nonce := transaction.Account, transaction.Nonce
	var bucket nonceBucket
	freeLevel := bucketLevelCount
	for level := 0; level < bucketLevelCount && (level == 0 || bucket.hasOverflowed); level++ {
		key := MakeNonceBucketKey(account, nonce, level)
		bucket.decode(get(key))
		isChanged := bucket.evictEntries(timeMs)
		if bucket.entryCount < bucketCapacity {
			freeLevel = min(freeLevel, level)
		}
		if bucket.findEntry(nonce) != nil || freeLevel == level && !bucket.hasOverflowed {
			set(key, bucket.appendWithNonce(buffer[:0], nonce, transaction.ExpiryMs))
			return true
		}
		if freeLevel == bucketLevelCount && !bucket.hasOverflowed {
			bucket.hasOverflowed, isChanged = true, true
		}
		if isChanged {
			set(key, bucket.appendExcept(buffer[:0], nil))
		}
	}
	if freeLevel < bucketLevelCount {
		key := MakeNonceBucketKey(account, nonce, freeLevel)
		bucket.decode(get(key))
		set(key, bucket.appendWithNonce(buffer[:0], nonce, transaction.ExpiryMs))
	}
	return freeLevel < bucketLevelCount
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
