// Package fleetreturn times the return of many laptops to a fleet whose clinics are joined by limited links.
//
// Each member runs the same steps beside its node: WriteBacklog, MeasureReturn and, on a server, CheckClinic. Members wait for
// each other through rows of the database, so the steps run alike in one process (local.go) and on many machines.
package fleetreturn

import (
	"cmp"
	"context"
	"encoding/json"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"meshdb/internal/app/cluster"
	"meshdb/internal/testing/bench/workload"
)

const planFileName = "plan.json"

// benchmarkTables holds the marks through which members wait for each other, and the edits made during the return.
var benchmarkTables = []string{
	"CREATE TABLE return_marks (stage VARCHAR(16), member VARCHAR(16), PRIMARY KEY (stage, member))" + workload.BinaryTableOption,
	"CREATE TABLE desk_notes (id BIGINT AUTO_INCREMENT PRIMARY KEY, patient INT, note VARCHAR(100), KEY (patient))" + workload.BinaryTableOption,
}

const (
	insertMarkStatement = "INSERT INTO return_marks VALUES (?, ?)"
	insertNoteStatement = "INSERT INTO desk_notes (patient, note) VALUES (?, ?)"
)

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
	if err := plan.createFirstServer(ctx, nodes); err != nil {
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

func (p *Plan) createFirstServer(ctx context.Context, nodes *cluster.Cluster) error {
	directory, err := os.MkdirTemp("", "meshbench")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	source, err := workload.GenerateFleetBase(directory, p.FleetOptions)
	if err != nil {
		return err
	}
	members := p.ListMembers()
	server, err := nodes.InitNode(ctx, members[0].Name)
	if err != nil {
		return err
	}
	if err := server.StartOnFreePorts(ctx, cluster.ServeOptions{}); err != nil {
		return err
	}
	if err := source.ImportBase(ctx, server); err != nil {
		return err
	}
	if _, err := server.RunCommand(ctx, "sql", strings.Join(benchmarkTables, ";")); err != nil {
		return err
	}
	var mutex sync.Mutex
	var group errgroup.Group
	group.SetLimit(runtime.NumCPU())
	for _, member := range members[1:] {
		group.Go(func() error {
			invitation, err := server.CreateInvitation(ctx, member.Name)
			mutex.Lock()
			defer mutex.Unlock()
			p.Invitations[member.Name] = invitation
			return err
		})
	}
	return cmp.Or(group.Wait(), server.Stop(ctx))
}

func (p *Plan) listServers() []workload.Member { return p.ListMembers()[:p.ClinicCount] }

func (p *Plan) listLaptops() []workload.Member { return p.ListMembers()[p.ClinicCount:] }
