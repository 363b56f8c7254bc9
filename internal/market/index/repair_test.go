package index

import (
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/ledger/heights"
	"github.com/remint/remint/internal/ledger/replica"
	"github.com/remint/remint/internal/ledger/segments"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/runtime/objectstore"
	"github.com/remint/remint/internal/runtime/storage"
	"github.com/remint/remint/internal/testing/simulation"
	"github.com/remint/remint/internal/wire"
)

// Every transferInterval-th block of a transferFixture leaves unchangedItem with its owner.
const transferInterval, transferHeights, archiveSegmentHeights = 100, maxSegmentHeights + 200, maxSegmentHeights / 16

var unchangedItem = market.ItemID{Drop: 3, Serial: 4}

// newTransferFixture returns an index with one stored segment, and the external archive in directory unless that is empty.
func newTransferFixture(t *testing.T, directory string) *fixture {
	f := newFixture(t)
	if directory != "" {
		f.ledger.archive = segments.New(objectstore.Directory(directory), protocol.Hash{}, archiveSegmentHeights)
		f.node.Restart()
	}
	operation := market.Operation{Kind: market.TransferItem, Drop: unchangedItem.Drop, Serial: unchangedItem.Serial}
	for height := 1; height <= transferHeights; height++ {
		sealed := f.ledger.appendBlock(t)
		if height%transferInterval == 0 {
			sealed.Block.Effects[1].Batches[0].Transactions[0] = wire.Encode(&protocol.Transaction{Payload: operation.Encode()})
		}
		if f.index.Add(sealed); height%256 == 0 || height == transferHeights {
			f.flushIndex()
		}
	}
	if directory != "" {
		f.ledger.absent, f.ledger.remote = heights.MakeSet(1, maxSegmentHeights), heights.MakeSet(1, maxSegmentHeights)
		f.flushIndex()
		require.Zero(t, f.countRows(segmentTable))
	}
	return f
}

func (f *fixture) listTransfers() SpanList {
	return f.index.OpenLists().ListItemHistory(unchangedItem, protocol.MakeEndLocation(protocol.MaxLocationHeight), 1000)
}

// waitForTransfers requires that the history is complete or has an error at every step, and is complete in the end.
func (f *fixture) waitForTransfers() {
	require.True(f, f.world.RunUntil(func() bool {
		list := f.listTransfers()
		if f.index.indexedHeight < transferHeights {
			return false
		}
		for offset, span := range list.Spans {
			require.EqualValues(f, (transferHeights/transferInterval-offset)*transferInterval, span.First.Height)
		}
		require.Equal(f, list.IsComplete, list.Err == nil)
		return list.IsComplete
	}, time.Minute))
	require.Len(f, f.listTransfers().Spans, transferHeights/transferInterval)
}

// restartWithVersion2 removes what version 2 of the store lacks.
func (f *fixture) restartWithVersion2() {
	var batch storage.Batch
	batch.Set([]byte{markerTable}, wire.Encode(&marker{version: 2, seed: f.index.segment.seed, height: f.index.segment.baseHeight}))
	batch.DeleteRange([]byte{segmentTable, byte(unchangedItemPostings)}, []byte{segmentTable + 1})
	for _, table := range []byte{outdatedTable, keyBucketTable, keyBuildTable, supplementCatalogTable, supplementLevelTable} {
		batch.DeleteRange([]byte{table}, []byte{table + 1})
	}
	require.NoError(f, errors.Join(f.index.store.Apply(&batch), f.index.store.Sync()))
	f.node.Restart()
}

func listObjects(t *testing.T, directory, kind string) []string {
	paths, err := filepath.Glob(filepath.Join(directory, "*", "*", kind, "*", "0*"))
	require.NoError(t, err)
	return paths
}

func TestLocalPostingsOfVersion2AreRepaired(t *testing.T) {
	t.Parallel()
	f := newTransferFixture(t, "")
	f.restartWithVersion2()
	require.ErrorIs(t, f.listTransfers().Err, replica.ErrIndexLagging)
	require.ErrorIs(t, f.index.CheckComplete(), replica.ErrIndexLagging)
	f.waitForTransfers()
	require.NoError(t, errors.Join(f.index.CheckComplete(), f.index.store.Sync()))
	f.node.Restart()
	require.NoError(t, f.listTransfers().Err)
}

func TestPrunedHeightsOfVersion2EndTheHistoryWithAnError(t *testing.T) {
	t.Parallel()
	f := newTransferFixture(t, "")
	f.ledger.absent = heights.MakeSet(1, 1050)
	f.restartWithVersion2()
	f.flushIndex()
	list := f.listTransfers()
	require.ErrorIs(t, list.Err, replica.ErrNotRetained)
	require.Len(t, list.Spans, transferHeights/transferInterval-10)
	require.NoError(t, f.index.CheckComplete())
	f.checkView(transferHeights)
}

func TestArchivedPostingsOfVersion2AreRepaired(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	f := newTransferFixture(t, directory)
	for _, path := range listObjects(t, directory, "supplement-*") {
		require.NoError(t, os.Remove(path))
	}
	f.restartWithVersion2()
	require.ErrorIs(t, f.listTransfers().Err, replica.ErrIndexLagging)
	locations, err := listLocations(f.index.OpenLists(), 1<<20)
	require.NoError(t, err)
	require.Len(t, locations, maxSegmentHeights, "the other tables answer during the repair")
	require.ErrorIs(t, f.index.CheckComplete(), replica.ErrIndexPartial)
	isComplete := func() bool { return f.index.indexedHeight == transferHeights && f.index.CheckComplete() == nil }
	require.True(t, f.world.RunUntil(isComplete, time.Minute))
	require.NoError(t, f.listTransfers().Err, "a complete index answers")
	f.waitForTransfers()
}

func TestIndexObjectsAreStoredAgain(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	f := newTransferFixture(t, directory)
	objectCount := len(listObjects(t, directory, "*"))
	require.NoError(t, f.index.store.Sync())

	// No lookup precedes the objects of a new archive.
	directory = t.TempDir()
	f.ledger.archive = segments.New(objectstore.Directory(directory), protocol.Hash{}, archiveSegmentHeights)
	f.node.Restart()
	f.flushIndex()
	require.Len(t, listObjects(t, directory, "*"), objectCount)

	require.NoError(t, os.WriteFile(listObjects(t, directory, "supplement-0")[3], []byte("altered"), 0o600))
	require.ErrorIs(t, f.listTransfers().Err, segments.ErrDamaged)
	f.waitForTransfers()
}

func TestIndexIsPartialUntilTheArchiveIsListed(t *testing.T) {
	t.Parallel()
	f := newTransferFixture(t, t.TempDir())
	listed := f.ledger.remote
	f.ledger.remote = nil
	f.node.Crash()
	f.node.RestoreStore("index", nil)
	f.node.Restart()
	f.flushIndex()
	require.ErrorIs(t, f.index.CheckComplete(), replica.ErrIndexPartial)
	f.ledger.remote = listed
	require.True(t, f.world.RunUntil(func() bool { return f.index.CheckComplete() == nil }, time.Minute))
	require.NoError(t, f.listTransfers().Err)
	f.ledger.remote = nil
	require.NoError(t, f.index.CheckComplete(), "an outage leaves a complete index complete")

	require.NoError(t, f.index.store.Sync())
	f.ledger.archive = segments.New(objectstore.Directory(t.TempDir()), protocol.Hash{}, archiveSegmentHeights)
	f.ledger.remote = listed
	f.node.Restart()
	require.True(t, f.world.RunUntil(func() bool { return f.index.CheckComplete() == nil }, time.Minute))
	require.NoError(t, f.listTransfers().Err, "the new archive lacked the index objects")
}

func TestIndexIsPartialWhileArchivedBlocksAreUnreadable(t *testing.T) {
	t.Parallel()
	f := newTransferFixture(t, t.TempDir())
	isComplete := func() bool { return f.index.CheckComplete() == nil }
	restartWithoutIndex := func(readErr error) {
		f.ledger.readErr = readErr
		f.node.Crash()
		f.node.RestoreStore("index", nil)
		f.node.Restart()
		f.flushIndex()
	}
	restartWithoutIndex(segments.ErrUnavailable)
	require.False(t, f.world.RunUntil(isComplete, time.Minute), "complete while no segment can be read")
	require.ErrorIs(t, f.index.CheckComplete(), replica.ErrIndexPartial)
	f.ledger.readErr = nil
	require.True(t, f.world.RunUntil(isComplete, time.Minute))
	require.NoError(t, f.listTransfers().Err)

	restartWithoutIndex(segments.ErrDamaged)
	require.True(t, f.world.RunUntil(isComplete, time.Minute), "a damaged segment may never return")
}

func TestArchiveWithShorterSegmentsIsIndexedAgain(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	// The second gateway finds the objects that the first has stored.
	for _, f := range []*fixture{newTransferFixture(t, t.TempDir()), newTransferFixture(t, t.TempDir())} {
		require.NoError(t, f.index.store.Sync())
		f.ledger.archive = segments.New(objectstore.Directory(directory), protocol.Hash{}, archiveSegmentHeights/2)
		f.node.Restart()
		f.waitForTransfers()
		f.checkView(transferHeights)
	}
}

func TestKeysAreReadFromTheStateAfterAnUpgradeAndASnapshot(t *testing.T) {
	const accountCount = buildPageEntries + 10
	f, key := newFixture(t), protocol.MakeAccountKey([32]byte{9})
	f.ledger.entries = map[state.Key][]byte{}
	for account := range uint64(accountCount) {
		f.ledger.entries[contract.MakeAccountKey(account)] = contract.Account{}.Encode()
	}
	requireAccounts := func(expected ...uint64) {
		_, err := f.index.OpenLists().ListKeyAccounts(key, 0, 9)
		require.ErrorIs(t, err, replica.ErrIndexLagging)
		f.flushIndex()
		accounts, err := f.index.OpenLists().ListKeyAccounts(key, 0, 9)
		require.NoError(t, err)
		require.Equal(t, expected, accounts)
	}
	f.ledger.entries[contract.MakeAccountKey(accountCount-1)] = contract.Account{PublicKey: key.GetEd25519()}.Encode()
	f.restartWithVersion2()
	requireAccounts(accountCount - 1)

	f.ledger.appendBlock(t)
	f.ledger.entries[contract.MakeKeyringKey(5)] = contract.Keyring{Keys: []protocol.AccountKey{key}}.Encode()
	f.ledger.absent = heights.MakeSet(1, 1)
	f.index.Flush()
	requireAccounts(5, accountCount-1)
}

// sharedKeyLedger has accountCount accounts, of which every sharingInterval-th has the zero key.
type sharedKeyLedger struct {
	*testLedger
	accountCount, sharingInterval uint64
}

func (l sharedKeyLedger) ListEntries(start state.Key, limit int) (entries []state.Entry, _ error) {
	for id := getKeyNumber(start[:], 0); start[0] == contract.TableAccount && id < l.accountCount && len(entries) < limit; id++ {
		var account contract.Account
		binary.BigEndian.PutUint64(account.PublicKey[:], id%l.sharingInterval)
		entries = append(entries, state.Entry{Key: contract.MakeAccountKey(id), Leaf: state.Leaf{Value: account.Encode()}})
	}
	return entries, nil
}

func TestKeyScanLosesNoBufferedKeyAtARestart(t *testing.T) {
	const bufferKeyCount = maxKeyBufferBytes / postingBytes
	ledger := sharedKeyLedger{&testLedger{}, bufferKeyCount + 10*buildPageEntries, buildPageEntries}
	world := simulation.NewWorld(1, simulation.Options{})
	var x *Index
	gateway := world.AddNode(peer.ID{Role: peer.Gateway}, func(env node.Env) (err error) {
		x, err = Open(env, ledger, 0)
		return err
	})
	world.RunUntil(func() bool { return x.keyBuild.nextKey == contract.MakeAccountKey(175*buildPageEntries) }, time.Minute)
	require.NoError(t, x.store.Sync())
	gateway.Restart()
	require.Equal(t, contract.MakeAccountKey((bufferKeyCount/buildPageEntries+1)*buildPageEntries), x.keyBuild.nextKey)
	world.RunUntil(func() bool { return x.CheckComplete() == nil }, time.Minute)
	accounts, err := x.OpenLists().ListKeyAccounts(protocol.MakeAccountKey([32]byte{}), 1, 1000)
	require.NoError(t, err)
	require.Len(t, accounts, int(ledger.accountCount/ledger.sharingInterval))
}

func TestConversionReadsTheKeysOfVersion4Again(t *testing.T) {
	f, key := newFixture(t), protocol.MakeAccountKey([32]byte{9})
	f.flushIndex()
	f.ledger.entries = map[state.Key][]byte{contract.MakeAccountKey(3): contract.Account{PublicKey: key.GetEd25519()}.Encode()}
	var batch storage.Batch
	batch.Set([]byte{markerTable}, wire.Encode(&marker{version: 4, seed: f.index.segment.seed, height: f.index.segment.baseHeight}))
	require.NoError(t, errors.Join(f.index.store.Apply(&batch), f.index.store.Sync()))
	f.node.Restart()
	f.flushIndex()
	accounts, err := f.index.OpenLists().ListKeyAccounts(key, 0, 9)
	require.NoError(t, err)
	require.Equal(t, []uint64{3}, accounts)
}
