package main

import (
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"meshdb/internal/testing/bench/fleet"
	"meshdb/internal/testing/bench/record"
)

func newFleetRunCommand(global *globalOptions) *cobra.Command {
	var options fleet.LocalOptions
	command := &cobra.Command{
		Use:   "run",
		Short: "Start a fleet on this machine, drive it under faults and check the history",
		Example: `  meshbench fleet run --servers 8 --laptops 32 --round-trip 80ms
  meshbench fleet run --steady 0 --idle 0 --burst 0 --mixed 5m --faults kill,partition`,
		Args: cobra.NoArgs,
	}
	flags := command.Flags()
	addLayoutFlags(flags, &options.Layout)
	addLoadFlags(flags, &options.Load)
	durations := map[fleet.Phase]*time.Duration{
		fleet.PhaseSteady: flags.Duration("steady", 15*time.Second, "length of the phase of ordinary transactions"),
		fleet.PhaseIdle:   flags.Duration("idle", 15*time.Second, "length of the phase without SQL"),
		fleet.PhaseBurst:  flags.Duration("burst", 15*time.Second, "length of the fleet-wide burst"),
		fleet.PhaseMixed:  flags.Duration("mixed", time.Minute, "length of the phase with faults, reverts, merges, resolutions, gc and migrations"),
	}
	flags.StringSliceVar(&options.Faults, "faults", fleet.AllFaults, "faults to inject in the mixed phase")
	flags.StringVar(&options.PreviousBinary, "previous-binary", "", "start with this release; the mixed phase upgrades the nodes in random order, and finalizes")
	flags.DurationVar(&options.Link.RoundTrip, "round-trip", 0, "round-trip time between nodes")
	linkMegabits := flags.Float64("link-mbit", 0, "Mbit/s that the connections to one server share, each way; 0 for no limit")
	flags.DurationVar(&options.ConvergenceTimeout, "convergence-timeout", 2*time.Minute, "longest wait for equal commit sets")
	flags.StringVar(&options.Cluster.Directory, "directory", "",
		"keep the nodes, logs and history here (default: a temporary directory, kept after a failure)")
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		options.Cluster.Binary, options.Durations = global.binary, make(map[fleet.Phase]time.Duration)
		options.Link.BitsPerSecond = *linkMegabits * 1e6
		for phase, duration := range durations {
			options.Durations[phase] = *duration
		}
		if options.Cluster.Directory != "" {
			return runLocalFleet(command, global, options)
		}
		if options.Cluster.Directory, err = os.MkdirTemp("", "meshbench"); err != nil {
			return err
		}
		if err := runLocalFleet(command, global, options); err != nil {
			return fmt.Errorf("%w (the nodes, logs and history are in %s)", err, options.Cluster.Directory)
		}
		return os.RemoveAll(options.Cluster.Directory)
	}
	return command
}

func runLocalFleet(command *cobra.Command, global *globalOptions, options fleet.LocalOptions) error {
	historyDirectory := filepath.Join(options.Cluster.Directory, "history")
	err := recordHistory(historyDirectory, func(recorder *record.Recorder) error {
		return fleet.RunLocal(command.Context(), recorder, options)
	})
	if err != nil {
		return err
	}
	return checkHistory(command, global, historyDirectory)
}
