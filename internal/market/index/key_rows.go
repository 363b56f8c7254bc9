package index

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/ledger/replica"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/runtime/storage"
)

func makeKeyRow(key protocol.AccountKey, account uint64) []byte {
	return binary.BigEndian.AppendUint64(slices.Concat([]byte{keyTable}, key[:]), account)
}

// addKeyRows adds a row for each of events that lets a key sign for an account. No row is ever deleted.
func addKeyRows(rows *storage.Batch, events []market.Event) {
	for index := range events {
		event := &events[index]
		addKeyRows(rows, event.Steps)
		if event.Outcome.Reason != protocol.CodeNone {
			continue
		}
		switch operation := &event.Operation; operation.Kind {
		case market.AddKey, market.FinishRecovery:
			rows.Set(makeKeyRow(operation.Key, event.Account), nil)
		case market.RotateKey:
			rows.Set(makeKeyRow(protocol.MakeAccountKey(operation.PublicKey), event.Account), nil)
		case market.OpenAccount:
			rows.Set(makeKeyRow(operation.Key, event.Outcome.Allocated), nil)
		case market.CreateAccount:
			rows.Set(makeKeyRow(protocol.MakeAccountKey(operation.PublicKey), event.Outcome.Allocated), nil)
		}
	}
}

// maxKeyBufferBytes holds about 700,000 keys.
const maxKeyBufferBytes = 8 << 20

// keyBuffer collects the keys that buildKeyRows has read from firstKey on. As with a segment, the store gets one row per
// bucket. A posting is the fingerprint of a key and its account.
type keyBuffer struct {
	firstKey  state.Key
	buckets   [bucketCount][]byte
	byteCount int
}

func (b *keyBuffer) addKey(seed uint64, key protocol.AccountKey, account uint64) {
	bucket, fingerprint := hashKey(seed, key[:])
	b.buckets[bucket] = binary.BigEndian.AppendUint64(binary.LittleEndian.AppendUint32(b.buckets[bucket], fingerprint), account)
	b.byteCount += postingBytes
}

func (b *keyBuffer) addEntry(seed uint64, entry state.Entry) {
	// Sealed records are valid.
	switch account := getKeyNumber(entry.Key[:], 0); entry.Key {
	case contract.MakeAccountKey(account):
		if record, _ := contract.DecodeAccount(entry.Leaf.Value); record.PublicKey != contract.NoPrimaryKey {
			b.addKey(seed, protocol.MakeAccountKey(record.PublicKey), account)
		}
	case contract.MakeKeyringKey(account):
		keyring, _ := contract.DecodeKeyring(entry.Leaf.Value)
		for _, key := range keyring.Keys {
			b.addKey(seed, key, account)
		}
	}
}

func makeKeyBucketPrefix(bucket uint16) []byte {
	return binary.BigEndian.AppendUint16([]byte{keyBucketTable}, bucket)
}

// buildKeyRows reads the keys in the next page of the accounts' state, if there is one. That covers the genesis and every
// height whose events the index has passed over. The store gets the progress only together with a full buffer.
func (x *Index) buildKeyRows(build listBuild, seed uint64) (listBuild, error) {
	next, entries, err := x.readStatePage(build, contract.MakeAccountKey(0))
	if err != nil || next == build {
		return build, err
	}
	if x.keyBuffer == nil {
		x.keyBuffer = &keyBuffer{firstKey: build.nextKey}
	}
	buffer := x.keyBuffer
	for _, entry := range entries {
		buffer.addEntry(seed, entry)
	}
	next.isComplete = next.isComplete || next.nextKey[0] != contract.TableAccount
	if !next.isComplete && buffer.byteCount < maxKeyBufferBytes {
		return next, nil
	}
	var rows storage.Batch
	for bucket, postings := range &buffer.buckets {
		if len(postings) > 0 {
			rows.Set(append(makeKeyBucketPrefix(uint16(bucket)), buffer.firstKey[:]...), postings)
		}
	}
	x.keyBuffer = nil
	return next, x.storeProgress(&rows, keyBuildTable, next)
}

// checkKeys returns an error while the table of keys is incomplete.
func (l Lists) checkKeys() error {
	if l.keyBuild.isComplete {
		return nil
	}
	return fmt.Errorf("%w: it is reading the keys from the state, and is at account %d",
		replica.ErrIndexLagging, getKeyNumber(l.keyBuild.nextKey[:], 0))
}

// ListKeyAccounts returns the first limit accounts from first on that have or had key. It includes every account that
// has key at Height, and any other account with probability 2^-46.
func (l Lists) ListKeyAccounts(key protocol.AccountKey, first uint64, limit int) ([]uint64, error) {
	var scanned []uint64
	bucket, fingerprint := hashKey(l.segment.seed, key[:])
	scanErr := l.index.store.Scan(makeKeyBucketPrefix(bucket), makeKeyBucketPrefix(bucket+1), func(_, postings []byte) bool {
		for posting := range slices.Chunk(postings, postingBytes) {
			account := binary.BigEndian.Uint64(posting[fingerprintBytes:])
			if binary.LittleEndian.Uint32(posting) == fingerprint && account >= first {
				scanned = append(scanned, account)
			}
		}
		return true
	})
	end := append(makeKeyRow(key, math.MaxUint64), 0)
	accounts, err := listRows(l, Lists.checkKeys, makeKeyRow(key, first), end, limit, func(row []byte) uint64 {
		return binary.BigEndian.Uint64(row[1+len(key):])
	})
	accounts = append(accounts, scanned...)
	slices.Sort(accounts)
	accounts = slices.Compact(accounts)
	return accounts[:min(len(accounts), limit)], cmp.Or(scanErr, err)
}
