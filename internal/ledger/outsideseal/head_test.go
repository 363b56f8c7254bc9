package outsideseal

import (
	"os"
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
	return &protocol.Seal{Header: header, Signature: f.chain.SignByThreshold(f.chain.Committee.MakeSealStatement(header.ComputeID()))}
}

// updateHead runs one update of a new process whose state has own, and requires that it reads expected first.
func (f archiveFixture) updateHead(own, expected *protocol.Seal) {
	f.Helper()
	keeper := f.newKeeper()
	latest, err := keeper.readLatestSeal()
	require.NoError(f, err)
	require.True(f, isSameSeal(expected, latest), "the latest seal is %+v, expected %+v", latest, expected)
	require.NoError(f, keeper.raiseHead(own))
}

func TestHeadOnlyMovesToALaterSeal(t *testing.T) {
	f := newArchiveFixture(t)
	restored, lost, resumed := f.signSeal(5, 500), f.signSeal(9, 900), f.signSeal(6, 2000)
	f.updateHead(nil, nil)
	f.updateHead(restored, nil)
	f.updateHead(lost, restored)
	f.updateHead(restored, lost)
	f.updateHead(resumed, lost)
	f.updateHead(nil, resumed)
}

func TestInvalidHeadIsIgnoredAndReplaced(t *testing.T) {
	f := newArchiveFixture(t)
	forged, own := f.signSeal(9, 900), f.signSeal(5, 500)
	forged.Header.Height++
	for _, data := range [][]byte{wire.Encode(addHeadVersion(forged)), make([]byte, 4*maxSealBytes), {}} {
		require.NoError(t, f.newKeeper().archive.WriteHead(data))
		f.updateHead(own, nil)
		f.updateHead(nil, own)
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
	f.updateHead(f.signSeal(1, 100), f.signSeal(4, 400))
	f.updateHead(nil, f.signSeal(4, 400))
}

// A store with a retention policy accepts new segments, but no second version of the head.
func TestLastSegmentCountsIfItIsLaterThanTheHead(t *testing.T) {
	f := newArchiveFixture(t)
	f.writeSegments(3)
	// The segments of a stopped clone are higher, but older.
	resumed := f.signSeal(1, 2000)
	for head, expected := range map[*protocol.Seal]*protocol.Seal{f.signSeal(1, 100): f.signSeal(6, 600), resumed: resumed} {
		require.NoError(t, f.newKeeper().archive.WriteHead(wire.Encode(addHeadVersion(head))))
		f.updateHead(nil, expected)
	}
}

func TestUnmountedArchiveIsNotEmpty(t *testing.T) {
	f := newArchiveFixture(t)
	require.NoError(t, os.Remove(f.path))
	_, err := f.newKeeper().readLatestSeal()
	require.ErrorIs(t, err, segments.ErrUnavailable)
}
