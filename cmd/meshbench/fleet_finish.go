package main

import (
	"github.com/spf13/cobra"

	"meshdb/internal/testing/bench/fleet"
	"meshdb/internal/testing/bench/record"
)

func newFleetFinishCommand() *cobra.Command {
	var includesState bool
	command := newRecordingCommand("finish", "Record the final state of nodes that have had time to converge",
		func(command *cobra.Command, endpoints []fleet.Endpoint, recorder *record.Recorder) error {
			return fleet.RecordFinalStates(command.Context(), endpoints, recorder, includesState)
		})
	command.Flags().BoolVar(&includesState, "rows", false,
		"record the first node's rows and conflicts, not only their hash; one node of the fleet must")
	return command
}
