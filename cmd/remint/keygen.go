package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/tool/ceremony"
)

func newKeygenCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "keygen --dir DIRECTORY --network NAME --role ROLE --address HOST:PORT", Args: cobra.NoArgs,
		Short: "Create a node's directory with new keys and a signed registration",
	}
	path := addDirectoryFlag(command, "the directory to create")
	var spec ceremony.NodeSpec
	flags := command.Flags()
	flags.StringVar(&spec.Network, "network", "", "the `NAME` of the network; the keys work in no other")
	roleName := flags.String("role", "", "collector, consensus, executor, verifier, gateway or worker")
	flags.StringVar(&spec.Address, "address", "", "the `HOST:PORT` at which others reach the node")
	flags.StringVar(&spec.Site, "site", "", "a `LABEL` that nearby nodes share, such as the region; it affects only speed")
	flags.StringVar(&spec.Listen, "listen", "", "the local `ADDRESS` to listen on (default: the port of --address)")
	flags.StringVar(&spec.MonitorListen, "monitor-listen", "",
		"the local `ADDRESS` of /metrics and the health checks (default: none)")
	flags.StringVar(&spec.ExecutorPath, "executor", "", "for a worker: the `DIRECTORY` of its executor, to which it is added")
	addOperatorFlags(command, &spec.OperatorInfo, "none")
	requireFlags(command, "network", "role", "address")
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		if spec.Role, err = peer.ParseRole(*roleName); err != nil {
			return err
		}
		directory, err := ceremony.CreateNode(*path, spec)
		if err != nil {
			return err
		}
		fmt.Fprintf(command.OutOrStdout(), "created %s with node key %s\n", *path, directory.Identity.NodeKey.Public())
		if spec.Role < peer.Gateway {
			fmt.Fprintf(command.OutOrStdout(), "publish %s, and keep the other files private\n", directory.ResolvePath(ceremony.RegistrationName))
		}
		return nil
	}
	return command
}
