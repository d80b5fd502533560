package main

import (
	"cmp"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync"

	"github.com/spf13/cobra"

	"meshdb/internal/app/node"
	"meshdb/internal/app/server"
	"meshdb/internal/base/terminal"
	"meshdb/internal/recovery/repair"
)

func newRepairCommand() *cobra.Command {
	var options node.RepairOptions
	command := &cobra.Command{
		Use:   "repair --data DIR [--peer HOST:PORT]",
		Short: "Salvage a node whose files are damaged",
		Long: `Check a stopped node and its branches, and replace each damaged store. The new one has every readable commit
and unsent row, and takes the rest from a peer. The damaged files are kept in DIR/damaged, and the output names
every commit that is lost.`,
		Example: `  meshdb repair --data laptop
  meshdb repair --data laptop --peer north.example:7470`,
	}
	command.Flags().StringVar(&options.PeerAddress, "peer", "", "the sync address `HOST:PORT` of a member to sync with")
	command.Flags().BoolVar(&options.IsOffline, "offline", false, "continue even if unsent edits depend on commits that only other nodes hold")
	command.Flags().BoolVar(&options.AllowsPartialResults, "allow-partial", false, "continue even if a destroyed write leaves a part of a transaction, or outdated rows")
	return newDataCommand(command, func(i *invocation) error {
		commandOptions := i.getNodeOptions() // its Credentials read the key once, which can come from a pipe
		stopProgress := sync.OnceFunc(terminal.ShowProgress(func() string { return "Repairing" }))
		_, err := server.OpenExclusively(i.ctx, commandOptions, func(nodeOptions node.Options) (struct{}, error) {
			nodeOptions.Logger = slog.New(slog.DiscardHandler) // it would repeat the report
			return struct{}{}, node.Repair(i.ctx, nodeOptions, options, func(report node.RepairReport) error {
				stopProgress()
				// The node forgets its losses when this returns.
				return cmp.Or(i.printResult(report, func() { printNodeRepair(i, report) }), i.output.Flush())
			})
		})
		stopProgress()
		if err != nil || options.PeerAddress == "" {
			return err
		}
		if i.client, err = server.Connect(i.ctx, commandOptions); err != nil {
			return err
		}
		_, err = i.client.SyncWith(i.ctx, options.PeerAddress)
		return errors.Join(err, i.client.Close())
	})
}

func printNodeRepair(i *invocation, report node.RepairReport) {
	if len(report.Problems) > 0 {
		printStoreRepair(i, "the node", "Lost, unless a peer received them", report.Report)
	} else if len(report.Branches)+len(report.LostValues) == 0 {
		i.printLine("Found no damage.")
	}
	for _, key := range report.LostValues {
		i.printLine("Lost: the lazy value %s, which no server had confirmed.", key)
	}
	printMigration(i, "the node", report.Report)
	for _, name := range slices.Sorted(maps.Keys(report.Branches)) {
		printStoreRepair(i, "branch "+name, "Lost", report.Branches[name])
		printMigration(i, "branch "+name, report.Branches[name])
	}
}

func printMigration(i *invocation, subject string, report repair.Report) {
	if report.MigratedFromFormat != 0 {
		i.printLine("Migrated %s from format %d, so earlier releases no longer open it.", subject, report.MigratedFromFormat)
	}
}

func printStoreRepair(i *invocation, subject, lostLabel string, report repair.Report) {
	if report.KeptDirectory == "" {
		i.printLine("Repaired %s.", subject)
	} else {
		i.printLine("Repaired %s. The damaged files are in %s.", subject, report.KeptDirectory)
	}
	for _, problem := range report.Problems {
		i.printLine("Damage: %s.", problem)
	}
	if len(report.Rewritten)+report.RestoredCommitCount > 0 {
		i.printLine("Salvaged %s unchanged, and %d under new IDs.", terminal.FormatCount(report.RestoredCommitCount, "commit"), len(report.Rewritten))
	}
	for _, rewritten := range report.Rewritten {
		if !rewritten.IsComplete {
			i.printLine("Possibly incomplete: commit %s is now %s, with the %s that could be read.",
				rewritten.Original, rewritten.Commit, terminal.FormatCount(rewritten.RowCount, "row"))
		}
	}
	printRanges := func(label string, ranges []repair.CommitRange) {
		for _, commits := range ranges {
			i.printLine("%s: %s, %s to %s.", label, terminal.FormatCount(commits.Last.Sequence-commits.First.Sequence+1, "commit"), commits.First, commits.Last)
		}
	}
	printRanges(lostLabel, report.Lost)
	printRanges("Missing until a sync brings them back", report.HeldElsewhere)
	if count := report.UnnamedReceivedCommitCount; count > 0 {
		i.printLine("Missing until a sync brings them back: %s from other nodes, with unreadable IDs.", terminal.FormatCount(count, "commit"))
	}
	for _, result := range report.PartialResults {
		i.printLine("Check: %s.", result)
	}
	for _, name := range report.LostLocalTables {
		i.printLine("Lost: the rows of the node-local table %s, whose definition is missing.", name)
	}
	for _, name := range report.SalvagedLocalTables {
		i.printLine("The node-local table %s has its readable rows, and can lack changes. The following concerns only replicated tables.", name)
	}
	if report.MayOmitLostCommits {
		i.printLine("The records of which commits existed are damaged too, so other unsent commits may be lost.")
	} else if report.IsLossless() && report.IsIncomplete() {
		i.printLine("No unsent edit is lost.")
	} else if report.IsLossless() && len(report.SalvagedLocalTables) > 0 {
		i.printLine("No edit of a replicated table is lost.")
	} else if report.IsLossless() {
		i.printLine("No edit is lost.")
	}
}
