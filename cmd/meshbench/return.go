package main

import (
	"cmp"

	"github.com/spf13/cobra"

	"meshdb/internal/testing/bench/link"
	"meshdb/internal/testing/bench/reconcile"
)

type returnCommand struct {
	*fixtureCommand
	linkMegabits, uplinkMegabits, sharedMegabits float64
}

func newReturnCommand(global *globalOptions) *cobra.Command {
	c := &returnCommand{fixtureCommand: newFixtureCommand(global)}
	command := &cobra.Command{
		Use:   "return",
		Short: "Time laptops that return to a busy server, and check every row and conflict",
		Example: `  meshbench return --scale 0.01 --cores 0
  meshbench return --fixture fixtures/clinic --runs 3
  meshbench return --fixture fixtures/clinic --link-mbit 2 --round-trip 200ms --cut-every 30s
  meshbench return --clinics 100 --scoped --laptops 4 --linked-server --fault destroy`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return c.runWithFixture(command, c.runBenchmark) },
	}
	c.addReturnFlags(command)
	flags := command.Flags()
	flags.StringVar(&c.specification.WorkloadDirectory, "workload", "", "load this workload directory instead of generating one")
	flags.BoolVar(&c.specification.HasLinkedServer, "linked-server", false, "add a second server that keeps a link to the first")
	flags.Float64Var(&c.linkMegabits, "link-mbit", 0, "bandwidth of each laptop's link in Mbit/s, each way")
	flags.Float64Var(&c.uplinkMegabits, "uplink-mbit", 0, "bandwidth from each laptop in Mbit/s (default --link-mbit)")
	flags.Float64Var(&c.sharedMegabits, "shared-mbit", 0, "bandwidth that all laptops share in Mbit/s, each way")
	flags.DurationVar(&c.options.ArrivalInterval, "arrival-interval", 0, "time between the link-ups of two laptops")
	flags.DurationVar(&c.options.Link.RoundTrip, "round-trip", 0, "round-trip time of each laptop's link")
	flags.DurationVar(&c.options.CutInterval, "cut-every", 0, "cut each laptop's connection at this interval")
	flags.StringVar((*string)(&c.options.Fault), "fault", "", "kill (and restart) or destroy the server during the return")
	flags.DurationVar(&c.options.FaultDelay, "fault-after", 0, "time from link-up to the fault (default half of a run without it)")
	flags.DurationVar(&c.options.FsyncDelay, "fsync-delay", 0, "delay of each of the server's flushes to its disk; needs strace")
	flags.IntVar(&c.options.DailyEditCount, "daily-edits", 0, "time a later sync instead: the laptop's start and its upload of this many edits")
	flags.IntVar(&c.options.PhotoCount, "photos", 0, "time a later sync instead: this many photos of 1.5 MB, and then a prescription")
	flags.BoolVar(&c.options.ServerWritesPhotos, "photos-on-server", false, "write the photos and the prescription on the server instead of the laptop")
	flags.BoolVar(&c.options.IsCold, "cold", false, "evict the nodes' files from the page cache, and time from the server's start")
	flags.BoolVar(&c.options.IsEncrypted, "encrypted", false, "encrypt the nodes' directories before each run")
	for _, name := range generatorFlagNames {
		command.MarkFlagsMutuallyExclusive("workload", name)
	}
	return command
}

func (c *returnCommand) runBenchmark(command *cobra.Command, fixture *reconcile.Fixture) (err error) {
	c.options.Link.BitsPerSecond, c.options.Link.UplinkBitsPerSecond = c.linkMegabits*1e6, c.uplinkMegabits*1e6
	c.options.SharedBitsPerSecond = c.sharedMegabits * 1e6
	if err := fixture.ValidateOptions(c.options); err != nil {
		return err
	}
	var undisturbed reconcile.Result
	if options := c.options; options.CutInterval > 0 || options.Fault != "" {
		if options.Fault == "" {
			options.Link = link.Conditions{}
		}
		options.CutInterval, options.Fault, options.Tail = 0, "", 0
		if undisturbed, err = fixture.Run(command.Context(), options); err != nil {
			return err
		}
		c.options.FaultDelay = cmp.Or(c.options.FaultDelay, undisturbed.GetHalfDuration())
	}
	for runIndex := range c.runCount {
		if err := c.setProfilePrefix(runIndex); err != nil {
			return err
		}
		result, err := fixture.Run(command.Context(), c.options)
		if err != nil {
			return err
		}
		if result.CutCount > 0 || result.Fault != "" {
			result.CompareWithUndisturbed(undisturbed)
		}
		if err := c.printResult(command, result); err != nil {
			return err
		}
	}
	return nil
}
