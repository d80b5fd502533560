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

	"meshdb/internal/testing/bench/reconcile"
	"meshdb/internal/testing/bench/workload"
)

const (
	defaultBacklog       = 1_000_000
	defaultLaptopBacklog = 50_000
)

var (
	generatorFlagNames = []string{"seed", "scale", "backlog", "laptop-backlog", "laptops", "clinics", "largest-clinic", "collation"}
	fixtureFlagNames   = append([]string{"workload", "authors", "members", "epochs", "linked-server", "scoped"}, generatorFlagNames...)
)

// fixtureCommand holds the flags of a command that runs on a fixture. The values that it has when they are added are their defaults.
type fixtureCommand struct {
	*globalOptions
	specification reconcile.Specification
	// fullScale is the least scale at which the default backlogs have their full size.
	fullScale        float64
	options          reconcile.Options
	fixtureDirectory string
	agingProgram     string
	runCount         int
	profileDirectory string
}

func newFixtureCommand(global *globalOptions) *fixtureCommand {
	return &fixtureCommand{globalOptions: global, specification: reconcile.Specification{Clinic: workload.ClinicOptions{
		Scale: 1, Backlog: defaultBacklog, LaptopBacklog: defaultLaptopBacklog, LaptopCount: 1, Collation: workload.BinaryCollation,
	}}}
}

// addSharedFlags adds the flags of every command that runs on a fixture.
func (c *fixtureCommand) addSharedFlags(command *cobra.Command) {
	flags, clinic, age := command.Flags(), &c.specification.Clinic, &c.specification.Age
	c.fullScale = clinic.Scale
	flags.Uint64Var(&clinic.Seed, "seed", 1, "seed of the clinic generator")
	flags.Float64Var(&clinic.Scale, "scale", clinic.Scale, "multiplier of the 3,000,000 base rows, from 0.01 to 10")
	flags.StringVar(&clinic.Collation, "collation", clinic.Collation, "collation of the clinic's tables")
	flags.IntVar(&c.specification.AuthorCount, "authors", 32, "SQL accounts that write the backlogs")
	flags.IntVar(&age.MemberCount, "members", age.MemberCount, "members that take no part in a run")
	flags.IntVar(&age.EpochCount, "epochs", age.EpochCount, "pruned epochs of those members")
	flags.StringVar(&c.agingProgram, "aging-program", "", "executable that adds the members and epochs, for a meshdb of another disk format")
	flags.StringVar(&c.fixtureDirectory, "fixture", "", "keep the prepared nodes in this directory, and reuse them if they are there")
	flags.IntVar(&c.options.CoreCount, "cores", 4, "cores that each node is pinned to, or 0 for no pinning")
	flags.IntVar(&c.options.FirstCore, "first-core", 0, "the server's first core; the laptops' cores follow")
	flags.Float64Var(&c.options.EditRate, "edit-rate", 300, "edits a second on the server")
}

// addReturnFlags adds the flags of the commands that time returns.
func (c *fixtureCommand) addReturnFlags(command *cobra.Command) {
	c.addSharedFlags(command)
	flags, clinic := command.Flags(), &c.specification.Clinic
	flags.IntVar(&clinic.Backlog, "backlog", clinic.Backlog, "operations that the laptops missed; a smaller --scale shrinks the default")
	flags.IntVar(&clinic.LaptopBacklog, "laptop-backlog", clinic.LaptopBacklog, "operations of each laptop; a smaller --scale shrinks the default")
	flags.IntVar(&clinic.LaptopCount, "laptops", clinic.LaptopCount, "laptops that return at once")
	flags.IntVar(&clinic.ScopeCount, "clinics", clinic.ScopeCount, "clinics with their own patients, or 0 if every node writes any patient")
	flags.BoolVar(&clinic.UsesLargestScope, "largest-clinic", false, "put the laptops in the largest clinic instead of an average one")
	flags.BoolVar(&c.specification.HasScopedLaptops, "scoped", c.specification.HasScopedLaptops, "the laptops hold only their clinic's patients; needs --clinics")
	flags.IntVar(&c.runCount, "runs", 1, "timed runs")
	flags.StringVar(&c.profileDirectory, "cpu-profiles", "", "write each node's CPU profile of the sync into this directory")
	flags.BoolVar(&c.options.RecordsTimeline, "timeline", false, "report the phases of scoped laptops, and what each node does meanwhile")
	flags.IntVar(&c.options.LaptopCoreCount, "laptop-cores", c.options.LaptopCoreCount, "cores of each laptop, or 0 for --cores")
	flags.IntVar(&c.options.LaptopCorePoolSize, "laptop-core-pool", c.options.LaptopCorePoolSize, "cores that the laptops share, or 0 if each has its own")
	flags.DurationVar(&c.options.Tail, "tail", 5*time.Second, "how long the edits continue after the sync")
}

// runWithFixture calls action with the fixture that the flags name, or with a temporary one.
func (c *fixtureCommand) runWithFixture(command *cobra.Command, action func(*cobra.Command, *reconcile.Fixture) error) (err error) {
	c.options.Binary = c.binary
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

// openFixture creates the fixture if it is absent. Flags that describe another workload are an error.
func (c *fixtureCommand) openFixture(command *cobra.Command) (*reconcile.Fixture, error) {
	clinic, flags := &c.specification.Clinic, command.Flags()
	for name, backlog := range map[string]*int{"backlog": &clinic.Backlog, "laptop-backlog": &clinic.LaptopBacklog} {
		if !flags.Changed(name) {
			*backlog = int(float64(*backlog) * min(clinic.Scale/c.fullScale, 1))
		}
	}
	fixture, err := reconcile.OpenFixture(c.fixtureDirectory)
	if errors.Is(err, fs.ErrNotExist) {
		return reconcile.CreateFixture(command.Context(), reconcile.Programs{Binary: c.binary, Aging: c.agingProgram}, c.fixtureDirectory, c.specification)
	} else if err != nil {
		return nil, err
	}
	fixture.Specification.Clinic.Collation = fixture.Specification.Clinic.GetCollation()
	if slices.ContainsFunc(fixtureFlagNames, flags.Changed) && fixture.Specification != c.specification {
		return nil, fmt.Errorf("fixture %s holds %+v, but the flags describe %+v", c.fixtureDirectory, fixture.Specification, c.specification)
	}
	return fixture, nil
}

// setProfilePrefix creates the directory of --cpu-profiles, and names the profiles of the run with runIndex.
func (c *fixtureCommand) setProfilePrefix(runIndex int) error {
	if c.profileDirectory == "" {
		return nil
	}
	c.options.ProfilePrefix = filepath.Join(c.profileDirectory, fmt.Sprintf("run%d-", runIndex+1))
	return os.MkdirAll(c.profileDirectory, 0o755)
}
