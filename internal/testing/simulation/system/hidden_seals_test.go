//go:build fakecrypto

package system

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/ledger/blockstore"
	"github.com/remint/remint/internal/ledger/outsideseal"
	"github.com/remint/remint/internal/ledger/segments"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/role/gateway"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/runtime/objectstore"
	"github.com/remint/remint/internal/testing/simulation"
)

// fixedLedger is that of a witness that has stopped at seal. blocks may lack any height.
type fixedLedger struct {
	seal   protocol.Seal
	blocks map[uint64]*protocol.SealedBlock
}

func (l fixedLedger) GetSeal() protocol.Seal { return l.seal }

func (l fixedLedger) GetLocalHead(height uint64) (*protocol.SealedBlock, error) {
	if block := l.blocks[height]; block != nil {
		return block, nil
	}
	return nil, blockstore.ErrNotRetained
}

// GetResultID differs from every result of the network, as on a clone.
func (fixedLedger) GetResultID(uint64) (protocol.Hash, error) { return protocol.Hash{3}, nil }

// startWitness adds a gateway's reporter of ledger. archive may be nil, and the gateway reaches the nodes in recipients.
func (s diskScenario) startWitness(ledger fixedLedger, archive *segments.Archive, recipients []peer.ID) *simulation.Node {
	return s.world.AddNode(peer.ID{Role: peer.Gateway, Index: gatewayCount}, func(env node.Env) error {
		outsideseal.StartReporter(env, outsideseal.ReporterConfig{
			Committee: s.committee, Archive: archive, GetLedger: func() outsideseal.Ledger { return ledger },
		}).ReportStalls(func() []peer.ID { return recipients })
		return nil
	})
}

// copyLedger returns the blocks of a gateway up to height, once it has them.
func (s diskScenario) copyLedger(height uint64) fixedLedger {
	source := s.listMembers(peer.Gateway)[0].role.(*gateway.Gateway).GetLedger()
	s.waitUntil("the gateway has the height", func() bool { return source.GetSeal().Header.Height >= height })
	blocks := map[uint64]*protocol.SealedBlock{}
	for index := range height {
		block, err := source.GetLocalHead(index + 1)
		require.NoError(s.t, err)
		blocks[index+1] = block
	}
	return fixedLedger{blocks[height].Record.GetSeal(), blocks}
}

// The copies have the block of a lost batch and later ones, but not the block that voids the batch. The only witness has the seal of
// one of those later blocks. The disks from after the void then resume beside the same witness.
func TestRestoredNetworkSignsNothingAgainstTheVoidBelowASeal(t *testing.T) {
	for _, source := range []string{"a gateway", "the archive of executor-"} {
		t.Run(source, func(t *testing.T) {
			runDiskScenarios(t, func(s diskScenario) {
				height, deliverReports := s.orderLostBatch()
				s.waitUntil("further blocks are finalized", func() bool { return uint64(len(s.checker.chain)) > height+10 })
				backups := map[*member]simulation.Disk{}
				for _, m := range s.members {
					backups[m] = m.SaveDisk()
				}
				deliverReports()
				ledger := s.copyLedger(height + 1)
				require.Positive(s.t, s.checker.results[s.checker.sealed[height]].Header.Voided.Count())
				crashMembers(s.members)
				s.filters = nil
				var archive *segments.Archive
				recipients := s.committee.ListIDs(peer.Consensus)
				if source != "a gateway" {
					archive, recipients = segments.New(objectstore.Directory(s.t.TempDir()), s.committee.GenesisHash, segments.DefaultHeightCount), nil
				}
				s.startWitness(ledger, archive, recipients)
				s.runFor(time.Second)
				swapDisks := func() {
					for _, m := range s.members {
						if m.ID().Role == peer.Executor {
							m.archive = archive
						}
						current := m.SaveDisk()
						m.RestoreDisk(backups[m])
						backups[m] = current
						m.Restart()
					}
				}
				swapDisks()
				s.requireWaitForSeal(source)

				crashMembers(s.members)
				s.runFor(time.Second)
				swapDisks()
				s.waitForSeals(10)
			})
		})
	}
}

// writeCloneHead lets a clone with a later seal share the executors' archive for a while, and returns that seal's result ID.
func (s diskScenario) writeCloneHead() protocol.Hash {
	seal := s.makeCloneSeal(1000)
	clone := s.startWitness(fixedLedger{seal: seal}, s.listMembers(peer.Executor)[0].archive, nil)
	s.runFor(3 * time.Second)
	clone.Crash()
	return seal.Header.ComputeID()
}

// A clone that shares the archive has written a later head, and the operators reject its seal.
func TestRestoredNetworkFindsItsSealBehindTheHeadOfAClone(t *testing.T) {
	runDiskScenarios(t, func(s diskScenario) {
		var cloneID protocol.Hash
		e := evidenceKinds["executors' archive"]
		returnDisks := s.restoreNetwork(e, func() {}, func() { cloneID = s.writeCloneHead() })
		s.requireNoVotes(5 * time.Second)
		voters := s.listMembers(peer.Consensus)
		require.ErrorContains(s.t, checkReady(voters[0]), cloneID.String())
		s.signRejections(outsideseal.Rejection{ResultIDs: []protocol.Hash{cloneID}}, voters...)
		s.requireWaitForSeal(e.source)
		returnDisks()
	})
}

// The clone's seal stays in the head, behind a later one of the network.
func TestCrashOfEveryNodeResumesBesideTheHeadOfAStoppedClone(t *testing.T) {
	runDiskScenarios(t, func(s diskScenario) {
		s.addArchive(peer.Executor)
		s.client = startClient(s.run, 0)
		s.runFor(3 * time.Second)
		s.writeCloneHead()
		s.waitForSeals(10)
		s.runFor(2 * time.Second)
		s.restartAllMembers()
		s.waitForSeals(10)
	})
}
