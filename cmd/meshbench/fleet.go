package main

import (
	"errors"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"meshdb/internal/testing/bench/fleet"
	"meshdb/internal/testing/bench/record"
)

func newFleetCommand(global *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use:   "fleet",
		Short: "Drive many nodes, record every request and check the five promises",
		Long: `"run" does everything on this machine. On many machines, use "prepare", start the nodes, then use
"load" and "finish" beside them and "check" on the collected histories.`,
	}
	command.AddCommand(newFleetRunCommand(global), newFleetPrepareCommand(global), newFleetLoadCommand(),
		newFleetDiskLossCommand(), newFleetRepairReportCommand(), newFleetFinishCommand(), newFleetCheckCommand(global), newFleetReturnCommand(global))
	return command
}

func addLayoutFlags(flags *pflag.FlagSet, layout *fleet.Layout) {
	flags.IntVar(&layout.ServerCount, "servers", 4, "number of servers")
	flags.IntVar(&layout.LaptopCount, "laptops", 8, "number of laptops")
	flags.IntVar(&layout.ScopedLaptopCount, "scoped-laptops", 0, "number of further laptops that hold one clinic's patients")
	flags.Float64Var(&layout.Scale, "scale", 0, "also give every node the clinic base at this scale (1 is 3,000,000 rows)")
}

func addLoadFlags(flags *pflag.FlagSet, options *fleet.LoadOptions) {
	flags.Uint64Var(&options.Seed, "seed", 1, "seed of the load and the faults")
	flags.Float64Var(&options.Rate, "rate", 25, "most transactions a second on a server; a laptop gets a fifth")
	flags.Float64Var(&options.BurstRate, "burst-rate", 300, "edits a second on each server in the burst")
	flags.IntVar(&options.CohortCount, "cohorts", 1, "groups of sessions that a transaction reads one of; use one for each 30 nodes")
	flags.StringSliceVar(&options.Probers, "probers", []string{"server2", "laptop1"}, "nodes whose commits are timed until visible elsewhere")
	flags.DurationVar(&options.DigestInterval, "digest-interval", 10*time.Second, "time between digests in the mixed phase")
	flags.DurationVar(&options.CollectionAge, "gc-age", 0, "age from which the mixed phase collects history")
	flags.StringSliceVar(&options.Importers, "importers", []string{"server1", "server3"}, "nodes that import, rewrite and delete batches of rows")
	flags.IntVar(&options.ImportRowCount, "import-rows", 1000, "rows of a batch; from 100000, nodes merge it in steps")
}

// recordHistory calls action with a recorder of a new history file in directory.
func recordHistory(directory string, action func(*record.Recorder) error) error {
	recorder, err := record.Create(directory)
	if err != nil {
		return err
	}
	return errors.Join(action(recorder), recorder.Close())
}

// newRecordingCommand returns a command that records requests to the nodes of its --node flags.
func newRecordingCommand(name, summary string, action func(*cobra.Command, []fleet.Endpoint, *record.Recorder) error) *cobra.Command {
	var specifications []string
	command := &cobra.Command{
		Use: name + " HISTORY_DIRECTORY --node NAME,SQL_ADDRESS,HTTP_URL,TOKEN_FILE[,PROCESS_ID]...", Short: summary, Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			endpoints := make([]fleet.Endpoint, len(specifications))
			for index, specification := range specifications {
				if endpoints[index], err = fleet.ParseEndpoint(specification); err != nil {
					return err
				}
			}
			return recordHistory(arguments[0], func(recorder *record.Recorder) error { return action(command, endpoints, recorder) })
		},
	}
	command.Flags().StringArrayVar(&specifications, "node", nil, "a running node; repeatable. The process ID gives its memory")
	cobra.CheckErr(command.MarkFlagRequired("node"))
	return command
}
