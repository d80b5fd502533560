package main

import (
	"errors"
	"net/http"

	"github.com/spf13/cobra"

	"meshdb/internal/app/api"
	"meshdb/internal/app/node"
	"meshdb/internal/sync/membership"
)

func newInviteCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "invite --data DIR --name NAME",
		Short: "Print an invitation for a new node",
		Long: `On an administrator, print an invitation for the node NAME, to pass to "meshdb join".
An invitation is a secret: whoever holds it can copy all the data, or with --scope that of the scope.`,
		Example: `  meshdb invite --data north --name laptop-7
  meshdb invite --data north --name laptop-8 --scope north
  meshdb invite --data north --name clinic-south --admin --expires 1d`,
	}
	request := api.InvitationRequest{Lifetime: new(node.Duration(membership.DefaultInvitationLifetime))}
	command.Flags().StringVar(&request.Name, "name", "", "the new node's `NAME`")
	command.Flags().BoolVar(&request.IsAdministrator, "admin", false, "let the new node invite, revoke and change accounts")
	command.Flags().StringVar(&request.Scope, "scope", "", "let the new node hold only the scope with this `NAME`")
	command.Flags().Var(durationFlag{request.Lifetime}, "expires", "how long the invitation is valid")
	markRequired(command, "name")
	return newClientCommand(command, func(i *invocation) error {
		if command.Flags().Changed("scope") && request.Scope == "" {
			return errors.New("--scope is empty; omit it to invite a full node")
		}
		return callAPI(i, "Inviting", http.MethodPost, "/invitations", request, func(invitation api.Invitation) {
			i.printLine("%s", invitation.Text)
		})
	})
}
