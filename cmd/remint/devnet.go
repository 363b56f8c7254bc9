package main

import (
	"fmt"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/remint/remint/internal/tool/devnet"
)

func newDevnetCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "devnet --dir DIRECTORY", Short: "Run a development network on this machine, one process per node", Args: cobra.NoArgs,
		Long: "Generates a network in the directory, or resumes the one that is there, and runs it until SIGINT or SIGTERM.\n" +
			"The flags that describe a network apply only when it is generated.\n" +
			"Keep its ports below 32768. bench/sites has files for --emulate-sites. With --tls, the CA is ca.pem in the directory.\n" +
			"cluster.json has a version, the gateways as URLs, and nodes with name, role, pid, dir, host and monitor.\n" +
			"Restarting a node with remint node does not update its pid.",
	}
	directory := addDirectoryFlag(command, "the network's directory")
	var spec devnet.Spec
	flags := pflag.NewFlagSet("generate", pflag.ContinueOnError)
	addSpecFlags(flags, &spec)
	profileName := flags.String("profile", "small", "small, medium or full")
	flags.Uint64Var(&spec.AccountCount, "accounts", 0, "genesis accounts (default 100000, 1000000 or 6000000, by profile)")
	var profile devnet.Profile
	counts := map[string]*int{
		"clusters": &profile.Clusters, "cluster-size": &profile.ClusterSize, "consensus": &profile.Consensus,
		"executors": &profile.Executors, "verifiers": &profile.Verifiers, "gateways": &profile.Gateways, "workers": &profile.Workers,
		"followers": &profile.Followers,
	}
	overrides := map[string]*uint16{}
	for name := range counts {
		overrides[name] = flags.Uint16(name, 0, "override the profile's count")
	}
	flags.Lookup("followers").Usage = "further gateways, which follow other gateways"
	flags.Lookup("workers").Usage = "workers of each executor"
	flags.Lookup("block-interval-ms").Usage += "; by default 400 in the full profile, and up to 400 in the small one on fewer than 8 cores"
	command.Flags().AddFlagSet(flags)
	runNodes, makeSiteFunc := addRunFlags(command), addLabelFlag(command)

	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		if profile, err = devnet.GetProfile(*profileName); err != nil {
			return err
		}
		if devnet.IsGenerated(*directory) {
			fmt.Fprintf(command.ErrOrStderr(), "resuming the network in %s with the size, ports and parameters that it was generated with\n", *directory)
			return runNodes(*directory, "")
		}
		for name, count := range counts {
			if flags.Changed(name) {
				*count = int(*overrides[name])
			}
		}
		applyProfile(&spec, profile, flags)
		spec.GetSite, err = makeSiteFunc()
		if err != nil {
			return err
		}
		if err := generateNetwork(command.Context(), *directory, spec); err != nil {
			return ignoreInterruption(command.Context(), err)
		}
		return runNodes(*directory, "")
	}
	return command
}

// applyProfile sets the layout of spec, and the other values of profile that flags do not override.
func applyProfile(spec *devnet.Spec, profile devnet.Profile, flags *pflag.FlagSet) {
	if spec.Layout = profile.MakeLayout(); !flags.Changed("accounts") {
		spec.AccountCount = profile.Accounts
	}
	if profile.BlockIntervalMs != 0 && !flags.Changed("block-interval-ms") {
		spec.Parameters.BlockIntervalMs = profile.BlockIntervalMs
	}
}
