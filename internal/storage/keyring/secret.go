package keyring

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"strings"
	"unicode/utf8"

	"filippo.io/age"
	keystore "github.com/zalando/go-keyring"

	"meshdb/internal/base/atomicfile"
)

// Source says where the secret of a directory comes from.
type Source string

// The sources of a secret.
const (
	SourceFile       Source = "file"
	SourcePassphrase Source = "passphrase"
	SourceKeyStore   Source = "key_store"
)

const (
	minPassphraseLength = 12
	maxKeyFileBytes     = 64 << 10
	keyStoreService     = "meshdb"
)

// Secret is what a person or a machine presents to open a directory.
type Secret struct {
	source     Source
	identities []age.Identity
	recipient  age.Recipient
	// description names the secret in an error.
	description string
	isTooShort  bool
}

func newKeySecret(source Source, description string, key *age.X25519Identity) *Secret {
	return &Secret{source: source, description: description, identities: []age.Identity{key}, recipient: key.Recipient()}
}

// NewPassphrase returns the secret of a passphrase.
func NewPassphrase(passphrase string) (*Secret, error) {
	identity, identityErr := age.NewScryptIdentity(passphrase)
	recipient, recipientErr := age.NewScryptRecipient(passphrase)
	if errors.Join(identityErr, recipientErr) != nil {
		return nil, errors.New("the passphrase is empty")
	}
	return &Secret{
		source: SourcePassphrase, description: "the passphrase", identities: []age.Identity{identity}, recipient: recipient,
		isTooShort: utf8.RuneCountInString(passphrase) < minPassphraseLength,
	}, nil
}

// GetPublicKey returns the age recipient of the secret, or "" for a passphrase.
func (s *Secret) GetPublicKey() string {
	if recipient, isKey := s.recipient.(*age.X25519Recipient); isKey {
		return recipient.String()
	}
	return ""
}

var errEmptyKeyFile = errors.New("it is empty")

// ReadKeyFile returns the secret in a file, which holds age identities or else a passphrase.
func ReadKeyFile(path string) (*Secret, error) {
	secret, err := readKeyFile(path)
	if err != nil {
		return nil, fmt.Errorf("read the key file %s: %w", path, err)
	}
	secret.description = "the key in " + path
	return secret, nil
}

func readKeyFile(path string) (*Secret, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, errors.Unwrap(err)
	}
	defer file.Close()
	content, err := io.ReadAll(io.LimitReader(file, maxKeyFileBytes+1))
	switch {
	case err != nil:
		return nil, errors.Unwrap(err)
	case len(content) == 0:
		return nil, errEmptyKeyFile
	case len(content) > maxKeyFileBytes:
		return nil, fmt.Errorf("it is larger than %d KiB", maxKeyFileBytes>>10)
	case !bytes.Contains(content, []byte("AGE-SECRET-KEY-")):
		return parsePassphraseFile(strings.TrimRight(string(content), "\r\n"))
	}
	identities, err := age.ParseIdentities(bytes.NewReader(content))
	if err != nil {
		return nil, err
	}
	secret := newKeySecret(SourceFile, "", identities[0].(*age.X25519Identity))
	secret.identities = identities
	return secret, nil
}

func parsePassphraseFile(text string) (*Secret, error) {
	if CheckPublicKey(text) == nil {
		return nil, errors.New("it holds a public key, and a secret key is required")
	}
	return NewPassphrase(text)
}

// CheckPublicKey fails unless text is an age recipient.
func CheckPublicKey(text string) error {
	if _, err := age.ParseX25519Recipient(text); err != nil {
		// The error of age quotes text, which can be a secret key.
		return errors.New("expected an age public key, which starts with age1")
	}
	return nil
}

// ReadOrCreateKeyFile is ReadKeyFile, after it has written a new key to a file that is missing or empty.
func ReadOrCreateKeyFile(path string) (*Secret, error) {
	secret, err := ReadKeyFile(path)
	if !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, errEmptyKeyFile) {
		return secret, err
	}
	if err := appendNewKey(path); err != nil {
		return nil, fmt.Errorf("create the key file: %w", err)
	}
	return ReadKeyFile(path)
}

// appendNewKey replaces nothing, so all processes that create one file at once use its first key.
func appendNewKey(path string) error {
	key, err := age.GenerateX25519Identity()
	if err != nil {
		return err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	_, err = file.WriteString(key.String() + "\n")
	return errors.Join(err, file.Sync(), file.Close(), atomicfile.SyncParent(path))
}

// CreateInKeyStore adds a new key to the current user's key store. The entry's name is the public key.
func CreateInKeyStore() (*Secret, error) {
	key, err := age.GenerateX25519Identity()
	if err != nil {
		return nil, err
	}
	if err := keystore.Set(keyStoreService, key.Recipient().String(), key.String()); err != nil {
		return nil, fmt.Errorf("write to the system's key store: %w", err)
	}
	return readKeyStore(key.Recipient().String())
}

func readKeyStore(publicKey string) (*Secret, error) {
	text, err := keystore.Get(keyStoreService, publicKey)
	var key *age.X25519Identity
	if err == nil {
		key, err = age.ParseX25519Identity(text)
	}
	if err != nil {
		return nil, fmt.Errorf("read the entry %s of the system's key store: %w", publicKey, err)
	}
	return newKeySecret(SourceKeyStore, "the key in the system's key store", key), nil
}
