// Package reconcile times the main job: laptops return to a server that keeps accepting edits.
//
// A Fixture holds stopped nodes whose backlogs were written through SQL, and the expected result. Each run
// works on a copy of it, and fails unless every node ends with exactly the expected rows and conflicts.
package reconcile

import (
	"bufio"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"meshdb/internal/app/cluster"
	"meshdb/internal/testing/aging"
	"meshdb/internal/testing/bench/oracle"
	"meshdb/internal/testing/bench/workload"
)

const (
	serverName       = "server"
	linkedServerName = "linked-server"
	// fixtureFileName is written last, so a directory that has it is complete.
	fixtureFileName = "fixture.gob"
)

// Specification says what a fixture holds.
type Specification struct {
	// WorkloadDirectory, if not empty, is loaded in place of the workload that Clinic describes.
	WorkloadDirectory string
	Clinic            workload.ClinicOptions
	// AuthorCount is the number of SQL accounts that write the backlogs.
	AuthorCount int
	// Age adds members that take no part in a run, and their pruned epochs.
	Age aging.Options
	// HasLinkedServer adds a second server, which has the first one's commits and keeps a link to it.
	HasLinkedServer bool
	// HasScopedLaptops makes the laptops hold only the patients of their clinic.
	HasScopedLaptops bool
}

// Programs holds the paths of the executables that create a fixture.
type Programs struct {
	Binary string
	// Aging, if not empty, replaces package aging, which writes the disk format of this build. Its arguments are a data
	// directory, a member count and an epoch count.
	Aging string
}

// Fixture is a directory of stopped nodes that have not yet exchanged their backlogs.
type Fixture struct {
	Specification                Specification
	LaptopNames                  []string
	OperationsUp, OperationsDown int
	Expectation                  *oracle.Expectation
	Scope                        *workload.Scope
	// FirstLaptop, if not nil, describes the return of the first laptop alone.
	FirstLaptop *Fixture

	directory string
}

// OpenFixture reads the fixture in directory. Its error wraps fs.ErrNotExist if there is none.
func OpenFixture(directory string) (*Fixture, error) {
	file, err := os.Open(filepath.Join(directory, fixtureFileName))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	fixture := &Fixture{directory: directory}
	if err := gob.NewDecoder(bufio.NewReader(file)).Decode(fixture); err != nil {
		return nil, fmt.Errorf("read %s: %w", file.Name(), err)
	}
	return fixture, nil
}

// CreateFixture prepares nodes in directory, which must be empty or absent.
func CreateFixture(ctx context.Context, programs Programs, directory string, specification Specification) (*Fixture, error) {
	if entries, _ := os.ReadDir(directory); len(entries) > 0 {
		return nil, fmt.Errorf("fixture directory %s is not empty and holds no complete fixture", directory)
	}
	if specification.AuthorCount < 1 {
		return nil, fmt.Errorf("author count must be at least 1, got %d", specification.AuthorCount)
	}
	if age := specification.Age; age != (aging.Options{}) && (age.MemberCount < 1 || age.EpochCount < age.MemberCount) {
		return nil, fmt.Errorf("expected 1 <= members <= epochs, or 0 of both, got %d and %d", age.MemberCount, age.EpochCount)
	}
	if specification.HasScopedLaptops && specification.Clinic.ScopeCount == 0 {
		return nil, errors.New("scoped laptops need a generated workload whose clinic count is not 0")
	}
	defer logDuration("finished the preparation")()
	var source *workload.Workload
	var err error
	if specification.WorkloadDirectory != "" {
		source, err = workload.Open(specification.WorkloadDirectory)
	} else {
		generatedDirectory := filepath.Join(directory, "workload")
		defer os.RemoveAll(generatedDirectory)
		source, err = workload.GenerateClinic(generatedDirectory, specification.Clinic)
	}
	if err != nil {
		return nil, err
	}
	fixture := newFixture(directory, specification, source)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() (err error) {
		fixture.Expectation, err = oracle.Build(source)
		return err
	})
	if source.Scope != nil && len(fixture.LaptopNames) > 1 {
		part, name := *source, fixture.LaptopNames[0]
		part.Streams = map[string]workload.StreamSize{workload.ServerStream: source.Streams[workload.ServerStream], name: source.Streams[name]}
		fixture.FirstLaptop = newFixture(directory, specification, &part)
		group.Go(func() (err error) {
			fixture.FirstLaptop.Expectation, err = oracle.Build(&part)
			return err
		})
	}
	group.Go(func() error { return fixture.prepareNodes(ctx, programs, source) })
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return fixture, fixture.writeFile()
}

func newFixture(directory string, specification Specification, source *workload.Workload) *Fixture {
	fixture := &Fixture{
		Specification: specification, LaptopNames: source.GetLaptopStreams(), Scope: source.Scope, directory: directory,
		OperationsDown: source.Streams[workload.ServerStream].CountOperations(),
	}
	for _, name := range fixture.LaptopNames {
		fixture.OperationsUp += source.Streams[name].CountOperations()
	}
	return fixture
}

func (f *Fixture) writeFile() error {
	file, err := os.Create(filepath.Join(f.directory, fixtureFileName))
	if err != nil {
		return err
	}
	return errors.Join(gob.NewEncoder(file).Encode(f), file.Close())
}

// SelectFirstLaptop returns the fixture without its other laptops. It fails unless the workload has a scope or one laptop.
func (f *Fixture) SelectFirstLaptop() (*Fixture, error) {
	if len(f.LaptopNames) == 1 {
		return f, nil
	}
	if f.FirstLaptop == nil {
		return nil, fmt.Errorf("fixture %s has %d laptops and no clinics, so they can only return together", f.directory, len(f.LaptopNames))
	}
	selected := *f.FirstLaptop
	selected.directory = f.directory
	return &selected, nil
}

// addNodes adds the server, the laptops and the linked server, in that order.
func (f *Fixture) addNodes(nodes *cluster.Cluster) error {
	names := append([]string{serverName}, f.LaptopNames...)
	if f.Specification.HasLinkedServer {
		names = append(names, linkedServerName)
	}
	for _, name := range names {
		if _, err := nodes.AddNode(name); err != nil {
			return err
		}
	}
	return nil
}

// logDuration returns a function that logs message with the time since this call.
func logDuration(message string, attributes ...any) func() {
	start := time.Now()
	return func() {
		slog.Info(message, append(attributes, "duration", time.Since(start).Round(time.Millisecond))...)
	}
}
