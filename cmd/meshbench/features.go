package main

import (
	"github.com/spf13/cobra"

	"meshdb/internal/testing/bench/features"
	"meshdb/internal/testing/bench/reconcile"
)

func newFeaturesCommand(global *globalOptions) *cobra.Command {
	c := newFixtureCommand(global)
	runFeatures := func(command *cobra.Command, fixture *reconcile.Fixture) error {
		return features.Run(command.Context(), fixture, c.options, func(result features.Result) error {
			return c.printResult(command, result)
		})
	}
	command := &cobra.Command{
		Use:   "features",
		Short: "Time reverts, branches, state sync and maintenance on a busy server, and check their answers",
		Example: `  meshbench features --scale 0.1 --cores 0
  meshbench features --fixture fixtures/clinic`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return c.runWithFixture(command, runFeatures) },
	}
	c.addSharedFlags(command)
	return command
}
