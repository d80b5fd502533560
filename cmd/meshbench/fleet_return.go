package main

import (
	"cmp"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"meshdb/internal/testing/bench/fleetreturn"
	"meshdb/internal/testing/bench/workload"
)

func addFleetSizeFlags(flags *pflag.FlagSet, options *workload.FleetOptions) {
	flags.Uint64Var(&options.Seed, "seed", 1, "seed of the clinic generator")
	flags.Float64Var(&options.Scale, "scale", 1, "multiplier of the 3,000,000 base rows, from 0.01 to 10")
	flags.IntVar(&options.ClinicCount, "clinics", 40, "clinics, each with a server")
	flags.IntVar(&options.HomeClinicCount, "home-clinics", 3, "clinics whose laptops return")
	flags.IntVar(&options.LaptopCount, "laptops", 15, "laptops of each home clinic")
	flags.IntVar(&options.Backlog, "backlog", defaultBacklog, "operations of all servers that the laptops missed")
	flags.IntVar(&options.LaptopBacklog, "laptop-backlog", defaultLaptopBacklog, "operations of each laptop")
	flags.StringVar(&options.Collation, "collation", workload.BinaryCollation, "collation of the clinic's tables")
}

func addLinkRatesFlag(flags *pflag.FlagSet, rates *fleetreturn.LinkRates) {
	flags.Float64SliceVar((*[]float64)(rates), "link-mbit", []float64{10}, "bandwidth of the clinics' links in Mbit/s, each way; a list is used in turn")
}

func addBacklogRateFlag(flags *pflag.FlagSet) *float64 {
	return flags.Float64("backlog-rate", 12_000, "operations a second of all servers while they write their backlog")
}

func addTrafficFlags(flags *pflag.FlagSet, options *fleetreturn.TrafficOptions) {
	flags.Float64SliceVar(&options.SteadyRates, "steady-rates", nil, "edits a second on every server after the return, in consecutive stages")
	flags.DurationVar(&options.SteadyDuration, "steady-duration", 30*time.Second, "duration of each of those stages")
	flags.Float64Var(&options.ReferralRate, "referral-rate", 0, "referrals a second between the clinics without laptops, in all")
}

func newFleetReturnCommand(global *globalOptions) *cobra.Command {
	var size workload.FleetOptions
	var options fleetreturn.LocalOptions
	command := &cobra.Command{
		Use:   "return --fixture DIRECTORY",
		Short: "Time the return of many clinics' laptops over limited links, and check every row and conflict",
		Long: `Time the return of many clinics' laptops over limited links, and check every row and conflict. The flags that size
the fleet apply only when the fixture is created. On many machines, use the subcommands.`,
		Example: "  meshbench fleet return --fixture /var/tmp/fleet --scale 0.1 --clinics 8 --laptops 4 --backlog 100000 --link-mbit 5",
		Args:    cobra.NoArgs,
	}
	flags := command.Flags()
	addFleetSizeFlags(flags, &size)
	addLinkRatesFlag(flags, &options.Links)
	addTrafficFlags(flags, &options.Traffic)
	backlogRate := addBacklogRateFlag(flags)
	runCount := flags.Int("runs", 1, "timed runs")
	flags.StringVar(&options.Cluster.Directory, "fixture", "", "keep the prepared nodes in this directory, and reuse them if they are there")
	flags.IntVar(&options.ServerCoreCount, "cores", 4, "cores that each server is pinned to, or 0 for no pinning")
	flags.IntVar(&options.LaptopCoreCount, "laptop-cores", 2, "the same for each laptop")
	flags.DurationVar(&options.RoundTrip, "round-trip", 80*time.Millisecond, "round-trip time between clinics")
	flags.Float64Var(&options.EditRate, "edit-rate", 300, "edits a second on each editing server")
	flags.IntVar(&options.EditingServerCount, "editing-servers", 4, "servers that take edits during the return, starting with the home servers")
	flags.DurationVar(&options.FreezeAfter, "freeze-after", 0, "time after link-up at which the first server stops answering")
	flags.DurationVar(&options.FreezeDuration, "freeze-for", time.Minute, "how long that server stays frozen")
	flags.StringVar(&options.ProfileDirectory, "cpu-profiles", "", "write each node's CPU profile and log into this existing directory")
	cobra.CheckErr(command.MarkFlagRequired("fixture"))
	command.RunE = func(command *cobra.Command, _ []string) error {
		if options.Cluster.Binary = global.binary; !fleetreturn.HasFixture(options.Cluster.Directory) {
			results, err := fleetreturn.CreateFixture(command.Context(), options, size, *backlogRate)
			for _, result := range results {
				err = cmp.Or(err, global.printResult(command, result))
			}
			if err != nil {
				return err
			}
		}
		plan, err := fleetreturn.ReadPlan(options.Cluster.Directory)
		for index := 0; index < *runCount && err == nil; index++ {
			var report fleetreturn.Report
			if report, err = plan.RunLocal(command.Context(), options); err == nil {
				err = global.printResult(command, report)
			}
		}
		return err
	}
	command.AddCommand(newReturnPrepareCommand(global), newReturnBacklogCommand(global), newReturnMeasureCommand(global),
		newReturnCheckCommand(global), newReturnReportCommand(global))
	return command
}
