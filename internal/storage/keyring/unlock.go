package keyring

import (
	"bytes"
	"errors"
	"fmt"

	"meshdb/internal/storage/encryption"
)

var (
	// ErrMissingKey reports an encrypted directory whose secret was not given.
	ErrMissingKey = errors.New("its key is missing")
	// ErrWrongKey reports a secret that is neither that of the directory nor its recovery key.
	ErrWrongKey = errors.New("wrong key")
)

// Credentials says how to get the secret of an encrypted directory. The zero value opens only those whose key is in the key store.
type Credentials struct {
	// KeyFile, if not empty, is used whatever the directory's Source is.
	KeyFile string
	// AskPassphrase is nil if nobody can be asked.
	AskPassphrase func() (string, error)

	// key is the last result of unwrapKey, and wrapped its input, so that a secret is read only once.
	key     encryption.Key
	wrapped []byte
}

// CheckAccess fails if directory is encrypted and the credentials do not open it. It returns "" for a plain directory, and writes nothing.
func (c *Credentials) CheckAccess(directory Directory) (Source, error) {
	stored, err := directory.readRecord()
	if stored == nil || err != nil {
		return "", err
	}
	_, err = c.unwrapKey(directory, stored)
	return stored.Source, err
}

func (c *Credentials) unwrapKey(directory Directory, stored *record) (encryption.Key, error) {
	if bytes.Equal(c.wrapped, stored.Wrapped) {
		return c.key, nil
	}
	secret, err := c.readSecret(stored)
	if err != nil {
		return encryption.Key{}, fmt.Errorf("%s is encrypted: %w", directory.Path, err)
	}
	key, isUnwrapped := stored.unwrapKey(secret)
	switch {
	case isUnwrapped:
		c.key, c.wrapped = key, stored.Wrapped
		return key, nil
	case stored.WrappedPrevious != nil:
		return key, fmt.Errorf("%w: %s does not open %s, whose change of key was interrupted; use the new key", ErrWrongKey, secret.description, directory.Path)
	}
	return key, fmt.Errorf("%w: %s does not open the encrypted directory %s", ErrWrongKey, secret.description, directory.Path)
}

func (c *Credentials) readSecret(stored *record) (*Secret, error) {
	switch {
	case c.KeyFile != "":
		return ReadKeyFile(c.KeyFile)
	case stored.Source == SourceKeyStore:
		return readKeyStore(stored.PublicKey)
	case stored.Source != SourcePassphrase:
		return nil, fmt.Errorf("%w; name its key file, or the recovery key's, with --key-file PATH or MESHDB_KEY_FILE", ErrMissingKey)
	case c.AskPassphrase == nil:
		return nil, fmt.Errorf("%w; enter the passphrase on a terminal, or name a file that holds it, or the recovery key, with --key-file PATH", ErrMissingKey)
	}
	passphrase, err := c.AskPassphrase()
	if err != nil {
		return nil, err
	}
	return NewPassphrase(passphrase)
}
