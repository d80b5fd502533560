package main

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"meshdb/internal/testing/bench/link"
	"meshdb/internal/testing/bench/reconcile"
)

const (
	defaultBacklog       = 1_000_000
	defaultLaptopBacklog = 50_000
)

var generatorFlagNames = []string{"seed", "scale", "backlog", "laptop-backlog", "laptops"}

type returnCommand struct {
	*globalOptions
	specification    reconcile.Specification
	options          reconcile.Options
	fixtureDirectory string
	profileDirectory string
	runCount         int
	linkMegabits     float64
	uplinkMegabits   float64
}

func newReturnCommand(global *globalOptions) *cobra.Command {
	c := &returnCommand{globalOptions: global}
	command := &cobra.Command{
		Use:   "return",
		Short: "Time laptops that return to a busy server, and check every row and conflict",
		Example: `  meshbench return --scale 0.01 --cores 0
  meshbench return --fixture fixtures/clinic --runs 3
  meshbench return --fixture fixtures/clinic --link-mbit 2 --round-trip 200ms --cut-every 30s`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return c.runWithFixture(command, c.runBenchmark) },
	}
	c.addSharedFlags(command)
	flags, clinic := command.Flags(), &c.specification.Clinic
	flags.IntVar(&clinic.Backlog, "backlog", 0, "operations that the laptops missed (default 1,000,000, times a scale below 1)")
	flags.IntVar(&clinic.LaptopBacklog, "laptop-backlog", 0, "operations of each laptop (default 50,000, times a scale below 1)")
	flags.IntVar(&clinic.LaptopCount, "laptops", 1, "laptops that return at once")
	flags.StringVar(&c.specification.WorkloadDirectory, "workload", "", "load this workload directory instead of generating one")
	flags.IntVar(&c.runCount, "runs", 1, "timed runs")
	flags.IntVar(&c.options.LaptopCoreCount, "laptop-cores", 0, "cores of each laptop (default --cores)")
	flags.DurationVar(&c.options.Tail, "tail", 5*time.Second, "how long the edits continue after the sync")
	flags.Float64Var(&c.linkMegabits, "link-mbit", 0, "bandwidth of each laptop's link in Mbit/s, each way")
	flags.Float64Var(&c.uplinkMegabits, "uplink-mbit", 0, "bandwidth from each laptop in Mbit/s (default --link-mbit)")
	flags.DurationVar(&c.options.Link.RoundTrip, "round-trip", 0, "round-trip time of each laptop's link")
	flags.DurationVar(&c.options.CutInterval, "cut-every", 0, "cut each laptop's connection at this interval")
	flags.BoolVar(&c.options.IsCold, "cold", false, "evict the nodes' files from the page cache before each run")
	flags.StringVar(&c.profileDirectory, "cpu-profiles", "", "write each node's CPU profile of the sync into this directory")
	for _, name := range generatorFlagNames {
		command.MarkFlagsMutuallyExclusive("workload", name)
	}
	return command
}

// addSharedFlags adds the flags of every command that runs on a fixture.
func (c *returnCommand) addSharedFlags(command *cobra.Command) {
	flags, clinic := command.Flags(), &c.specification.Clinic
	flags.Uint64Var(&clinic.Seed, "seed", 1, "seed of the clinic generator")
	flags.Float64Var(&clinic.Scale, "scale", 1, "multiplier of the 3,000,000 base rows, from 0.01 to 10")
	flags.IntVar(&c.specification.AuthorCount, "authors", 32, "SQL accounts that write the backlogs")
	flags.StringVar(&c.fixtureDirectory, "fixture", "", "keep the prepared nodes in this directory, and reuse them if they are there")
	flags.IntVar(&c.options.CoreCount, "cores", 4, "cores that each node is pinned to, or 0 for no pinning")
	flags.IntVar(&c.options.FirstCore, "first-core", 0, "the server's first core; the laptops' cores follow")
	flags.Float64Var(&c.options.EditRate, "edit-rate", 300, "edits a second on the server")
}

// runWithFixture calls action with the fixture that the flags name, or with a temporary one.
func (c *returnCommand) runWithFixture(command *cobra.Command, action func(*cobra.Command, *reconcile.Fixture) error) (err error) {
	c.options.Binary, c.options.Link.BitsPerSecond = c.binary, c.linkMegabits*1e6
	c.options.Link.UplinkBitsPerSecond = c.uplinkMegabits * 1e6
	if c.fixtureDirectory == "" {
		if c.fixtureDirectory, err = os.MkdirTemp("", "meshbench"); err != nil {
			return err
		}
		defer os.RemoveAll(c.fixtureDirectory)
	}
	fixture, err := c.openFixture(command)
	if err != nil {
		return err
	}
	return action(command, fixture)
}

func (c *returnCommand) runBenchmark(command *cobra.Command, fixture *reconcile.Fixture) (err error) {
	var uncut reconcile.Result
	if c.options.CutInterval > 0 {
		options := c.options
		options.Link, options.CutInterval, options.Tail = link.Conditions{}, 0, 0
		if uncut, err = fixture.Run(command.Context(), options); err != nil {
			return err
		}
	}
	for runIndex := range c.runCount {
		if c.profileDirectory != "" {
			if err := os.MkdirAll(c.profileDirectory, 0o755); err != nil {
				return err
			}
			c.options.ProfilePrefix = filepath.Join(c.profileDirectory, fmt.Sprintf("run%d-", runIndex+1))
		}
		result, err := fixture.Run(command.Context(), c.options)
		if err != nil {
			return err
		}
		if result.CutCount > 0 {
			result.CompareWithUncut(uncut)
		}
		if err := c.printResult(command, result); err != nil {
			return err
		}
	}
	return nil
}

// openFixture creates the fixture if it is absent. Flags that describe another workload are an error.
func (c *returnCommand) openFixture(command *cobra.Command) (*reconcile.Fixture, error) {
	clinic, flags := &c.specification.Clinic, command.Flags()
	if !flags.Changed("backlog") {
		clinic.Backlog = int(defaultBacklog * min(clinic.Scale, 1))
	}
	if !flags.Changed("laptop-backlog") {
		clinic.LaptopBacklog = int(defaultLaptopBacklog * min(clinic.Scale, 1))
	}
	fixture, err := reconcile.OpenFixture(c.fixtureDirectory)
	if errors.Is(err, fs.ErrNotExist) {
		return reconcile.CreateFixture(command.Context(), c.binary, c.fixtureDirectory, c.specification)
	} else if err != nil {
		return nil, err
	}
	if slices.ContainsFunc(append(generatorFlagNames, "workload", "authors"), flags.Changed) && fixture.Specification != c.specification {
		return nil, fmt.Errorf("fixture %s holds %+v, but the flags describe %+v", c.fixtureDirectory, fixture.Specification, c.specification)
	}
	return fixture, nil
}
