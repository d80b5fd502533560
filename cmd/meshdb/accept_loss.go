package main

import (
	"net/http"

	"github.com/spf13/cobra"

	"meshdb/internal/app/api"
	"meshdb/internal/base/terminal"
)

func newAcceptLossCommand() *cobra.Command {
	return newClientCommand(&cobra.Command{
		Use:   "accept-loss --data DIR",
		Short: "Answer SQL without the commits that the node has lost",
		Long: `A node that started from a backup, found damage, or was told by a peer that it once had more commits answers no
SQL until it has them back. This command lets it answer from the data that it has. The lost commits still
return by sync if a member holds them, and later edits merge with them like offline edits.`,
		Example: "  meshdb accept-loss --data north",
	}, func(i *invocation) error {
		return callAPI(i, "Accepting the loss", http.MethodPost, "/accept-loss", nil, func(accepted api.AcceptedLoss) {
			if accepted.Loss == nil {
				i.printLine("The node knows of no lost commits.")
			} else {
				i.printLine("Accepted the loss (%s). Answers can lack those commits until a sync returns them.", terminal.Escape(accepted.Loss.Reason))
			}
		})
	})
}
