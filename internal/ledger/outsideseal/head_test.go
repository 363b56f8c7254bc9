package outsideseal

import (
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/ledger/segments"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/runtime/objectstore"
	"github.com/remint/remint/internal/testing/chaintest"
	"github.com/remint/remint/internal/testing/simulation"
	"github.com/remint/remint/internal/wire"
)

const testSegmentHeights = 2

type archiveFixture struct {
	testing.TB
	chain *chaintest.Chain
	path  string
}

func newArchiveFixture(t testing.TB) archiveFixture {
	chain, err := chaintest.New(simulation.NewWorld(1, simulation.Options{}), func(*protocol.Genesis) {})
	require.NoError(t, err)
	return archiveFixture{t, chain, t.TempDir()}
}

// newKeeper returns that of a new process.
func (f archiveFixture) newKeeper() *headKeeper {
	committee := f.chain.Committee
	return &headKeeper{archive: segments.New(objectstore.Directory(f.path), committee.GenesisHash, testSegmentHeights), committee: committee}
}

func (f archiveFixture) signSeal(height, timeMs uint64) *protocol.Seal {
	header := protocol.ResultHeader{Height: height, TimeMs: timeMs}
	return &protocol.Seal{Header: header, Signature: f.chain.SignByThreshold(f.chain.Committee.Statements().EncodeSeal(header.ComputeID()))}
}

// fakeLedger holds the blocks from height 1 on.
type fakeLedger []*protocol.SealedBlock

func (l fakeLedger) GetSeal() protocol.Seal { return l[len(l)-1].Record.GetSeal() }

func (l fakeLedger) GetLocalHead(height uint64) (*protocol.SealedBlock, error) {
	return l[height-1], nil
}

func (l fakeLedger) GetResultID(height uint64) (protocol.Hash, error) {
	return l[height-1].Record.Approved.Result.Header.ComputeID(), nil
}

// extendLedger returns a copy of l with count further blocks, which are 100 ms apart from timeMs on, and include no seal. Only the
// last one and those of voidedHeights are signed.
func (f archiveFixture) extendLedger(l fakeLedger, count, timeMs uint64, voidedHeights ...uint64) fakeLedger {
	l = slices.Clone(l)
	for index := range count {
		var block protocol.SealedBlock
		header := &block.Record.Approved.Result.Header
		if header.Height, header.TimeMs = uint64(len(l))+1, timeMs+100*index; len(l) > 0 {
			header.Parent = new(l.GetSeal()).Header.ComputeID()
		}
		if slices.Contains(voidedHeights, header.Height) {
			header.Voided.Set(0)
		}
		if index == count-1 || header.Voided.Count() > 0 {
			block.Record.Signature = f.chain.SignByThreshold(f.chain.Committee.Statements().EncodeSeal(header.ComputeID()))
		}
		l = append(l, &block)
	}
	return l
}

// updateHead runs one update of a new process with own, which may be nil, and requires that it reads expected first.
func (f archiveFixture) updateHead(own fakeLedger, expected ...protocol.Seal) {
	f.Helper()
	keeper := f.newKeeper()
	seals, err := keeper.readSeals()
	require.NoError(f, err)
	require.Len(f, seals, len(expected))
	for index, e := range seals {
		require.Equal(f, wire.Encode(&expected[index]), wire.Encode(&e.Seal), "index=%d, height=%d", index, e.Seal.Header.Height)
	}
	if own != nil {
		require.NoError(f, keeper.raiseHead(own))
	}
}

func TestHeadOnlyMovesToALaterSeal(t *testing.T) {
	f := newArchiveFixture(t)
	restored := f.extendLedger(nil, 5, 100)
	lost, resumed := f.extendLedger(restored, 4, 600), f.extendLedger(restored, 1, 2000)
	f.updateHead(nil)
	f.updateHead(restored)
	f.updateHead(lost, restored.GetSeal())
	f.updateHead(restored, lost.GetSeal())
	f.updateHead(resumed, lost.GetSeal())
	f.updateHead(nil, resumed.GetSeal(), lost.GetSeal())
}

func TestHeadKeepsTheLatestSealOfEachLedger(t *testing.T) {
	f := newArchiveFixture(t)
	shared := f.extendLedger(nil, 5, 100)
	original, clone := f.extendLedger(shared, 2, 600), f.extendLedger(shared, 4, 5000)
	f.updateHead(original)
	f.updateHead(clone, original.GetSeal())
	for round := range uint64(2 * maxLedgers) {
		// The seals of the original are always earlier than those of the clone.
		nextOriginal, nextClone := f.extendLedger(original, 1, 1000+round), f.extendLedger(clone, 1, 6000+round)
		f.updateHead(nextOriginal, clone.GetSeal(), original.GetSeal())
		f.updateHead(nextClone, clone.GetSeal(), nextOriginal.GetSeal())
		original, clone = nextOriginal, nextClone
	}
}

func TestInvalidHeadIsIgnoredAndReplaced(t *testing.T) {
	f := newArchiveFixture(t)
	forged, own := f.signSeal(9, 900), f.extendLedger(nil, 5, 100)
	forged.Header.Height++
	for _, data := range [][]byte{wire.Encode(addHeadVersion(&evidenceList{{Seal: *forged}})), make([]byte, 2*maxListBytes), {}} {
		require.NoError(t, f.newKeeper().archive.WriteHead(data))
		f.updateHead(own)
		f.updateHead(nil, own.GetSeal())
	}
}

// writeSegments stores the first count segments. The time of each height is 100 times that height.
func (f archiveFixture) writeSegments(count uint64) {
	for number := range count {
		require.NoError(f, f.newKeeper().archive.WriteSegment(number, func(height uint64) ([]byte, error) {
			var block protocol.SealedBlock
			seal := f.signSeal(height, 100*height)
			block.Record.Approved.Result.Header, block.Record.Signature = seal.Header, seal.Signature
			return wire.Encode(&block), nil
		}))
	}
}

// An earlier release wrote no head.
func TestLastSegmentStandsInForAMissingHead(t *testing.T) {
	f := newArchiveFixture(t)
	f.writeSegments(2)
	f.updateHead(f.extendLedger(nil, 1, 100), *f.signSeal(4, 400))
	f.updateHead(nil, *f.signSeal(4, 400))
}

// A store with a retention policy accepts new segments, but no second version of the head.
func TestLastSegmentCountsIfItIsLaterThanTheHead(t *testing.T) {
	f := newArchiveFixture(t)
	f.writeSegments(3)
	// The segments of a stopped clone are higher, but older.
	stale, resumed := f.signSeal(1, 100), f.signSeal(1, 2000)
	for head, expected := range map[*protocol.Seal][]protocol.Seal{stale: {*f.signSeal(6, 600), *stale}, resumed: {*resumed}} {
		require.NoError(t, f.newKeeper().archive.WriteHead(wire.Encode(addHeadVersion(&evidenceList{{Seal: *head}}))))
		f.updateHead(nil, expected...)
	}
}

func TestUnmountedArchiveIsNotEmpty(t *testing.T) {
	f := newArchiveFixture(t)
	require.NoError(t, os.Remove(f.path))
	_, err := f.newKeeper().readSeals()
	require.ErrorIs(t, err, segments.ErrUnavailable)
}
