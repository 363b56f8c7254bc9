package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/remint/remint/internal/ledger/replica"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/wire"
)

// sealBufferBytes fits a value proof without its state proof.
const sealBufferBytes = 320

// The expected errors of a gateway's lookups.
var (
	ErrNotReady  = errors.New("the gateway is catching up")
	ErrNotSealed = errors.New("height is not sealed")
	ErrNotFound  = errors.New("not found")
	// ErrPastAbsence reports a deletable key that is absent at a height below the latest one.
	ErrPastAbsence = errors.New("the absence of a deletable record can be proven only at the latest height")
)

// unprovableKeysError reports the keys of a read that have no proof at its height, whereas the others have one.
type unprovableKeysError struct {
	// cause is the error of the first key.
	cause error
	// indexes is ascending.
	indexes []int
}

func (e *unprovableKeysError) Error() string { return e.cause.Error() }

func (e *unprovableKeysError) Unwrap() error { return e.cause }

// ProvenValue is the value of a key, empty if absent, with its encoded protocol.ValueProof.
type ProvenValue struct {
	Value, Proof []byte
}

// ReadValues proves keys at one sealed height, which it returns: requestedHeight, or the latest if
// that is nil. It returns ErrNotReady or ErrNotSealed if that height is not available, or ErrPastAbsence.
// It is safe for concurrent use.
func (l *sealedLedger) ReadValues(keys []state.Key, requestedHeight *uint64) (height uint64, values []ProvenValue, err error) {
	return l.readValues(context.Background(), keys, requestedHeight)
}

// readValues is ReadValues for the request with ctx. It calls YieldWorkSlot before each read of the history.
func (l *sealedLedger) readValues(ctx context.Context, keys []state.Key, requestedHeight *uint64) (height uint64, values []ProvenValue, err error) {
	if err := l.checkCaughtUp(); err != nil && requestedHeight == nil {
		return 0, nil, err
	}
	values = make([]ProvenValue, len(keys))
	var seal protocol.Seal
	err = l.replica.ReadSealed(keys, func(trie *state.Trie, latest *protocol.Seal) {
		if seal, height = *latest, latest.Header.Height; requestedHeight != nil {
			height = *requestedHeight
		}
		if height <= seal.Header.Height {
			proveCurrentValues(trie, keys, height, height == seal.Header.Height, values)
		}
	})
	if err != nil {
		return 0, nil, err
	}
	if err := l.checkSealed(height, seal.Header.Height); err != nil {
		return 0, nil, err
	}
	finder := proofFinder{ledger: l, height: seal.Header.Height}
	var unprovable *unprovableKeysError
	for index := range values {
		value := &values[index]
		if value.Proof != nil {
			buffer := make([]byte, 0, sealBufferBytes+len(value.Proof))
			value.Proof = wire.Append(buffer, &protocol.ValueProof{Seal: seal, StateProof: value.Proof})
		} else if err = yieldWorkSlot(ctx, finder.dropChunks); err != nil {
			return 0, nil, err
		} else if *value, err = finder.proveOldValue(keys[index], height); errors.Is(err, ErrPastAbsence) || errors.Is(err, replica.ErrNotRetained) {
			if unprovable == nil {
				unprovable = &unprovableKeysError{cause: err}
			}
			unprovable.indexes = append(unprovable.indexes, index)
			continue
		} else if err != nil {
			return 0, nil, err
		}
		l.forger.alterValue(value)
	}
	if unprovable != nil {
		return 0, nil, unprovable
	}
	l.metrics.reads.Add(float64(len(keys)))
	return height, values, nil
}

// getBlockTimeMs returns the time of a sealed height. Only the latest one needs no history.
func (l *sealedLedger) getBlockTimeMs(height uint64) (uint64, error) {
	latest := l.replica.GetSeal().Header
	if latest.Height == height {
		return latest.TimeMs, nil
	}
	head, err := l.replica.GetHead(height)
	if err != nil {
		return 0, err
	}
	return head.Block.Header.TimeMs, nil
}

// LatestProof is the latest seal with a state proof against it, or nil for none.
type LatestProof struct {
	Seal       protocol.Seal
	StateProof []byte
}

// ProveLatest proves keys, which it reorders, and their references, unless the latest seal is below minHeight.
// It returns ErrNotReady while the gateway catches up. It is safe for concurrent use.
func (l *sealedLedger) ProveLatest(keys []state.Key, minHeight uint64) (proof LatestProof, err error) {
	if err := l.checkCaughtUp(); err != nil {
		return proof, err
	}
	requestedAt := l.env.Now()
	err = l.readWithReferences(sortDistinctKeys(keys), func(trie *state.Trie, seal *protocol.Seal, allKeys []state.Key) {
		l.metrics.readLockTimer.Observe(l.env.Now().Sub(requestedAt))
		if proof.Seal = *seal; seal.Header.Height >= minHeight {
			proof.StateProof = trie.Prove(allKeys)
			l.metrics.reads.Add(float64(len(keys)))
		}
	})
	if err == nil {
		l.forger.alterLatest(&proof)
	}
	return proof, err
}

// checkSealed returns an error if height exceeds sealedHeight, the local one.
func (l *sealedLedger) checkSealed(height, sealedHeight uint64) error {
	if height <= sealedHeight {
		return nil
	}
	reason := cmp.Or(l.checkCaughtUp(), ErrNotSealed)
	return fmt.Errorf("%w: height=%d exceeds sealed_height=%d", reason, height, sealedHeight)
}

// proveCurrentValues sets the value and the bare state proof of each key that has provably not been written
// above height. It does no more than that, because it delays the next sealed height.
func proveCurrentValues(trie *state.Trie, keys []state.Key, height uint64, isLatest bool, values []ProvenValue) {
	leaves := make([]state.Leaf, len(keys))
	trie.GetMany(keys, leaves)
	for index, leaf := range leaves {
		if leaf.Height <= height && (leaf.Exists() || isLatest || !keys[index].IsDeletable()) {
			values[index] = ProvenValue{Value: slices.Clone(leaf.Value), Proof: trie.Prove(keys[index : index+1])}
		}
	}
}

// FindReceipt returns the receipt of an executed transaction, or ErrNotFound, or ErrNotReady if the
// gateway cannot tell. It is safe for concurrent use.
func (l *sealedLedger) FindReceipt(id protocol.Hash) (Update, error) {
	chunk, location, err := l.findTransaction(id)
	if err != nil {
		return Update{}, err
	}
	update := chunk.makeUpdate(location.Index)
	l.forger.alterUpdate(&update)
	return update, nil
}

// findTransaction locates an executed transaction, with the errors of FindReceipt.
func (l *sealedLedger) findTransaction(id protocol.Hash) (*sealedChunk, protocol.Location, error) {
	readinessErr := l.checkCaughtUp()
	finder := proofFinder{ledger: l, height: l.getSealedHeight()}
	chunk, location, err := finder.findTransaction(id, 0)
	if errors.Is(err, ErrNotFound) && readinessErr != nil {
		err = readinessErr
	}
	return chunk, location, err
}

// reportInvalidRecord stops the node, because no rules write the sealed value of key, and returns the reason.
func (l *sealedLedger) reportInvalidRecord(key state.Key, cause error) error {
	err := fmt.Errorf("the sealed state has a corrupt record with key=%x: %w", key, cause)
	if l.forger.isHonest() {
		l.env.Fail(err)
	}
	return err
}
