package main

import (
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"meshdb/internal/app/node"
	"meshdb/internal/app/server"
)

func newJoinCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "join --data DIR --invite TEXT --peer HOST:PORT",
		Short: "Enrol in a cluster and copy its data",
		Long: `Redeem an invitation through any member's sync address, and copy the data. The address is not remembered.

Run the command again to resume an interrupted copy. On a revoked node, a new invitation for the same
name enrols it again and keeps its data.`,
		Example: `  meshdb join --data laptop --invite "$INVITATION" --peer north.example:7470
  meshdb join --data laptop --invite - --peer north.example:7470 < invitation.txt`,
	}
	invitation := command.Flags().String("invite", "", "the `TEXT` that \"meshdb invite\" printed, or - to read it from standard input")
	address := command.Flags().String("peer", "", "the sync address `HOST:PORT` of any member")
	isRowsOnly := addRowsOnlyFlag(command)
	markRequired(command, "invite", "peer")
	return newEncryptingCommand(command, func(i *invocation, options node.Options) error {
		text, err := readInvitation(i, *invitation)
		if err != nil {
			return err
		}
		joined, err := server.OpenExclusively(i.ctx, options, func(options node.Options) (*node.Node, error) {
			return node.Join(i.ctx, options, text, *address)
		})
		if err != nil {
			return err
		}
		i.client = server.ConnectInProcess(joined)
		if err = syncWithPeer(i, *address, *isRowsOnly); err != nil {
			err = fmt.Errorf("enrolled, but the copy stopped; run the command again to resume it: %w", err)
		}
		return errors.Join(err, i.client.Close())
	})
}

func readInvitation(i *invocation, flagValue string) (string, error) {
	const maxInvitationBytes = 1 << 20
	if flagValue != "-" {
		return strings.TrimSpace(flagValue), nil
	}
	text, err := io.ReadAll(io.LimitReader(readUntilCanceled(i.ctx, i.command.InOrStdin()), maxInvitationBytes))
	return strings.TrimSpace(string(text)), err
}
