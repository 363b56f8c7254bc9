package ancestry

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/remint/remint/internal/ledger/heights"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/runtime/storage"
	"github.com/remint/remint/internal/wire"
)

// The tables of the store. The numbers are part of the format.
const (
	headerTable  = 'h' // Height to ResultHeader.
	subtreeTable = 's' // Level and index to the hash of a subtree of the accumulator.
	extentTable  = 'x' // One key, which holds the extent.
)

const extentVersion = 1

var (
	// ErrUnproven reports a height that the node has not traced from its own seals yet.
	ErrUnproven = errors.New("this node has not yet traced the height from its own seals")
	// ErrOtherChain reports a result that is no ancestor of the node's seals.
	ErrOtherChain = errors.New("it is not of this node's chain")
)

// extent describes the content of the store. It is immutable, and is written after all that it names.
type extent struct {
	// stored holds the heights with a header.
	stored heights.Set
	// accumulatedHeight is the number of leaves of the latest committed accumulator. Up to there, the store has each
	// subtree from minStoredLevel on whose leaves are stored or omitted.
	accumulatedHeight uint64
}

// Code implements wire.Coder.
func (e *extent) Code(c *wire.Codec) {
	c.Version("ancestry extent", extentVersion)
	e.stored.Code(c)
	wire.Uint(c, &e.accumulatedHeight)
}

// Store holds the result headers of the node's chain. It is safe for concurrent use, and its calls block. A failure of the
// disk stops the node.
type Store struct {
	env     node.Env
	records storage.Store
	// writeMutex serializes the writes.
	writeMutex sync.Mutex
	extent     atomic.Pointer[extent]
	epoch      atomic.Pointer[epoch]
}

// Open opens the store. The caller continues with EnterEpoch.
func Open(env node.Env) (*Store, error) {
	records, err := env.OpenStore("ancestry", storage.Small)
	if err != nil {
		return nil, err
	}
	s, stored := &Store{env: env, records: records}, &extent{}
	if _, err := storage.LoadRecord(records, extentTable, stored); err != nil {
		return nil, fmt.Errorf("read the extent of store ancestry: %w", err)
	}
	s.extent.Store(stored)
	return s, nil
}

// EnterEpoch adds the node's own sealed result, and the last result of each epoch before that of committee. It must precede the
// epoch's first AddCommitted.
func (s *Store) EnterEpoch(committee *protocol.Committee, own protocol.ResultHeader) {
	s.writeMutex.Lock()
	next := newEpoch(committee)
	if previous := s.epoch.Swap(next); previous != nil && previous.leavesDamage(committee, s.extent.Load().accumulatedHeight) {
		next.isDamaged.Store(true)
	}
	s.writeMutex.Unlock()
	s.AddCommitted([]protocol.ResultHeader{own}, nil)
	for ; committee.Previous != nil; committee = committee.Previous {
		s.AddSealed([]protocol.ResultHeader{committee.GetBaseSeal().Header})
	}
}

// Sync makes the headers durable. Those that a crash loses are traced again.
func (s *Store) Sync() error { return s.reportFailure(s.records.Sync()) }

func (s *Store) reportFailure(err error) error {
	if err != nil {
		err = fmt.Errorf("store ancestry: %w", err)
		s.env.Fail(err)
	}
	return err
}

// GetStored returns the heights that have a header.
func (s *Store) GetStored() heights.Set { return s.extent.Load().stored }

// ListProven returns the heights whose result ID is known: the stored ones and their parents.
func (s *Store) ListProven() (proven heights.Set) {
	for _, span := range s.GetStored() {
		proven = proven.AddRange(heights.Range{First: max(span.First-1, 1), Last: span.Last})
	}
	return proven
}

// GetHeader returns the result header of height, or ErrUnproven.
func (s *Store) GetHeader(height uint64) (*protocol.ResultHeader, error) {
	data, found, err := s.records.Get(storage.MakeKey(headerTable, height))
	if err == nil && !found {
		return nil, fmt.Errorf("height %d: %w", height, ErrUnproven)
	}
	var header protocol.ResultHeader
	if err == nil {
		err = wire.Decode(data, &header)
	}
	return &header, s.reportFailure(err)
}

// GetResultID returns the result ID of height, or ErrUnproven.
func (s *Store) GetResultID(height uint64) (protocol.Hash, error) {
	header, err := s.GetHeader(height)
	if err == nil {
		return header.ComputeID(), nil
	}
	if child, childErr := s.GetHeader(height + 1); childErr == nil {
		return child.Parent, nil
	}
	return protocol.Hash{}, err
}

// CheckResult returns nil if header is of the node's chain, and otherwise ErrOtherChain or ErrUnproven.
func (s *Store) CheckResult(header *protocol.ResultHeader) error {
	expectedID, err := s.GetResultID(header.Height)
	if err != nil {
		return err
	}
	return checkID(header, expectedID)
}

func checkID(header *protocol.ResultHeader, expectedID protocol.Hash) error {
	if resultID := header.ComputeID(); resultID != expectedID {
		return fmt.Errorf("%w: the result of height %d is %s, expected %s", ErrOtherChain, header.Height, resultID, expectedID)
	}
	return nil
}

// checkParent returns an ErrOtherChain if the stored header below that of child is not its parent.
func (s *Store) checkParent(child *protocol.ResultHeader) error {
	if child.Height < 2 || !s.GetStored().ContainsRange(heights.Range{First: child.Height - 1, Last: child.Height - 1}) {
		return nil
	}
	stored, err := s.GetHeader(child.Height - 1)
	if err != nil {
		return err
	}
	return checkID(stored, child.Parent)
}

// findConflict returns the ErrOtherChain of the first of the ascending headers that contradicts the store, or nil.
func (s *Store) findConflict(headers []protocol.ResultHeader) error {
	if len(headers) > 0 {
		if err := s.checkParent(&headers[0]); errors.Is(err, ErrOtherChain) {
			return err
		}
	}
	proven := s.ListProven()
	for index := range headers {
		if height := headers[index].Height; proven.ContainsRange(heights.Range{First: height, Last: height}) {
			if err := s.CheckResult(&headers[index]); errors.Is(err, ErrOtherChain) {
				return err
			}
		}
	}
	return nil
}

// AddSealed adds results that the node has from its transitions or its consensus nodes, unless they contradict the store.
func (s *Store) AddSealed(headers []protocol.ResultHeader) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if len(headers) > 0 && s.findConflict(headers) == nil {
		_ = s.reportFailure(s.storeHeaders(headers, nil))
	}
}

// AddCommitted adds the consecutive results that lead to the node's own state. chainState is nil, or that of the last one's block.
// A store that contradicts them comes from another ledger, and is emptied first.
func (s *Store) AddCommitted(headers []protocol.ResultHeader, chainState *protocol.ChainState) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if err := s.findConflict(headers); err != nil {
		s.env.Logger().Error("tracing all heights again, because the stored results contradict the node's own", "error", err)
		var batch storage.Batch
		batch.DeleteRange(storage.MakeKey(headerTable), storage.MakeKey(extentTable+1))
		s.extent.Store(&extent{})
		_ = s.reportFailure(s.records.Apply(&batch))
	}
	if s.reportFailure(s.storeHeaders(headers, chainState)) == nil && len(headers) > 0 && chainState != nil {
		s.checkPeaks(chainState)
	}
}

// ExtendTree stores the subtrees of the accumulator of chainState, which is that of a committed block, unless a commit has. None
// has if the store has lost its last writes, or follows a snapshot, and nothing is sealed.
func (s *Store) ExtendTree(chainState *protocol.ChainState) {
	if len(chainState.ResultPeaks) > 0 && chainState.SealedHeight > s.extent.Load().accumulatedHeight {
		s.AddCommitted(nil, chainState)
	}
}

// AddAncestors adds headers, which descend by one from a proven height, up to the first that is not of the node's chain.
// It stops the node if they do not lead to the stored header below them, because its blocks and indexes are then of two ledgers.
func (s *Store) AddAncestors(headers []protocol.ResultHeader) (addedCount int, err error) {
	if len(headers) == 0 {
		return 0, nil
	}
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	for err = s.CheckResult(&headers[0]); err == nil; err = checkID(&headers[addedCount], headers[addedCount-1].Parent) {
		if addedCount++; addedCount == len(headers) {
			break
		}
	}
	if addedCount > 0 {
		lowest := &headers[addedCount-1]
		if errors.Is(s.checkParent(lowest), ErrOtherChain) {
			return 0, s.reportFailure(fmt.Errorf(
				"the node's own result of height %d is of another ledger with this genesis, expected %s: empty its data directory", lowest.Height-1, lowest.Parent))
		}
	}
	return addedCount, errors.Join(err, s.reportFailure(s.storeHeaders(headers[:addedCount], nil)))
}

// storeHeaders needs writeMutex. chainState is nil unless the headers are those of a commit.
func (s *Store) storeHeaders(headers []protocol.ResultHeader, chainState *protocol.ChainState) error {
	var batch storage.Batch
	previous := s.extent.Load()
	next := *previous
	for index := range headers {
		if height := headers[index].Height; height > 0 {
			batch.Set(storage.MakeKey(headerTable, height), wire.Encode(&headers[index]))
			next.stored = next.stored.AddRange(heights.Range{First: height, Last: height})
		}
	}
	if chainState != nil && len(chainState.ResultPeaks) > 0 {
		next.accumulatedHeight = max(next.accumulatedHeight, chainState.SealedHeight)
		if !next.stored.ContainsRange(heights.Range{First: 1, Last: chainState.SealedHeight}) {
			addPeaks(&batch, chainState.GetAccumulator())
		}
	}
	if err := s.records.Apply(&batch); err != nil {
		return err
	}
	for _, span := range next.listAccumulated().RemoveRanges(previous.listAccumulated()...) {
		s.epoch.Load().isExtended.Store(true)
		if err := s.storeSubtrees(span, next.accumulatedHeight); err != nil {
			return err
		}
	}
	batch = storage.Batch{}
	batch.Set(storage.MakeKey(extentTable), wire.Encode(&next))
	s.extent.Store(&next)
	return s.records.Apply(&batch)
}

func (e *extent) listAccumulated() heights.Set {
	return e.stored.IntersectSet(heights.MakeSet(1, e.accumulatedHeight))
}

// ListGaps returns the heights without a header below the highest that has one.
func (s *Store) ListGaps() heights.Set {
	stored := s.GetStored()
	if len(stored) == 0 {
		return nil
	}
	return heights.MakeSet(1, stored[len(stored)-1].Last).RemoveRanges(stored...)
}
