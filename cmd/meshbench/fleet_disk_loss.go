package main

import (
	"time"

	"github.com/spf13/cobra"

	"meshdb/internal/testing/bench/fleet"
	"meshdb/internal/testing/bench/record"
)

func convertSeconds(unixSeconds int64) record.Time {
	return record.Time(time.Unix(unixSeconds, 0).UnixMicro())
}

func newFleetDiskLossCommand() *cobra.Command {
	var backupSeconds int64
	var isKnownToNode bool
	command := &cobra.Command{
		Use:   "disk-loss HISTORY_DIRECTORY NODE",
		Short: "Record that a stopped node's disk was restored or replaced",
		Long: `Record that a stopped node's disk was restored or replaced, before the node starts again. The checker then
accepts the loss of edits that only this disk held. Without this record, every loss is a violation.`,
		Args: cobra.ExactArgs(2),
		RunE: func(_ *cobra.Command, arguments []string) error {
			return recordHistory(arguments[0], func(recorder *record.Recorder) error {
				fleet.RecordDiskLoss(recorder, record.Operation{
					Node: arguments[1], IsKnownToNode: isKnownToNode,
					Start: record.GetTime(), BackupTime: convertSeconds(backupSeconds),
				})
				return nil
			})
		},
	}
	command.Flags().Int64Var(&backupSeconds, "backup-time", 0, "when the restored backup began, in Unix seconds; 0 for an empty disk")
	command.Flags().BoolVar(&isKnownToNode, "must-catch-up", true, "require that the node syncs before it answers; false for a plain copy of its files")
	return command
}
