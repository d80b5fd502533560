// Package keyring keeps the data key of an encrypted directory, wrapped for the directory's secret and for the cluster's
// recovery key. It also encrypts a plain directory, and changes a key.
//
// Invariants:
//   - Both keyring files are durable before any file is encrypted with their key.
//   - A change of the secret replaces the data key, so the old secret opens nothing that is written afterwards.
//   - Nothing is written before a secret has unwrapped the key.
//
// The caller of a function that writes has locked the directory.
package keyring

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meshdb/internal/storage/encryption"
)

// Keyring is that of an open, encrypted directory. It is safe for concurrent use.
type Keyring struct {
	directory Directory
	key       encryption.Key
	// Readers of current do not take writeMutex, so a stalled disk does not block them.
	current    atomic.Pointer[record]
	writeMutex sync.Mutex
}

// Open returns the keyring of directory, or nil if it is plain. It restores a damaged keyring file, and finishes an interrupted SetSecret.
func Open(directory Directory, credentials *Credentials) (*Keyring, error) {
	stored, err := directory.readRecord()
	if stored == nil || err != nil {
		return nil, err
	}
	key, err := credentials.unwrapKey(directory, stored)
	if err == nil && !stored.IsConverting {
		// A keyring from an earlier backup or another node would replace the last copy of the data key.
		err = directory.checkDataKey(key)
	}
	if err != nil {
		return nil, err
	}
	return applyRecord(directory, *stored, key)
}

// SetSecret encrypts the files of directory with a new data key, which secret opens. previous is the result of Open.
// After a failure or a crash, either nothing has changed, or Open needs secret.
func SetSecret(directory Directory, previous *Keyring, secret *Secret) (_ *Keyring, err error) {
	if secret.isTooShort {
		return nil, fmt.Errorf("%s has fewer than %d characters", secret.description, minPassphraseLength)
	}
	key, next := encryption.GenerateKey(), record{Source: secret.source, PublicKey: secret.GetPublicKey(), IsConverting: true}
	next.Wrapped, err = wrapKey(key, secret.recipient)
	if previous != nil {
		next.WrappedPrevious = key.WrapKey(previous.key)
		if recoveryKey := previous.GetRecoveryKey(); recoveryKey != "" {
			err = errors.Join(err, next.setRecoveryKey(recoveryKey, key))
		}
	}
	if err != nil {
		return nil, err
	}
	return applyRecord(directory, next, key)
}

// applyRecord stores applied, and performs the conversion that it announces.
func applyRecord(directory Directory, applied record, key encryption.Key) (*Keyring, error) {
	opened := &Keyring{directory: directory, key: key}
	if err := opened.saveRecord(applied); err != nil {
		return nil, err
	}
	if !applied.IsConverting {
		return opened, nil
	}
	if err := convertFiles(directory, applied.WrappedPrevious, key); err != nil {
		return nil, fmt.Errorf("encrypting %s stopped, and the next command that has the new key continues it: %w", directory.Path, err)
	}
	applied.IsConverting, applied.WrappedPrevious = false, nil
	return opened, opened.saveRecord(applied)
}

func (k *Keyring) saveRecord(saved record) error {
	_, err := k.directory.writeRecord(saved)
	if err == nil {
		k.current.Store(&saved)
	}
	return err
}

// NewFileSystem returns base, encrypted with the data key.
func (k *Keyring) NewFileSystem(base vfs.FS) *encryption.FileSystem {
	return encryption.NewFileSystem(base, k.key)
}

// GetSource returns where the directory's secret comes from.
func (k *Keyring) GetSource() Source { return k.current.Load().Source }

// GetRecoveryKey returns the public recovery key, or "".
func (k *Keyring) GetRecoveryKey() string { return k.current.Load().RecoveryKey }

// SetRecoveryKey lets the secret key of publicKey open the directory, in place of the previous recovery key.
func (k *Keyring) SetRecoveryKey(publicKey string) error {
	k.writeMutex.Lock()
	defer k.writeMutex.Unlock()
	changed := *k.current.Load()
	if changed.RecoveryKey == publicKey {
		return nil
	} else if err := changed.setRecoveryKey(publicKey, k.key); err != nil {
		return err
	}
	return k.saveRecord(changed)
}

// WriteFiles gives the directory at path intact keyring files, and returns the names of those that it had to write.
func (k *Keyring) WriteFiles(path string) ([]string, error) {
	k.writeMutex.Lock()
	defer k.writeMutex.Unlock()
	return Directory{FileSystem: k.directory.FileSystem, Path: path}.writeRecord(*k.current.Load())
}
