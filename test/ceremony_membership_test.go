//go:build linux

package test

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/remint/remint/client"
)

// transferLoad submits transfers from the imported accounts, without waiting for earlier receipts.
type transferLoad struct {
	group        errgroup.Group
	stopRequest  chan struct{}
	receiptCount atomic.Int64
}

// submitTransfer transfers 1 from account to the next account, and requires a receipt with StatusOK.
func submitTransfer(ctx context.Context, ledger *client.Client, account uint64) (*client.Receipt, error) {
	ctx, cancel := context.WithTimeout(ctx, waitTimeout)
	defer cancel()
	transaction, err := ledger.Sign(account, makeAccountKey(account), client.Transfer((account+1)%ceremonyAccountCount, 1))
	if err != nil {
		return nil, err
	}
	receipt, err := ledger.Submit(ctx, transaction)
	if err != nil {
		return nil, fmt.Errorf("transfer from account %d: %w", account, err)
	}
	if receipt.Status != client.StatusOK {
		return nil, fmt.Errorf("transfer from account %d has status %v, expected %v", account, receipt.Status, client.StatusOK)
	}
	return receipt, nil
}

// startTransferLoad submits one transfer from each account in every pollInterval.
func startTransferLoad(ctx context.Context, ledger *client.Client) *transferLoad {
	l := &transferLoad{stopRequest: make(chan struct{})}
	l.group.Go(func() error {
		for {
			select {
			case <-ctx.Done():
				return ctx.Err()
			case <-l.stopRequest:
				return nil
			case <-time.After(pollInterval):
			}
			for account := range uint64(ceremonyAccountCount) {
				l.group.Go(func() error {
					_, err := submitTransfer(ctx, ledger, account)
					if err == nil {
						l.receiptCount.Add(1)
					}
					return err
				})
			}
		}
	})
	return l
}

// stopAndWait waits for the receipt of every submitted transfer, and returns the first error.
func (l *transferLoad) stopAndWait() error {
	close(l.stopRequest)
	return l.group.Wait()
}

func TestReplaceNodeOfEachRoleAfterCeremony(t *testing.T) {
	launch := &ceremonyRun{network: newNetwork(t, reserveSlots(t, small.slotCount))}
	launch.lastPort = lockPortBlock(t, membershipFirstPort, membershipBlockPortCount, membershipBlockCount)
	launch.initializeCeremony(4)
	current := launch.listConsensusByIndex()
	for range 4 {
		launch.runOperatorStep("contribute", current...)
		launch.runGenesis("close")
	}
	ledger := launch.launchNodes(launch.listNodes()...)
	oldReceipt, err := submitTransfer(t.Context(), ledger, 0)
	require.NoError(t, err)
	transfers := startTransferLoad(t.Context(), ledger)

	c := &changingNetwork{network: launch.network, nextPort: launch.lastPort, networkName: ceremonyNetwork, clientFlags: launch.getClientFlags()}
	c.beginChange()
	joining := []string{c.createNode("collector"), c.createNode("consensus"), c.createNode("executor"), c.createNode("verifier")}
	c.proposer = current[1]
	// The names of the members follow the genesis file, and not the names of the directories.
	leavingMembers := []string{"collector-0", "consensus-0", "executor-0", "verifier-0"}
	var leaving []string
	for _, member := range leavingMembers {
		leaving = append(leaving, launch.findDirectory(member))
	}
	c.proposeChange("--leave", strings.Join(leavingMembers, ","))
	c.runOperatorStep("join", joining...)
	c.startNodes(joining...)
	c.runOperatorStep("approve", current[2:]...)
	c.waitForEpoch(c.listNodes("collector", "consensus", "executor", "verifier", "gateway")...)
	c.killNodes(leaving...)
	c.waitForIncrease("remint_executor_transactions_total", joining[2])
	c.waitForIncrease("remint_verifier_chunks_total", joining[3])

	// The consensus node that joined counts against f until it has caught up and, if it missed the
	// epoch's first views, until its abstention of 18 views has ended.
	c.waitUntil("the new consensus node to be ready", func() bool { return c.countLogLines("consensus is ready", joining[1]) > 0 })
	c.waitForMetric("remint_sealing_height", c.sumMetric("remint_consensus_finalized_height", current[2])+30, joining[1])

	// Every block and seal now needs the consensus node that joined.
	c.killNodes(current[1])
	c.waitForIncrease("remint_executor_transactions_total", joining[2])
	require.NoError(t, transfers.stopAndWait())
	t.Logf("receipt_count=%d", transfers.receiptCount.Load())
	_, err = submitTransfer(t.Context(), ledger, 0)
	require.NoError(t, err)

	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	committee, err := ledger.GetCommittee(ctx)
	if require.NoError(t, err); committee.Epoch != 1 {
		t.Fatalf("the client's committee has epoch %d, expected 1", committee.Epoch)
	}
	_, err = ledger.VerifyReceipt(oldReceipt.TransactionID, oldReceipt.Proof)
	require.NoError(t, err)
	_, err = ledger.GetReceipt(ctx, oldReceipt.TransactionID)
	require.NoError(t, err)
	launch.runAudit()
	c.requireNoExit()
}

// findDirectory returns the name of the directory whose node runs as member, such as verifier-0.
func (c *ceremonyRun) findDirectory(member string) string {
	c.Helper()
	role, _, _ := strings.Cut(member, "-")
	for _, name := range c.listNodes(role) {
		if c.running[name] != nil && c.countLogLines("node="+member+" ", name) > 0 {
			return name
		}
	}
	c.Fatalf("no log has node=%s", member)
	return ""
}
