package main

import (
	"github.com/spf13/cobra"

	"meshdb/internal/app/node"
)

func newInitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "init --data DIR --name NAME",
		Short: "Create a cluster and its first node",
		Long: `Create a cluster, its first node and an empty database "main" in a new or empty directory.
The node is an administrator, so it can invite others.`,
		Example: `  meshdb init --data north --name clinic-north
  meshdb serve --data north`,
	}
	name := command.Flags().String("name", "", "the node's `NAME` in the cluster")
	markRequired(command, "name")
	return newEncryptingCommand(command, func(i *invocation, options node.Options) error {
		created, err := node.Init(i.ctx, options, *name)
		if err != nil {
			return err
		}
		status := created.GetStatus()
		if err := created.Close(); err != nil {
			return err
		}
		return i.printResult(status, func() {
			i.printLine("Created node %s of a new cluster. Start it with: meshdb serve --data %s", status.Node, i.directory)
		})
	})
}
