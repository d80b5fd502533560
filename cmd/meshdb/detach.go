package main

import (
	"errors"
	"fmt"
	"net/http"
	"path/filepath"

	"github.com/spf13/cobra"

	"meshdb/internal/app/api"
	"meshdb/internal/app/node"
	"meshdb/internal/app/server"
	"meshdb/internal/base/terminal"
	"meshdb/internal/sync/membership"
)

type detachReport struct {
	node.Status
	Directory string `json:"directory"`
	node.BackupValues
}

func newDetachCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "detach --data DIR --name NAME OUTPUT_DIRECTORY",
		Short: "Copy a node as the founder of a new cluster, for a rehearsal",
		Long: `Copy a full node, running or not, or its backup, to a new or empty directory. DIR is not changed, even if an earlier release wrote it.
The copy has the rows, lazy values, schema, accounts, scopes, conflicts, branches, retained history and cluster version.
It has new keys and no other members, so it cannot sync with the original's cluster.`,
		Example: `  meshdb detach --data /var/lib/meshdb-backups/monday --name drill drill
  meshdb serve --data drill`,
		Args: acceptArguments(1, 1),
	}
	name := command.Flags().String("name", "", "the copy's `NAME` in its cluster")
	markRequired(command, "name")
	return newDataCommand(command, func(i *invocation) error {
		stopProgress := terminal.ShowProgress(func() string { return "Copying" })
		report, err := detachNode(i, *name)
		if stopProgress(); err != nil {
			return err
		}
		return i.printResult(report, func() {
			i.printLine("Created node %s of a new cluster. Start it with: meshdb serve --data %s", report.Node, i.arguments[0])
			if report.Missing.Count > 0 {
				i.printLine("It lacks %s that the original does not hold.", formatValues(report.Missing))
			}
		})
	})
}

func detachNode(i *invocation, name string) (report detachReport, err error) {
	if err := membership.ValidateNewName(name); err != nil {
		return report, err
	} else if report.Directory, err = filepath.Abs(i.arguments[0]); err != nil {
		return report, err
	}
	options := i.getNodeOptions()
	if report.BackupValues, err = writeBackupOfFullNode(i, options, report.Directory); err != nil {
		return report, err
	}
	options.Directory = report.Directory
	detached, err := node.Detach(i.ctx, options, name)
	if err != nil {
		return report, err
	}
	report.Status = detached.GetStatus()
	return report, detached.Close()
}

func writeBackupOfFullNode(i *invocation, options node.Options, destination string) (_ node.BackupValues, err error) {
	source, err := server.ConnectWith(i.ctx, options, func(options node.Options) (*node.Node, error) {
		return node.OpenDetachSource(options, destination)
	})
	if err != nil {
		return node.BackupValues{}, err
	}
	defer func() { err = errors.Join(err, source.Close()) }()
	var backup api.BackupResult
	status, err := source.GetStatus(i.ctx)
	if err == nil && status.Scope != nil {
		err = fmt.Errorf("%s holds only one scope; detach a full node or its backup", status.Node)
	} else if err == nil {
		err = source.Call(i.ctx, http.MethodPost, "/backup", api.Backup{Directory: destination}, &backup)
	}
	return backup.BackupValues, err
}
