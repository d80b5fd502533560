// Package features times everything but the main job on a copy of a reconcile.Fixture, through commands, SQL
// and HTTP, while the server takes edits. A result is reported only after its answer has been checked.
//
// The measures share the nodes and run in a fixed order. Those up to the laptop's return change nothing
// but the edited cells, so the fixture's expectation holds for it. Later ones write only columns and tables
// of their own, which the edits never touch.
package features

import (
	"context"
	"database/sql"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"strings"
	"time"

	"meshdb/internal/app/cluster"
	"meshdb/internal/base/concurrent"
	"meshdb/internal/testing/bench/client"
	"meshdb/internal/testing/bench/measure"
	"meshdb/internal/testing/bench/oracle"
	"meshdb/internal/testing/bench/reconcile"
)

const (
	// fullBulkRowCount is the size of a bulk commit at scale 1 and above.
	fullBulkRowCount = 100_000
	// tailDuration is how long a request's stall is still observed after its response.
	tailDuration = 500 * time.Millisecond
)

// Result holds the figures of one measure.
type Result struct {
	Name    string  `json:"name"`
	Seconds float64 `json:"seconds"`
	// Edits is the latency of the server's edits during the request and its tail.
	Edits measure.Latency `json:"edits,omitzero"`
	// Count is the number of rows, commits, tombstones or conflicts that the request handled.
	Count           int64 `json:"count,omitzero"`
	WireBytes       int64 `json:"wire_bytes,omitzero"`
	DiskBytesBefore int64 `json:"disk_bytes_before,omitzero"`
	DiskBytesAfter  int64 `json:"disk_bytes_after,omitzero"`
}

func (r Result) String() string {
	line := fmt.Sprintf("%-15s %8.3f s", r.Name, r.Seconds)
	if r.Edits.Count > 0 {
		line += fmt.Sprintf("  stall %7.1f ms", r.Edits.Maximum)
	}
	if r.Count > 0 {
		line += fmt.Sprintf("  count %d", r.Count)
	}
	if r.WireBytes > 0 {
		line += fmt.Sprintf("  %d bytes on the wire", r.WireBytes)
	}
	if r.DiskBytesBefore > 0 {
		line += fmt.Sprintf("  disk %.1f MB before, %.1f MB after", float64(r.DiskBytesBefore)/1e6, float64(r.DiskBytesAfter)/1e6)
	}
	return line + "\n"
}

// member is a running node with a connection pool.
type member struct {
	*cluster.Node
	database *sql.DB
}

// suite is one run of all measures.
type suite struct {
	reconcile.Options
	ctx            context.Context
	fixture        *reconcile.Fixture
	nodes          *cluster.Cluster
	server, laptop member
	report         func(Result) error
	// directory holds the files to import and export.
	directory    string
	bulkRowCount int
	// edits holds the last value of each cell that the server's edits have written.
	edits oracle.Edits
}

// Run calls report with the result of each measure, and stops at the first failure or wrong answer.
func Run(ctx context.Context, fixture *reconcile.Fixture, options reconcile.Options, report func(Result) error) error {
	if fixture.Specification.WorkloadDirectory != "" || len(fixture.LaptopNames) != 1 || fixture.Specification.HasLinkedServer {
		return errors.New("the features need a fixture of the generated workload with one laptop and one server")
	}
	directory, err := os.MkdirTemp("", "meshbench")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	s := &suite{
		Options: options, ctx: ctx, fixture: fixture, report: report, directory: directory, edits: oracle.Edits{},
		bulkRowCount: int(fullBulkRowCount * min(fixture.Specification.Clinic.Scale, 1)),
	}
	options.AdvertisesServers = true
	return fixture.RunOnCopy(ctx, options, func(nodes *cluster.Cluster) error {
		s.nodes = nodes
		for index, target := range []*member{&s.server, &s.laptop} {
			target.Node = nodes.ListNodes()[index]
			if target.database, err = client.Open(target.GetSQLConfig(client.DatabaseName), reconcile.EditConnectionCount); err != nil {
				return err
			}
			defer target.database.Close()
		}
		return runSteps(s.measureHistory, s.measureCopyAndCollection, s.measureStateSync, s.measureAddColumn, s.measureUpdateRevert,
			s.measureImportAndInsertRevert, s.measureCascadeRevert, s.measureBranch, s.measureConflictListing, s.measureOwnConflicts, s.measureExport,
			s.measurePast, s.measureRowLocks, s.measureLocalTables, s.measureSums, s.measureCombine, s.measureLazyValues, s.measureApplicationSQL, s.measurePasswordChanges,
			s.measureEncryption, s.measureVerification, s.measureRestart)
	})
}

// runSteps runs steps in order until one fails.
func runSteps(steps ...func() error) error {
	for _, step := range steps {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}

// measureRequest times request under the server's edits, runs checks without them, and reports result.
func (s *suite) measureRequest(result *Result, request func() error, checks ...func() error) error {
	err := runSteps(s.waitUntilIdle, func() error { return s.runUnderEdits(result, request) }, func() error { return runSteps(checks...) })
	if err != nil {
		return fmt.Errorf("%s: %w", result.Name, err)
	}
	return s.report(*result)
}

func (s *suite) waitUntilIdle() error {
	return cluster.ForEach(s.ctx, s.nodes.ListNodes()[:2], func(ctx context.Context, node *cluster.Node) error {
		return measure.WaitUntilIdle(ctx, node.GetProcessID())
	})
}

func (s *suite) runUnderEdits(result *Result, request func() error) error {
	database, err := client.Open(s.server.GetSQLConfig(client.DatabaseName), reconcile.EditConnectionCount)
	if err != nil {
		return err
	}
	defer database.Close()
	load := reconcile.StartEdits(s.ctx, database, s.fixture.Expectation, s.EditRate)
	err = concurrent.Sleep(s.ctx, reconcile.WarmUpDuration)
	start := time.Now()
	if err == nil {
		err = request()
	}
	result.Seconds = time.Since(start).Seconds()
	err = errors.Join(err, concurrent.Sleep(s.ctx, tailDuration), load.StopEdits())
	result.Edits = load.SummarizeLatency(start, time.Now())
	for row, values := range load.ListEdits(true) {
		if values[0] != row.Values[row.Position] {
			s.edits[row] = values
		}
	}
	return err
}

// The following methods return steps.

func (s *suite) execute(target member, statements ...string) func() error {
	return func() error {
		for _, statement := range statements {
			if _, err := target.database.ExecContext(s.ctx, statement); err != nil {
				return fmt.Errorf("%s on %s: %w", statement, target.Name, err)
			}
		}
		return nil
	}
}

// commitStatement runs statement on the server, and stores its commit's ID in commit.
func (s *suite) commitStatement(statement string, commit *string) func() error {
	return func() error {
		connection, err := s.server.database.Conn(s.ctx)
		if err != nil {
			return err
		}
		defer connection.Close()
		if _, err := connection.ExecContext(s.ctx, statement); err != nil {
			return fmt.Errorf("%s: %w", statement, err)
		}
		return connection.QueryRowContext(s.ctx, "SELECT mesh_last_commit()").Scan(commit)
	}
}

// post sends request to the server, and decodes the response into response unless that is nil.
func (s *suite) post(path string, request, response any) func() error {
	return func() error { return s.server.GetClient().Call(s.ctx, http.MethodPost, path, request, response) }
}

// runCommand runs a command on the server's directory, and decodes its JSON output into response.
func (s *suite) runCommand(response any, arguments ...string) func() error {
	return func() error {
		output, err := s.server.RunCommand(s.ctx, append(arguments, "--json")...)
		if err != nil {
			return err
		}
		return json.NewDecoder(strings.NewReader(output)).Decode(response)
	}
}

// syncWithServer syncs node with the server, and stores the traffic in byteCount.
func (s *suite) syncWithServer(node *cluster.Node, byteCount *int64) func() error {
	return func() error {
		traffic, err := node.GetClient().SyncWith(s.ctx, s.server.SyncAddress)
		*byteCount = traffic.BytesSent + traffic.BytesReceived
		return err
	}
}

func (s *suite) syncLaptop() error { return s.syncWithServer(s.laptop.Node, new(int64))() }
