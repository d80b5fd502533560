package node

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meshdb/internal/base/atomicfile"
	"meshdb/internal/history"
	"meshdb/internal/storage/encryption"
	"meshdb/internal/storage/keyring"
	"meshdb/internal/sync/membership"
)

// EncryptionStatus says whether a node's files are encrypted.
type EncryptionStatus struct {
	IsEncrypted bool           `json:"encrypted"`
	KeySource   keyring.Source `json:"key_source,omitempty"`
	// RecoveryKey is the public half of the recovery key that also opens the node.
	RecoveryKey string `json:"recovery_key,omitempty"`
}

func getEncryptionStatus(keys *keyring.Keyring) EncryptionStatus {
	if keys == nil {
		return EncryptionStatus{}
	}
	return EncryptionStatus{IsEncrypted: true, KeySource: keys.GetSource(), RecoveryKey: keys.GetRecoveryKey()}
}

func getKeyringDirectory(directory string) keyring.Directory {
	entries := slices.DeleteFunc(listContentEntries(), func(name string) bool { return name == backupFileName && !hasBackupMark(directory) })
	return keyring.Directory{FileSystem: atomicfile.Private, Path: directory, Entries: entries, RequiredFile: membership.IdentityFileName}
}

// getFileSystem returns the file system of a directory's listContentEntries. keys is nil for a plain directory.
func getFileSystem(keys *keyring.Keyring) vfs.FS {
	if keys == nil {
		return atomicfile.OperatingSystem
	}
	return keys.NewFileSystem(atomicfile.OperatingSystem)
}

// CheckAccess fails if directory is encrypted and credentials do not open it. It returns "" for a plain directory, and writes nothing.
func CheckAccess(directory string, credentials *keyring.Credentials) (keyring.Source, error) {
	// The identity is read first, because a concurrent conversion writes the keyring first.
	identity, _ := atomicfile.ReadFile(atomicfile.OperatingSystem, filepath.Join(directory, membership.IdentityFileName)) // LoadIdentity reports an error
	source, err := credentials.CheckAccess(getKeyringDirectory(directory))
	if source == "" && err == nil && bytes.Contains(identity, []byte(encryption.Magic)) {
		err = getKeyringDirectory(directory).NewLostKeyringError()
	}
	return source, err
}

func (o Options) getCredentials() *keyring.Credentials {
	return cmp.Or(o.Credentials, new(keyring.Credentials))
}

// openDirectory locks options.Directory, and returns its keyring, or nil if it is plain. Without the right key, it changes nothing.
func openDirectory(options Options) (_ *keyring.Keyring, unlock func() error, _ error) {
	credentials := options.getCredentials()
	if source, err := CheckAccess(options.Directory, credentials); source != "" && options.ExpectedKeySource != "" && source != options.ExpectedKeySource {
		return nil, nil, fmt.Errorf("%s is already encrypted, with key_source=%s; run `meshdb key change` for key_source=%s", options.Directory, source, options.ExpectedKeySource)
	} else if err != nil {
		return nil, nil, err
	}
	lock, err := lockDirectory(options.Directory)
	if err != nil {
		return nil, nil, err
	}
	keys, err := keyring.Open(getKeyringDirectory(options.Directory), credentials)
	if unlock = lock.Unlock; keys == nil && err == nil && options.CreateSecret != nil && checkEmpty(options.Directory) == nil {
		keys, err = setSecret(options, nil)
		unlock = func() error { return errors.Join(removeUnusedKeyring(options.Directory), lock.Unlock()) }
	}
	if err != nil {
		return nil, nil, errors.Join(err, unlock())
	}
	return keys, unlock, nil
}

// removeUnusedKeyring follows an Init or Join, so that one which failed can be repeated with any key.
func removeUnusedKeyring(directory string) (err error) {
	if isUnused(directory) {
		for _, name := range keyring.ListFileNames() {
			err = errors.Join(err, atomicfile.OperatingSystem.RemoveAll(filepath.Join(directory, name)))
		}
	}
	return err
}

func setSecret(options Options, previous *keyring.Keyring) (*keyring.Keyring, error) {
	secret, err := options.CreateSecret()
	if err == nil && previous == nil {
		err = replaceBackupToken(options.Directory)
	}
	if err != nil {
		return nil, err
	}
	return keyring.SetSecret(getKeyringDirectory(options.Directory), previous, secret)
}

// Encrypt encrypts the files of a node, of any format, for options.CreateSecret. If options.Credentials open it, it only finishes
// an interrupted call. It fails with ErrLocked if the node is open.
func Encrypt(options Options) (EncryptionStatus, error) {
	return changeKeyring(options, func(keys *keyring.Keyring) (_ *keyring.Keyring, err error) {
		if keys == nil {
			keys, err = setSecret(options, nil)
		}
		if err == nil && keys.GetRecoveryKey() == "" {
			adoptStoredRecoveryKey(options, keys)
		}
		return keys, err
	})
}

// adoptStoredRecoveryKey opens and closes the node of a locked directory, which calls adoptRecoveryKey.
// It only logs a failure, so that a damaged directory can be encrypted.
func adoptStoredRecoveryKey(options Options, keys *keyring.Keyring) {
	options.SyncListener, options.Peers = nil, nil
	opened, err := openLocked(options, keys, func() error { return nil }, func(vfs.FS) error { return nil })
	if err == nil {
		err = opened.Close()
	}
	if err != nil {
		cmp.Or(options.Logger, slog.Default()).Warn("cannot open the node to read the cluster's recovery key", "error", err)
	}
}

// ChangeKey encrypts the files of an encrypted node again, for options.CreateSecret. It fails with ErrLocked if the node is open.
func ChangeKey(options Options) (EncryptionStatus, error) {
	return changeKeyring(options, func(keys *keyring.Keyring) (*keyring.Keyring, error) {
		if keys == nil {
			return nil, fmt.Errorf("%s is not encrypted; run `meshdb encrypt`", options.Directory)
		}
		return setSecret(options, keys)
	})
}

func changeKeyring(options Options, change func(*keyring.Keyring) (*keyring.Keyring, error)) (EncryptionStatus, error) {
	if err := CheckDirectory(options.Directory); err != nil {
		return EncryptionStatus{}, err
	}
	keys, unlock, err := openDirectory(options)
	if err != nil {
		return EncryptionStatus{}, err
	}
	keys, err = change(keys)
	return getEncryptionStatus(keys), errors.Join(err, unlock())
}

// SetRecoveryKey makes publicKey the recovery key of the cluster. Each encrypted node adopts it when it receives the commit.
func (n *Node) SetRecoveryKey(ctx context.Context, author, publicKey string) error {
	if err := keyring.CheckPublicKey(publicKey); err != nil {
		return history.NewError(history.ErrInvalidInput, "public_key: %v", err)
	}
	if err := n.Network.GetMembers().SetRecoveryKey(ctx, author, publicKey); err != nil {
		return err
	}
	return n.adoptRecoveryKey()
}

// adoptRecoveryKey wraps the data key for the cluster's recovery key. A store that has lost the record changes nothing.
func (n *Node) adoptRecoveryKey() error {
	if n.keys == nil {
		return nil
	}
	n.recoveryMutex.Lock()
	defer n.recoveryMutex.Unlock()
	members, err := n.Network.GetMembers().GetRoster()
	if err != nil {
		return err
	}
	if publicKey, isKnown := members.GetRecoveryKey(); isKnown {
		return n.keys.SetRecoveryKey(publicKey)
	}
	return nil
}

// watchRecoveryKey calls adoptRecoveryKey now, after each change of the membership, and in the function that it returns.
func (n *Node) watchRecoveryKey(rosterChanged <-chan struct{}) (stop func() error) {
	adopt := func() {
		if err := n.adoptRecoveryKey(); err != nil {
			n.options.Logger.Error("the cluster's recovery key does not open this node yet", "error", err)
		}
	}
	adopt()
	stopped := make(chan struct{})
	go func() {
		for {
			select {
			case <-rosterChanged:
				adopt()
			case <-stopped:
				return
			}
		}
	}()
	return func() error {
		stopped <- struct{}{}
		adopt()
		return nil
	}
}

// checkKeyring writes a keyring file again if it is no longer what the node has loaded.
func (n *Node) checkKeyring() error {
	if n.keys == nil {
		return nil
	}
	names, err := n.keys.WriteFiles(n.options.Directory)
	for _, name := range names {
		err = errors.Join(err, n.Store.GetDamage().Resolve("../"+name, "wrote it again from memory"))
	}
	return err
}

// copyKeyring gives a backup the keyring of an encrypted node.
func (n *Node) copyKeyring(destination string) error {
	if err := n.adoptRecoveryKey(); err != nil || n.keys == nil {
		return err
	}
	_, err := n.keys.WriteFiles(destination)
	return err
}
