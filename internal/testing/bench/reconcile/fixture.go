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
	"meshdb/internal/testing/bench/measure"
	"meshdb/internal/testing/bench/oracle"
	"meshdb/internal/testing/bench/workload"
)

const (
	serverName = "server"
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
}

// Fixture is a directory of stopped nodes that have not yet exchanged their backlogs.
type Fixture struct {
	Specification                Specification
	LaptopNames                  []string
	OperationsUp, OperationsDown int
	Expectation                  *oracle.Expectation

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

// CreateFixture prepares nodes with the meshdb executable binary in directory, which must be empty or absent.
func CreateFixture(ctx context.Context, binary, directory string, specification Specification) (*Fixture, error) {
	if entries, _ := os.ReadDir(directory); len(entries) > 0 {
		return nil, fmt.Errorf("fixture directory %s is not empty and holds no complete fixture", directory)
	}
	if specification.AuthorCount < 1 {
		return nil, fmt.Errorf("author count must be at least 1, got %d", specification.AuthorCount)
	}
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
	fixture := &Fixture{
		Specification: specification, LaptopNames: source.GetLaptopStreams(), directory: directory,
		OperationsDown: source.Streams[workload.ServerStream].CountOperations(),
	}
	for _, name := range fixture.LaptopNames {
		fixture.OperationsUp += source.Streams[name].CountOperations()
	}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() (err error) {
		fixture.Expectation, err = oracle.Build(source)
		return err
	})
	group.Go(func() error { return fixture.prepareNodes(ctx, binary, source) })
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return fixture, fixture.writeFile()
}

func (f *Fixture) writeFile() error {
	file, err := os.Create(filepath.Join(f.directory, fixtureFileName))
	if err != nil {
		return err
	}
	return errors.Join(gob.NewEncoder(file).Encode(f), file.Close())
}

func (f *Fixture) prepareNodes(ctx context.Context, binary string, source *workload.Workload) error {
	nodes, err := cluster.New(cluster.Options{Binary: binary, Directory: f.directory})
	if err != nil {
		return err
	}
	defer nodes.Close()
	server, err := nodes.InitNode(ctx, serverName)
	if err != nil {
		return err
	}
	if err := server.Start(ctx, cluster.ServeOptions{}); err != nil {
		return err
	}
	if err := source.ImportBase(ctx, server); err != nil {
		return err
	}
	writer := backlogWriter{source: source, authorCount: f.Specification.AuthorCount}
	if err := writer.createAuthors(ctx, server); err != nil {
		return err
	}
	if err := f.joinLaptops(ctx, nodes, server); err != nil {
		return err
	}
	if err := writer.writeBacklogs(ctx, server, nodes.ListNodes()[1:]); err != nil {
		return err
	}
	return cluster.ForEach(ctx, nodes.ListNodes(), func(ctx context.Context, node *cluster.Node) error {
		return errors.Join(measure.WaitForCompactions(ctx, node.GetProcessID()), node.Stop(ctx))
	})
}

func (f *Fixture) joinLaptops(ctx context.Context, nodes *cluster.Cluster, server *cluster.Node) error {
	defer logDuration("joined the laptops")()
	for _, name := range f.LaptopNames {
		laptop, err := nodes.JoinNode(ctx, name, server, server)
		if err != nil {
			return err
		}
		if err := laptop.Start(ctx, cluster.ServeOptions{}); err != nil {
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
