package main

import (
	"net/http"
	"path/filepath"

	"github.com/spf13/cobra"

	"meshdb/internal/app/api"
)

func newBackupCommand() *cobra.Command {
	return newClientCommand(&cobra.Command{
		Use:   "backup --data DIR DESTINATION",
		Short: "Copy a node, running or not, to a new directory",
		Long: `Write a consistent copy of the node, with its branches, keys and token, to a new or empty directory.
It first verifies all checksums, and fails if a file is damaged. An encrypted copy gets a new token.
Writers do not wait for it. To restore, serve the copy; the node gets newer commits back from its peers.`,
		Example: `  meshdb backup --data north /var/lib/meshdb-backups/monday
  meshdb serve --data /var/lib/meshdb-backups/monday --peer south.example:7470`,
		Args: acceptArguments(1, 1),
	}, func(i *invocation) error {
		destination, err := filepath.Abs(i.arguments[0])
		if err != nil {
			return err
		}
		return callAPI(i, "Copying", http.MethodPost, "/backup", api.Backup{Directory: destination}, func(backup api.BackupResult) {
			if backup.IsEncrypted {
				i.printLine("Wrote a backup to %s. It is encrypted with the node's key, and has its own token.", backup.Directory)
			} else {
				i.printLine("Wrote a backup to %s. It holds the node's keys and all its data, unencrypted.", backup.Directory)
			}
			if backup.Missing.Count > 0 {
				i.printLine("It lacks %s that the node does not hold.", formatValues(backup.Missing))
			}
		})
	})
}
