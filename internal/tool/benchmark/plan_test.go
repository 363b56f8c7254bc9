package benchmark

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/tool/devnet"
)

// planFaults returns the faults of the scenario text on 10 executor machines and 39 verifier machines.
func planFaults(t *testing.T, text string, seed uint64) []fault {
	t.Helper()
	var manifest devnet.Manifest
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
	return (&Config{Scenarios: []Scenario{scenario}, Seed: seed}).schedulePeriods(&manifest)[0].faults
}

func TestOutageSilencesAQuarterOfEachRoleAndEmptiesOneExecutor(t *testing.T) {
	faults := planFaults(t, "outage,duration=100s", 1)
	var nodeNames, emptiedNames []string
	for _, f := range faults {
		nodeNames, emptiedNames = append(nodeNames, f.NodeNames...), append(emptiedNames, f.EmptiedNames...)
		if f.Start != 10*time.Second || f.End != 40*time.Second || f.Speed != 0 {
			t.Errorf("fault %+v, expected speed 0 from 10 s to 40 s", f)
		}
	}
	if len(nodeNames) != 2+9*14 || len(emptiedNames) != 1 || !strings.HasPrefix(emptiedNames[0], "executor-") {
		t.Errorf("%d nodes fail and %v are emptied, expected 128 and one executor", len(nodeNames), emptiedNames)
	}
	if !reflect.DeepEqual(faults, planFaults(t, "outage,duration=100s", 1)) || reflect.DeepEqual(faults, planFaults(t, "outage,duration=100s", 2)) {
		t.Error("expected the seed alone to select the machines")
	}
}

func TestSlowMachinesChangeWithEachPeriod(t *testing.T) {
	var names []string
	for _, f := range planFaults(t, "slow", 1) {
		names = append(names, f.Machine)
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
