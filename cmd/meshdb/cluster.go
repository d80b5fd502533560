package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"meshdb/internal/app/cluster"
	"meshdb/internal/app/node"
	"meshdb/internal/base/terminal"
)

// maxClusterNodeCount keeps a typing error from exhausting the machine's memory or ports.
const maxClusterNodeCount = 2000

func newClusterCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "cluster",
		Short: "Run several connected nodes on this machine",
		Long: `Start nodes as separate processes on loopback, print how to reach them, and run until interrupted.
The data is temporary unless --data names a directory, in which a later run finds the same nodes again.`,
		Example: `  meshdb cluster --nodes 5
  meshdb cluster --data playground --json`,
	}
	nodeCount := command.Flags().Int("nodes", 3, "the number of nodes")
	directory := command.Flags().String("data", "", "keep the nodes' data directories and logs in `DIR`")
	return newCommand(command, func(i *invocation) error {
		if *nodeCount < 1 || *nodeCount > maxClusterNodeCount {
			return fmt.Errorf("--nodes is %d, and must be from 1 to %d", *nodeCount, maxClusterNodeCount)
		}
		return runLocalCluster(*directory, func(nodes *cluster.Cluster) error {
			stopProgress := terminal.ShowProgress(func() string { return "Starting nodes" })
			err := startNodes(i.ctx, nodes, *nodeCount)
			stopProgress()
			if err != nil {
				return err
			}
			endpoints := listEndpoints(nodes)
			if err := i.printResult(map[string]any{"nodes": endpoints}, func() { printEndpoints(i, endpoints) }); err != nil {
				return err
			}
			return waitForInterrupt(i)
		})
	})
}

// runLocalCluster calls run with an empty cluster of this executable, and then stops its nodes. Without a
// directory it uses a temporary one and deletes it.
func runLocalCluster(directory string, run func(*cluster.Cluster) error) error {
	const stopTimeout = 30 * time.Second
	binary, err := os.Executable()
	if err != nil {
		return err
	}
	if directory == "" {
		if directory, err = os.MkdirTemp("", "meshdb-"); err != nil {
			return err
		}
		defer os.RemoveAll(directory)
	}
	nodes, err := cluster.New(cluster.Options{Binary: binary, Directory: directory})
	if err != nil {
		return err
	}
	runErr := run(nodes)
	ctx, cancel := context.WithTimeout(context.Background(), stopTimeout)
	defer cancel()
	// One node's failure must not cut short the shutdown of the others.
	stopErr := cluster.ForEach(ctx, nodes.ListNodes(), func(_ context.Context, member *cluster.Node) error { return member.Stop(ctx) })
	return errors.Join(runErr, stopErr, nodes.Close())
}

// startNodes connects the nodes as a tree, which bounds the links of each.
func startNodes(ctx context.Context, nodes *cluster.Cluster, nodeCount int) error {
	const fanOut = 8
	parents := map[*cluster.Node]*cluster.Node{}
	var members []*cluster.Node
	for index := range nodeCount {
		member, err := nodes.AddNode(fmt.Sprintf("node-%d", index+1))
		if err != nil {
			return err
		}
		if members = append(members, member); index > 0 {
			parents[member] = members[(index-1)/fanOut]
		}
	}
	for first, end := 0, 1; first < nodeCount; first, end = end, min(end*fanOut+1, nodeCount) {
		err := cluster.ForEach(ctx, members[first:end], func(ctx context.Context, member *cluster.Node) error {
			return startNode(ctx, member, members[0], parents[member])
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// startNode creates member unless an earlier run did, and starts it. parent is nil for the administrator.
func startNode(ctx context.Context, member, administrator, parent *cluster.Node) (err error) {
	var options cluster.ServeOptions
	if parent != nil {
		options.Peers = []string{parent.SyncAddress}
	}
	switch {
	case node.CheckDirectory(member.Directory) == nil:
	case parent == nil:
		err = member.Init(ctx)
	default:
		err = member.Enrol(ctx, administrator, parent)
	}
	if err != nil {
		return err
	}
	return member.Start(ctx, options)
}

// endpoint says how to reach a node.
type endpoint struct {
	Name        string `json:"name"`
	Directory   string `json:"directory"`
	SQLAddress  string `json:"sql_address"`
	URL         string `json:"url"`
	SyncAddress string `json:"sync_address"`
	TokenPath   string `json:"token_file"`
	ProcessID   int    `json:"pid"`
}

func listEndpoints(nodes *cluster.Cluster) (endpoints []endpoint) {
	for _, member := range nodes.ListNodes() {
		endpoints = append(endpoints, endpoint{
			Name: member.Name, Directory: member.Directory, SQLAddress: member.SQLAddress, URL: member.GetURL(),
			SyncAddress: member.SyncAddress, TokenPath: member.GetTokenPath(), ProcessID: member.GetProcessID(),
		})
	}
	return endpoints
}

func printEndpoints(i *invocation, endpoints []endpoint) {
	table := terminal.NewTable(i.output, "NODE", "SQL", "CONSOLE AND API", "SYNC", "PID", "DATA")
	for _, entry := range endpoints {
		table.AddRow(entry.Name, entry.SQLAddress, entry.URL, entry.SyncAddress, entry.ProcessID, entry.Directory)
	}
	table.Flush()
	first := endpoints[0]
	i.printLine("")
	i.printLine("Console:   %s, as root, with the password in %s", first.URL, first.TokenPath)
	i.printLine("SQL shell: %s sql --data %s", os.Args[0], first.Directory)
	i.printLine("Press Ctrl-C to stop the nodes.")
}

func waitForInterrupt(i *invocation) error {
	if err := i.output.Flush(); err != nil {
		return err
	}
	<-i.ctx.Done()
	return nil
}
