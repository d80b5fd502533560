package keyring

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strings"

	"filippo.io/age"
	"github.com/cockroachdb/pebble/v2/vfs"

	"meshdb/internal/base/atomicfile"
	"meshdb/internal/base/oserror"
	"meshdb/internal/storage/encryption"
)

// ListFileNames returns the files, in a data directory, that each hold the whole record.
func ListFileNames() []string { return []string{"keyring", "keyring.copy"} }

// IsTemporaryName reports whether name is that of a file which this package can leave unfinished.
func IsTemporaryName(name string) bool {
	target, isReplacement := strings.CutSuffix(name, atomicfile.ReplacementSuffix)
	return isReplacement && slices.Contains(ListFileNames(), target) || name == temporaryFileName
}

// Directory is a data directory.
type Directory struct {
	// FileSystem does not encrypt.
	FileSystem vfs.FS
	Path       string
	// Entries names the files and subdirectories that are encrypted, if they exist.
	Entries []string
	// RequiredFile, if set, is the entry without which no release opens the directory. It is converted first, and shows
	// whether a keyring belongs to the directory.
	RequiredFile string
}

// record is the content of a keyring file, after a line with its SHA-256.
type record struct {
	Source Source `json:"source"`
	// PublicKey is that of the secret, unless it is a passphrase.
	PublicKey string `json:"public_key,omitempty"`
	// Wrapped and RecoveryWrapped are the data key, encrypted with age to the secret and to RecoveryKey.
	Wrapped         []byte `json:"wrapped"`
	RecoveryKey     string `json:"recovery_key,omitempty"`
	RecoveryWrapped []byte `json:"recovery_wrapped,omitempty"`
	// IsConverting means that some files can still be plain or, if there is a WrappedPrevious, under that key.
	IsConverting bool `json:"converting,omitempty"`
	// WrappedPrevious is the previous data key, encrypted with the present one.
	WrappedPrevious []byte `json:"wrapped_previous,omitempty"`
}

func (r record) encode() []byte {
	encoded, _ := json.MarshalIndent(r, "", "  ") // cannot fail
	return prependChecksum(encoded)
}

func prependChecksum(encoded []byte) []byte {
	return fmt.Appendf(nil, "%x\n%s", sha256.Sum256(encoded), encoded)
}

// readRecord returns the first intact copy, or nil if the directory has no keyring file.
func (d Directory) readRecord() (_ *record, damageErr error) {
	for _, name := range ListFileNames() {
		content, err := atomicfile.ReadFile(d.FileSystem, d.FileSystem.PathJoin(d.Path, name))
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil && !oserror.IsMediaError(err) {
			return nil, err
		}
		if _, encoded, _ := bytes.Cut(content, []byte("\n")); bytes.Equal(content, prependChecksum(encoded)) {
			stored := new(record)
			return stored, json.Unmarshal(encoded, stored)
		}
		damageErr = d.NewLostKeyringError()
	}
	return nil, damageErr
}

// NewLostKeyringError returns the error for an encrypted directory without an intact keyring file.
func (d Directory) NewLostKeyringError() error {
	return fmt.Errorf("%s is encrypted, but its files keyring and keyring.copy are missing or damaged; copy them from a backup made since its last change of key", d.Path)
}

// checkDataKey fails if RequiredFile exists, and is not encrypted with key.
func (d Directory) checkDataKey(key encryption.Key) error {
	if d.RequiredFile == "" {
		return nil
	}
	path := d.FileSystem.PathJoin(d.Path, d.RequiredFile)
	hasHeader, err := encryption.NewFileSystem(d.FileSystem, key).HasHeader(path)
	if hasHeader || errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return cmp.Or(err, fmt.Errorf("%s is damaged, or it and the file keyring have different keys; "+
		"if only keyring was replaced, move it away, so that keyring.copy restores it", path))
}

// writeRecord replaces each copy that differs from written, and returns their names.
func (d Directory) writeRecord(written record) (replacedNames []string, _ error) {
	content := written.encode()
	for _, name := range ListFileNames() {
		path := d.FileSystem.PathJoin(d.Path, name)
		if stored, err := atomicfile.ReadFile(d.FileSystem, path); err == nil && bytes.Equal(stored, content) {
			continue
		}
		if err := atomicfile.Replace(d.FileSystem, path, content); err != nil {
			return replacedNames, err
		}
		replacedNames = append(replacedNames, name)
	}
	return replacedNames, nil
}

// setRecoveryKey wraps key for publicKey, or for no recovery key if that is empty.
func (r *record) setRecoveryKey(publicKey string, key encryption.Key) error {
	if r.RecoveryKey, r.RecoveryWrapped = publicKey, nil; publicKey == "" {
		return nil
	}
	recipient, err := age.ParseX25519Recipient(publicKey)
	if err != nil {
		return err
	}
	r.RecoveryWrapped, err = wrapKey(key, recipient)
	return err
}

func wrapKey(key encryption.Key, recipient age.Recipient) ([]byte, error) {
	var wrapped bytes.Buffer
	writer, err := age.Encrypt(&wrapped, recipient)
	if err != nil {
		return nil, err
	}
	_, err = writer.Write(key[:])
	err = errors.Join(err, writer.Close())
	return wrapped.Bytes(), err
}

// unwrapKey returns the data key if secret is the directory's own, or its recovery key.
func (r record) unwrapKey(secret *Secret) (key encryption.Key, isUnwrapped bool) {
	for _, wrapped := range [][]byte{r.Wrapped, r.RecoveryWrapped} {
		if reader, err := age.Decrypt(bytes.NewReader(wrapped), secret.identities...); err == nil {
			_, err = io.ReadFull(reader, key[:])
			return key, err == nil
		}
	}
	return key, false
}
