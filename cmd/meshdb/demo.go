package main

import (
	"io"

	"github.com/spf13/cobra"

	"meshdb/internal/app/cluster"
	"meshdb/internal/app/demo"
)

func newDemoCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "demo",
		Short: "Watch clinics and laptops diverge, reconcile and undo a mistake",
		Long: `Start two clinics and two laptops as processes on loopback, with a small clinic data set. A laptop goes offline,
both sides edit, and they reconcile and resolve their conflicts. Then a mistaken merge of two patients is reverted.
Last, a third laptop joins with one ward's patients, and two patients are transferred.
The demo checks each result, and deletes its temporary data when it ends.`,
		Example: `  meshdb demo
  meshdb demo --stay`,
	}
	keepsRunning := command.Flags().Bool("stay", false, "keep the nodes running afterwards, and print the console's address")
	return newCommand(command, func(i *invocation) error {
		return runLocalCluster("", func(nodes *cluster.Cluster) error {
			narration := command.OutOrStdout()
			if i.isJSON {
				narration = io.Discard
			}
			report, err := demo.Run(i.ctx, nodes, narration)
			if err != nil {
				return err
			}
			if !*keepsRunning {
				return i.printResult(report, func() { i.printLine(`Run "meshdb demo --stay" to explore the result in the console.`) })
			}
			endpoints := listEndpoints(nodes)
			result := struct {
				demo.Report
				Nodes []endpoint `json:"nodes"`
			}{report, endpoints}
			if err := i.printResult(result, func() { printEndpoints(i, endpoints) }); err != nil {
				return err
			}
			return waitForInterrupt(i)
		})
	})
}
