package executor

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/backoff"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/runtime/storage"
	"github.com/remint/remint/internal/runtime/trace"
	"github.com/remint/remint/internal/wire"
)

const (
	// signatureTable maps the height, parent, block ID and voided set of an input, and the epoch, to a result ID.
	signatureTable   = 's'
	signatureVersion = 1
	pruneInterval    = 256

	// repeatedResultCount is the number of lowest unsealed results that are repeated. Each seal
	// admits another, so a backlog is repeated as fast as it is sealed.
	repeatedResultCount = 16
	// The first repeat comes after three times the usual time to a seal, and the delay then doubles.
	minRepeatDelay = 500 * time.Millisecond
	maxRepeatDelay = 4 * time.Second
	// While nothing is sealed, the lowest result is repeated every probeInterval, without backoff. A seal
	// after minOutageDuration shows that messages arrive again, so it ends the backoff of the others.
	probeInterval     = 400 * time.Millisecond
	minOutageDuration = time.Second
)

// signer signs results and sends them until they are sealed.
type signer struct {
	env          node.Env
	config       *Config
	results      *resultList
	store        storage.Store
	consensus    []peer.ID
	prunedHeight uint64
	// takeHeights returns what a result carries in place of a chaincopy.SyncNotice.
	takeHeights func() *protocol.SyncedHeights
	// sealDelay is the moving average of the time from a result to its seal.
	sealDelay time.Duration
	sealedAt  time.Time
	// timerAt is the time of the scheduled call of repeatResults, or zero.
	timerAt     time.Time
	cancelTimer func()
}

func newSigner(env node.Env, config *Config, results *resultList, takeHeights func() *protocol.SyncedHeights) (*signer, error) {
	store, err := env.OpenStore("signatures", storage.Small)
	if err != nil {
		return nil, fmt.Errorf("open signature store: %w", err)
	}
	return &signer{
		env: env, config: config, results: results, store: store, takeHeights: takeHeights,
		consensus: config.Committee.ListIDs(peer.Consensus), cancelTimer: func() {},
	}, nil
}

// makeInputKey returns the key of a record without its epoch, which is the whole key in a store of peer protocol 4 or earlier.
func makeInputKey(header *protocol.ResultHeader) []byte {
	key := append(storage.MakeKey(signatureTable, header.Height), header.Parent[:]...)
	return wire.Append(append(key, header.BlockID[:]...), &header.Voided)
}

func encodeRecord(resultID protocol.Hash) []byte {
	return append([]byte{signatureVersion}, resultID[:]...)
}

// findConflict returns the record with key if that names another result than resultID, and otherwise nil.
func (s *signer) findConflict(key []byte, resultID protocol.Hash) ([]byte, error) {
	record, found, err := s.store.Get(key)
	if err != nil || !found || bytes.Equal(record, encodeRecord(resultID)) {
		return nil, err
	}
	return record, nil
}

// signResult syncs a record of the signature of r and then sends it. It stops the node instead of
// signing a second result for one input in one epoch, which would convict it.
func (s *signer) signResult(r *result) {
	header := &r.output.Executed.Result.Header
	inputKey := makeInputKey(header)
	key := binary.BigEndian.AppendUint64(slices.Clip(inputKey), s.config.Committee.Epoch)
	for _, checkedKey := range [][]byte{key, inputKey} {
		previous, err := s.findConflict(checkedKey, r.id)
		if previous != nil {
			err = fmt.Errorf("the record for the same input is %x, expected %x", previous, encodeRecord(r.id))
		}
		if err != nil {
			s.env.Fail(fmt.Errorf("sign result at height %d: %w", header.Height, err))
			return
		}
	}
	var batch storage.Batch
	batch.Set(key, encodeRecord(r.id))
	s.env.Persist(s.store, &batch, func() {
		signature := s.config.Identity.NodeKey.Sign(s.config.Committee.Statements().EncodeResult(r.id))
		r.signed = &protocol.SignedResult{Result: r.output.Executed.Result, Signature: signature}
		trace.Record(s.env, trace.ResultSigned, header.Height)
		if s.results.isLive(r) {
			s.sendResult(r)
			s.repeatResults()
		}
	})
}

func (s *signer) sendResult(r *result) {
	r.signed.Synced = s.takeHeights()
	s.env.Send(r.signed, s.consensus...)
	r.sentAt = s.env.Now()
	r.repeatAt = r.sentAt.Add(backoff.ComputeDelay(max(3*s.sealDelay, minRepeatDelay), r.sendCount, maxRepeatDelay))
	r.sendCount++
}

// repeatResults sends those of the lowest results again whose seal is overdue.
func (s *signer) repeatResults() {
	now := s.env.Now()
	for index, r := range s.results.results[:min(len(s.results.results), repeatedResultCount)] {
		if r.signed == nil {
			continue
		}
		if !now.Before(s.getRepeatTime(r, index == 0)) {
			s.sendResult(r)
		}
		if repeatAt := s.getRepeatTime(r, index == 0); s.timerAt.IsZero() || repeatAt.Before(s.timerAt) {
			s.cancelTimer()
			s.timerAt = repeatAt
			s.cancelTimer = s.env.After(repeatAt.Sub(now), func() {
				s.timerAt = time.Time{}
				s.repeatResults()
			})
		}
	}
}

func (s *signer) getRepeatTime(r *result, isLowest bool) time.Time {
	if !isLowest {
		return r.repeatAt
	}
	idleDuration := max(s.sealedAt.Sub(r.sentAt), 0)
	return r.sentAt.Add(min(idleDuration+probeInterval, r.repeatAt.Sub(r.sentAt)))
}

// recordSeal adapts the repeat delay to the time that r took to be sealed.
func (s *signer) recordSeal(r *result) {
	now := s.env.Now()
	if r.signed != nil {
		s.sealDelay += (min(now.Sub(r.readyAt), maxRepeatDelay) - s.sealDelay) / 8
	}
	if now.Sub(s.sealedAt) >= minOutageDuration {
		for _, unsealed := range s.results.results {
			unsealed.repeatAt = unsealed.sentAt.Add(minRepeatDelay)
		}
	}
	s.sealedAt = now
}

// pruneRecords deletes the records up to durableHeight, which is never executed again.
func (s *signer) pruneRecords(durableHeight uint64) {
	if durableHeight < s.prunedHeight+pruneInterval {
		return
	}
	var batch storage.Batch
	batch.DeleteRange(storage.MakeKey(signatureTable, s.prunedHeight), storage.MakeKey(signatureTable, durableHeight+1))
	s.prunedHeight = durableHeight
	s.env.Persist(s.store, &batch, nil)
}
