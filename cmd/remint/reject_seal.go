package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/remint/remint/internal/assembly/nodedir"
	"github.com/remint/remint/internal/ledger/outsideseal"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
)

func newRejectSealCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "reject-seal --dir DIRECTORY", Args: cobra.NoArgs,
		Short: "Sign that the network should resume despite a seal of a gateway or an archive",
		Long:  rejectSealHelp,
	}
	path := addDirectoryFlag(command, "the consensus node's directory")
	var rejection outsideseal.Rejection
	resultIDs := command.Flags().StringArray("result", nil, "reject the seal of the result with this `ID` (repeatable)")
	command.Flags().BoolVar(&rejection.RejectsAll, "all", false, "reject every outside seal up to now, and later ones until the network resumes")
	command.Flags().BoolVar(&rejection.SkipsArchives, "unread-archives", false, "resume this time without the archives that executors cannot read")
	command.MarkFlagsOneRequired("result", "all", "unread-archives")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if len(*resultIDs) > outsideseal.MaxRejectedResults {
			return fmt.Errorf("--result names %d results, expected at most %d", len(*resultIDs), outsideseal.MaxRejectedResults)
		}
		rejection.ResultIDs = make([]protocol.Hash, len(*resultIDs))
		for index, text := range *resultIDs {
			if err := rejection.ResultIDs[index].UnmarshalText([]byte(text)); err != nil {
				return fmt.Errorf("--result %.80q: %w", text, err)
			}
		}
		directory, err := nodedir.Load(*path)
		if err != nil {
			return err
		}
		if directory.Config.Role != peer.Consensus {
			return fmt.Errorf("reject-seal is for consensus nodes, but %s is the directory of a %s", *path, directory.Config.Role)
		}
		committee, err := directory.LoadCommittee()
		if err != nil {
			return err
		}
		rejection.TimeMs = uint64(time.Now().UnixMilli())
		rejection.Sign(committee, directory.Identity.NodeKey)
		rejectionPath, err := directory.WriteRejection(&rejection)
		if err == nil {
			fmt.Fprintf(command.OutOrStdout(), "signed %s, which takes effect once %d of the %d consensus nodes have one\n",
				rejectionPath, committee.GetQuorum(), len(committee.Consensus))
		}
		return err
	}
	return command
}
