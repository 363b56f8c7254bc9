package benchmark

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"
)

// Scenario is one period of load with its faults.
type Scenario struct {
	Name string
	// Duration excludes the warm-up.
	Duration time.Duration
	// loadFlags override the common flags of `remint load`.
	loadFlags    []string
	planFaults   faultPlanner
	changesEpoch bool
	// stealsTime takes CPU time from every core with nodes, as a hypervisor does.
	stealsTime bool
	// needsSites requires gateways in at least two sites.
	needsSites bool
	// followerReadRate is the number of reads per second that separate processes send to the followers.
	followerReadRate uint64
}

// playersFlag also spreads a scenario over the followers, because TLS handshakes need their cores.
const playersFlag = "--players"

var scenarios = map[string]Scenario{
	"step":    {},
	"copies":  {loadFlags: []string{"--copies=3"}},
	"bots":    {loadFlags: []string{"--max-copies=8"}},
	"players": {loadFlags: []string{playersFlag}},
	"shared":  {stealsTime: true},
	"slow":    {planFaults: planSlowTenths},
	"mixed":   {planFaults: planMixedSpeeds},
	"outage":  {planFaults: planOutage},
	"region":  {planFaults: planRegionOutage, needsSites: true},
	"epoch":   {changesEpoch: true},
}

// ListScenarioNames returns the names that ParseScenario accepts.
func ListScenarioNames() []string { return slices.Sorted(maps.Keys(scenarios)) }

// ParseScenario parses NAME[,FLAG=VALUE...], where each FLAG is steal, follower-reads or one of `remint load`.
func ParseScenario(text string, defaultDuration time.Duration) (Scenario, error) {
	fields := strings.Split(text, ",")
	scenario, isKnown := scenarios[fields[0]]
	if !isKnown {
		return scenario, fmt.Errorf("scenario %q, expected one of %s", fields[0], strings.Join(ListScenarioNames(), ", "))
	}
	scenario.Name, scenario.Duration, scenario.loadFlags = fields[0], defaultDuration, slices.Clone(scenario.loadFlags)
	for _, field := range fields[1:] {
		var err error
		switch name, value, hasValue := strings.Cut(field, "="); {
		case !hasValue:
			return scenario, fmt.Errorf("scenario %q has the field %q, expected FLAG=VALUE", text, field)
		case name == "duration":
			scenario.Duration, err = time.ParseDuration(value)
		case name == "steal":
			scenario.stealsTime, err = strconv.ParseBool(value)
		case name == "follower-reads":
			scenario.followerReadRate, err = strconv.ParseUint(value, 10, 32)
		default:
			scenario.loadFlags = append(scenario.loadFlags, "--"+field)
		}
		if err != nil {
			return scenario, fmt.Errorf("scenario %q: %w", text, err)
		}
	}
	if scenario.Duration < time.Second || scenario.Duration%time.Second != 0 {
		return scenario, fmt.Errorf("scenario %q has duration=%s, expected a positive whole number of seconds", text, scenario.Duration)
	}
	return scenario, nil
}
