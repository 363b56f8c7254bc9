package benchmark

import (
	"fmt"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/topology"
	"github.com/remint/remint/internal/tool/devnet"
)

// planFaults returns the faults of the scenario text on 2 gateway, 10 executor and 39 verifier machines in 3 sites.
func planFaults(t *testing.T, text string, seed uint64) []fault {
	t.Helper()
	manifest := devnet.Manifest{Gateways: []string{"http://g0", "http://g1"}}
	for index := range manifest.Gateways {
		manifest.Nodes = append(manifest.Nodes,
			devnet.NodeEntry{Name: fmt.Sprint("gateway-", index), Role: peer.Gateway, Host: fmt.Sprint("g", index)})
	}
	for index := range 10 {
		manifest.Nodes = append(manifest.Nodes, devnet.NodeEntry{Name: fmt.Sprint("executor-", index), Role: peer.Executor, Host: fmt.Sprint("e", index)})
	}
	for index := range 546 {
		manifest.Nodes = append(manifest.Nodes, devnet.NodeEntry{Name: fmt.Sprint("verifier-", index), Role: peer.Verifier, Host: fmt.Sprint("v", index%39)})
	}
	scenario, err := ParseScenario(text, time.Minute)
	if err != nil {
		t.Fatal(err)
	}
	start := devnet.StartOptions{EmulatedSites: topology.NewEquidistant(3, time.Second)}
	return (&Config{Scenarios: []Scenario{scenario}, Seed: seed, Start: start}).schedulePeriods(&manifest)[0].faults
}

func TestOutageSilencesAQuarterOfEachRoleAndEmptiesOneExecutor(t *testing.T) {
	faults := planFaults(t, "outage,duration=100s", 1)
	var nodeNames, emptiedNames []string
	for _, f := range faults {
		nodeNames, emptiedNames = append(nodeNames, f.NodeNames...), append(emptiedNames, f.EmptiedNames...)
		if f.Start != faults[0].Start || f.Start.Truncate(2*time.Second) != 10*time.Second ||
			f.End != f.Start+30*time.Second || f.Speed != 0 || !f.Restarts {
			t.Errorf("fault %+v, expected speed 0 for 30 s from a common start between 10 and 12 s, and a restart", f)
		}
	}
	if len(nodeNames) != 2+9*14 || len(emptiedNames) != 1 || !strings.HasPrefix(emptiedNames[0], "executor-") {
		t.Errorf("%d nodes fail and %v are emptied, expected 128 and one executor", len(nodeNames), emptiedNames)
	}
	if !reflect.DeepEqual(faults, planFaults(t, "outage,duration=100s", 1)) ||
		faults[0].Start == planFaults(t, "outage,duration=100s", 2)[0].Start {
		t.Error("expected the seed alone to select the machines and the start")
	}
}

func TestRegionOutagePausesOneSiteWithItsGateway(t *testing.T) {
	countsByRole, sites := map[string]int{}, map[int]bool{}
	for _, f := range planFaults(t, "region", 1) {
		if f.End != f.Start+25*time.Second || f.Speed != 0 || f.Restarts {
			t.Errorf("fault %+v, expected speed 0 for 25 s without a restart", f)
		}
		for _, name := range f.NodeNames {
			role, indexText, _ := strings.Cut(name, "-")
			index, _ := strconv.Atoi(indexText)
			countsByRole[role]++
			sites[index%3] = true
		}
	}
	if len(sites) != 1 || countsByRole["gateway"] != 1 || countsByRole["verifier"] != 546/3 {
		t.Errorf("paused %v in the sites %v, expected one gateway and 182 verifiers of one site", countsByRole, sites)
	}
}

func TestSlowMachinesChangeWithEachPeriod(t *testing.T) {
	var names []string
	for _, f := range planFaults(t, "slow", 1) {
		if !strings.HasPrefix(f.Machine, "g") {
			names = append(names, f.Machine)
		}
	}
	if slices.Sort(names); len(slices.Compact(names)) != 3*(1+4) {
		t.Errorf("slow machines %v, expected 15 distinct ones", names)
	}
}

func TestInvalidScenarioNamesTheCause(t *testing.T) {
	for text, expected := range map[string]string{
		"stop": "expected one of", "step,rate": "FLAG=VALUE", "step,duration=1.5s": "whole number", "step,duration=x": "invalid duration",
	} {
		if _, err := ParseScenario(text, time.Minute); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("ParseScenario(%q) returned %v, expected an error with %q", text, err, expected)
		}
	}
}
