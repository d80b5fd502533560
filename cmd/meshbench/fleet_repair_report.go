package main

import (
	"io"

	"github.com/spf13/cobra"

	"meshdb/internal/testing/bench/fleet"
	"meshdb/internal/testing/bench/record"
)

func newFleetRepairReportCommand() *cobra.Command {
	var damageSeconds int64
	command := &cobra.Command{
		Use:   "repair-report HISTORY_DIRECTORY NODE --damage-time SECONDS",
		Short: `Record the losses that "meshdb repair --json" reports on standard input`,
		Args:  cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			report, err := io.ReadAll(command.InOrStdin())
			if err != nil {
				return err
			}
			return recordHistory(arguments[0], func(recorder *record.Recorder) error {
				return fleet.RecordRepair(recorder, arguments[1], convertSeconds(damageSeconds), report)
			})
		},
	}
	command.Flags().Int64Var(&damageSeconds, "damage-time", 0, "when the disk was damaged, in Unix seconds")
	cobra.CheckErr(command.MarkFlagRequired("damage-time"))
	return command
}
