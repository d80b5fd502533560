package main

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"meshdb/internal/testing/bench/reconcile"
	"meshdb/internal/testing/bench/target"
)

func newTargetCommand(global *globalOptions) *cobra.Command {
	c := &fixtureCommand{
		globalOptions: global, specification: target.Specification, options: reconcile.Options{LaptopCoreCount: 2, LaptopCorePoolSize: 20},
	}
	command := &cobra.Command{
		Use:   "target",
		Short: "Time returns, daily syncs, server faults and photos in a deployment of 100 clinics after five years",
		Example: `  meshbench target --scale 0.1 --laptops 4 --cores 0 --cases '^(local|daily|clinic)$'
  meshbench target --fixture fixtures/target`,
		Args: cobra.NoArgs,
	}
	c.addReturnFlags(command)
	casePattern := command.Flags().String("cases", "", "run only the cases whose name matches this regular expression")
	command.Flags().BoolVar(&c.options.EndsAfterWait, "wait-only", false, "end each return with the wait, and check only the server's count of conflicts")
	timeout := command.Flags().Duration("timeout", time.Hour, "time after which a case fails, its check included")
	command.RunE = func(command *cobra.Command, _ []string) error {
		cases, err := target.SelectCases(*casePattern)
		if err != nil {
			return fmt.Errorf("--cases: %w", err)
		}
		return c.runWithFixture(command, func(command *cobra.Command, fixture *reconcile.Fixture) (err error) {
			for runIndex := range c.runCount {
				if err := c.setProfilePrefix(runIndex); err != nil {
					return err
				}
				err = errors.Join(err, target.RunCases(command.Context(), fixture, c.options, cases, *timeout, func(result target.Result) error {
					return c.printResult(command, result)
				}))
			}
			return err
		})
	}
	return command
}
