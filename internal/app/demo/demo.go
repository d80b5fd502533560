// Package demo runs three scenarios on real node processes, narrates them and checks every result. It uses only
// the commands and the API that users have.
package demo

import (
	"context"
	_ "embed"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"meshdb/internal/app/api"
	"meshdb/internal/app/cluster"
	"meshdb/internal/base/terminal"
)

//go:embed schema.sql
var schemaScript string

// timeout bounds the whole demo, which takes seconds.
const timeout = 3 * time.Minute

// Report is the outcome of a demo whose checks all passed.
type Report struct {
	CheckCount int `json:"check_count"`
	// Digest is equal on all nodes.
	Digest api.Digest `json:"digest"`
}

// runner holds the state of one demo. Its first error is kept and turns every later step into a no-op, so a
// scenario reads as a script.
type runner struct {
	ctx     context.Context
	cluster *cluster.Cluster
	output  io.Writer
	err     error
	report  Report

	north, south, fieldLaptop, wardLaptop, scopedLaptop *cluster.Node
}

// Run adds five nodes to an empty cluster and runs the scenarios. It leaves the nodes running.
func Run(ctx context.Context, nodes *cluster.Cluster, output io.Writer) (Report, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	r := &runner{ctx: ctx, cluster: nodes, output: output}
	if r.startNodes(); r.err != nil {
		return Report{}, r.err
	}
	r.runReturningLaptop()
	r.runMistakenMerge()
	r.runPatientTransfer()
	r.printHeading(fmt.Sprintf("All %d checks passed", r.report.CheckCount))
	return r.report, r.err
}

func (r *runner) runStep(step func() error) {
	if r.err == nil {
		r.err = step()
	}
}

func (r *runner) printLine(format string, arguments ...any) {
	r.runStep(func() error {
		_, err := fmt.Fprintf(r.output, format+"\n", arguments...)
		return err
	})
}

func (r *runner) printHeading(title string) { r.printLine("\n== %s ==\n", title) }

func (r *runner) startNodes() {
	r.printLine("Starting two clinics and two laptops, each a separate process, with 40 patients.")
	r.runStep(func() (err error) {
		r.north, err = r.cluster.InitNode(r.ctx, "clinic-north")
		return err
	})
	r.runStep(func() error { return r.north.Start(r.ctx, cluster.ServeOptions{}) })
	r.runSQL(r.north, schemaScript)
	r.south = r.joinNode("clinic-south", r.north)
	r.fieldLaptop = r.joinNode("laptop-field", r.north)
	r.wardLaptop = r.joinNode("laptop-ward", r.south)
	r.checkConvergence()
}

func (r *runner) joinNode(name string, clinic *cluster.Node) (joined *cluster.Node) {
	r.runStep(func() (err error) {
		joined, err = r.cluster.JoinNode(r.ctx, name, r.north, clinic)
		return err
	})
	r.restartNode(joined, clinic)
	return joined
}

// restartNode makes a node sync with the given peers only. Without any it is cut off, as no node dials a laptop.
func (r *runner) restartNode(restarted *cluster.Node, peers ...*cluster.Node) {
	r.runStep(func() error { return restarted.Stop(r.ctx) })
	r.runStep(func() error {
		var options cluster.ServeOptions
		for _, other := range peers {
			options.Peers = append(options.Peers, other.SyncAddress)
		}
		return restarted.Start(r.ctx, options)
	})
}

func (r *runner) callAPI(target *cluster.Node, method, path string, request, result any) {
	r.runStep(func() error { return target.GetClient().Call(r.ctx, method, path, request, result) })
}

// runSQL runs a script silently, and returns the rows of its last statement as "a,b; c,d".
func (r *runner) runSQL(target *cluster.Node, script string) string {
	var response api.QueryResult
	r.callAPI(target, http.MethodPost, "/query", api.QueryRequest{SQL: script}, &response)
	if r.err != nil {
		return ""
	}
	var rows []string
	for _, row := range response.Results[len(response.Results)-1].Rows {
		rows = append(rows, strings.Join(row.Format(), ","))
	}
	return strings.Join(rows, "; ")
}

// commitEdit prints statements, runs them as one transaction and returns the commit's ID.
func (r *runner) commitEdit(target *cluster.Node, message string, statements ...string) string {
	for _, statement := range statements {
		r.printLine("  %12s> %s", target.Name, statement)
	}
	return r.runSQL(target, fmt.Sprintf("SET mesh_message = '%s'; BEGIN; %s; COMMIT; SELECT mesh_last_commit()",
		message, strings.Join(statements, "; ")))
}

// showCommand prints a command of a node and its output.
func (r *runner) showCommand(target *cluster.Node, arguments ...string) {
	var output string
	r.runStep(func() (err error) {
		r.printLine("  %12s$ meshdb %s", target.Name, strings.Join(arguments, " "))
		output, err = target.RunCommand(r.ctx, arguments...)
		return err
	})
	for line := range strings.Lines(output) {
		r.printLine("%s", strings.TrimRight("      "+line, " \n"))
	}
}

func (r *runner) checkEqual(description, expected, actual string) {
	r.runStep(func() error {
		if actual != expected {
			return fmt.Errorf("check failed: %s: expected %q, got %q", description, expected, actual)
		}
		r.report.CheckCount++
		return nil
	})
	r.printLine("  ok: %s", description)
}

// checkQuery checks a query on one node. checkConvergence extends the result to all.
func (r *runner) checkQuery(description string, target *cluster.Node, query, expected string) {
	r.checkEqual(description, expected, r.runSQL(target, query))
}

func (r *runner) waitForSync(nodes ...*cluster.Node) {
	r.runStep(func() error { return cluster.WaitUntilConverged(r.ctx, nodes...) })
}

// checkConvergence waits for sync, and then prints and compares the digests of all full nodes.
func (r *runner) checkConvergence() {
	const shownDigitCount = 12
	nodes := slices.DeleteFunc(r.cluster.ListNodes(), func(member *cluster.Node) bool { return member == r.scopedLaptop })
	r.waitForSync(nodes...)
	table := terminal.NewTable(r.output, "  NODE", "COMMITS", "TABLES", "CONFLICTS")
	digests := map[api.Digest]bool{}
	for _, member := range nodes {
		if r.callAPI(member, http.MethodGet, "/digest", nil, &r.report.Digest); r.err != nil {
			return
		}
		digest := r.report.Digest
		table.AddRow("  "+member.Name, digest.CommitSet[:shownDigitCount], digest.Tables[:shownDigitCount], digest.Conflicts[:shownDigitCount])
		digests[digest] = true
	}
	table.Flush()
	r.checkEqual("all full nodes have the same digests", "1", fmt.Sprint(len(digests)))
}
