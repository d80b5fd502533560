// Package sqlspeed times SQL on meshdb and on a private MariaDB server that hold the same rows. The two
// run alternately on the same cores, and a query whose answers differ fails the run.
package sqlspeed

import (
	"context"
	"database/sql"
	"fmt"
	"log/slog"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/go-sql-driver/mysql"
	"golang.org/x/sync/errgroup"

	"meshdb/internal/app/cluster"
	"meshdb/internal/testing/bench/client"
	"meshdb/internal/testing/bench/mariadb"
	"meshdb/internal/testing/bench/measure"
	"meshdb/internal/testing/bench/workload"
)

const (
	// roundCount is the number of times that each case is timed on each server.
	roundCount     = 3
	maxClientCount = 32
)

// Options configures a run.
type Options struct {
	// Binary is the meshdb executable, and Directory an empty directory for the data of both servers.
	Binary, Directory string
	Seed              uint64
	// Scale multiplies the clinic workload's 3,000,000 rows.
	Scale float64
	// Cores are those that both servers are pinned to, if any.
	Cores []int
	// RoundDuration is the minimum time of one round of a case on one server.
	RoundDuration time.Duration
	// CasePattern selects cases by name.
	CasePattern *regexp.Regexp
}

// Figure holds the operations a second in each round of a case.
type Figure struct {
	Name    string    `json:"name"`
	MeshDB  []float64 `json:"meshdb_per_second"`
	MariaDB []float64 `json:"mariadb_per_second"`
}

// Result lists the figures of a run.
type Result []Figure

func (r Result) String() string {
	var text strings.Builder
	writer := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintln(writer, "case\tmeshdb /s (range)\tMariaDB /s (range)\ttime ratio")
	for _, figure := range r {
		tested, reference := slices.Sorted(slices.Values(figure.MeshDB)), slices.Sorted(slices.Values(figure.MariaDB))
		fmt.Fprintf(writer, "%s\t%s\t%s\t%.2f\n",
			figure.Name, formatRates(tested), formatRates(reference), reference[roundCount/2]/tested[roundCount/2])
	}
	writer.Flush()
	return text.String()
}

func formatRates(sorted []float64) string {
	return fmt.Sprintf("%.1f (%.1f-%.1f)", sorted[roundCount/2], sorted[0], sorted[roundCount-1])
}

// server is one of the two systems.
type server struct {
	config    *mysql.Config
	pool      *sql.DB
	processID int
	// collation is the server's name for workload.BinaryCollation.
	collation string
}

func (s *server) adaptCollation(statement string) string {
	return strings.ReplaceAll(statement, workload.BinaryCollation, s.collation)
}

// benchmarkCase is a timed workload.
type benchmarkCase struct {
	name string
	// prepare runs once on each server, and returns an answer that must be equal on both.
	prepare func(ctx context.Context, target *server) (answer []string, err error)
	// runRound returns operations a second.
	runRound func(ctx context.Context, target *server, duration time.Duration) (float64, error)
}

// Run loads both servers and times the selected cases.
func Run(ctx context.Context, options Options) (Result, error) {
	source, err := workload.GenerateClinic(filepath.Join(options.Directory, "workload"),
		workload.ClinicOptions{Seed: options.Seed, Scale: options.Scale, Backlog: 1, LaptopBacklog: 1, LaptopCount: 1})
	if err != nil {
		return nil, err
	}
	nodes, err := cluster.New(cluster.Options{Binary: options.Binary, Directory: options.Directory})
	if err != nil {
		return nil, err
	}
	defer nodes.Close()
	node, err := nodes.InitNode(ctx, "server")
	if err != nil {
		return nil, err
	}
	if err := node.Start(ctx, cluster.ServeOptions{CPUs: options.Cores, Flags: []string{"--pprof"}}); err != nil {
		return nil, err
	}
	slog.Info("started meshdb", "sql", node.SQLAddress, "http", node.HTTPAddress, "data", node.Directory)
	reference, err := mariadb.Start(ctx, nodes, options.Cores, "--innodb-buffer-pool-size=2G", "--innodb-log-file-size=512M",
		"--innodb-flush-log-at-trx-commit=1")
	if err != nil {
		return nil, err
	}
	defer reference.Close()
	servers := [2]*server{
		{config: node.GetSQLConfig(client.DatabaseName), processID: node.GetProcessID(), collation: workload.BinaryCollation},
		{config: reference.GetSQLConfig(client.DatabaseName), processID: reference.GetProcessID(), collation: mariadb.BinaryCollation},
	}
	for _, target := range servers {
		if target.pool, err = client.Open(target.config, maxClientCount); err != nil {
			return nil, err
		}
		defer target.pool.Close()
	}
	group, loadCtx := errgroup.WithContext(ctx)
	group.Go(func() error { return source.ImportBase(loadCtx, node) })
	group.Go(func() error { return loadMariaDB(loadCtx, source, servers[1]) })
	if err := group.Wait(); err != nil {
		return nil, err
	}
	if err := measure.WaitForCompactions(ctx, node.GetProcessID()); err != nil {
		return nil, err
	}
	return runCases(ctx, source, servers, options)
}

func loadMariaDB(ctx context.Context, source *workload.Workload, target *server) error {
	statements, err := source.ReadSchema()
	if err != nil {
		return err
	}
	for _, table := range source.Tables {
		path := source.GetCSVPath(table)
		mysql.RegisterLocalFile(path)
		var variables, assignments []string
		for _, column := range table.Columns {
			variables = append(variables, "@"+column.Name)
			assignments = append(assignments, fmt.Sprintf("`%s` = NULLIF(@%[1]s, '')", column.Name))
		}
		statements = append(statements, fmt.Sprintf("LOAD DATA LOCAL INFILE %q INTO TABLE `%s` FIELDS TERMINATED BY ',' OPTIONALLY ENCLOSED BY '\"' ESCAPED BY '' IGNORE 1 LINES (%s) SET %s",
			path, table.Name, strings.Join(variables, ", "), strings.Join(assignments, ", ")), "ANALYZE TABLE `"+table.Name+"`")
	}
	for _, statement := range statements {
		if _, err := target.pool.ExecContext(ctx, target.adaptCollation(statement)); err != nil {
			return fmt.Errorf("load MariaDB: %s: %w", statement, err)
		}
	}
	return nil
}

func runCases(ctx context.Context, source *workload.Workload, servers [2]*server, options Options) (result Result, _ error) {
	queryCases, err := listQueryCases(source, options.Seed)
	if err != nil {
		return nil, err
	}
	for _, timed := range slices.Concat(queryCases, listCommitCases(), listSysbenchCases(options.Scale)) {
		if !options.CasePattern.MatchString(timed.name) {
			continue
		}
		figure, err := runCase(ctx, timed, servers, options.RoundDuration)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", timed.name, err)
		}
		slog.Info("timed a case", "name", timed.name, "meshdb", figure.MeshDB, "mariadb", figure.MariaDB)
		result = append(result, figure)
	}
	return result, nil
}

func runCase(ctx context.Context, timed benchmarkCase, servers [2]*server, duration time.Duration) (_ Figure, err error) {
	var answers [2][]string
	for index, target := range servers {
		if answers[index], err = timed.prepare(ctx, target); err != nil {
			return Figure{}, err
		}
		if err := measure.WaitUntilIdle(ctx, target.processID); err != nil {
			return Figure{}, err
		}
	}
	if !slices.Equal(answers[0], answers[1]) {
		return Figure{}, fmt.Errorf("the answers differ: meshdb %.500s, MariaDB %.500s", fmt.Sprint(answers[0]), fmt.Sprint(answers[1]))
	}
	var rates [2][]float64
	for range roundCount {
		for index, target := range servers {
			rate, err := timed.runRound(ctx, target, duration)
			if err != nil {
				return Figure{}, err
			}
			rates[index] = append(rates[index], rate)
		}
	}
	return Figure{timed.name, rates[0], rates[1]}, nil
}

// runClosedLoop has each client call request until duration has passed, at least once. It returns the
// number of calls and their rate.
func runClosedLoop(
	ctx context.Context, clientCount int, duration time.Duration, request func(ctx context.Context, callIndex int) error,
) (callCount int, rate float64, _ error) {
	group, ctx := errgroup.WithContext(ctx)
	counts, start := make([]int, clientCount), time.Now()
	for clientIndex := range clientCount {
		group.Go(func() error {
			for ; counts[clientIndex] == 0 || time.Since(start) < duration; counts[clientIndex]++ {
				if err := request(ctx, counts[clientIndex]); err != nil {
					return err
				}
			}
			return nil
		})
	}
	err := group.Wait()
	for _, count := range counts {
		callCount += count
	}
	return callCount, float64(callCount) / time.Since(start).Seconds(), err
}
