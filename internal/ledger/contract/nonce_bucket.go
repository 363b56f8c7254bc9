package contract

import "encoding/binary"

// The buckets of an account form a tree, which holds about 18 million entries.
const (
	bucketCapacity   = 16
	bucketFanoutBits = 4
	bucketLevelCount = 6
)

// nonceEntry holds the expiring nonces of one word, and the latest expiry of their transactions.
type nonceEntry struct {
	word, expiryMs uint64
	bitmap         []byte
}

// nonceBucket is the record of a MakeNonceBucketKey.
type nonceBucket struct {
	// horizonMs exceeds the expiryMs of every evicted entry.
	horizonMs uint64
	// hasOverflowed is set once an entry has gone to the next level.
	hasOverflowed bool
	entryCount    int
	entries       [bucketCapacity]nonceEntry
}

// decode replaces b with the record in value, which it aliases. It accepts any bytes, because a
// verifier may be given a forged start state.
func (b *nonceBucket) decode(value []byte) {
	takeInteger := func() uint64 {
		number, size := binary.Uvarint(value)
		if size <= 0 {
			size = len(value)
		}
		value = value[size:]
		return number
	}
	header := takeInteger()
	b.horizonMs, b.hasOverflowed = header>>1, header&1 == 1
	for b.entryCount = 0; len(value) > 0 && b.entryCount < bucketCapacity; b.entryCount++ {
		entry := &b.entries[b.entryCount]
		entry.word, entry.expiryMs = takeInteger()%(1<<64/NoncesPerWord), takeInteger()
		length := min(takeInteger(), NoncesPerWord/8)
		length = min(length, uint64(len(value)))
		entry.bitmap, value = value[:length], value[length:]
	}
}

func (b *nonceBucket) findEntry(nonce uint64) *nonceEntry {
	for index := range b.entryCount {
		if b.entries[index].word == nonce/NoncesPerWord {
			return &b.entries[index]
		}
	}
	return nil
}

// evictEntries removes the entries whose retention has ended at timeMs, and reports whether there were any.
func (b *nonceBucket) evictEntries(timeMs uint64) bool {
	previous := b.entries[:b.entryCount]
	b.entryCount = 0
	for _, entry := range previous {
		if timeMs > entry.expiryMs && timeMs-entry.expiryMs > NonceRetentionMs {
			b.horizonMs = max(b.horizonMs, entry.expiryMs+1)
		} else {
			b.entries[b.entryCount] = entry
			b.entryCount++
		}
	}
	return b.entryCount < len(previous)
}

// appendExcept appends the encoding of b without the entry omitted, which may be nil.
func (b *nonceBucket) appendExcept(buffer []byte, omitted *nonceEntry) []byte {
	header := b.horizonMs << 1
	if b.hasOverflowed {
		header |= 1
	}
	buffer = binary.AppendUvarint(buffer, header)
	for index := range b.entryCount {
		if entry := &b.entries[index]; entry != omitted {
			buffer = entry.appendTo(buffer)
		}
	}
	return buffer
}

// appendWithNonce appends the encoding of b with nonce used. b must have its entry, or space for it.
func (b *nonceBucket) appendWithNonce(buffer []byte, nonce, expiryMs uint64) []byte {
	var bitmap [NoncesPerWord / 8]byte
	previous, entry := b.findEntry(nonce), nonceEntry{word: nonce / NoncesPerWord}
	if previous != nil {
		entry = *previous
	}
	entry.expiryMs, entry.bitmap = max(entry.expiryMs, expiryMs), AppendUsedNonce(bitmap[:0], entry.bitmap, nonce)
	return entry.appendTo(b.appendExcept(buffer, previous))
}

func (e *nonceEntry) appendTo(buffer []byte) []byte {
	buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, e.word), e.expiryMs)
	return append(append(buffer, byte(len(e.bitmap))), e.bitmap...)
}
