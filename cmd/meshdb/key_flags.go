package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"golang.org/x/term"

	"meshdb/internal/storage/keyring"
)

const (
	keyFileFlag     = "key-file"
	keyFileVariable = "MESHDB_KEY_FILE"
)

func getKeyFile(flags *pflag.FlagSet) string {
	return cmp.Or(flags.Lookup(keyFileFlag).Value.String(), os.Getenv(keyFileVariable))
}

// getCredentials returns what opens an encrypted directory, for a command that has addDataFlag.
func getCredentials(ctx context.Context, flags *pflag.FlagSet) *keyring.Credentials {
	credentials := &keyring.Credentials{KeyFile: getKeyFile(flags)}
	if term.IsTerminal(int(os.Stdin.Fd())) {
		credentials.AskPassphrase = func() (string, error) {
			answers, err := promptForSecrets(ctx, "Passphrase: ")
			return answers[0], err
		}
	}
	return credentials
}

// secretFlags chooses the secret of a directory that a command encrypts.
type secretFlags struct {
	// prefix starts the name of each flag.
	prefix                   string
	isPassphrase, isKeyStore *bool
}

// addSecretFlags adds the alternatives to the flag prefix+"key-file", which command must have.
func addSecretFlags(command *cobra.Command, prefix string) secretFlags {
	added := secretFlags{
		prefix:       prefix,
		isPassphrase: command.Flags().Bool(prefix+"passphrase", false, "encrypt the directory with a passphrase, which is asked for on the terminal"),
		isKeyStore:   command.Flags().Bool(prefix+"key-store", false, "encrypt the directory with a new key in the current user's key store"),
	}
	command.MarkFlagsMutuallyExclusive(prefix+keyFileFlag, prefix+"passphrase", prefix+"key-store")
	return added
}

// getCreator returns node.Options.CreateSecret, which is nil unless the flags or keyFile choose a secret.
func (f secretFlags) getCreator(i *invocation, keyFile string) func() (*keyring.Secret, error) {
	switch {
	case *f.isPassphrase:
		return func() (*keyring.Secret, error) { return f.askNewPassphrase(i.ctx) }
	case *f.isKeyStore:
		return keyring.CreateInKeyStore
	case keyFile != "":
		return func() (*keyring.Secret, error) { return readOrCreateKeyFile(keyFile, i.directory) }
	}
	return nil
}

// getSource returns "" for a key file, which can open a directory of any source.
func (f secretFlags) getSource() keyring.Source {
	switch {
	case *f.isPassphrase:
		return keyring.SourcePassphrase
	case *f.isKeyStore:
		return keyring.SourceKeyStore
	}
	return ""
}

func (f secretFlags) askNewPassphrase(ctx context.Context) (*keyring.Secret, error) {
	if !term.IsTerminal(int(os.Stdin.Fd())) {
		return nil, fmt.Errorf("--%[1]spassphrase needs a terminal; without one, name a file that holds the passphrase with --%[1]skey-file", f.prefix)
	}
	answers, err := promptForSecrets(ctx, "New passphrase: ", "Repeat the new passphrase: ")
	if err != nil {
		return nil, err
	} else if answers[0] != answers[1] {
		return nil, errors.New("the two passphrases differ")
	}
	return keyring.NewPassphrase(answers[0])
}

// readOrCreateKeyFile refuses a path inside directory, each copy of which would hold the key.
func readOrCreateKeyFile(path, directory string) (*keyring.Secret, error) {
	absolutePath, pathErr := resolvePath(path)
	absoluteDirectory, directoryErr := resolvePath(directory)
	if relative, err := filepath.Rel(absoluteDirectory, absolutePath); errors.Join(pathErr, directoryErr, err) == nil && filepath.IsLocal(relative) {
		return nil, fmt.Errorf("the key file %s is inside the data directory; name a path outside it", path)
	}
	return keyring.ReadOrCreateKeyFile(path)
}

// resolvePath returns the absolute form of path without symbolic links. Its last element need not exist.
func resolvePath(path string) (string, error) {
	absolute, err := filepath.Abs(path)
	if err != nil {
		return "", err
	}
	if resolved, err := filepath.EvalSymlinks(absolute); err == nil {
		return resolved, nil
	}
	parent, err := filepath.EvalSymlinks(filepath.Dir(absolute))
	return filepath.Join(parent, filepath.Base(absolute)), err
}

// isKeyFile reports whether path holds an age key, or is the command's key file.
func isKeyFile(path string, flags *pflag.FlagSet) bool {
	if secret, err := keyring.ReadKeyFile(path); err == nil && secret.GetPublicKey() != "" {
		return true
	}
	info, pathErr := os.Stat(path)
	keyInfo, keyErr := os.Stat(getKeyFile(flags))
	return pathErr == nil && keyErr == nil && os.SameFile(info, keyInfo)
}
