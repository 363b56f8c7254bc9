//go:build byzantine && !fakecrypto

package system

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/testing/long"
)

// plantedBug is a replacement in one file under internal/, applied by a build overlay.
type plantedBug struct {
	name, file, original, replacement string
	// expected matches the violation that some seed must report.
	expected string
	// test, if not empty, replaces TestSeeds, whose random faults rarely show the bug.
	test string
	// secondGuard, if not nil, also removes another rule that protects the same property.
	secondGuard *plantedBug
}

var plantedBugs = []plantedBug{
	{
		name: "lowered quorum", file: "protocol/committee.go",
		original:    "len(c.Consensus) - c.GetFaultBound(peer.Consensus)",
		replacement: "c.GetFaultBound(peer.Consensus) + 1",
		expected:    "fork: |node failure: .* has parent",
	},
	{
		name: "skipped sync", file: "role/consensus/simplex/own_votes.go",
		original:    "v.env.Persist(v.Store, &batch, func() {",
		replacement: "v.applyBatch(&batch)\n\tv.env.After(0, func() {",
		expected:    "conflicting signatures: |fork: ",
		test:        "TestPowerLossRightAfterAProposal",
	},
	{
		// Notarize votes stay synced, because a rejoin would detect their loss and make the node abstain.
		name: "skipped sync of a Finalize vote", file: "role/consensus/simplex/own_votes.go",
		original: "v.env.Persist(v.Store, &batch, func() {",
		replacement: `func(send func()) {
			if len(votes) == 1 && votes[0].Kind == Finalize {
				v.applyBatch(&batch)
				v.env.After(0, send)
			} else {
				v.env.Persist(v.Store, &batch, send)
			}
		}(func() {`,
		expected: "conflicting signatures: .* finalize or nullify vote",
		test:     "TestPowerLossRightAfterAFinalizeVote",
	},
	{
		name: "draw share on a Notarize vote", file: "role/consensus/simplex/own_votes.go",
		original:    "if vote.Kind == Finalize {",
		replacement: "if vote.Kind == Notarize {",
		expected:    "abandoned draw: ",
	},
	{
		name: "optimistic vote without the nullifications", file: "role/consensus/simplex/pipeline.go",
		original:    "if v.getCertificate(Nullify, view) == nil {",
		replacement: "if false {",
		expected:    "fork: |abandoned draw: |node failure: .* has parent",
		test:        "TestLeaderCannotSkipAViewWithoutANullification",
		// Locks alone prevent the second finalization.
		secondGuard: &plantedBug{
			file: "role/consensus/simplex/locks.go", original: "isBroken := lock != nil", replacement: "isBroken := false && lock != nil",
		},
	},
	{
		name: "optimistic vote without a vote for the parent", file: "role/consensus/simplex/pipeline.go",
		original:    " || !v.hasCast(parent)",
		replacement: "",
		expected:    "uncertified batch: |fork: |abandoned draw: ",
	},
	{
		name: "attestation by f votes", file: "role/consensus/simplex/attestation.go",
		original:    "t.Count() > v.faultBound",
		replacement: "t.Count() >= v.faultBound",
		expected:    "uncertified batch: ",
	},
	{
		name: "no nonce check", file: "ledger/contract/admission.go",
		original:    "case a.isReplay(",
		replacement: "case false && a.isReplay(",
		expected:    "nonce reuse: ",
	},
	{
		name: "one-for-one replacement of silent verifiers", file: "protocol/sampling/assignment.go",
		original:    "approvalCount >= stage.ApprovalCount",
		replacement: "approvalCount >= a.stages[0].ApprovalCount",
		expected:    "wrong result: ",
	},
}

// runWithFakeCrypto runs this package's tests with the signature double and the given arguments.
func runWithFakeCrypto(t *testing.T, arguments ...string) (output string, err error) {
	t.Helper()
	long.SkipByDefault(t)
	t.Parallel()
	return runGoTest(t, arguments...)
}

func runGoTest(t *testing.T, arguments ...string) (output string, err error) {
	t.Helper()
	arguments = append([]string{"test", "-tags=byzantine,fakecrypto,long", "-vet=off", "-count=1", "-timeout=50m", "-v"}, arguments...)
	data, err := exec.CommandContext(t.Context(), "go", arguments...).CombinedOutput()
	return string(data), err
}

// TestQuickSet divides the tests among several processes, because each process uses one core.
func TestQuickSet(t *testing.T) {
	const processCount = 5
	listing, err := runWithFakeCrypto(t, "-list=^Test")
	require.NoError(t, err, listing)
	var shards [processCount][]string
	for index, name := range regexp.MustCompile(`(?m)^Test\w+$`).FindAllString(listing, -1) {
		shards[index%processCount] = append(shards[index%processCount], name)
	}
	var outputs [processCount]string
	var errs [processCount]error
	var group sync.WaitGroup
	for index, shard := range shards {
		group.Go(func() {
			outputs[index], errs[index] = runGoTest(t, "-run=^("+strings.Join(shard, "|")+")$", "-seed-count=60")
		})
	}
	group.Wait()
	for index, err := range errs {
		require.NoError(t, err, outputs[index])
	}
	output := strings.Join(outputs[:], "")
	names := []string{
		"twin", "collusion", "wrong_result", "demotion", "full window", "draw before finalization", "end_epoch",
		"leader change",
	}
	for _, f := range faults {
		names = append(names, f.name)
	}
	for _, name := range names {
		if !strings.Contains(output, name+":") {
			t.Errorf("no seed had %q:\n%s", name, output)
		}
	}
}

// TestSeedsWithSnapshots makes a short lag worth a snapshot, which no seed reaches otherwise.
func TestSeedsWithSnapshots(t *testing.T) {
	overlay := writeOverlay(t, plantedBug{
		file:        "ledger/replica/snapshot_policy.go",
		original:    "height+maxReadyLag && (c.ledger.state.IsComplete() || c.ledger.checkpointer.HasPartialSnapshot()) &&\n\t\t(",
		replacement: "height+8 && (c.ledger.state.IsComplete() || c.ledger.checkpointer.HasPartialSnapshot()) &&\n\t\t(true || ",
	})
	output, err := runWithFakeCrypto(t, "-overlay="+overlay, "-run=Test(Epoch)?Seeds$", "-seed-count=60")
	if err != nil || !strings.Contains(output, "read during a snapshot:") {
		t.Fatalf("error is %v, expected none and a read during a snapshot:\n%s", err, output)
	}
}

// TestMissingHandoverIsCaught lets an epoch end before any executor has archived it.
func TestMissingHandoverIsCaught(t *testing.T) {
	overlay := writeOverlay(t,
		plantedBug{file: "role/executor/pipeline.go", original: " && e.primary.RequestDurability(endHeight-1)"})
	output, _ := runWithFakeCrypto(t, "-overlay="+overlay, "-run=TestEpochSeeds", "-seed-count=1000", "-stop-at=liveness: ")
	if !strings.Contains(output, "liveness: ") {
		t.Fatalf("no seed reported a stall:\n%s", output)
	}
}

func TestUncheckedFieldIsCaught(t *testing.T) {
	overlay := writeOverlay(t, plantedBug{
		file:        "protocol/block_bounds.go",
		original:    "CheckBlockBounds(block *Block) error {",
		replacement: "CheckBlockBounds(block *Block) error {\nif true {\nreturn nil\n}",
		// DecodePopulation accepts any Demoted field. This use of the raw field relies on CheckBlockBounds instead, which
		// admits at most 3f indexes, so only an unchecked block reaches the panic.
		secondGuard: &plantedBug{
			file:        "protocol/chunk_range.go",
			original:    "cycleLength := ",
			replacement: "_ = r.committee.Verifiers[demoted.Count():]\ncycleLength := ",
		},
	})
	output, _ := runWithFakeCrypto(t,
		"-overlay="+overlay, "-run=TestFieldMutationSeeds", "-seed-count=1000", "-stop-at=panic: ")
	violation := regexp.MustCompile(`seed \d+ at \S+: panic: .*`).FindString(output)
	require.NotEmpty(t, violation, "no seed reported a panic:\n%s", output)
	t.Log(violation)
}

func TestUnsignedHeightIsCaught(t *testing.T) {
	overlay := writeOverlay(t, plantedBug{
		file:        "role/consensus/sealing/combiners.go",
		original:    "r != nil && c.acceptsOneSender(&r.result.Header)",
		replacement: "r == nil || c.acceptsOneSender(&r.result.Header)",
	})
	output, _ := runWithFakeCrypto(t, "-overlay="+overlay, "-run=TestReplaySeeds", "-seed-count=1000", "-stop-at=liveness: ")
	violation := regexp.MustCompile(`seed \d+ at \S+: liveness: .*`).FindString(output)
	require.NotEmpty(t, violation, "no seed reported a stall:\n%s", output)
	t.Log(violation)
}

func TestPlantedBugIsCaught(t *testing.T) {
	for _, m := range plantedBugs {
		t.Run(m.name, func(t *testing.T) {
			selection := []string{"-run=TestSeeds", "-seed-count=1000", "-stop-at=" + m.expected}
			if m.test != "" {
				selection = []string{"-run=" + m.test, "-seed-count=300"}
			}
			output, _ := runWithFakeCrypto(t, append([]string{"-overlay=" + writeOverlay(t, m)}, selection...)...)
			violation := regexp.MustCompile(`seed \d+ at \S+: (` + m.expected + `).{0,120}`).FindString(output)
			if violation == "" {
				t.Fatalf("no seed reported %q:\n%s", m.expected, output)
			}
			t.Log(violation)
		})
	}
}

// writeOverlay returns the path of an overlay file that applies m and its secondGuard, which must be in another file.
func writeOverlay(t *testing.T, m plantedBug) string {
	t.Helper()
	mutatedPaths := map[string]string{}
	for bug := &m; bug != nil; bug = bug.secondGuard {
		path, err := filepath.Abs(filepath.Join("..", "..", "..", bug.file))
		require.NoError(t, err)
		source, err := os.ReadFile(path)
		require.NoError(t, err)
		if count := strings.Count(string(source), bug.original); count != 1 {
			t.Fatalf("%s has %d occurrences of %q, expected 1", bug.file, count, bug.original)
		}
		mutatedPaths[path] = filepath.Join(t.TempDir(), "mutated.go")
		mutated := strings.Replace(string(source), bug.original, bug.replacement, 1)
		require.NoError(t, os.WriteFile(mutatedPaths[path], []byte(mutated), 0o600))
	}
	overlayPath := filepath.Join(t.TempDir(), "overlay.json")
	overlay, err := json.Marshal(map[string]map[string]string{"Replace": mutatedPaths})
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(overlayPath, overlay, 0o600))
	return overlayPath
}
