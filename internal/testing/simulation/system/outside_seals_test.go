//go:build fakecrypto

package system

import (
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/ledger/chaincopy"
	"github.com/remint/remint/internal/ledger/outsideseal"
	"github.com/remint/remint/internal/ledger/segments"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/role/consensus"
	"github.com/remint/remint/internal/role/consensus/simplex"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/runtime/objectstore"
	"github.com/remint/remint/internal/testing/chaintest"
	"github.com/remint/remint/internal/testing/simulation"
	"github.com/remint/remint/internal/wire"
)

// evidence is what survives a restore of all members.
type evidence struct {
	// hasGateway keeps the disk of one gateway.
	hasGateway bool
	// archiveRole, if it has state, writes to an archive.
	archiveRole peer.Role
	// source is the expected name of the seal's source.
	source string
}

var evidenceKinds = map[string]evidence{
	"gateway":            {hasGateway: true, source: "a gateway"},
	"executors' archive": {archiveRole: peer.Executor, source: "the archive of executor-"},
	"gateways' archive":  {archiveRole: peer.Gateway, source: "the archive of a gateway"},
}

// addArchive restarts the members of role with one archive, and returns its directory.
func (s diskScenario) addArchive(role peer.Role) (path string) {
	path = s.t.TempDir()
	for _, m := range s.listMembers(role) {
		m.Crash()
		m.archive = segments.New(objectstore.Directory(path), s.committee.GenesisHash, segments.DefaultHeightCount)
		m.Restart()
	}
	return path
}

// restoreNetwork copies the disks, calls advance, and starts all nodes but the survivors of e from those copies. It returns a
// function that starts them with their latest disks again.
func (s diskScenario) restoreNetwork(e evidence, advance, beforeStart func()) (returnDisks func()) {
	if e.archiveRole.HasState() {
		s.addArchive(e.archiveRole)
	}
	s.client = startClient(s.run, 0)
	s.runFor(3 * time.Second)
	genesis, backups, restored := s.checker.committee, map[*member]simulation.Disk{}, s.members
	if e.hasGateway {
		survivor := s.listMembers(peer.Gateway)[0]
		restored = slices.DeleteFunc(slices.Clone(restored), func(m *member) bool { return m == survivor })
	}
	for _, m := range restored {
		backups[m] = m.SaveDisk()
	}
	advance()
	s.runFor(2 * time.Second)
	s.waitForSeals(10)
	crashMembers(restored)
	s.runFor(time.Second)
	intactDisks, intactCommittees := map[*member]simulation.Disk{}, map[*member]*protocol.Committee{}
	for _, m := range restored {
		intactDisks[m], intactCommittees[m], m.committee = m.SaveDisk(), m.committee, genesis
		m.RestoreDisk(backups[m])
	}
	beforeStart()
	for _, m := range restored {
		m.Restart()
	}
	return func() {
		crashMembers(restored)
		s.runFor(time.Second)
		s.config.IntactNodeCount = nil
		for _, m := range restored {
			m.committee, m.origin = intactCommittees[m], nil
			m.RestoreDisk(intactDisks[m])
			m.Restart()
		}
	}
}

// requireWaitForSeal requires that no consensus node votes, and that each names a seal of the original chain from source.
func (s diskScenario) requireWaitForSeal(source string) {
	s.requireNoVotes(15 * time.Second)
	for _, m := range s.listMembers(peer.Consensus) {
		seals := m.role.(*consensus.Node).GetProgress().OutsideSeals
		require.NotEmpty(s.t, seals)
		seal := seals[0]
		require.Equal(s.t, s.checker.sealed[seal.Height], seal.ResultID)
		require.Contains(s.t, seal.Source.String(), source)
		require.ErrorContains(s.t, checkReady(m), fmt.Sprintf("height %d with result %s, which is beyond", seal.Height, seal.ResultID))
	}
}

func (s diskScenario) enterNextEpoch() {
	change := protocol.Change{Version: protocol.Version, GenesisHash: s.committee.GenesisHash, Epoch: 1, ClusterSize: 3}
	data, err := json.Marshal(change)
	require.NoError(s.t, err)
	s.changes = append(s.changes, approvedChange{1, data})
	s.waitUntil("epoch 1 begins", func() bool { return s.checker.committee.Epoch == 1 })
}

// prepareSnapshotRecovery sets up the procedure without a named epoch, with executors that do not know of their restore.
func (s diskScenario) prepareSnapshotRecovery() {
	s.config.IntactNodeCount = new(0)
	for _, m := range s.members {
		if m.origin = (&chaincopy.Origin{}); m.ID().Role == peer.Consensus {
			m.RestoreDisk(nil)
		}
	}
}

// Every member is restored from a copy of one moment, so no member can tell the start from one after a crash.
func TestNetworkRestoredFromCopiesSignsNothingAgainstALaterSeal(t *testing.T) {
	for name, e := range evidenceKinds {
		t.Run(name, func(t *testing.T) {
			runDiskScenarios(t, func(s diskScenario) {
				returnDisks := s.restoreNetwork(e, func() {}, func() {})
				s.requireWaitForSeal(e.source)
				returnDisks()
			})
		})
	}
}

// After the interruption, the gateway's next dial comes later than those of the members.
func TestInterruptedStartStillHearsAGateway(t *testing.T) {
	const interruption, dialDelay = 3 * time.Second, 500 * time.Millisecond
	for name, interruptStart := range map[string]func(s diskScenario){
		"the network comes up late": func(s diskScenario) {
			endTime := s.world.Now().Add(interruption)
			s.addFilter(func(peer.ID, node.Message) bool { return s.world.Now().Before(endTime) })
			s.runFor(interruption)
		},
		"the processes stall": func(s diskScenario) {
			s.runFor(500 * time.Millisecond)
			for _, m := range s.listMembers(peer.Consensus) {
				m.Pause()
				s.world.After(interruption, m.Resume)
			}
			s.runFor(interruption)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runDiskScenarios(t, func(s diskScenario) {
				e, isConnected := evidenceKinds["gateway"], false
				returnDisks := s.restoreNetwork(e, func() {}, func() {
					s.addFilter(func(_ peer.ID, message node.Message) bool {
						return !isConnected && message.Spec().Type == new(sealReport).Spec().Type
					})
				})
				interruptStart(s)
				s.requireNoVotes(dialDelay)
				isConnected = true
				s.requireWaitForSeal(e.source)
				returnDisks()
			})
		})
	}
}

// A snapshot of a whole volume keeps the origin file valid, and the operator names no epoch.
func TestProcedureResumesNoEndedEpochFromVolumeSnapshots(t *testing.T) {
	for name, e := range evidenceKinds {
		t.Run(name, func(t *testing.T) {
			runDiskScenarios(t, func(s diskScenario) {
				returnDisks := s.restoreNetwork(e, s.enterNextEpoch, s.prepareSnapshotRecovery)
				s.requireWaitForSeal(e.source)
				returnDisks()
			})
		})
	}
}

// waitForWithheldVotes returns the view of the first vote, once a quorum votes. It delivers none, so that nothing forks.
func (s diskScenario) waitForWithheldVotes() (firstView protocol.View) {
	voters := map[peer.ID]bool{}
	s.addFilter(func(recipient peer.ID, message node.Message) bool {
		votes, isVotes := message.(*simplex.Votes)
		if isVotes && len(votes.Votes) > 0 {
			if voters[recipient] = true; firstView == 0 {
				firstView = votes.Votes[0].View
			}
		}
		return isVotes
	})
	s.waitUntil("the consensus nodes vote", func() bool { return len(voters) >= s.committee.GetQuorum() })
	return firstView
}

// This is the limit that docs/guarantees.md states: without a gateway or an archive, the disks equal those after a crash, from
// which the network must resume.
func TestNetworkRestoredWithoutAnyEvidenceResumesAsAfterACrash(t *testing.T) {
	for _, isRecovery := range []bool{false, true} {
		t.Run(fmt.Sprintf("isRecovery=%t", isRecovery), func(t *testing.T) {
			runDiskScenarios(t, func(s diskScenario) {
				advance, beforeStart := func() {}, func() {}
				if isRecovery {
					advance, beforeStart = s.enterNextEpoch, s.prepareSnapshotRecovery
				}
				returnDisks := s.restoreNetwork(evidence{}, advance, beforeStart)
				for _, m := range s.members {
					m.hadOldDisk = true
				}
				sealedView := s.checker.blocks[s.checker.chain[s.checker.getSealedHeight()]].Header.View
				if firstView := s.waitForWithheldVotes(); isRecovery {
					require.Zero(s.t, s.listMembers(peer.Consensus)[0].committee.Epoch)
				} else {
					require.Less(s.t, firstView, sealedView)
				}
				returnDisks()
				s.filters = nil
			})
		})
	}
}

func TestCrashOfEveryMemberResumesBesideGatewaysAndArchives(t *testing.T) {
	runDiskScenarios(t, func(s diskScenario) {
		s.addArchive(peer.Executor)
		s.client = startClient(s.run, 20*time.Second)
		members := slices.DeleteFunc(slices.Clone(s.members), func(m *member) bool { return m.ID().Role == peer.Gateway })
		for range 4 {
			s.runFor(s.drawDuration(2*time.Second, 3*time.Second))
			s.waitForSeals(1)
			restartMembers := crashMembers(members)
			s.runFor(time.Second)
			restartMembers()
			s.runFor(2 * time.Second)
			for _, m := range s.listMembers(peer.Consensus) {
				require.NotContains(s.t, fmt.Sprint(checkReady(m)), "rejoining")
			}
			s.waitForSeals(1)
		}
	})
}

// sealReport has the encoding of a gateway's report with a seal of its state, and no void below that.
type sealReport struct{ seal protocol.Seal }

func (*sealReport) Spec() wire.MessageSpec { return wire.MessageSpec{Type: 120, MaxBytes: 4 << 10} }

func (m *sealReport) Code(c *wire.Codec) {
	wire.Optional(c, new(&m.seal))
	wire.Optional(c, new(*protocol.Seal))
	wire.List(c, new([]protocol.Seal), 0)
}

// startSealSender adds a gateway that keeps sending the result of makeSeal to the consensus nodes.
func (s diskScenario) startSealSender(index int, makeSeal func() protocol.Seal) *simulation.Node {
	return s.world.AddNode(peer.ID{Role: peer.Gateway, Index: gatewayCount + index}, func(env node.Env) error {
		node.Repeat(env, 100*time.Millisecond, func() { env.Send(&sealReport{makeSeal()}, s.committee.ListIDs(peer.Consensus)...) })
		return nil
	})
}

// signSeal returns a valid seal of header, as a clone of the network would.
func (s diskScenario) signSeal(header protocol.ResultHeader) protocol.Seal {
	identities := map[peer.ID]protocol.Identity{}
	for _, m := range s.listMembers(peer.Consensus) {
		identities[m.ID()] = m.identity
	}
	statement := s.committee.Statements().EncodeSeal(header.ComputeID())
	return protocol.Seal{Header: header, Signature: chaintest.SignByThreshold(s.committee, identities, statement)}
}

// makeCloneSeal returns a seal of another result at a height that is offset from the latest sealed one.
func (s diskScenario) makeCloneSeal(offset int) protocol.Seal {
	height := int(s.checker.getSealedHeight()) + offset
	header := s.checker.results[s.checker.sealed[min(height, len(s.checker.sealed)-1)]].Header
	header.Height, header.StateRoot = uint64(height), protocol.Hash{1}
	if offset > 0 {
		header.BlockID, header.TimeMs = protocol.Hash{2}, uint64(s.world.Now().UnixMilli())
	}
	return s.signSeal(header)
}

func (s diskScenario) signRejections(rejection outsideseal.Rejection, members ...*member) {
	rejection.TimeMs = uint64(s.world.Now().UnixMilli())
	for _, m := range members {
		m.rejection = new(rejection)
		m.rejection.Sign(s.committee, m.identity.NodeKey)
	}
}

// restartAllMembers cuts the power of every node.
func (s diskScenario) restartAllMembers() {
	restartMembers := crashMembers(s.members)
	s.runFor(time.Second)
	restartMembers()
}

// rejectByQuorum requires that the nodes wait for reason until the last of a quorum has signed rejection.
func (s diskScenario) rejectByQuorum(rejection outsideseal.Rejection, reason string) {
	signers := s.shuffleMembers(peer.Consensus)[:s.committee.GetQuorum()]
	s.signRejections(rejection, signers[1:]...)
	// Another node's signature does not count.
	signers[0].rejection = signers[1].rejection
	s.requireNoVotes(10 * time.Second)
	for _, m := range s.listMembers(peer.Consensus) {
		require.ErrorContains(s.t, checkReady(m), reason)
	}
	s.signRejections(rejection, signers[0])
	s.waitForSeals(20)
}

func TestSealOfACloneStopsOnlyAStartAndOnlyUntilAQuorumRejectsIt(t *testing.T) {
	for relation, offset := range map[string]int{"beyond": 1000, "against": -4} {
		t.Run(relation, func(t *testing.T) {
			runDiskScenarios(t, func(s diskScenario) {
				s.client = startClient(s.run, 0)
				s.runFor(2 * time.Second)
				s.waitForSeals(8)
				seal := s.makeCloneSeal(offset)
				s.startSealSender(0, func() protocol.Seal { return seal })
				s.waitForSeals(10)
				// More than f nodes keep running, so the others need no operator.
				voters := s.shuffleMembers(peer.Consensus)
				restarted := voters[s.committee.GetFaultBound(peer.Consensus)+1:]
				crashMembers(restarted)()
				s.waitUntilReady(restarted...)
				s.enterNextEpoch()
				s.waitForSeals(10)

				seal = s.makeCloneSeal(offset)
				s.restartAllMembers()
				resultID := seal.Header.ComputeID()
				s.signRejections(outsideseal.Rejection{ResultIDs: []protocol.Hash{{1}}, SkipsArchives: true}, voters...)
				s.rejectByQuorum(outsideseal.Rejection{ResultIDs: []protocol.Hash{resultID}}, fmt.Sprintf("%s, which is %s", resultID, relation))

				s.restartAllMembers()
				s.waitForSeals(10)
			})
		})
	}
}

// A running clone has a new seal whenever the operators have rejected one.
func TestRejectionOfAllSealsCoversNoLaterSealAtALaterStart(t *testing.T) {
	runDiskScenarios(t, func(s diskScenario) {
		s.client = startClient(s.run, 0)
		s.runFor(2 * time.Second)
		oldSeal := s.makeCloneSeal(1000)
		s.startSealSender(0, func() protocol.Seal { return oldSeal })
		clone := s.startSealSender(1, func() protocol.Seal { return s.makeCloneSeal(1000) })
		s.restartAllMembers()
		s.rejectByQuorum(outsideseal.Rejection{RejectsAll: true}, "which is beyond")

		s.restartAllMembers()
		s.requireNoVotes(10 * time.Second)

		clone.Crash()
		s.restartAllMembers()
		s.waitForSeals(10)
	})
}

func TestForgedSealsDelayNoStart(t *testing.T) {
	runDiskScenarios(t, func(s diskScenario) {
		s.client = startClient(s.run, 0)
		s.runFor(2 * time.Second)
		for index := range 20 {
			s.startSealSender(index, func() protocol.Seal {
				seal := s.makeCloneSeal(0)
				seal.Header.Height += 1 + s.random.Uint64N(1000)
				return seal
			})
		}
		s.restartAllMembers()
		s.runFor(2500 * time.Millisecond)
		for _, m := range s.listMembers(peer.Consensus) {
			require.NotContains(s.t, fmt.Sprint(checkReady(m)), "rejoining")
		}
	})
}

func TestUnreachableArchiveStopsOnlyAStart(t *testing.T) {
	const reason = "reported the latest seal of their archive"
	runDiskScenarios(t, func(s diskScenario) {
		path := s.addArchive(peer.Executor)
		s.client = startClient(s.run, 0)
		s.runFor(3 * time.Second)
		require.NoError(s.t, os.Rename(path, path+"-unmounted"))
		s.waitForSeals(10)
		voter := s.shuffleMembers(peer.Consensus)[0]
		crashMembers([]*member{voter})()
		s.waitUntilReady(voter)

		s.restartAllMembers()
		s.rejectByQuorum(outsideseal.Rejection{SkipsArchives: true}, reason)

		// That rejection was for one start.
		s.restartAllMembers()
		s.requireNoVotes(10 * time.Second)
		require.ErrorContains(s.t, checkReady(voter), reason)
		require.NoError(s.t, os.Rename(path+"-unmounted", path))
		s.waitForSeals(10)
	})
}

// A faulty executor can claim the same.
func TestUnreachableArchivesOfFExecutorsStopNoStart(t *testing.T) {
	runDiskScenarios(t, func(s diskScenario) {
		s.client = startClient(s.run, 0)
		s.runFor(2 * time.Second)
		store := objectstore.Directory(s.t.TempDir() + "/absent")
		s.shuffleMembers(peer.Executor)[0].archive = segments.New(store, s.committee.GenesisHash, segments.DefaultHeightCount)
		s.restartAllMembers()
		s.waitForSeals(10)
	})
}
