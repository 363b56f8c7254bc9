//go:build fakecrypto

package system

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/devkeys"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/wire"
)

const sealNoticeType wire.MessageType = 102

// Only some consensus nodes get the last seals before all nodes crash for 4 to 8 s. Of the f=2 faulty nodes, one
// returns with an empty disk in odd seeds, and the others are Byzantine or stay down.
func TestSealingResumesWithFewHoldersAndAnEmptyDisk(t *testing.T) {
	size := devkeys.Size{Clusters: 2, ClusterSize: 3, Consensus: 7, Executors: 4, Verifiers: 4}
	for seed := *firstSeed; seed < *firstSeed+max(*seedCount/10, 2); seed++ {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			_, err := runScenario(seed, getLog(), func(r *run) error {
				s := diskScenario{r, t}
				startSteadyClient(r, 50*time.Millisecond)
				s.waitForSeals(5)
				s.crashWithFewHolders(seed%2 == 1)
				if err := r.checkLiveness(); err != nil {
					return err
				}
				r.checker.checkVoids()
				return r.checker.err
			}, useRegions(size), func(r *run) {
				r.replaceConsensusMembers = func(members []*member) {
					behaviors := listBehaviors(peer.Consensus)
					for _, index := range r.random.Perm(len(members))[:r.random.IntN(3-int(seed%2))] {
						if len(behaviors) > 0 {
							members[index].behavior, members[index].isFaulty = pickOne(r.random, behaviors...), true
							r.spareFaults[peer.Consensus]--
						}
					}
				}
			})
			require.NoError(t, err)
		})
	}
}

func (s diskScenario) crashWithFewHolders(hasEmptyDisk bool) {
	holders := collectIDs(s.shuffleMembers(peer.Consensus)[:1+s.random.IntN(4)])
	deliverSeals := s.addFilter(func(to peer.ID, message node.Message) bool {
		_, isRecords := message.(*protocol.SealRecords)
		messageType := message.Spec().Type
		return to.Role == peer.Consensus && !holders[to] && (isRecords || messageType == sealVoteType || messageType == sealNoticeType)
	})
	s.runFor(s.drawDuration(100*time.Millisecond, time.Second))
	crashMembers(s.members)
	deliverSeals()
	s.runFor(s.drawDuration(4*time.Second, 8*time.Second))

	honest := slices.DeleteFunc(s.shuffleMembers(peer.Consensus), func(m *member) bool { return m.isFaulty })
	absent := honest[:s.spareFaults[peer.Consensus]]
	if hasEmptyDisk {
		absent[0].RestoreDisk(nil)
		absent[0].isFaulty, absent = true, absent[1:]
	}
	for _, m := range s.members {
		if !slices.Contains(absent, m) {
			m.restartIfStopped()
		}
	}
	returnedAt, height := s.world.Now(), uint64(len(s.checker.chain))
	s.waitUntil("a new block is sealed", func() bool { return s.checker.getSealedHeight() > height })
	s.t.Logf("sealing resumes after %s with %d holders and %d absent nodes", s.world.Now().Sub(returnedAt), len(holders), len(absent))
	s.waitForSeals(20)
}
