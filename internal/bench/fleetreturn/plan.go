// Package fleetreturn times the return of many laptops to a fleet whose clinics are joined by limited links.
//
// Each member runs the same two steps beside its node: WriteBacklog, and later MeasureReturn. Members wait for each
// other through rows of the database, so the steps run alike in one process (local.go) and on many machines.
package fleetreturn

import (
	"context"
	"encoding/json"
	"os"
	"path/filepath"
	"strings"

	"meshdb/internal/bench/client"
	"meshdb/internal/bench/oracle"
	"meshdb/internal/bench/workload"
	"meshdb/internal/cluster"
)

const planFileName = "plan.json"

// benchmarkTables holds the marks through which members wait for each other, and the edits made during the return.
var benchmarkTables = []string{
	"CREATE TABLE return_marks (stage VARCHAR(16), member VARCHAR(16), PRIMARY KEY (stage, member))",
	"CREATE TABLE desk_notes (id BIGINT AUTO_INCREMENT PRIMARY KEY, patient INT, note VARCHAR(100), KEY (patient))",
}

// Plan is what every member knows of the fleet.
type Plan struct {
	workload.FleetOptions
	// Invitations has an entry for every member but the first server.
	Invitations map[string]string
}

// Prepare creates the first server's data directory with the base rows, and beside it the file of the plan.
func Prepare(ctx context.Context, nodeOptions cluster.Options, options workload.FleetOptions) (*Plan, error) {
	nodes, err := cluster.New(nodeOptions)
	if err != nil {
		return nil, err
	}
	defer nodes.Close()
	plan := &Plan{options, map[string]string{}}
	err = plan.useWorkload(nil, true, func(source *workload.Workload) error { return plan.createFirstServer(ctx, nodes, source) })
	if err != nil {
		return nil, err
	}
	encoded, err := json.Marshal(plan)
	if err != nil {
		return nil, err
	}
	return plan, os.WriteFile(filepath.Join(nodeOptions.Directory, planFileName), encoded, 0o600)
}

// ReadPlan reads the plan that Prepare wrote to directory.
func ReadPlan(directory string) (*Plan, error) {
	encoded, err := os.ReadFile(filepath.Join(directory, planFileName))
	if err != nil {
		return nil, err
	}
	plan := new(Plan)
	return plan, json.Unmarshal(encoded, plan)
}

func (p *Plan) createFirstServer(ctx context.Context, nodes *cluster.Cluster, source *workload.Workload) error {
	members := p.ListMembers()
	server, err := nodes.InitNode(ctx, members[0].Name)
	if err != nil {
		return err
	}
	if err := server.Start(ctx, cluster.ServeOptions{}); err != nil {
		return err
	}
	if err := source.ImportBase(ctx, server); err != nil {
		return err
	}
	if _, err := server.RunCommand(ctx, "sql", strings.Join(benchmarkTables, ";")); err != nil {
		return err
	}
	for _, member := range members[1:] {
		if p.Invitations[member.Name], err = server.CreateInvitation(ctx, member.Name); err != nil {
			return err
		}
	}
	return server.Stop(ctx)
}

// useWorkload generates the streams of members in a temporary directory, and calls action with them.
func (p *Plan) useWorkload(members []workload.Member, includesBase bool, action func(*workload.Workload) error) error {
	directory, err := os.MkdirTemp("", "meshbench")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	source, err := workload.GenerateFleet(directory, p.FleetOptions, members, includesBase)
	if err != nil {
		return err
	}
	return action(source)
}

// CheckRows compares every row and conflict of the workload's tables on a running node with the oracle's.
func (p *Plan) CheckRows(ctx context.Context, node *cluster.Node) error {
	return p.useWorkload(p.ListMembers(), true, func(source *workload.Workload) error {
		expectation, err := oracle.Build(source)
		if err != nil {
			return err
		}
		database, err := node.OpenSQL(client.DatabaseName)
		if err != nil {
			return err
		}
		defer database.Close()
		return expectation.Check(ctx, database, nil)
	})
}
