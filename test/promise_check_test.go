//go:build linux && byzantine && promises

package test

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/client"
)

// smallCacheFlags give a replica the smallest cache, about an eighth of the state of largeStateFlags.
var smallCacheFlags, largeStateFlags = []string{"--state-cache-mib", "16"}, []string{"--accounts", strconv.Itoa(largeAccountCount)}

const largeAccountCount = 500_000

// startScatteredLoad pays and reads accounts throughout the state of largeStateFlags.
func (s *scenario) startScatteredLoad() {
	scattered := s.startTrace(func(ctx context.Context, trace io.Writer) {
		writeTimedTrace(ctx, trace, 200, func(index int) []traceLine {
			recipient := index * 104_729 % largeAccountCount
			return []traceLine{{"op": "transfer", "account": index * 7919 % largeAccountCount, "to": recipient, "amount": 3}, {"op": "get_account", "account": index / 2 * 104_729 % largeAccountCount}}
		})
	})
	// `remint load` exits if no gateway answers its first request, so no fault may precede that.
	s.waitUntil("the scattered load has recorded an answer", func() bool {
		info, err := os.Stat(scattered.historyPath)
		return err == nil && info.Size() > 0
	})
}

// configureArchive makes the replicas prune into the new directory with path.
func (s *scenario) configureArchive(path string) {
	require.NoError(s.T, os.Mkdir(path, 0o700))
	s.selectScaledBinary()
	archive := map[string]any{"directory": path, "segment_heights": segmentHeights}
	s.updateConfigs(map[string]any{"archive": archive, "retained_heights": scaledRetainedHeights}, s.listReplicas()...)
}

func TestPromisePartitions(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.generateNetwork("--rules-version", "1")
		s.startUnderLoad()
		for _, clockOffset := range []time.Duration{45 * time.Second, -6 * time.Minute, 24 * time.Hour} {
			s.startSDKClient(currentSDKPath, clockOffset, s.startBalancer(honestClientHost))
		}
		others := s.listOtherNodes(firstNodes)
		for index, cutLinks := range []func(){
			func() { s.partitionNodes("gateway-0", "gateway-1") },
			func() { s.partitionNodes("gateway-2") },
			func() { s.dropPackets(firstNodes, others) },
			func() { s.dropPackets(others, firstNodes) },
			func() { s.dropPackets(s.listNodes("gateway")[1:], s.listNodes("collector")) },
			func() {
				s.partitionNodes(firstNodes...)
				s.killNodes("gateway-0")
				s.startNodes("gateway-0")
			},
		} {
			s.logStep("cut %d, within the fault bounds", index)
			cutLinks()
			time.Sleep(4 * time.Second)
			s.requireSealing()
			s.healPartitions()
			s.waitForReadiness("", s.listNodes()...)
		}

		s.logStep("no side has a quorum")
		consensus := s.listNodes("consensus")
		s.partitionNodes(append([]string{"consensus-1", "executor-1", "verifier-2", "collector-2", "collector-3"}, firstNodes...)...)
		time.Sleep(3 * time.Second)
		heightSum := s.sumMetric("remint_consensus_finalized_height", consensus...)
		time.Sleep(8 * time.Second)
		if laterSum := s.sumMetric("remint_consensus_finalized_height", consensus...); laterSum != heightSum {
			s.Errorf("the sum of the finalized heights rose from %v to %v without a quorum", heightSum, laterSum)
		}
		s.healPartitions()
		s.requireSealing()
		s.approveRules2()
		for range 6 {
			s.healPartitions()
			senders := s.sampleNodes(0.4)
			s.logStep("drop the packets of %v", senders)
			s.dropPackets(senders, s.listOtherNodes(senders))
			s.sleepUpTo(3 * time.Second)
		}
		s.healPartitions()
		s.waitForRules2()
		s.checkRecord()
	})
}

func TestPromisePowerLoss(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.generateNetwork(append([]string{"--rules-version", "1"}, largeStateFlags...)...)
		s.createVolume()
		s.configureArchive(s.getPath(volumeName, "segments"))
		s.syncVolume()
		s.replicaFlags = smallCacheFlags
		s.startUnderLoad()
		s.startScatteredLoad()
		var maxLostByteCount int64
		s.waitForMetric("remint_replica_first_height", 1, "executor-0")
		for index := range 10 {
			maxDelay := 3 * time.Second
			switch index {
			case 2:
				s.approveRules2()
				maxDelay = 1500 * time.Millisecond
			case 6:
				s.killNodes(firstNodes...)
				for _, name := range firstNodes {
					s.emptyDisk(name)
				}
				s.syncVolume()
				s.startNodes(firstNodes...)
				maxDelay = 8 * time.Second
			}
			s.sleepUpTo(maxDelay)
			lostByteCount := s.cutPower()
			s.logStep("the power loss discarded %d bytes", lostByteCount)
			maxLostByteCount = max(maxLostByteCount, lostByteCount)
			// Every second power loss interrupts the recovery from the previous one.
			if s.startNodes(s.listNodes()...); index%2 == 1 {
				s.waitForReadiness("", s.listNodes()...)
				s.requireSealing()
			}
		}
		if count := s.countLogLines("the store lacks synced writes", s.listNodes()...); count > 0 || maxLostByteCount == 0 {
			s.Errorf("%d stores lack synced writes after a loss of up to %d bytes, expected a loss of unsynced writes only", count, maxLostByteCount)
		}
		s.checkRecord()
	})
}

func TestPromiseEmptyDisks(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.generateNetwork()
		s.updateConfigs(map[string]any{"prefer_snapshot": true}, s.listReplicas()...)
		s.startUnderLoad()
		s.startSDKClient(currentSDKPath, 0, s.startBalancer(honestClientHost))
		s.waitForMetric("remint_replica_sealed_height", snapshotHeight, "executor-0")
		for range 2 {
			s.logStep("empty every disk in turn")
			s.restartInTurn(s.emptyDisk, storingRoles...)
		}
		s.checkRecord()
	})
}

func TestPromiseOldAndPartlyLostDisks(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.generateNetwork(largeStateFlags...)
		s.replicaFlags = smallCacheFlags
		s.startUnderLoad()
		s.startScatteredLoad()
		s.restartInTurn(s.backUpDisk, storingRoles...)
		for range 3 {
			s.logStep("damage every disk in turn")
			s.restartInTurn(s.damageDisk, storingRoles...)
		}
		s.checkRecord()
	})
}

func TestPromiseRandomFaults(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.generateNetwork(append([]string{"--chunk-transactions", "16"}, largeStateFlags...)...)
		faults := append(drawByzantineNodes(s.random), fault{"gateway", "lie", 1})
		s.Logf("Byzantine nodes %v", faults)
		s.assignBehaviors(faults)
		s.replicaFlags = smallCacheFlags
		s.startUnderLoad()
		s.startScatteredLoad()
		for range 4 {
			for range 8 {
				s.injectRandomFault(s.random)
				if s.healPartitions(); s.random.IntN(3) == 0 {
					s.partitionNodes(s.sampleNodes(0.3)...)
				}
				s.sleepUpTo(time.Second)
			}
			s.healPartitions()
			s.restoreNodes(s.listNodes())
			s.requireSealing()
		}
		// The lying gateway cannot supply an export.
		s.restartAsHonest([]string{"gateway-0"})
		s.checkRecord()
	})
}

func TestPromiseArchive(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.generateNetwork(largeStateFlags...)
		s.configureArchive(s.getPath("segments"))
		s.replicaFlags = smallCacheFlags
		s.startUnderLoad()
		s.startScatteredLoad()
		for range 15 {
			names := s.sampleNodes(0.3, "executor", "gateway")
			s.logStep("restart %v", names)
			s.killNodes(names...)
			s.startNodes(names...)
			s.sleepUpTo(3 * time.Second)
		}
		s.waitForReadiness("", s.listNodes()...)
		for _, name := range s.listReplicas() {
			s.waitForMetric("remint_state_evicted_pages_total", 0, name)
			s.waitForMetric("remint_replica_first_height", 4*segmentHeights, name)
		}
		s.logStep("empty every replica's disk in turn")
		s.restartInTurn(s.emptyDisk, "executor", "gateway")
		for _, p := range s.probes {
			p.stopRounds()
		}
		// The segments differ, because a node's repair of the first may still be under way.
		indexes := s.random.Perm(4)
		s.damageAndRepairSegment(indexes[0], func(path string, _ []byte) error { return os.Remove(path) })
		s.damageAndRepairSegment(indexes[1], func(path string, content []byte) error {
			content[s.random.IntN(len(content)/2)] ^= 0x55
			return os.WriteFile(path, content, 0o600)
		})
		s.checkRecord()
	})
}

// damageAndRepairSegment requires that an audit names the pruned segment with index after damage, and then copies the
// segment back as docs/storage.md says.
func (s *scenario) damageAndRepairSegment(index int, damage func(path string, content []byte) error) {
	var paths []string
	require.NoError(s.T, filepath.WalkDir(s.getPath("segments"), func(path string, entry os.DirEntry, err error) error {
		if err == nil && !entry.IsDir() && entry.Name()[0] != '.' && strings.Contains(path, "/blocks/") {
			paths = append(paths, path)
		}
		return err
	}))
	path := paths[index]
	s.logStep("damage %s", path)
	original := readFile(s.T, path)
	// The restart empties the caches, from which any replica could repair the segment.
	s.killNodes(s.listReplicas()...)
	require.NoError(s.T, damage(path, slices.Clone(original)))
	s.startNodes(s.listReplicas()...)
	s.waitUntilReady(s.listReplicas()...)
	height := s.getStatus().SealedHeight
	s.waitForMetric("remint_replica_sealed_height", float64(height), "gateway-1")
	s.requireRefusal(filepath.Base(path), "audit", "--dir", s.directory, "--gateway", s.Gateways[1])
	require.NoError(s.T, os.WriteFile(path, original, 0o600))
	s.waitForReadiness("", s.listReplicas()...)
}

func TestPromiseExpiringNonces(t *testing.T) {
	const firstAccount, senderCount, lifetime = 50, 6, 20 * time.Second
	runScenario(t, func(s *scenario) {
		s.selectScaledBinary()
		s.generateNetwork()
		s.startUnderLoad()
		ctx, cancel := context.WithTimeout(s.Context(), 2*waitTimeout)
		defer cancel()
		p := s.newProbe(s.Gateways...)
		signTransfers := func(lifetime time.Duration) (transfers []signedTransfer) {
			// A new client starts a new range of nonces.
			signer, err := client.New(p.genesis, client.Config{})
			require.NoError(s.T, err)
			defer signer.Close()
			for index := range uint64(senderCount) {
				transfer, err := signTransfer(signer, firstAccount+index, lifetime)
				require.NoError(s.T, err)
				transfers = append(transfers, transfer)
			}
			return transfers
		}
		requireAnswers := func(transfers []signedTransfer, expected error, gateways ...string) {
			s.Helper()
			results := make(chan error)
			for _, gateway := range gateways {
				for _, transfer := range transfers {
					go func() { results <- p.resubmitTransfer(ctx, transfer, gateway) }()
				}
			}
			for range len(gateways) * len(transfers) {
				if err := <-results; !errors.Is(err, expected) {
					s.Errorf("the answer is error=%v, expected error=%v", err, expected)
				}
			}
		}
		unsent, executed := signTransfers(lifetime), signTransfers(lifetime)
		requireAnswers(executed, nil, s.Gateways...)

		time.Sleep(time.Until(executed[senderCount-1].Expiry().Add(2 * time.Second)))
		s.logStep("the transactions have expired")
		requireAnswers(unsent, client.ErrExpired, s.Gateways...)
		requireAnswers(executed, nil, s.Gateways...)

		time.Sleep(time.Until(executed[senderCount-1].Expiry().Add(scaledNonceRetention + 2*time.Second)))
		s.logStep("the next transactions evict the nonces")
		requireAnswers(signTransfers(client.DefaultLifetime), nil, s.Gateways...)
		for _, transfer := range executed {
			if answer, err := p.ledger.Read(ctx, client.QueryNonce(transfer.account, transfer.Nonce()).AtHeight(uint64(s.getStatus().SealedHeight))); err != nil || answer.IsNonceUsed {
				s.Fatalf("account=%d has %+v with error=%v, expected an evicted nonce", transfer.account, answer, err)
			}
		}
		s.restartNodes(func(string) {}, s.listNodes()...)
		requireAnswers(executed, nil, s.Gateways...)
		requireAnswers(unsent, client.ErrNonceEvicted, s.Gateways...)

		s.logStep("a gateway without those heights must not report an expiry")
		for _, running := range s.probes {
			running.stopRounds()
		}
		s.updateConfigs(map[string]any{"prefer_snapshot": true, "retained_heights": retainedHeights}, "gateway-2")
		s.restartNodes(s.emptyDisk, "gateway-2")
		requireAnswers(executed, client.ErrNonceEvicted, s.Gateways[2])
		s.killNodes("gateway-2")
		s.checkRecord()
	})
}
