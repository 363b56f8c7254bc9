package scheduling

import (
	"slices"
	"testing"
	"time"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/testing/simulation"
)

// startReports returns the tables of a near and a distant executor, and 21 verifiers that report to them.
func startReports() (world *simulation.World, tables [2]*ReportTable, verifiers []*simulation.Node) {
	world, committee := simulation.NewWorld(1, simulation.Options{}), makeCommittee(1, 1)
	committee.Verifiers = committee.Verifiers[:21]
	world.SetLinkDelay(func(_, to peer.ID) time.Duration { return time.Duration(to.Index) * 40 * time.Millisecond })
	executors := peer.ListIDs(peer.Executor, len(tables))
	for _, id := range executors {
		tables[id.Index] = NewReportTable(world.AddNode(id, nil).Env(), committee)
	}
	for _, id := range committee.ListIDs(peer.Verifier) {
		verifiers = append(verifiers, world.AddNode(id, nil))
		env := verifiers[id.Index].Env()
		node.Repeat(env, time.Duration(60+7*id.Index)*time.Millisecond, func() {
			env.Send(&protocol.VerifierReport{TimeMs: uint64(env.Now().UnixMilli())}, executors...)
		})
	}
	world.RunFor(4 * time.Second)
	return world, tables, verifiers
}

func TestExecutorsHaveTheSameViewAtTheirDraws(t *testing.T) {
	world, tables, _ := startReports()
	for range 50 {
		blockTimeMs := uint64(world.Now().UnixMilli())
		world.RunFor(110 * time.Millisecond)
		distant := tables[1].GetView(blockTimeMs)
		world.RunFor(45 * time.Millisecond)
		if near := tables[0].GetView(blockTimeMs); len(near) == 0 || !slices.EqualFunc(near, distant, func(a, b *protocol.VerifierReport) bool { return *a == *b }) {
			t.Fatalf("the views at TimeMs=%d differ", blockTimeMs)
		}
	}
}

func TestWrongClockDoesNotHideAVerifier(t *testing.T) {
	world, tables, verifiers := startReports()
	verifiers[19].SetClockSkew(time.Hour)
	verifiers[20].SetClockSkew(-time.Hour)
	node.Repeat(verifiers[0].Env(), time.Millisecond, func() {
		verifiers[0].Env().Send(&protocol.VerifierReport{TimeMs: 1 << 60}, peer.ID{Role: peer.Executor})
	})
	world.RunFor(3 * time.Second)
	if count := tables[0].GetView(uint64(world.Now().UnixMilli())).ComputeCapacity(nil).ReportingCount; count != len(verifiers) {
		t.Fatalf("ReportingCount=%d, expected %d", count, len(verifiers))
	}
}

func TestTimeToDemotionDependsOnHowManyAreSilent(t *testing.T) {
	// If most are silent, the executor itself is probably cut off.
	for silentCount, expected := range map[int][3]int{2: {0, 0, 2}, 5: {0, 5, 5}, 11: {0, 0, 0}} {
		world, tables, verifiers := startReports()
		for _, verifier := range verifiers[:silentCount] {
			verifier.Crash()
		}
		var actual [3]int
		for index := range actual {
			world.RunFor(350 * time.Millisecond)
			actual[index] = tables[0].ListLongSilent().Count()
		}
		if actual != expected {
			t.Errorf("silentCount=%d: named %v at steps of 350 ms, expected %v", silentCount, actual, expected)
		}
	}
}
