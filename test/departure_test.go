//go:build linux

package test

import (
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDevnetResumesWithoutTheDirectoryOfANodeThatLeft(t *testing.T) {
	c := &changingNetwork{network: startNetwork(t, small, nil)}
	c.beginChange()
	c.proposeChange("--leave", "verifier-2")
	c.runOperatorStep("approve", "consensus-1", "consensus-2")
	c.waitForEpoch(excludeNames(c.listNodes(), "verifier-2")...)
	c.killNodes(c.listNodes()...)
	require.NoError(t, os.RemoveAll(c.getPath("nodes", "verifier-2")))

	devnet := c.startDevnet()
	c.runClientCommand("wallet", "transfer", "--dir", c.directory, "--dev-account=1", "--to=2", "--amount=3")
	require.NoError(t, devnet.command.Process.Signal(syscall.SIGTERM))
	c.waitUntilAllExit(devnet)
}
