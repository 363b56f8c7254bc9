//go:build linux && byzantine && promises

package test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/protocol"
)

// injectTransientFault injects one fault and ends it, without waiting for the recovery. Only faultyNames lose
// their disks. The scenario must have a volume.
func (s *scenario) injectTransientFault(step string, faultyNames []string) {
	s.Helper()
	names := s.sampleNodes(0.5)
	switch s.random.IntN(6) {
	case 0:
		s.logStep("%s: kill %v", step, names)
		s.killNodes(names...)
	case 1:
		s.logStep("%s: pause %v", step, names)
		s.signalNodes(syscall.SIGSTOP, names...)
	case 2:
		s.logStep("%s: partition %v", step, names)
		s.partitionNodes(names...)
	case 3:
		s.logStep("%s: empty the disks of %v", step, faultyNames)
		s.killNodes(faultyNames...)
		for _, name := range faultyNames {
			s.emptyDisk(name)
		}
		s.syncVolume()
	default:
		s.logStep("%s: the power loss discarded %d bytes", step, s.cutPower())
	}
	s.sleepUpTo(3 * time.Second)
	s.healPartitions()
	s.restoreNodes(s.listNodes())
}

// retryOperatorCommand repeats a command on the node with name until it succeeds, because nodes may be starting.
func (s *scenario) retryOperatorCommand(name string, arguments []string) string {
	s.Helper()
	var output []byte
	s.waitUntil(fmt.Sprint(arguments, " succeeds"), func() bool {
		var err error
		if output, err = s.tryOperatorCommand(name, arguments); err != nil {
			s.logStep("%v", err)
		}
		return err == nil
	})
	return string(output)
}

func (s *scenario) proposeThroughFaults(faultyNames []string, flags ...string) {
	s.proposeChange(flags...)
	s.injectTransientFault(fmt.Sprintf("epoch %d is proposed", s.epoch), faultyNames)
}

// approveThroughFaults injects a fault after each step up to the next epoch. The proposer and approvers must be
// exactly a quorum. Each approves once, so a lost approval stalls the change.
func (s *scenario) approveThroughFaults(faultyNames []string, approvers ...string) {
	countVotes := func() int { return s.countLogLines("kind=end_epoch", s.listNodes("consensus")...) }
	countTransitions := func() int {
		paths, err := filepath.Glob(s.getPath("nodes", "*", "epochs", "*.bin"))
		require.NoError(s.T, err)
		return len(paths)
	}
	voteCount, transitionCount := countVotes(), countTransitions()
	for _, name := range approvers {
		s.retryOperatorCommand(name, s.makeStepArguments("approve", name))
		s.sleepUpTo(time.Second)
		s.injectTransientFault(name+" has approved", faultyNames)
	}
	s.waitUntil("a node votes for the change", func() bool { return countVotes() > voteCount })
	s.injectTransientFault("a node has voted", faultyNames)
	s.waitUntil("a node saves the transition", func() bool { return countTransitions() > transitionCount })
	s.injectTransientFault("a node has saved the transition", faultyNames)
}

// proposeReplacements follows steps 1 to 3 of "Procedure" in docs/membership.md. Each of leaving is a member of the
// genesis, and gets a successor of its role.
func (s *scenario) proposeReplacements(faultyNames []string, leaving ...string) (joining []string) {
	s.beginChange()
	// The proposal has node keys, because an epoch may give a member another index.
	genesis, nodeKeys := s.probes[0].ledger.Genesis(), []string{}
	members := map[string][]protocol.Member{
		"collector": genesis.Collectors, "consensus": genesis.Consensus, "executor": genesis.Executors, "verifier": genesis.Verifiers,
	}
	for _, name := range leaving {
		role, _, _ := strings.Cut(name, "-")
		nodeKeys = append(nodeKeys, members[role][slices.Index(listNames(role, len(members[role])), name)].NodeKey.String())
		s.nextHost, s.nextPort = s.createHost(), 9000
		joining = append(joining, s.createNode(role))
	}
	s.redirectLogs(joining...)
	// Faults must not start a joining node before its `join`.
	allNodes := s.Nodes
	s.Nodes = allNodes[:len(allNodes)-len(joining)]
	s.proposeThroughFaults(faultyNames, "--leave", strings.Join(nodeKeys, ","))
	s.Nodes = allNodes
	for _, name := range joining {
		s.retryOperatorCommand(name, s.makeStepArguments("join", name))
	}
	s.startNodes(joining...)
	return joining
}

// destroyNodes follows step 5 of "Procedure" in docs/membership.md.
func (s *scenario) destroyNodes(leaving ...string) {
	s.checkBlame(s.getStatus())
	s.killNodes(leaving...)
	s.Nodes = slices.DeleteFunc(s.Nodes, func(entry nodeEntry) bool { return slices.Contains(leaving, entry.Name) })
	for _, name := range leaving {
		require.NoError(s.T, os.RemoveAll(s.getPath("nodes", name)))
	}
	s.syncVolume()
}

func (s *scenario) replaceConsensusNode(leaving string) (joining string) {
	staying, faultyNames := excludeNames(s.listNodes("consensus"), leaving), append(excludeNames(firstNodes, "consensus-0"), leaving)
	oldShare := s.getShareKey(staying[0])
	s.proposer = staying[0]
	joining = s.proposeReplacements(faultyNames, leaving)[0]
	s.approveThroughFaults(faultyNames, staying[1], []string{staying[2], leaving}[s.random.IntN(2)])

	s.waitForEpoch(s.listNodes(storingRoles...)...)
	s.waitForReadiness("", excludeNames(s.listNodes(), leaving)...)
	if share := s.getShareKey(staying[0]); share == oldShare || share == nil || s.getShareKey(leaving) != nil {
		s.Errorf("expected a new share_key on %s and none on %s", staying[0], leaving)
	}
	s.destroyNodes(leaving)
	s.logStep("every seal needs the share of %s", joining)
	s.restartNodes(func(string) { s.requireSealing() }, staying[0])
	return joining
}

// upgradeThroughFaults follows "Upgrading" in docs/membership.md. unstagedNames get the binary after the activation.
func (s *scenario) upgradeThroughFaults(next release, unstagedNames []string) {
	staged, consensus := s.listOtherNodes(unstagedNames), excludeNames(s.listNodes("consensus"), unstagedNames...)
	s.stageBinary(next.path, staged...)
	s.logStep("the binary is staged: the power loss discarded %d bytes", s.cutPower())
	s.startUntilReadyz(s.listNodes()...)
	s.beginChange()
	s.proposer = consensus[0]
	s.proposeThroughFaults(unstagedNames, strings.Fields(fmt.Sprintf("--peer-protocol %d --rules-version %d", next.PeerProtocol, next.RulesVersion))...)
	s.approveThroughFaults(unstagedNames, consensus[1:]...)
	s.waitForEpoch(excludeNames(s.listNodes(storingRoles...), unstagedNames...)...)
	s.requireSealing()
	s.waitForReadiness(fmt.Sprint("requires peer protocol ", next.PeerProtocol), unstagedNames...)

	s.stageBinary(next.path, unstagedNames...)
	s.sleepUpTo(1500 * time.Millisecond)
	s.injectTransientFault("the last nodes switch", unstagedNames)
	s.waitForEpoch(s.listNodes()...)
	s.waitForReadiness("", s.listNodes()...)
	s.requireActiveBinary(s.listNodes()...)
	s.binaryPath = next.path
}

func TestPromiseReplacementsAndStagedBinary(t *testing.T) {
	runScenario(t, func(s *scenario) {
		next := getNextRelease(s.T)
		s.generateNetwork()
		s.createVolume()
		s.startUnderLoad()
		s.startSDKClient(currentSDKPath, 0, s.Gateways...)
		var joined string
		for _, leaving := range listNames("consensus", 3) {
			joined = s.replaceConsensusNode(leaving)
		}
		s.upgradeThroughFaults(next, append(excludeNames(firstNodes, "consensus-0"), joined))
		s.checkRecord()
	})
}

// The executors that leave have no worker. Within each role, only the nodes that leave lose their disks.
func TestPromiseReplacementsOfOtherRoles(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.generateNetwork()
		s.createVolume()
		s.startUnderLoad()
		s.proposer = "consensus-1"
		for _, leaving := range [][]string{{"collector-0", "executor-3", "verifier-0"}, {"collector-5", "executor-2", "verifier-4"}} {
			faultyNames := append([]string{"consensus-0", "gateway-0"}, leaving...)
			s.proposeReplacements(faultyNames, leaving...)
			s.approveThroughFaults(faultyNames, "consensus-2", "consensus-3")
			s.waitForEpoch(s.listNodes(storingRoles...)...)
			s.destroyNodes(leaving...)
			s.waitForReadiness("", s.listNodes()...)
			s.requireSealing()
		}
		s.logStep("every batch needs f+2 executors, and so both that joined")
		s.restartNodes(func(string) { s.requireSealing() }, "executor-0")
		s.checkRecord()
	})
}
