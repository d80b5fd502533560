package fleet

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"meshdb/internal/app/cluster"
	"meshdb/internal/testing/bench/client"
	"meshdb/internal/testing/bench/workload"
)

// Layout describes the nodes of a fleet, which are named server1, server2, ..., laptop1, laptop2, ..., scoped1, scoped2, ...
type Layout struct {
	ServerCount, LaptopCount int
	// ScopedLaptopCount is the number of further laptops, each of which holds one clinic's patients.
	ScopedLaptopCount int
	// Scale is that of the clinic base that every node holds beside the workload's tables, or 0 for none.
	Scale float64
}

func (l Layout) listNames() (names []string) {
	for index := range l.ServerCount {
		names = append(names, getNodeName(serverPrefix, index))
	}
	for index := range l.LaptopCount {
		names = append(names, getNodeName(laptopPrefix, index))
	}
	for index := range l.ScopedLaptopCount {
		names = append(names, getNodeName(scopedPrefix, index))
	}
	return names
}

// createFirstServer returns the fleet's administrator, running binary and with its data. The binary of nodes creates the cluster.
func createFirstServer(ctx context.Context, nodes *cluster.Cluster, layout Layout, binary string) (*cluster.Node, error) {
	if layout.ServerCount < 1 || min(layout.LaptopCount, layout.ScopedLaptopCount) < 0 {
		return nil, fmt.Errorf("expected at least 1 server, 0 laptops and 0 scoped laptops, got %d, %d and %d",
			layout.ServerCount, layout.LaptopCount, layout.ScopedLaptopCount)
	}
	server, err := nodes.InitNode(ctx, getNodeName(serverPrefix, 0))
	if err != nil {
		return nil, err
	}
	server.Binary = binary
	if err := server.StartOnFreePorts(ctx, cluster.ServeOptions{}); err != nil {
		return nil, err
	}
	if layout.Scale != 0 {
		if err := importClinicBase(ctx, server, layout.Scale); err != nil {
			return nil, err
		}
	}
	database, err := server.OpenSQL(client.DatabaseName)
	if err != nil {
		return nil, err
	}
	return server, errors.Join(createTables(ctx, database, layout), database.Close())
}

func importClinicBase(ctx context.Context, server *cluster.Node, scale float64) error {
	directory := server.Directory + "-workload"
	defer os.RemoveAll(directory)
	source, err := workload.GenerateClinic(directory, workload.ClinicOptions{Seed: 1, Scale: scale, Backlog: 1, LaptopBacklog: 1, LaptopCount: 1})
	if err != nil {
		return err
	}
	return source.ImportBase(ctx, server)
}

// Prepare writes what a fleet on many machines starts from: the data directory server1, and for each other
// node a file NAME.invitation.
func Prepare(ctx context.Context, options cluster.Options, layout Layout) error {
	nodes, err := cluster.New(options)
	if err != nil {
		return err
	}
	defer nodes.Close()
	server, err := createFirstServer(ctx, nodes, layout, options.Binary)
	if err != nil {
		return err
	}
	for _, name := range layout.listNames()[1:] {
		invitation, err := server.CreateInvitation(ctx, name, listInviteFlags(name)...)
		if err != nil {
			return err
		}
		if err := os.WriteFile(filepath.Join(options.Directory, name+".invitation"), []byte(invitation), 0o600); err != nil {
			return err
		}
	}
	return server.Stop(ctx)
}
