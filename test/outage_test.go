//go:build linux

package test

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// stall is an element of the stalls of `remint status`.
type stall struct {
	Stage   string
	Missing []struct{ Operator string }
}

// makeOperatorName returns a name with characters that labels, logs and terminals must escape.
func makeOperatorName(nodeName string) string { return `<b>"` + nodeName + `"\` }

func makeContact(nodeName string) string { return nodeName + "@example.com" }

// waitForStall waits until `remint status` reports that stage waits for exactly the nodes with missingNames.
func (c *ceremonyRun) waitForStall(stage string, missingNames []string) {
	c.Helper()
	c.waitForStatus(stage+" is reported as stalled", func(status networkStatus) bool {
		return slices.ContainsFunc(status.Stalls, func(s stall) bool { return s.Stage == stage && len(s.Missing) == len(missingNames) })
	}, c.getClientFlags()...)
	c.waitUntil("status names each operator", func() bool {
		output, _ := tryCommand(c.Context(), append([]string{"status"}, c.getClientFlags()...)...)
		return !slices.ContainsFunc(missingNames, func(name string) bool {
			return !strings.Contains(string(output), fmt.Sprintf("operator=%q contact=%q", makeOperatorName(name), makeContact(name)))
		})
	})
}

func (n *network) waitForPageText(name, path, expected string) {
	n.Helper()
	n.waitUntil(fmt.Sprintf("%s of %s has %q", path, name, expected), func() bool {
		page, _ := n.fetchMonitorPage(name, path)
		return strings.Contains(page, expected)
	})
}

func TestOutageNamesItsStageAndOperators(t *testing.T) {
	for _, outage := range []struct {
		role, stage string
		killedCount int
	}{{"collector", "collection", 7}, {"consensus", "ordering", 2}, {"executor", "execution", 3}, {"verifier", "verification", 5}} {
		t.Run(outage.role, func(t *testing.T) {
			directory, basePort := reserveResources(t, small.slotCount)
			c := &ceremonyRun{network: newNetwork(t, directory), lastPort: basePort}
			c.initializeCeremony(4)
			for range 4 {
				c.runOperatorStep("contribute", c.listNodes("consensus")...)
				c.runGenesis("close")
			}
			ledger := c.launchNodes(c.listNodes()...)
			c.transferToFirstAccount(ledger, ceremonyBalance+20)

			members := c.listNodes(outage.role)
			killed, survivor := members[:outage.killedCount], members[outage.killedCount]
			c.killNodes(killed...)
			// Only a block with a transaction needs verifiers.
			submitContext, cancelSubmit := context.WithCancel(t.Context())
			defer cancelSubmit()
			go func() { _, _ = submitTransfer(submitContext, ledger, 1) }()
			c.waitForStall(outage.stage, killed)
			message := fmt.Sprintf("%s is stalled: %d of %d %s nodes are missing", outage.stage, len(killed), len(members), outage.role)
			for _, name := range []string{"collector-7", "consensus-3", "executor-3", "verifier-6", "gateway-0"} {
				c.waitUntil(name+" logs the stall", func() bool { return c.countLogLines(message, name) > 0 })
				c.waitForPageText(name, "/metrics", fmt.Sprintf("remint_stalled{awaited_role=%q,stage=%q} 1", outage.role, outage.stage))
				for _, missing := range killed {
					c.waitUntil(name+" logs a contact", func() bool { return c.countLogLines(makeContact(missing), name) > 0 })
					c.waitForPageText(name, "/metrics", fmt.Sprintf("contact=%q,operator=%q", makeContact(missing), makeOperatorName(missing)))
				}
			}
			c.waitForPageText(survivor, "/readyz", message)

			c.killNodes("gateway-0")
			c.startNodes("gateway-0")
			c.waitForStall(outage.stage, killed)

			c.startNodes(killed...)
			c.waitForStatus("the stall has ended", func(status networkStatus) bool { return status.Stalls != nil && len(status.Stalls) == 0 }, c.getClientFlags()...)
			c.waitForMetric("remint_ready", 0, survivor)
		})
	}
}

func TestHealthyRestartLogsNoWarning(t *testing.T) {
	c := startChangingNetwork(t)
	for _, name := range []string{"verifier-0", "worker-0", "executor-0", "collector-0", "consensus-0", "gateway-0"} {
		c.killNodes(name)
		c.startNodes(name)
		c.waitForMetric("remint_ready", 0, name)
	}
	c.requireSealing()
	gatewayNames := map[string]bool{}
	for _, name := range c.listNodes() {
		log := string(readFile(t, c.getLogPath(name)))
		for line := range strings.Lines(log) {
			// A starved machine can cause a real stall.
			if strings.Contains(line, "level=WARN") && !strings.Contains(line, " is stalled") {
				t.Errorf("%s logged %s", name, line)
			}
		}
		if logName := regexp.MustCompile(`node=gateway-\w+`).FindString(log); logName != "" {
			gatewayNames[logName] = true
		}
	}
	require.Len(t, gatewayNames, len(c.Gateways))
	require.EqualValues(t, len(c.Nodes), c.sumMetric("remint_build_info", c.listNodes()...))
}
