//go:build !byzantine

package main

import (
	"github.com/spf13/cobra"

	"github.com/remint/remint/internal/assembly/launch"
	"github.com/remint/remint/internal/protocol/peer"
)

// The default binary has no Byzantine behaviours, so it has none of the flags in byzantine.go.

func addBehaviorFlag(*cobra.Command, *launch.Options) {}

func addFaultFlag(*cobra.Command, *[peer.RoleCount]int) func(peer.ID) []string {
	return func(peer.ID) []string { return nil }
}
