package main

import (
	"fmt"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/topology"
)

const (
	sitesFlag, roundTripFlag = "emulate-sites", "emulate-round-trip"
	equidistantSiteCount     = 3
)

func addEmulationFlags(flags *pflag.FlagSet) {
	flags.String(sitesFlag, "",
		"spread each role over the sites of this `FILE`, and delay messages by their round trips")
	flags.Duration(roundTripFlag, 0,
		"like --emulate-sites with three sites this far apart, and all gateways in the first")
}

// readEmulatedSites returns the sites that the flags of addEmulationFlags select, or nil.
func readEmulatedSites(flags *pflag.FlagSet) (*topology.Topology, error) {
	switch {
	case flags.Changed(sitesFlag) && flags.Changed(roundTripFlag):
		return nil, fmt.Errorf("--%s and --%s are both set, expected at most one", sitesFlag, roundTripFlag)
	case flags.Changed(sitesFlag):
		sites, err := topology.Read(flags.Lookup(sitesFlag).Value.String())
		if err != nil {
			return nil, fmt.Errorf("--%s: %w", sitesFlag, err)
		}
		return sites, nil
	case flags.Changed(roundTripFlag):
		roundTrip, err := flags.GetDuration(roundTripFlag)
		if roundTrip < 0 {
			return nil, fmt.Errorf("--%s is %s, expected at least 0", roundTripFlag, roundTrip)
		}
		return topology.NewEquidistant(equidistantSiteCount, roundTrip), err
	}
	return nil, nil
}

// addLabelFlag adds --site-labels. The returned function gives devnet.Spec.GetSite for the emulated sites.
func addLabelFlag(command *cobra.Command) func() (getSite func(peer.ID) string, err error) {
	var labeling topology.Labeling
	flags := command.Flags()
	flags.TextVar(&labeling, "site-labels", topology.TrueLabels,
		"the `KIND` of labels that the nodes of emulated sites register: true, none, wrong or unique")
	return func() (func(peer.ID) string, error) {
		sites, err := readEmulatedSites(flags)
		if sites != nil {
			return func(id peer.ID) string { return sites.GetLabel(labeling, id.Index, sites.GetSite(id.Index)) }, nil
		}
		if err == nil && flags.Changed("site-labels") {
			err = fmt.Errorf("--site-labels needs --%s or --%s", sitesFlag, roundTripFlag)
		}
		return nil, err
	}
}
