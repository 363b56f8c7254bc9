//go:build fakecrypto

package system

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/ledger/replica"
	"github.com/remint/remint/internal/ledger/segments"
	"github.com/remint/remint/internal/protocol/devkeys"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/runtime/objectstore"
	"github.com/remint/remint/internal/runtime/storage"
)

const testRetainedHeights, testSegmentHeights = 320, 64

func (r *run) sealHeights(count uint64) error {
	expected := r.checker.getSealedHeight() + count
	if isSealed, err := r.runUntil(func() bool { return r.checker.getSealedHeight() >= expected }, time.Duration(count)*time.Second); err != nil || !isSealed {
		return cmp.Or(err, fmt.Errorf("height %d is not sealed: %s", expected, r.describeMembers()))
	}
	return nil
}

func countStoredRows(t *testing.T, env node.Env, name string) (rowCount int) {
	store, err := env.OpenStore(name, storage.Small)
	require.NoError(t, err)
	require.NoError(t, store.Scan(nil, nil, func(_, _ []byte) bool {
		rowCount++
		return true
	}))
	return rowCount
}

func TestNodesReturnAfterConsensusHasDeletedTheirNextHeight(t *testing.T) {
	for seed := range uint64(4) {
		for _, hasArchive := range []bool{false, true} {
			t.Run(fmt.Sprintf("seed=%d hasArchive=%t", seed, hasArchive), func(t *testing.T) {
				scenario := func(r *run) error { return r.runLongAbsence(t, hasArchive) }
				_, err := runScenario(seed, getLog(), scenario, func(r *run) { r.isFaultFree = true })
				require.NoError(t, err)
			})
		}
	}
}

// runLongAbsence stops one node of each role that follows the chain for two retention periods, restarts
// it several times during its catch-up, and then makes every quorum depend on it.
func (r *run) runLongAbsence(t *testing.T, hasArchive bool) error {
	r.config.History.RetainedHeights = testRetainedHeights
	if hasArchive {
		r.config.History.Archive = segments.New(objectstore.Directory(t.TempDir()), r.committee.GenesisHash, testSegmentHeights)
	}
	var absent, spare []*member
	for _, m := range r.members {
		switch id := m.ID(); {
		case id.Index == 0 && (id.Role == peer.Consensus || id.Role.HasState()):
			absent = append(absent, m)
		case id.Role == peer.Consensus && id.Index >= r.committee.GetQuorum():
			spare = append(spare, m)
		}
		m.Restart()
	}
	r.client = startClient(r, 2*warmUpDuration)
	if err := r.sealHeights(20); err != nil {
		return err
	}
	for _, m := range absent {
		m.Crash()
	}
	if err := r.sealHeights(testRetainedHeights + r.random.Uint64N(testRetainedHeights) + 100); err != nil {
		return err
	}
	for _, name := range []string{"chain", "sealing"} {
		if rowCount, limit := countStoredRows(t, spare[0].Env(), name), testRetainedHeights*5/4; rowCount > limit {
			return fmt.Errorf("store %q has %d rows, expected at most %d", name, rowCount, limit)
		}
	}
	for attempt := range 4 {
		for _, m := range absent {
			if attempt == 0 && r.random.IntN(2) == 0 {
				m.RestartWithEmptyDisk()
			} else {
				m.Restart()
			}
		}
		if _, err := r.runUntil(func() bool { return false }, r.drawDuration(0, 30*r.network.Delay)); err != nil {
			return err
		}
	}
	for _, m := range absent {
		checkReady := m.role.(interface{ CheckReady() error }).CheckReady
		// Without an archive, these executors prune although no real one does, so the gateway may have the last copy of a
		// block. That is the last of its reasons.
		hasCaughtUp := func() bool {
			err := checkReady()
			return err == nil || !hasArchive && m.ID().Role == peer.Gateway && errors.Is(err, replica.ErrFewCopies)
		}
		if isReady, err := r.runUntil(hasCaughtUp, time.Minute); err != nil || !isReady {
			return cmp.Or(err, fmt.Errorf("%s is not ready: %w", m.ID(), checkReady()))
		}
	}
	for _, m := range spare {
		m.Crash()
	}
	r.client.submitNew()
	return cmp.Or(r.sealHeights(30), r.checkLiveness())
}

// One running peer has deleted the next blocks of the returning node. The other has not, because its seals were late. Neither
// the deletion nor those blocks have f+1 witnesses, and no block can be finalized without the returning node.
func TestNodeReturnsWhileOnlyOnePeerHasDeletedItsNextBlocks(t *testing.T) {
	// The first deletion exceeds one run of blocks, and the retained blocks exceed those that a peer serves by their IDs.
	const retainedHeights, firstDeletionHeight = 2400, 2700
	_, err := runScenario(0, getLog(), func(r *run) error {
		s := diskScenario{r, t}
		r.config.History.RetainedHeights = retainedHeights
		nodes := s.listMembers(peer.Consensus)
		for _, m := range nodes {
			m.Restart()
		}
		returning, late, crashed, pruned := nodes[0], nodes[1], nodes[2], nodes[3]
		r.client = startClient(r, 0)
		s.waitForSeals(5)
		returning.Crash()
		require.NoError(t, r.sealHeights(firstDeletionHeight-2-r.checker.getSealedHeight()))
		endDelay := s.addFilter(func(to peer.ID, message node.Message) bool {
			name := fmt.Sprintf("%T", message)
			return to == late.ID() && slices.Contains([]string{"*sealing.sealVote", "*sealing.sealNotice", "*protocol.SealRecords"}, name)
		})
		s.waitUntil("the chain has the seal of firstDeletionHeight", func() bool {
			return r.checker.getChainState().SealedHeight >= firstDeletionHeight
		})
		s.runFor(time.Second)
		crashed.Crash()
		s.runFor(time.Second)
		endDelay()
		require.Greater(t, countStoredRows(t, late.Env(), "chain"), firstDeletionHeight)
		require.Less(t, countStoredRows(t, pruned.Env(), "chain"), firstDeletionHeight)
		returning.Restart()
		s.waitForSeals(20)
		return nil
	}, disableFaults, func(r *run) {
		r.size = devkeys.Size{Clusters: 2, ClusterSize: 3, Consensus: 4, Executors: 4, Verifiers: 4}
	})
	require.NoError(t, err)
}
