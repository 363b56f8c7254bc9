package main

import (
	"context"
	"fmt"
	"os"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/remint/remint/internal/assembly/launch"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/tool/devnet"
)

func newNetworkCommand() *cobra.Command {
	command := &cobra.Command{Use: "network", Short: "Generate and run a development network on several machines"}
	command.AddCommand(newGenerateCommand(), newImportCommand(), newStartCommand())
	return command
}

// addParameterFlags adds a flag for each genesis parameter that is worth changing.
func addParameterFlags(flags *pflag.FlagSet, parameters *protocol.Parameters) {
	*parameters = protocol.GetDefaultParameters()
	flags.Uint64Var((*uint64)(&parameters.RulesVersion), "rules-version", uint64(parameters.RulesVersion), "the version of the execution rules")
	flags.Uint64Var(&parameters.Work, "work", parameters.Work, "SHA-256 iterations per executed transaction")
	flags.IntVar(&parameters.ChunkTransactions, "chunk-transactions", parameters.ChunkTransactions, "most transactions in a batch, and half of those in a chunk")
	flags.IntVar(&parameters.SecurityBits, "security-bits", parameters.SecurityBits, "a wrong chunk passes with probability 2^-N at most")
	flags.Uint64Var(&parameters.WindowTransactions, "window-transactions", parameters.WindowTransactions, "most ordered, unsealed transactions")
	flags.Uint64Var(&parameters.WindowBytes, "window-bytes", parameters.WindowBytes, "most ordered, unsealed bytes")
	flags.Uint64Var(&parameters.BlockIntervalMs, "block-interval-ms", parameters.BlockIntervalMs, "least time between blocks")
	addMoneyFlags(flags, &parameters.Money)
}

// addSpecFlags adds the flags that `devnet` and `network generate` share.
func addSpecFlags(flags *pflag.FlagSet, spec *devnet.Spec) {
	addParameterFlags(flags, &spec.Parameters)
	flags.Uint64Var(&spec.AgedEntryCount, "entries", 0, "age the ledger: fill the genesis state to `N` entries with old items, which remint load trades")
	flags.BoolVar(&spec.TLS, "tls", false, "make the gateways serve HTTPS, with a development CA that commands with --dir trust")
	flags.IntVar(&spec.BasePort, "base-port", 9000, "first port on each machine; each node takes two")
}

func newGenerateCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "generate --hosts FILE --dir DIRECTORY", Short: "Write the keys and configuration of every node in a hosts file", Args: cobra.NoArgs,
		Long: "Each line of the hosts file is an address, ROLE=COUNT fields and optionally site=NAME:\n\n" +
			"  10.0.0.1 site=east consensus=4 collector=14\n  10.0.0.2 site=east executor=1\n  10.0.0.3 site=east worker=1",
	}
	directory := addDirectoryFlag(command, "the directory to create")
	readSpec := addHostsFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		spec, err := readSpec()
		if err != nil {
			return err
		}
		if err := generateNetwork(command.Context(), *directory, spec); err != nil {
			return err
		}
		command.Printf("Copy %s to each machine (accounts.bin is optional), and run there: remint network start --dir %[1]s --host ADDRESS\n", *directory)
		return nil
	}
	return command
}

// addHostsFlags adds the flags that describe the network of a hosts file, which the returned function reads.
func addHostsFlags(command *cobra.Command) (readSpec func() (devnet.Spec, error)) {
	var spec devnet.Spec
	flags := command.Flags()
	addSpecFlags(flags, &spec)
	hostsPath := flags.String("hosts", "", "the hosts file")
	requireFlags(command, "hosts")
	flags.IntVar(&spec.Layout.ClusterSize, "cluster-size", 7, "collectors in each cluster")
	flags.Uint64Var(&spec.AccountCount, "accounts", 6_000_000, "genesis accounts")
	return func() (_ devnet.Spec, err error) {
		spec.Layout.Hosts, err = devnet.ReadHosts(*hostsPath)
		return spec, err
	}
}

func generateNetwork(ctx context.Context, directory string, spec devnet.Spec) error {
	return runUntilCanceled(ctx, func() error { return devnet.Generate(directory, spec) })
}

// runUntilCanceled returns as soon as ctx ends. The process then exits, and a later call starts over.
func runUntilCanceled(ctx context.Context, run func() error) error {
	result := make(chan error, 1)
	go func() { result <- run() }()
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// ignoreInterruption returns nil after a signal, which is the normal end of a running network.
func ignoreInterruption(ctx context.Context, err error) error {
	if ctx.Err() != nil {
		return nil
	}
	return err
}

// addMachineFlags adds the flags that select one machine's part of a generated network.
func addMachineFlags(command *cobra.Command) (directory, host *string) {
	directory = addDirectoryFlag(command, "this machine's copy of the generated directory")
	host = command.Flags().String("host", "", "this machine's address in the hosts file")
	requireFlags(command, "host")
	return directory, host
}

func newImportCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "import --dir DIRECTORY --host ADDRESS", Short: "Write an aged genesis state to one machine's disk, ahead of its start", Args: cobra.NoArgs,
	}
	directory, host := addMachineFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		return runUntilCanceled(command.Context(), func() error { return devnet.ImportGenesis(*directory, *host) })
	}
	return command
}

func newStartCommand() *cobra.Command {
	command := &cobra.Command{Use: "start --dir DIRECTORY --host ADDRESS", Short: "Run all nodes of one machine", Args: cobra.NoArgs}
	directory, host := addMachineFlags(command)
	runNodes := addRunFlags(command)
	command.RunE = func(*cobra.Command, []string) error { return runNodes(*directory, *host) }
	return command
}

// addStartFlags adds the flags for running nodes to command. The returned function gives the options
// that start the nodes of host (all, if it is empty).
func addStartFlags(command *cobra.Command) func(host string) (devnet.StartOptions, error) {
	nodeFlags := newNodeFlags(new(launch.Options))
	command.Flags().AddFlagSet(nodeFlags)
	var faultyCounts [peer.RoleCount]int
	getFaultFlags := addFaultFlag(command, &faultyCounts)
	getFlags := func(id peer.ID) []string {
		arguments := getFaultFlags(id)
		nodeFlags.VisitAll(func(flag *pflag.Flag) {
			if flag.Changed && flag.Name != sitesFlag {
				arguments = append(arguments, "--"+flag.Name+"="+flag.Value.String())
			}
		})
		return arguments
	}
	return func(host string) (devnet.StartOptions, error) {
		options := devnet.StartOptions{Host: host, GetFlags: getFlags, MinNodeCounts: faultyCounts}
		sites, err := readEmulatedSites(nodeFlags)
		if nodeFlags.Changed(sitesFlag) {
			options.EmulatedSites = sites
		}
		return options, err
	}
}

// addRunFlags adds the start flags to command. The returned function starts the nodes of host, prints
// the ready line, and stops them on a signal.
func addRunFlags(command *cobra.Command) func(directory, host string) error {
	getStartOptions := addStartFlags(command)
	return func(directory, host string) error {
		ctx := command.Context()
		options, err := getStartOptions(host)
		if err != nil {
			return err
		}
		network, err := startNetwork(command, directory, options)
		if err != nil {
			return ignoreInterruption(ctx, err)
		}
		defer network.Stop()
		fmt.Fprintf(command.OutOrStdout(), "ready: %d nodes, gateways %v\n", network.CountNodes(), network.Manifest.Gateways)
		<-ctx.Done()
		return nil
	}
}

// startNetwork starts nodes from the running binary and waits until they serve.
func startNetwork(command *cobra.Command, directory string, options devnet.StartOptions) (network *devnet.Network, err error) {
	if options.Executable, err = os.Executable(); err != nil {
		return nil, err
	}
	if network, err = devnet.Start(command.Context(), directory, options); err != nil {
		return nil, err
	}
	if err := network.WaitUntilServing(command.Context()); err != nil {
		network.Stop()
		return nil, err
	}
	return network, nil
}
