//go:build linux

package test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/client"
)

// startArchivingNetwork returns a network whose executors share the archive in archivePath.
func startArchivingNetwork(t *testing.T) (n *network, archivePath string) {
	n = startNetwork(t, small, nil)
	return n, n.addExecutorArchive()
}

// addExecutorArchive restarts the network with one archive for its executors.
func (n *network) addExecutorArchive() (archivePath string) {
	archivePath = n.getPath("archive")
	require.NoError(n.T, os.Mkdir(archivePath, 0o700))
	n.killAllNodes()
	n.updateConfigs(map[string]any{"archive": map[string]any{"directory": archivePath}}, n.listNodes("executor")...)
	n.startStoppedNodes()
	n.sealFurtherHeights(4)
	return archivePath
}

func (n *network) sealFurtherHeights(count int) {
	n.Helper()
	expected := n.getStatus().OrderedHeight + count
	n.waitForStatus("further heights are sealed", func(status networkStatus) bool { return status.SealedHeight >= expected })
}

// requireWaitForSeal returns the seal that remint status names, after every consensus node has named it too.
func (n *network) requireWaitForSeal(source string) client.OutsideSeal {
	n.Helper()
	consensus := n.listNodes("consensus")
	n.waitForReadiness(source, consensus...)
	status := n.waitForStatus("the status names a seal", func(status networkStatus) bool { return len(status.OutsideSeals) > 0 })
	seal := status.OutsideSeals[0]
	description := fmt.Sprintf("has a valid seal of height %d with result %s, which is beyond", seal.Height, seal.ResultID)
	n.waitForReadiness(description, consensus...)
	// The command may select a gateway that has not made its diagnosis yet.
	n.waitUntil("the status text names the seal", func() bool {
		return strings.Contains(string(runCommand(n.T, "status", "--dir", n.directory)), description)
	})
	n.waitUntil("the log names the seal", func() bool { return n.countLogLines(description, consensus[0]) > 0 })
	require.Zero(n.T, n.sumMetric("remint_consensus_views_total", consensus...))
	return seal
}

func (n *network) rejectSeal(names []string, flags ...string) {
	n.Helper()
	for _, name := range names {
		runCommand(n.T, append([]string{"reject-seal", "--dir", n.getPath("nodes", name)}, flags...)...)
	}
}

func TestNetworkRestoredFromCopiesWaitsForGatewaysAndArchives(t *testing.T) {
	n, archivePath := startArchivingNetwork(t)
	consensus, all := n.listNodes("consensus"), n.listNodes()
	n.killAllNodes()
	n.replaceBackups(all...)
	n.startStoppedNodes()
	n.sealFurtherHeights(20)
	ledger, err := client.New(readFile(t, n.getPath("genesis.json")), client.Config{Gateways: n.Gateways[:1]})
	require.NoError(t, err)
	defer ledger.Close()
	original, err := ledger.GetStatus(t.Context())
	require.NoError(t, err)
	n.sealFurtherHeights(8)

	// Only a gateway that keeps running has the later seals.
	restored := slices.DeleteFunc(slices.Clone(all), func(name string) bool { return name == "gateway-1" })
	n.killNodes(restored...)
	require.NoError(t, os.Rename(archivePath, n.getPath("original-archive")))
	require.NoError(t, os.Mkdir(archivePath, 0o700))
	n.restoreBackups(".", restored...)
	n.startStoppedNodes()
	require.Greater(t, n.requireWaitForSeal("the gateway at 127.0.0.1").Height, original.SealedHeight)

	// Only the archive has them.
	n.killAllNodes()
	require.NoError(t, errors.Join(os.RemoveAll(archivePath), os.Rename(n.getPath("original-archive"), archivePath)))
	n.restoreBackups(".", all...)
	n.startStoppedNodes()
	seal := n.requireWaitForSeal("the archive of executor-")

	// The operators give those heights up, which makes the original a clone.
	n.rejectSeal(consensus[:2], "--result", seal.ResultID.String())
	n.waitForReadiness("rejections so far: 2", consensus...)
	require.Zero(t, n.sumMetric("remint_consensus_views_total", consensus...))
	n.rejectSeal(consensus[2:3], "--result", seal.ResultID.String())
	n.waitForStatus("the heights are sealed again", func(status networkStatus) bool {
		return status.SealedHeight > int(seal.Height) && len(status.OutsideSeals) == 0
	})
	heights := client.BlockRange{FromHeight: original.SealedHeight, ToHeight: original.SealedHeight}
	err = ledger.StreamBlocks(t.Context(), heights, func(*client.SealedBlock) error { return nil })
	fork, isFork := errors.AsType[*client.ForkError](err)
	require.True(t, isFork, "error is %v, expected a ForkError", err)
	require.Equal(t, original.SealedHeight, fork.Height)

	// The archive now has a seal of the running ledger, so a crash needs no operator.
	n.killAllNodes()
	for _, name := range consensus[:3] {
		require.NoError(t, os.Remove(n.getPath("nodes", name, "seal-rejection.bin")))
	}
	n.startStoppedNodes()
	n.sealFurtherHeights(4)
}

func TestStartWithAnUnreachableArchiveWaitsForItOrForTheOperators(t *testing.T) {
	n, archivePath := startArchivingNetwork(t)
	consensus := n.listNodes("consensus")
	restartAndWait := func() {
		n.killAllNodes()
		n.startStoppedNodes()
		n.waitForReadiness("0 executors have reported the latest seal of their archive", consensus...)
		n.waitForPageText("consensus-0", "/readyz", "3 other consensus nodes with an intact disk have answered")
		require.Zero(t, n.sumMetric("remint_consensus_views_total", consensus...))
	}
	require.NoError(t, os.Rename(archivePath, n.getPath("unmounted")))
	n.sealFurtherHeights(8)
	restartAndWait()
	n.rejectSeal(consensus[1:], "--unread-archives")
	n.sealFurtherHeights(4)

	restartAndWait()
	require.NoError(t, os.Rename(n.getPath("unmounted"), archivePath))
	n.sealFurtherHeights(4)

	for reason, arguments := range map[string]string{
		"at least one of the flags": "consensus-0", "--result \"12\"": "consensus-0 --result 12", "is for consensus nodes": "executor-0 --all",
	} {
		fields := strings.Fields(arguments)
		_, err := tryCommand(t.Context(), append([]string{"reject-seal", "--dir", n.getPath("nodes", fields[0])}, fields[1:]...)...)
		require.ErrorContains(t, err, reason)
	}
}

func startSmallChangingNetwork(t *testing.T, slotCount int64) *changingNetwork {
	directory := reserveSlots(t, slotCount)
	basePort := lockPortBlock(t, membershipFirstPort, membershipBlockPortCount, membershipBlockCount)
	c := &changingNetwork{network: newNetwork(t, directory), nextPort: basePort + membershipBlockPortCount/2}
	c.generateAndStart(small, basePort, nil)
	return c
}

// The 4 nodes that stay are only f of the next 13, so their word cannot show the joiners that the network is running.
func TestUnreachableArchiveStopsNoGrowthOfARunningNetwork(t *testing.T) {
	c := startSmallChangingNetwork(t, 2)
	require.NoError(t, os.Rename(c.addExecutorArchive(), c.getPath("unmounted")))

	c.beginChange()
	var joining []string
	for _, name := range listNames("joiner", 9) {
		joining = append(joining, c.createNamedNode("consensus", name))
	}
	c.proposeChange()
	c.runOperatorStep("join", joining...)
	c.startNodes(joining...)
	c.runOperatorStep("approve", "consensus-1", "consensus-2")
	c.waitForEpoch(c.listNodes()...)
	c.sealFurtherHeights(4)
}

// The members that stay switch binaries, so none can tell the joiner that it is ordering. Without consensus-3, the quorum needs the joiner.
func TestUnreachableArchiveStopsNoJoinerThatTheQuorumNeeds(t *testing.T) {
	c := startSmallChangingNetwork(t, small.slotCount)
	archivePath, next := c.addExecutorArchive(), getNextRelease(t)
	c.beginChange()
	c.stageBinary(next.path, c.listNodes()...)
	c.waitForUpgrade(true)
	require.NoError(t, os.Rename(archivePath, c.getPath("unmounted")))
	joiner := c.createNode("consensus")
	c.proposeChange(fmt.Sprint("--peer-protocol=", next.PeerProtocol))
	c.runOperatorStep("join", joiner)
	c.startNodes(joiner)
	c.stageBinary(next.path, joiner)
	require.NoError(t, os.Remove(c.getPath("nodes", "consensus-3", "remint.staged")))
	c.waitUntil("the joiner has a staged binary, and consensus-3 has none", func() bool {
		return c.sumMetric("remint_staged_peer_protocol", joiner) > 0 && c.sumMetric("remint_staged_peer_protocol", "consensus-3") == 0
	})
	c.runOperatorStep("approve", "consensus-1", "consensus-2")
	c.waitForEpoch(excludeNames(c.listNodes(), "consensus-3")...)
	c.sealFurtherHeights(4)
}

// executor-3 has no staged binary, and no executor can read its archive.
func TestUnreachableArchiveStopsNoUpgrade(t *testing.T) {
	c := startSmallChangingNetwork(t, small.slotCount)
	archivePath, next := c.addExecutorArchive(), getNextRelease(t)
	staged := excludeNames(c.listNodes(), "executor-3")
	c.beginChange()
	c.stageBinary(next.path, staged...)
	c.waitForUpgrade(true, "executor-3")
	require.NoError(t, os.Rename(archivePath, c.getPath("unmounted")))

	c.proposeChange(fmt.Sprint("--peer-protocol=", next.PeerProtocol))
	c.runOperatorStep("approve", "consensus-1", "consensus-2")
	c.waitForEpoch(excludeNames(staged, "worker-3")...)
	c.requireActiveBinary(c.listNodes("consensus")...)
	c.sealFurtherHeights(4)
}

// The consensus nodes' processes are older than the epoch, but were shells until the restore.
func TestWaitingStartCommandSkipsNoWitness(t *testing.T) {
	c := startSmallChangingNetwork(t, small.slotCount)
	consensus, archivePath, next := c.listNodes("consensus"), c.addExecutorArchive(), getNextRelease(t)
	c.killNodes(consensus...)
	c.replaceBackups(consensus...)
	c.startStoppedNodes()
	c.sealFurtherHeights(4)
	require.NoError(t, os.Rename(archivePath, c.getPath("unmounted")))
	standbys := map[string]*process{}
	for _, name := range consensus {
		command := newCommand(context.Background(), "node", "--dir", c.getPath("nodes", name))
		c.adaptCommand(name, command)
		command.Args = append([]string{"sh", "-c", `kill -STOP $$; exec "$@"`, "sh", command.Path}, command.Args[1:]...)
		command.Path = "/bin/sh"
		standbys[name] = startProcess(t, command, c.getLogPath(name))
	}
	c.beginChange()
	c.stageBinary(next.path, c.listNodes()...)
	c.waitForUpgrade(true)
	c.proposeChange(fmt.Sprint("--peer-protocol=", next.PeerProtocol))
	c.runOperatorStep("approve", "consensus-1", "consensus-2")
	c.waitForEpoch(c.listNodes()...)
	c.sealFurtherHeights(4)

	c.killNodes(consensus...)
	c.restoreBackups(".", consensus...)
	maps.Copy(c.running, standbys)
	c.signalNodes(syscall.SIGCONT, consensus...)
	c.waitForReadiness("an executor has the finalized height", consensus...)
	c.waitForReadiness("0 executors have reported the latest seal of their archive", consensus...)
	c.requireActiveBinary(consensus...)
	require.Zero(t, c.sumMetric("remint_consensus_views_total", consensus...))
}
