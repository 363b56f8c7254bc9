package sealing

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/role/consensus/safety"
	"github.com/remint/remint/internal/runtime/storage"
	"github.com/remint/remint/internal/wire"
	"github.com/remint/remint/internal/wire/bitmap"
)

const storeVersion = 1

// The tables of the store. The numbers are part of the format.
const (
	tableSeals          byte = iota + 1 // Height to SealRecord.
	tableHeights                        // Unsealed height, kind and result ID to the value of that kind.
	tableDecisions                      // Kind, height and index to the Decision that the node voted for.
	tableAbstention                     // The height through which the node abstains.
	tableReport                         // Unused. Peer protocols up to 3 stored a report here.
	tableExclusions                     // The node key of an excluded executor to contradictedValue or nothing. It outlasts the epoch.
	tableMissedAttempts                 // The attempts of tableHeights at the heights whose seals the node has missed. It outlasts the epoch.
	tableUncleared                      // One empty entry while the node needs a clearance.
	tableLossView                       // The view that identifies the loss of a disk behind tableAbstention. Peer protocol 6 may lack it.
)

// The kinds of value in tableHeights. The numbers are part of the format.
const (
	kindAttempt      uint64 = iota // A safety.AttemptRecord.
	kindVote                       // The ApprovedResult that the node voted for.
	kindAttestations               // The bitmap of attested batches, under a zero result ID.
	kindRefutation                 // The ID of a result that failed a challenge.
)

func addVersion(value wire.Coder) wire.Coder {
	return wire.AddVersion("sealing store", storeVersion, value)
}

func decodeValue(data []byte, value wire.Coder) error { return wire.Decode(data, addVersion(value)) }

func makeBatch(key []byte, value wire.Coder) *storage.Batch {
	batch := &storage.Batch{}
	batch.Set(key, wire.Encode(addVersion(value)))
	return batch
}

func makeHeightKey(height, kind uint64, resultID protocol.Hash) []byte {
	return append(storage.MakeKey(tableHeights, height, kind), resultID[:]...)
}

// makeHeightBatch returns the write of a value that is kept until state's height is sealed.
func (t *heightTable) makeHeightBatch(
	state *heightState, kind uint64, resultID protocol.Hash, value wire.Coder,
) *storage.Batch {
	key := makeHeightKey(state.height, kind, resultID)
	state.storedKeys = append(state.storedKeys, key)
	return makeBatch(key, value)
}

func makeDecisionKey(decision protocol.Decision) []byte {
	return storage.MakeKey(tableDecisions, uint64(decision.Kind), decision.Height, uint64(decision.Index))
}

// saveSeal replaces the values of state with record and the executors that it excludes, atomically.
func (t *heightTable) saveSeal(record *protocol.SealRecord, state *heightState, excluded bitmap.Bitmap) {
	batch := makeBatch(storage.MakeKey(tableSeals, state.height), record)
	for executor := range excluded.All() {
		batch.Set(makeExclusionKey(&t.committee.Executors[executor]), contradictedValue)
	}
	for _, key := range state.storedKeys {
		batch.Delete(key)
	}
	t.env.Persist(t.store, batch, nil)
}

func (t *heightTable) codeAbstention(c *wire.Codec) {
	height := t.commitments.GetAbstentionHeight()
	wire.Uint(c, &height)
	t.commitments.AbstainThrough(height)
}

func (t *heightTable) codeLossView(c *wire.Codec) { wire.Uint(c, t.lossView) }

// saveAbstention needs no callback, because any later signature waits for a later sync.
func (t *heightTable) saveAbstention() {
	batch := makeBatch(storage.MakeKey(tableAbstention), wire.Func(t.codeAbstention))
	batch.Set(storage.MakeKey(tableLossView), wire.Encode(addVersion(wire.Func(t.codeLossView))))
	if t.commitments.NeedsClearance() {
		batch.Set(storage.MakeKey(tableUncleared), nil)
	} else {
		batch.Delete(storage.MakeKey(tableUncleared))
	}
	t.env.Persist(t.store, batch, nil)
}

// loadState restores the table, and returns the undecided decisions that the node has voted for.
func (t *heightTable) loadState() (voted []protocol.Decision, err error) {
	err = t.loadSeal()
	if err != nil {
		return nil, err
	}
	err = errors.Join(
		t.scanTable(tableAbstention, func(_, value []byte) error {
			return decodeValue(value, wire.Func(t.codeAbstention))
		}),
		t.scanTable(tableLossView, func(_, value []byte) error {
			t.lossView = new(protocol.View)
			return decodeValue(value, wire.Func(t.codeLossView))
		}),
		t.scanTable(tableUncleared, func(_, _ []byte) error {
			t.commitments.RequireClearance()
			return nil
		}),
		t.scanTable(tableHeights, t.loadHeightValue),
		t.scanTable(tableDecisions, func(_, value []byte) error {
			var decision protocol.Decision
			err := decodeValue(value, &decision)
			voted = append(voted, decision)
			return err
		}),
	)
	convictions, exclusionErr := t.loadExclusions()
	return append(voted, convictions...), errors.Join(err, exclusionErr, t.loadMissedAttempts())
}

// scanTable calls load with a copy of each entry of table, until load fails.
func (t *heightTable) scanTable(table byte, load func(key, value []byte) error) error {
	var loadErr error
	scanErr := t.store.Scan(storage.MakeKey(table), storage.MakeKey(table+1), func(key, value []byte) bool {
		if err := load(slices.Clone(key), slices.Clone(value)); err != nil {
			loadErr = fmt.Errorf("key %x: %w", key, err)
		}
		return loadErr == nil
	})
	return errors.Join(scanErr, loadErr)
}

func (t *heightTable) loadSeal() error {
	seal := t.committee.GetBaseSeal()
	var decodeErr error
	scanErr := t.store.ScanReverse(storage.MakeKey(tableSeals), storage.MakeKey(tableSeals+1),
		func(_, value []byte) bool {
			var record protocol.SealRecord
			decodeErr = decodeValue(slices.Clone(value), &record)
			seal, t.record = record.GetSeal(), &record
			return false
		})
	t.setSeal(seal)
	return errors.Join(scanErr, decodeErr)
}

func (t *heightTable) loadHeightValue(key, value []byte) error {
	if expected := len(makeHeightKey(0, 0, protocol.Hash{})); len(key) != expected {
		return fmt.Errorf("length %d, expected %d", len(key), expected)
	}
	height, kind := binary.BigEndian.Uint64(key[1:]), binary.BigEndian.Uint64(key[9:])
	state := t.getHeight(height)
	// Nothing is signed at a sealed or deleted height, so its values guard nothing. Retention deletes them.
	if height < t.getNextHeight() {
		return nil
	} else if state == nil {
		return fmt.Errorf("height %d is not pending after sealed height %d", height, t.getSealedHeight())
	}
	state.storedKeys = append(state.storedKeys, key)
	var err error
	switch kind {
	case kindAttempt:
		var record safety.AttemptRecord
		err = decodeValue(value, &record)
		t.commitments.RestoreAttempts(&record)
	case kindVote:
		approved := &protocol.ApprovedResult{}
		err = decodeValue(value, approved)
		r := state.addResult(approved.Result.Header.ComputeID(), &approved.Result)
		r.approved = approved
		t.commitments.RestoreVote(&approved.Result.Header)
	case kindAttestations:
		var attested bitmap.Bitmap
		err = decodeValue(value, &attested)
		t.commitments.RestoreAttestations(height, attested)
	case kindRefutation:
		var resultID protocol.Hash
		err = decodeValue(value, &resultID)
		state.refuted = append(state.refuted, resultID)
	default:
		err = fmt.Errorf("unknown kind %d", kind)
	}
	return err
}
