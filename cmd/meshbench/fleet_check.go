package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"meshdb/internal/testing/bench/checker"
	"meshdb/internal/testing/bench/fleet"
	"meshdb/internal/testing/bench/record"
)

type fleetResult struct {
	Phases   fleet.Figures  `json:"phases"`
	Promises checker.Report `json:"promises"`
}

func (r fleetResult) String() string { return r.Phases.String() + r.Promises.String() }

func newFleetCheckCommand(global *globalOptions) *cobra.Command {
	return &cobra.Command{
		Use:   "check HISTORY_DIRECTORY",
		Short: "Check the history files under a directory against the promises, and print the figures",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return checkHistory(command, global, arguments[0])
		},
	}
}

func checkHistory(command *cobra.Command, global *globalOptions, directory string) error {
	operations, err := record.ReadHistory(directory)
	if err != nil {
		return err
	}
	report, checkErr := checker.Check(operations)
	if err := global.printResult(command, fleetResult{fleet.ComputeFigures(operations), report}); err != nil {
		return err
	}
	if broken := report.ListBroken(); broken != nil {
		return fmt.Errorf("broken promises: %d", broken)
	}
	return checkErr
}
