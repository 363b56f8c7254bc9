// Command remint runs the nodes of a Remint ledger, and the tools that use and check one.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/remint/remint/internal/runtime/logqueue"
	"github.com/remint/remint/internal/tool/wallet"
)

// exitProcess is the wallet's Session.Exit. It is nil while a test runs the commands.
var exitProcess func(code int)

func main() {
	exitProcess = syscall.Exit // os.Exit would run its hooks between the end of a record and that of the process.
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	command, err := newRootCommand().ExecuteContextC(ctx)
	exitCode := getExitCode(err)
	if errors.Is(err, context.Canceled) && ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	stop()
	if err != nil {
		if line := fmt.Appendln(nil, "remint:", err); command.ErrOrStderr() == logqueue.Stderr {
			logqueue.Stderr.Close(line)
		} else {
			_, _ = os.Stderr.Write(line)
		}
		os.Exit(exitCode)
	}
}

// getExitCode returns 3 if the wallet has reported an earlier payment instead of sending one. A panic exits with 2.
func getExitCode(err error) int {
	switch {
	case errors.Is(err, wallet.ErrEarlierPayment):
		return 3
	case err != nil:
		return 1
	}
	return 0
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use: "remint", Short: "A Byzantine-fault-tolerant ledger for a collectibles marketplace",
		SilenceUsage: true, SilenceErrors: true,
	}
	root.AddCommand(
		newDemoCommand(), newDevnetCommand(), newNetworkCommand(), newNodeCommand(), newWorkerCommand(), newStatsCommand(), newBenchCommand(), newTraceCommand(), newVersionCommand(),
		newKeygenCommand(), newGenesisCommand(), newMembershipCommand(), newStageCommand(), newRejectSealCommand(),
		newWalletCommand(), newLoadCommand(), newGetCommand(), newStatusCommand(), newExportCommand(), newAuditCommand(), newCheckCommand(),
		newIndexCommand(),
	)
	for _, command := range root.Commands() {
		if !command.Runnable() {
			// Without these, an unknown subcommand would print the help and succeed.
			command.Args, command.RunE = cobra.NoArgs, func(command *cobra.Command, _ []string) error { return command.Help() }
		}
	}
	makeFlagsStrict(root, false)
	return root
}

// addDirectoryFlag adds the required --dir flag.
func addDirectoryFlag(command *cobra.Command, usage string) *string {
	directory := command.Flags().String("dir", "", usage)
	requireFlags(command, "dir")
	return directory
}

func requireFlags(command *cobra.Command, names ...string) {
	for _, name := range names {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
}
