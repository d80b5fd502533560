package main

import (
	"time"

	"github.com/spf13/cobra"

	"meshdb/internal/testing/bench/fleet"
	"meshdb/internal/testing/bench/record"
)

func newFleetLoadCommand() *cobra.Command {
	var options fleet.LoadOptions
	var phase string
	var duration time.Duration
	command := newRecordingCommand("load", "Drive and record one phase on running nodes",
		func(command *cobra.Command, endpoints []fleet.Endpoint, recorder *record.Recorder) error {
			return fleet.Load(command.Context(), endpoints, recorder, fleet.Phase(phase), duration, options)
		})
	addLoadFlags(command.Flags(), &options)
	command.Flags().StringVar(&phase, "phase", string(fleet.PhaseMixed), "steady, burst, mixed or idle")
	command.Flags().DurationVar(&duration, "duration", time.Minute, "length of the phase")
	return command
}
