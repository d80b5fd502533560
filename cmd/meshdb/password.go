package main

import (
	"bufio"
	"cmp"
	"errors"
	"net/http"
	"os"

	"github.com/spf13/cobra"
	"golang.org/x/term"

	"meshdb/internal/app/api"
	"meshdb/internal/app/server"
)

func newPasswordCommand() *cobra.Command {
	return newDataCommand(&cobra.Command{
		Use:   "password --data DIR ACCOUNT",
		Short: "Change an account's password, given its current one",
		Long: `Change an account's password, given its current one. It works on any node, also offline, and syncs to the others.

On a terminal, it asks for the passwords. Otherwise it reads two lines: the current password and the new one.`,
		Example: "  meshdb password --data laptop ada",
		Args:    acceptArguments(1, 1),
	}, func(i *invocation) error {
		request, err := readPasswords(i) // before the node is opened, which locks its directory
		if err != nil {
			return err
		}
		if i.client, err = server.Connect(i.ctx, i.getNodeOptions()); err != nil {
			return err
		}
		request.Account = i.getArgument(0)
		err = callAPI(i, "Changing the password", http.MethodPost, "/password", request, func(result api.PasswordResult) {
			i.printLine("Changed the password of %s. Other nodes get it when they sync.", result.Account)
		})
		return errors.Join(err, i.client.Close())
	})
}

func readPasswords(i *invocation) (request api.PasswordRequest, _ error) {
	if term.IsTerminal(int(os.Stdin.Fd())) {
		return promptForPasswords(i)
	}
	input := readUntilCanceled(i.ctx, os.Stdin)
	defer input.Close()
	lines := bufio.NewScanner(input)
	for _, field := range []*string{&request.CurrentPassword, &request.NewPassword} {
		if !lines.Scan() {
			return request, cmp.Or(lines.Err(), errors.New("standard input needs two lines: the current password and the new one"))
		}
		*field = lines.Text()
	}
	return request, nil
}

func promptForPasswords(i *invocation) (request api.PasswordRequest, _ error) {
	answers, err := promptForSecrets(i.ctx, "Current password: ", "New password: ", "Repeat the new password: ")
	if err != nil {
		return request, err
	}
	if answers[1] != answers[2] {
		return request, errors.New("the two new passwords differ")
	}
	return api.PasswordRequest{CurrentPassword: answers[0], NewPassword: answers[1]}, nil
}
