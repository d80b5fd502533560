// Command meshdb runs and operates the nodes of a peer-to-peer SQL database.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"meshdb/internal/app/node"
	"meshdb/internal/base/memory"
	"meshdb/internal/base/terminal"
)

func main() {
	time.Local = time.UTC // go-mysql-server takes the time zone SYSTEM from it, and that must be the same on every node
	memory.TuneCollector()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// The first signal asks for a clean end, and a second one kills.
	context.AfterFunc(ctx, stop)
	command, err := newRootCommand().ExecuteContextC(ctx)
	if err == nil {
		return
	}
	if ctx.Err() != nil && (errors.Is(err, context.Canceled) || errors.Is(err, context.Cause(ctx))) {
		err = errors.New("interrupted")
	}
	fmt.Fprintf(os.Stderr, "%s: %s\n", command.CommandPath(), terminal.EscapeLines(err.Error()))
	os.Exit(1)
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "meshdb",
		Short: "A peer-to-peer SQL database whose changes sync, merge and can be undone",
		Long: `meshdb is a peer-to-peer SQL database. Every node accepts edits, online or not.
A node holds all the data, or one scope of it, such as one clinic's patients.

Commands that take --data work whether or not a node is serving that directory.
Run "meshdb demo" for a tour.`,
		Version:       node.GetVersion(),
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	root.SetFlagErrorFunc(addUsageHint)
	cobra.EnableCommandSorting = false
	addGroup(root, "Nodes", newInitCommand(), newInviteCommand(), newJoinCommand(), newServeCommand(), newServiceCommand(), newStatusCommand(),
		newSyncCommand(), newPrefetchCommand(), newMembersCommand(), newScopeCommand(), newBundleCommand(), newPasswordCommand())
	addGroup(root, "Data", newSQLCommand(), newImportCommand(), newExportCommand(), newSetLocalCommand())
	addGroup(root, "History", newLogCommand(), newShowCommand(), newDiffCommand(), newHistoryCommand(), newChangesCommand(), newRevertCommand(),
		newReviewCommand(), newMarkReviewedCommand(), newConflictsCommand(), newResolveCommand(), newPolicyCommand(), newBranchCommand(), newMergeCommand())
	addGroup(root, "Maintenance", newBackupCommand(), newDetachCommand(), newEncryptCommand(), newKeyCommand(), newVerifyCommand(), newRepairCommand(),
		newAcceptLossCommand(), newGCCommand(), newUpgradeCommand(), newMetricsTokenCommand())
	addGroup(root, "Local clusters", newDemoCommand(), newClusterCommand())
	root.AddCommand(newVersionCommand())
	return root
}

func addGroup(root *cobra.Command, title string, commands ...*cobra.Command) {
	root.AddGroup(&cobra.Group{ID: title, Title: title + ":"})
	for _, command := range commands {
		command.GroupID = title
		root.AddCommand(command)
	}
}

func addUsageHint(command *cobra.Command, err error) error {
	return fmt.Errorf("%w\nUsage: %s\nRun \"%s --help\" for examples", err, command.UseLine(), command.CommandPath())
}

// acceptArguments requires between minCount and maxCount positional arguments.
func acceptArguments(minCount, maxCount int) cobra.PositionalArgs {
	return func(command *cobra.Command, arguments []string) error {
		switch {
		case len(arguments) < minCount:
			return addUsageHint(command, errors.New("an argument is missing"))
		case len(arguments) > maxCount:
			return addUsageHint(command, fmt.Errorf("unexpected argument %q", arguments[maxCount]))
		}
		return nil
	}
}
