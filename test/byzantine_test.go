//go:build linux && byzantine

package test

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

const faultMetric = "remint_byzantine_faults_total"

func init() { buildTags = append(buildTags, "byzantine") }

// startFaultyNetwork returns a network under load in which each of faults has happened.
func startFaultyNetwork(t *testing.T, size topology, faults ...fault) *network {
	t.Helper()
	n := startNetwork(t, size, faults)
	n.startLoad(defaultRate)
	for _, f := range faults {
		n.waitForMetric(faultMetric, 0, f.listNames()...)
	}
	return n
}

func listIndexes(count int) (indexes []int) {
	for index := range count {
		indexes = append(indexes, index)
	}
	return indexes
}

// waitForConvictedExecutors waits until exactly the first count executors are convicted.
func (n *network) waitForConvictedExecutors(count int) {
	n.Helper()
	n.waitForStatus("the faulty executors are convicted", func(status networkStatus) bool { return slices.Equal(status.ConvictedExecutors, listIndexes(count)) })
}

func (n *network) waitForConvictedVerifiers(count int) {
	n.Helper()
	n.waitForStatus("the faulty verifiers are convicted", func(status networkStatus) bool { return slices.Equal(status.ConvictedVerifiers, listIndexes(count)) })
}

// A whole cluster is faulty, and it is the only one that can certify batches at first.
func TestFaultyClusterServesNothingOrGarbage(t *testing.T) {
	for _, behavior := range []string{"withhold", "garbage"} {
		t.Run(behavior, func(t *testing.T) {
			faulty := fault{"collector", behavior, small.clusterSize}
			n := startNetwork(t, small, []fault{faulty})
			n.killNodes("collector-4", "collector-5")
			n.startLoad(defaultRate)
			n.waitForMetric(faultMetric, 0, faulty.listNames()...)
			if behavior == "withhold" {
				n.waitForMetric("remint_availability_fetched_batches_total", 0, n.listNodes("executor")...)
			}
			n.requireSealing()
			report := n.checkPromises()
			if behavior == "garbage" && report.TransactionCount <= report.ExecutedCount {
				t.Errorf("check report %+v, expected skipped garbage", report)
			}
			if count := n.countLogLines("kind=void_batch", n.listNodes("consensus")...); count > 0 {
				t.Errorf("%d votes to void a batch, expected none", count)
			}
		})
	}
}

// Only the faulty cluster is up at first, so the gateways must leave it for the other.
func TestGatewaysLeaveUnresponsiveCluster(t *testing.T) {
	for _, behavior := range []string{"silent", "drop"} {
		t.Run(behavior, func(t *testing.T) {
			faulty := fault{"collector", behavior, small.clusterSize}
			n := startNetwork(t, small, []fault{faulty})
			honest := n.listNodes("collector")[small.clusterSize:]
			n.killNodes(honest...)
			n.startLoad(defaultRate)
			n.waitForIncrease(faultMetric, faulty.listNames()...)
			// A silent collector answers no probe, so it gets no transaction that could be rerouted.
			if behavior == "silent" {
				n.waitForMetric("remint_gateway_in_flight", 0, n.listNodes("gateway")...)
				require.Zero(t, n.sumMetric("remint_gateway_rerouted_total", n.listNodes("gateway")...))
			} else {
				n.waitForIncrease("remint_gateway_rerouted_total", n.listNodes("gateway")...)
			}
			n.startNodes(honest...)
			n.requireSealing()
			n.checkPromisesAllowingRefusals()
		})
	}
}

// The first cluster falls silent after it has answered the gateways' probes, so it holds some of their transactions.
func TestGatewaysRerouteFromClusterThatFallsSilent(t *testing.T) {
	const reroutedMetric = "remint_gateway_rerouted_total"
	n := startNetwork(t, small, nil)
	collectors, gateways := n.listNodes("collector"), n.listNodes("gateway")
	silent, honest := collectors[:small.clusterSize], collectors[small.clusterSize:]
	n.killNodes(honest...)
	n.startLoad(defaultRate)
	n.requireSealing()
	reroutedCount := n.sumMetric(reroutedMetric, gateways...)
	n.signalNodes(syscall.SIGSTOP, silent...)
	n.waitForMetric(reroutedMetric, reroutedCount, gateways...)
	n.startNodes(honest...)
	n.requireSealing()
	n.signalNodes(syscall.SIGCONT, silent...)
	n.checkPromisesAllowingRefusals()
}

// A cluster offers each batch to 3 of the 4 executors, and 3 executors serve nothing. A batch that the
// fourth lacks cannot be verified, so it is voided. The cluster withholds an equal batch again, so the
// gateways must move to the honest cluster, which is down until the first void.
func TestUnservedBatchIsVoidedAndExecutesOnce(t *testing.T) {
	n := startNetwork(t, small, []fault{{"collector", "withhold", small.clusterSize}, {"executor", "withhold", 3}})
	honest := n.listNodes("collector")[small.clusterSize:]
	n.killNodes(honest...)
	n.startLoad(defaultRate / 3)
	n.waitUntil("a batch is attested missing", func() bool { return n.countLogLines("kind=void_batch", "consensus-0") > 0 })
	n.startNodes(honest...)
	n.waitForMetric("remint_collector_certificates_total", 0, honest...)
	n.requireVoids(n.checkPromises())
}

func TestWithholdingExecutor(t *testing.T) {
	n := startFaultyNetwork(t, small, fault{"executor", "withhold", 1}, fault{"collector", "withhold", 8})
	n.requireSealing()
	n.checkPromises()
}

func TestSlowExecutorsCauseRefusalsAndRecover(t *testing.T) {
	slow := fault{"executor", "slow", 4}
	n := startNetwork(t, small, []fault{slow}, windowFlags...)
	overload := n.startLoad(4 * defaultRate)
	n.waitForIncrease(faultMetric, slow.listNames()...)
	n.waitForIncrease("remint_gateway_refused_total", n.listNodes("gateway")...)
	for range 3 {
		n.requireBoundedBacklog()
	}
	n.waitForStatus("the slow executors seal", func(status networkStatus) bool { return status.SealedTransactions > 0 })

	n.restartAsHonest(slow.listNames())
	if summary := overload.stop(); summary.RefusedCount == 0 {
		t.Errorf("during the overload: %+v, expected refusals", summary)
	}
	n.requireNoRefusal()
	n.checkPromisesAllowingRefusals()
}

// I8 alone: f executors lie, and every verifier approves whatever it is sent.
func TestLyingExecutorWithEveryVerifierApproving(t *testing.T) {
	testCollusion(t, small, fault{"executor", "wrong-result", 1}, 7)
}

// I9 alone: f+1 executors sign the same forgery, and f verifiers approve it.
func TestCollusionOnEachForgedField(t *testing.T) {
	for _, behavior := range []string{"wrong-result", "serve-bribed", "wrong-root", "wrong-writes", "wrong-outcomes", "wrong-coverage"} {
		t.Run(behavior, func(t *testing.T) { testCollusion(t, small, fault{"executor", behavior, 2}, 2) })
	}
}

// testCollusion slows the honest executors until the conviction. Otherwise their result could be
// sealed first, and the defence would not be exercised.
func testCollusion(t *testing.T, size topology, executors fault, bribedCount int) {
	n := startNetwork(t, size, []fault{{"executor", "slow", size.executorCount}, executors, {"verifier", "approve-wrong", bribedCount}})
	n.startLoad(defaultRate)
	n.waitForMetric(faultMetric, 0, executors.listNames()...)
	n.waitForConvictedExecutors(executors.count)
	// Verifiers see a forgery only if it has a quorum, covers its block and is served to them.
	isChallengeExpected := executors.count > (size.executorCount-1)/3 && executors.behavior != "wrong-coverage" && executors.behavior != "serve-bribed"
	if count := n.countLogLines("challenge refuted a result", n.listNodes("consensus")...); (count > 0) != isChallengeExpected {
		t.Errorf("found %d refutations, but isChallengeExpected=%t", count, isChallengeExpected)
	}
	n.restartAsHonest(n.listNodes("executor")[executors.count:])
	n.requireSealing()
	n.checkPromisesAllowingRefusals()
}

func (n *network) restartAsHonest(names []string) {
	n.Helper()
	for _, name := range names {
		n.killNodes(name)
		delete(n.behaviors, name)
		n.startNodes(name)
		n.waitUntilReady(name)
	}
}

func TestCollusionOfEveryExecutorSealsNothingWrong(t *testing.T) {
	for _, behavior := range []string{"wrong-result", "serve-bribed"} {
		t.Run(behavior, func(t *testing.T) { testTotalCollusion(t, small, fault{"executor", behavior, 4}, 2) })
	}
}

// testTotalCollusion offers transfers, so that the executors forge every block with transactions.
func testTotalCollusion(t *testing.T, size topology, executors fault, bribedCount int) {
	bribed := fault{"verifier", "approve-wrong", bribedCount}
	n := startNetwork(t, size, []fault{executors, bribed})
	l := n.startLoadCommand("--workload", "uniform", "--rate", strconv.Itoa(defaultRate), "--read-rate", "5", "--duration", "2s", "--timeout", "5s")
	n.waitForMetric(faultMetric, 0, executors.listNames()...)
	if executors.behavior == "serve-bribed" {
		n.waitForMetric(faultMetric, float64(bribedCount-1), bribed.listNames()...)
		// The honest verifiers get no data, so none can challenge. All of them are asked in the end.
		for _, name := range n.listNodes("verifier")[bribedCount:] {
			n.waitForMetric("remint_verifier_chunk_requests_total", 0, name)
		}
	} else {
		n.waitForConvictedExecutors(executors.count)
	}
	summary := l.stop()
	if status := n.getStatus(); summary.SealedCount > 0 || status.OrderedTransactions == 0 || status.SealedTransactions > 0 {
		t.Errorf("%+v with status=%+v, expected ordered transactions and no sealed one", summary, status)
	}
	n.checkSafety()
}

func TestFaultyVerifiersAreConvicted(t *testing.T) {
	for _, behavior := range []string{"false-challenge", "approve-all"} {
		t.Run(behavior, func(t *testing.T) {
			n := startFaultyNetwork(t, small, fault{"verifier", behavior, 2})
			n.waitForConvictedVerifiers(2)
			n.requireSealing()
			n.checkPromises()
		})
	}
}

func TestSilentVerifiersAreDemoted(t *testing.T) {
	for _, behavior := range []string{"silent", "intermittent"} {
		t.Run(behavior, func(t *testing.T) { testDemotion(t, small, fault{"verifier", behavior, 2}) })
	}
}

func testDemotion(t *testing.T, size topology, verifiers fault) {
	n := startFaultyNetwork(t, size, verifiers)
	n.waitForStatus("the silent verifiers are demoted", func(status networkStatus) bool {
		return slices.Equal(status.DemotedVerifiers, listIndexes(verifiers.count))
	})
	n.requireSealing()
	n.checkPromises()
}

func TestFaultyLeader(t *testing.T) {
	for _, behavior := range []string{"equivocate", "censor", "silent", "forge-block", "delay", "never-lead"} {
		t.Run(behavior, func(t *testing.T) {
			n := startFaultyNetwork(t, small, fault{"consensus", behavior, 1})
			// The faulty node is the first leader.
			n.waitForMetric("remint_consensus_views_total", n.sumMetric("remint_consensus_views_total", "consensus-1")+16, "consensus-1")
			n.requireSealing()
			n.checkPromises()
		})
	}
}

func TestLyingGateway(t *testing.T) {
	n := startFaultyNetwork(t, small, fault{"gateway", "lie", 1})
	n.requireSealing()
	// Each new client meets another kind of forgery first.
	for range 4 {
		n.runTrace(append(makeTransfers(1), traceLine{"at_ms": 0, "op": "get_account", "account": 0}), "--prefer", "1")
	}
	n.checkPromises()
}

// The faults come from the flag of devnet here, which the other scenarios bypass.
func TestByzantineNodesInEveryRole(t *testing.T) {
	directory, basePort := reserveResources(t, small.slotCount)
	n := newNetwork(t, directory)
	faults := []fault{{"collector", "garbage", 2}, {"consensus", "equivocate", 1}, {"executor", "wrong-result", 1}, {"verifier", "false-challenge", 2}, {"gateway", "lie", 1}}
	flags := []string{"--base-port", strconv.Itoa(basePort)}
	for _, f := range faults {
		flags = append(flags, "--byzantine", f.role+":"+f.behavior+":"+strconv.Itoa(f.count))
	}
	n.assignBehaviors(faults)
	n.startDevnet(flags...)
	n.startLoad(defaultRate)
	// Whether a gateway selects a faulty collector is random.
	for _, f := range faults[1:] {
		n.waitForMetric(faultMetric, 0, f.listNames()...)
	}
	n.waitForConvictedExecutors(1)
	n.waitForConvictedVerifiers(2)
	n.requireSealing()
	n.checkPromises()
}

func TestRandomFaultsWithByzantineNodes(t *testing.T) { testRandomFaults(t, drawByzantineNodes) }

// The Byzantine nodes are firstNodes, so they share the fault bounds with the lost disks.
func drawByzantineNodes(random *rand.Rand) []fault {
	drawFault := func(role string, count int, behaviors ...string) fault {
		return fault{role, behaviors[random.IntN(len(behaviors))], count}
	}
	return []fault{
		drawFault("collector", 2, "withhold", "garbage", "silent", "drop"),
		drawFault("consensus", 1, "equivocate", "censor", "silent"),
		drawFault("executor", 1, "wrong-result", "wrong-root", "wrong-outcomes", "withhold", "slow"),
		drawFault("verifier", 2, "approve-all", "approve-wrong", "silent", "intermittent", "false-challenge"),
	}
}

func TestConvictedExecutorIsReplaced(t *testing.T) {
	c := startChangingNetwork(t, fault{"executor", "wrong-result", 1})
	c.waitForConvictedExecutors(1)
	c.killNodes("executor-0")
	c.waitForTally(c.getProposer(), "convicted   executors [0]")
	c.beginChange()
	c.requireRefusedProposal("3 executor nodes would tolerate no fault")
	replacement := c.createNode("executor")
	if output := c.proposeChange(); !strings.Contains(output, "leaves executor-0") {
		t.Fatalf("propose printed %q, expected that executor-0 leaves", output)
	}
	c.runOperatorStep("join", replacement)
	c.startNodes(replacement)
	c.runOperatorStep("approve", c.listNodes("consensus")...)
	c.waitForEpoch(replacement)
	c.waitUntilReady(replacement)
	c.waitForIncrease("remint_executor_transactions_total", replacement)
	c.waitForStatus("no executor is convicted", func(status networkStatus) bool { return len(status.ConvictedExecutors) == 0 })
	c.checkPromises()
}
