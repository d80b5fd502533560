package main

import (
	"errors"
	"net/http"

	"github.com/spf13/cobra"

	"meshdb/internal/app/api"
	"meshdb/internal/app/node"
	"meshdb/internal/app/server"
	"meshdb/internal/storage/keyring"
)

func newEncryptCommand() *cobra.Command {
	return newEncryptingCommand(&cobra.Command{
		Use:   "encrypt --data DIR",
		Short: "Encrypt the files of a stopped node",
		Long: `Encrypt a stopped node or a backup in place, with a key file, a passphrase or the system's key store.
If the command is interrupted, the next one that has the key finishes it.

The disk's free space and earlier backups can still hold the plain files.`,
		Example: `  meshdb encrypt --data laptop --passphrase
  meshdb encrypt --data north --key-file /media/keys/north.key`,
	}, func(i *invocation, options node.Options) error {
		if options.CreateSecret == nil {
			return addUsageHint(i.command, errors.New("one of --key-file PATH, --passphrase and --key-store is required"))
		}
		return changeEncryption(i, options, node.Encrypt)
	})
}

// newEncryptingCommand is newDataCommand for a command that can encrypt a plain or new directory.
func newEncryptingCommand(command *cobra.Command, run func(*invocation, node.Options) error) *cobra.Command {
	var secret secretFlags
	newDataCommand(command, func(i *invocation) error {
		options := i.getNodeOptions()
		options.CreateSecret, options.ExpectedKeySource = secret.getCreator(i, options.Credentials.KeyFile), secret.getSource()
		return run(i, options)
	})
	secret = addSecretFlags(command, "")
	command.Flags().Lookup(keyFileFlag).Usage = "encrypt the directory with the key in the file `PATH`, which is created if it is missing (default $" + keyFileVariable + ")"
	return command
}

func changeEncryption(i *invocation, options node.Options, change func(node.Options) (node.EncryptionStatus, error)) error {
	status, err := server.OpenExclusively(i.ctx, options, change)
	if err != nil {
		return err
	}
	return i.printResult(status, func() { i.printLine("%s is %s.", i.directory, describeEncryption(status)) })
}

func describeEncryption(status node.EncryptionStatus) string {
	if !status.IsEncrypted {
		return "not encrypted"
	}
	text := "encrypted with " + map[keyring.Source]string{
		keyring.SourceFile: "a key file", keyring.SourcePassphrase: "a passphrase", keyring.SourceKeyStore: "a key in the key store",
	}[status.KeySource]
	if status.RecoveryKey == "" {
		return text + ", without a recovery key"
	}
	return text + ", and for the recovery key " + status.RecoveryKey
}

func newKeyCommand() *cobra.Command {
	command := &cobra.Command{Use: "key", Short: "Change a node's key, or the cluster's recovery key", Args: acceptArguments(0, 0), RunE: func(command *cobra.Command, _ []string) error {
		return addUsageHint(command, errors.New("expected change or set-recovery"))
	}}
	command.AddCommand(newKeyChangeCommand(), newSetRecoveryCommand())
	return command
}

func newKeyChangeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "change --data DIR",
		Short: "Encrypt a stopped node again, with a new key",
		Long: `Encrypt every file of a stopped node again, with a new key. The present key or the recovery key opens it.
If the command is interrupted, the next one that has the new key finishes it. Earlier backups keep their key.`,
		Example: `  meshdb key change --data laptop --new-passphrase
  meshdb key change --data laptop --key-file recovery.key --new-key-file /media/keys/laptop.key`,
	}
	newKeyFile := command.Flags().String("new-"+keyFileFlag, "", "encrypt the directory with the key in the file `PATH`, which is created if it is missing")
	secret := addSecretFlags(command, "new-")
	return newDataCommand(command, func(i *invocation) error {
		options := i.getNodeOptions()
		if options.CreateSecret = secret.getCreator(i, *newKeyFile); options.CreateSecret == nil {
			return addUsageHint(command, errors.New("one of --new-key-file PATH, --new-passphrase and --new-key-store is required"))
		}
		return changeEncryption(i, options, node.ChangeKey)
	})
}

func newSetRecoveryCommand() *cobra.Command {
	return newClientCommand(&cobra.Command{
		Use:   "set-recovery --data DIR FILE",
		Short: "Set the key that opens every encrypted node and backup",
		Long: `On an administrator, make the key in FILE the cluster's recovery key. FILE is created if it is missing.
Only its public half is stored. From its next sync, an encrypted node and its new backups also open with --key-file FILE.`,
		Example: "  meshdb key set-recovery --data north /media/safe/recovery.key",
		Args:    acceptArguments(1, 1),
	}, func(i *invocation) error {
		secret, err := readOrCreateKeyFile(i.arguments[0], i.directory)
		if err != nil {
			return err
		} else if secret.GetPublicKey() == "" {
			return errors.New(i.arguments[0] + " holds no age key; name a new file")
		}
		return callAPI(i, "Committing", http.MethodPost, "/recovery-key", api.RecoveryKey{PublicKey: secret.GetPublicKey()}, func(result api.RecoveryKey) {
			i.printLine("The recovery key is %s. Keep %s offline: it opens each encrypted node that has synced since.", result.PublicKey, i.arguments[0])
		})
	})
}
