package main

import (
	"github.com/spf13/cobra"

	"meshdb/internal/app/cluster"
	"meshdb/internal/testing/bench/fleet"
)

func newFleetPrepareCommand(global *globalOptions) *cobra.Command {
	var layout fleet.Layout
	command := &cobra.Command{
		Use:   "prepare DIRECTORY",
		Short: "Create the first server's data directory and an invitation for every other node",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return fleet.Prepare(command.Context(), cluster.Options{Binary: global.binary, Directory: arguments[0]}, layout)
		},
	}
	addLayoutFlags(command.Flags(), &layout)
	return command
}
