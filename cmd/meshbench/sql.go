package main

import (
	"fmt"
	"os"
	"regexp"
	"time"

	"github.com/spf13/cobra"

	"meshdb/internal/testing/bench/sqlspeed"
)

func newSQLCommand(global *globalOptions) *cobra.Command {
	var options sqlspeed.Options
	var coreCount, firstCore int
	var casePattern string
	command := &cobra.Command{
		Use:   "sql",
		Short: "Time queries and commits beside a private MariaDB server, and compare the answers",
		Example: `  meshbench sql
  meshbench sql --scale 0.01 --cores 0 --cases '^patient'`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if options.CasePattern, err = regexp.Compile(casePattern); err != nil {
				return fmt.Errorf("--cases: %w", err)
			}
			for index := range coreCount {
				options.Cores = append(options.Cores, firstCore+index)
			}
			options.Binary = global.binary
			if options.Directory, err = os.MkdirTemp("", "meshbench"); err != nil {
				return err
			}
			defer os.RemoveAll(options.Directory)
			result, err := sqlspeed.Run(command.Context(), options)
			if err != nil {
				return err
			}
			return global.printResult(command, result)
		},
	}
	flags := command.Flags()
	flags.Uint64Var(&options.Seed, "seed", 1, "seed of the clinic generator")
	flags.Float64Var(&options.Scale, "scale", 0.33, "multiplier of the 3,000,000 rows, from 0.01 to 10")
	flags.IntVar(&coreCount, "cores", 4, "cores that the servers are pinned to, or 0 for no pinning")
	flags.IntVar(&firstCore, "first-core", 0, "the first of those cores")
	flags.DurationVar(&options.RoundDuration, "round", time.Second, "minimum time of each of a case's three rounds on each server")
	flags.StringVar(&casePattern, "cases", "", "run only the cases whose name matches this regular expression")
	return command
}
