package keyring_test

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	keystore "github.com/zalando/go-keyring"

	"meshdb/internal/base/atomicfile"
	"meshdb/internal/storage/damage/damagetest"
	"meshdb/internal/storage/encryption"
	"meshdb/internal/storage/keyring"
	"meshdb/internal/storage/store/storetest"
)

var expectedFiles = map[string]string{
	"node/identity": "the member's key", "node/store/marker": "", "node/store/000001.sst": strings.Repeat("a row ", 20_000),
	"node/store/values/" + strings.Repeat("ab", 32): "a scan",
}

func getDirectory(disk vfs.FS) keyring.Directory {
	return keyring.Directory{FileSystem: disk, Path: "node", Entries: []string{"identity", "absent", "store"}, RequiredFile: "identity"}
}

func createPlainDisk(t *testing.T) *vfs.MemFS {
	disk := vfs.NewCrashableMem()
	require.NoError(t, disk.MkdirAll("node/store/values", 0o700))
	for path, content := range expectedFiles {
		require.NoError(t, atomicfile.Replace(disk, path, []byte(content)))
	}
	return damagetest.CloneDisk(disk)
}

func createKeyFile(t *testing.T) (string, *keyring.Secret) {
	path := filepath.Join(t.TempDir(), "key")
	secret, err := keyring.ReadOrCreateKeyFile(path)
	require.NoError(t, err)
	return path, secret
}

func openKeyring(disk vfs.FS, keyFile string) (*keyring.Keyring, error) {
	return keyring.Open(getDirectory(disk), &keyring.Credentials{KeyFile: keyFile})
}

func setSecret(t *testing.T, disk vfs.FS, previous *keyring.Keyring, secret *keyring.Secret) *keyring.Keyring {
	keys, err := keyring.SetSecret(getDirectory(disk), previous, secret)
	require.NoError(t, err)
	return keys
}

// requireFiles requires exactly the expected files, all of them encrypted unless keys is nil.
func requireFiles(t *testing.T, disk vfs.FS, keys *keyring.Keyring) {
	fileSystem, actual := disk, map[string]string{}
	if keys != nil {
		fileSystem = keys.NewFileSystem(disk)
	}
	for _, path := range append(damagetest.ListFiles(t, fileSystem, "node/store"), "node/identity") {
		content, err := atomicfile.ReadFile(fileSystem, path)
		require.NoError(t, err)
		if actual[path] = string(content); keys != nil && len(content) > 0 {
			stored, err := atomicfile.ReadFile(disk, keys.NewFileSystem(disk).GetStoredPath(path))
			require.NoError(t, err)
			require.True(t, bytes.HasPrefix(stored, []byte(encryption.Magic)), path)
		}
	}
	require.Equal(t, expectedFiles, actual)
}

func TestPowerLossDuringEncryptionOrChangeOfKey(t *testing.T) {
	disk, random, oldPath := createPlainDisk(t), rand.New(rand.NewPCG(1, 1)), ""
	var previous *keyring.Keyring
	for range 2 {
		var images []*vfs.MemFS
		newPath, secret := createKeyFile(t)
		previous = setSecret(t, storetest.WatchWrites(disk, func(errorfs.Op) {
			for _, percent := range []int{0, 50, 50, 100} {
				images = append(images, disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: random}))
			}
		}), previous, secret)
		changedCount := 0
		for _, image := range append(images, disk.CrashClone(vfs.CrashCloneCfg{})) {
			keys, err := openKeyring(image, oldPath)
			if err != nil {
				changedCount++
				keys, err = openKeyring(image, newPath)
			}
			require.NoError(t, err)
			requireFiles(t, image, keys)
		}
		require.Greater(t, changedCount, len(images)/2)
		require.Less(t, changedCount, len(images))
		oldPath = newPath
	}
}

func TestOldKeyringOpensNothingAfterChangeOfKey(t *testing.T) {
	disk := createPlainDisk(t)
	_, secret := createKeyFile(t)
	previous := setSecret(t, disk, nil, secret)
	setSecret(t, disk, previous, secret)
	hasHeader, err := previous.NewFileSystem(disk).HasHeader("node/identity")
	require.NoError(t, err)
	require.False(t, hasHeader)
}

func TestRecoveryKeyOutlastsChangeOfKeyUntilItIsReplaced(t *testing.T) {
	disk := createPlainDisk(t)
	_, secret := createKeyFile(t)
	recoveryPath, recovery := createKeyFile(t)
	keys := setSecret(t, disk, nil, secret)
	require.NoError(t, keys.SetRecoveryKey(recovery.GetPublicKey()))
	setSecret(t, disk, keys, secret)
	keys, err := openKeyring(disk, recoveryPath)
	require.NoError(t, err)
	requireFiles(t, disk, keys)

	_, replacement := createKeyFile(t)
	require.NoError(t, keys.SetRecoveryKey(replacement.GetPublicKey()))
	_, err = openKeyring(disk, recoveryPath)
	require.ErrorIs(t, err, keyring.ErrWrongKey)
}

func TestEitherKeyringFileRestoresTheOther(t *testing.T) {
	disk := createPlainDisk(t)
	path, secret := createKeyFile(t)
	setSecret(t, disk, nil, secret)
	for _, kind := range damagetest.Kinds {
		for _, name := range keyring.ListFileNames() {
			damagetest.DamageAt(t, disk, "node/"+name, kind, 200)
			keys, err := openKeyring(disk, path)
			require.NoError(t, err)
			requireFiles(t, disk, keys)
		}
	}
	for _, name := range keyring.ListFileNames() {
		damagetest.DamageAt(t, disk, "node/"+name, damagetest.FlipBit, 200)
	}
	_, err := openKeyring(disk, path)
	require.ErrorContains(t, err, "copy them from a backup")
}

func TestPassphrase(t *testing.T) {
	const passphrase = "correct horse battery"
	disk := createPlainDisk(t)
	secret, err := keyring.NewPassphrase("too short")
	require.NoError(t, err)
	_, err = keyring.SetSecret(getDirectory(disk), nil, secret)
	require.ErrorContains(t, err, "fewer than 12 characters")

	path := filepath.Join(t.TempDir(), "passphrase")
	require.NoError(t, os.WriteFile(path, []byte(passphrase+"\r\n"), 0o600))
	secret, err = keyring.ReadOrCreateKeyFile(path)
	require.NoError(t, err)
	setSecret(t, disk, nil, secret)
	_, err = openKeyring(disk, "")
	require.ErrorIs(t, err, keyring.ErrMissingKey)
	keys, err := keyring.Open(getDirectory(disk), &keyring.Credentials{AskPassphrase: func() (string, error) { return passphrase, nil }})
	require.NoError(t, err)
	requireFiles(t, disk, keys)
}

func TestKeyStore(t *testing.T) {
	keystore.MockInit()
	disk := createPlainDisk(t)
	secret, err := keyring.CreateInKeyStore()
	require.NoError(t, err)
	setSecret(t, disk, nil, secret)
	keys, err := openKeyring(disk, "")
	require.NoError(t, err)
	requireFiles(t, disk, keys)

	keystore.MockInit()
	_, err = openKeyring(disk, "")
	require.ErrorIs(t, err, keystore.ErrNotFound)
}

func TestConcurrentCreatorsOfAKeyFileGetOneKey(t *testing.T) {
	path := filepath.Join(t.TempDir(), "key")
	var publicKeys [8]string
	var creators sync.WaitGroup
	for index := range publicKeys {
		creators.Go(func() {
			if secret, err := keyring.ReadOrCreateKeyFile(path); assert.NoError(t, err) {
				publicKeys[index] = secret.GetPublicKey()
			}
		})
	}
	creators.Wait()
	for _, publicKey := range publicKeys {
		require.Equal(t, publicKeys[0], publicKey)
	}
}

func TestConversionKeepsHardLinks(t *testing.T) {
	directory := keyring.Directory{FileSystem: atomicfile.Private, Path: t.TempDir(), Entries: []string{"store", "branch"}}
	var paths []string
	for _, name := range directory.Entries {
		require.NoError(t, os.Mkdir(filepath.Join(directory.Path, name), 0o700))
		paths = append(paths, filepath.Join(directory.Path, name, "000001.sst"))
	}
	require.NoError(t, os.WriteFile(paths[0], []byte("rows"), 0o600))
	require.NoError(t, os.Link(paths[0], paths[1]))
	_, secret := createKeyFile(t)
	_, err := keyring.SetSecret(directory, nil, secret)
	require.NoError(t, err)
	first, err := os.Stat(paths[0])
	require.NoError(t, err)
	second, err := os.Stat(paths[1])
	require.NoError(t, err)
	require.True(t, os.SameFile(first, second))
	require.Greater(t, first.Size(), int64(len("rows")))
}

func TestFirstEntryIsConvertedBeforeAnyOtherFile(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	_, secret := createKeyFile(t)
	// The order of the other files is that of a map.
	for range 20 {
		disk := createPlainDisk(t)
		setSecret(t, storetest.WatchWrites(disk, func(errorfs.Op) {
			image := disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random})
			if identity, _ := atomicfile.ReadFile(image, "node/identity"); !bytes.HasPrefix(identity, []byte(encryption.Magic)) {
				requireFiles(t, image, nil)
			}
		}), nil, secret)
	}
}
