package node

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"unicode"

	"github.com/gofrs/flock"

	"meshdb/internal/base/atomicfile"
	"meshdb/internal/storage/damage"
	"meshdb/internal/storage/keyring"
	"meshdb/internal/storage/valuestore"
	"meshdb/internal/sync/membership"
)

// The entries of a data directory, besides membership.IdentityFileName, which is written last and so marks it as complete.
const (
	tokenFileName         = "token"
	lockFileName          = "lock"
	storeDirectoryName    = "store"
	branchesDirectoryName = "branches"
)

// listContentEntries returns the entries that hold data or secrets, and that an encrypted directory encrypts.
func listContentEntries() []string {
	return []string{
		membership.IdentityFileName, membership.JoinSeedFileName, backupFileName, repairReportFileName, repairReportFileName + atomicfile.ReplacementSuffix,
		storeDirectoryName, branchesDirectoryName, valuestore.DirectoryName, keptDirectoryName, damage.Directory{Path: storeDirectoryName}.GetReplacement().Path,
	}
}

// ErrLocked reports a data directory that another process has open.
var ErrLocked = errors.New("another meshdb process has the data directory open")

// CheckDirectory returns an error that names the next step unless directory holds a node. It creates nothing.
func CheckDirectory(directory string) error {
	_, err := os.Stat(filepath.Join(directory, membership.IdentityFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%s is not a meshdb data directory; check --data, or create a node with `meshdb init` or `meshdb join`", directory)
	}
	return err
}

// ReadToken returns the API token of a data directory, which is also the password of the SQL account root.
func ReadToken(directory string) (string, error) {
	path := filepath.Join(directory, tokenFileName)
	content, err := os.ReadFile(path)
	token := strings.TrimSpace(string(content))
	if err == nil && (token == "" || strings.ContainsFunc(token, unicode.IsControl)) {
		err = fmt.Errorf("%s is empty or damaged; delete it, and the node generates a new token when it starts", path)
	}
	return token, err
}

func readOrCreateToken(directory string) (string, error) {
	token, err := ReadToken(directory)
	if !errors.Is(err, fs.ErrNotExist) {
		return token, err
	}
	token = rand.Text()
	return token, writeToken(directory, token)
}

func writeToken(directory, token string) error {
	return atomicfile.Write(filepath.Join(directory, tokenFileName), []byte(token))
}

// lockDirectory takes the lock that makes this process the directory's only user, or fails with ErrLocked.
// It also restores the directory's mode, which a copy loses, and removes temporary files.
func lockDirectory(directory string) (*flock.Flock, error) {
	return lockAndRestrictDirectory(directory, hasBackupMark(directory))
}

// lockAndRestrictDirectory is lockDirectory. If isBackup is set, another user can own directory, as on a removable
// medium: Backup gives each entry a private mode.
func lockAndRestrictDirectory(directory string, isBackup bool) (*flock.Flock, error) {
	lock, err := acquireLock(directory)
	if err != nil {
		return nil, err
	}
	if err = os.Chmod(directory, 0o700); isBackup && errors.Is(err, fs.ErrPermission) {
		err = nil
	}
	if err := errors.Join(err, removeTemporaryFiles(directory)); err != nil {
		return nil, errors.Join(err, lock.Unlock())
	}
	return lock, nil
}

func acquireLock(directory string) (*flock.Flock, error) {
	lock := flock.New(filepath.Join(directory, lockFileName))
	isLocked, err := lock.TryLock()
	if err == nil && !isLocked {
		err = fmt.Errorf("%s: %w", directory, ErrLocked)
	}
	return lock, err
}

// createEmptyDirectory creates directory or accepts an empty one. It returns a function that undoes the creation
// unless the directory has gained content.
func createEmptyDirectory(directory string) (removeIfEmpty func(), err error) {
	_, err = os.Stat(directory)
	isNew := errors.Is(err, fs.ErrNotExist)
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	if err := checkEmpty(directory); err != nil {
		return nil, err
	}
	return func() {
		if isNew && isUnused(directory) {
			_ = atomicfile.OperatingSystem.RemoveAll(directory)
		}
	}, atomicfile.SyncParent(directory)
}

// isUnused reports whether directory holds neither a node nor the seed of an unfinished join.
func isUnused(directory string) bool {
	_, seedErr := os.Stat(filepath.Join(directory, membership.JoinSeedFileName))
	return errors.Is(seedErr, fs.ErrNotExist) && checkEmpty(directory) == nil
}

func checkEmpty(directory string) error {
	entries, err := os.ReadDir(directory)
	if err != nil {
		return err
	}
	if CheckDirectory(directory) == nil {
		return fmt.Errorf("%s already holds a meshdb node; name another directory", directory)
	}
	for _, entry := range entries {
		if !slices.Contains(append(keyring.ListFileNames(), lockFileName, membership.JoinSeedFileName, sourceDirectoryName, "lost+found"), entry.Name()) && !isTemporaryFile(entry) {
			return fmt.Errorf("%s is not empty (it holds %s); name a new or empty directory", directory, entry.Name())
		}
	}
	return nil
}

// isTemporaryFile reports whether entry is an unfinished write of the identity, the join seed, the token, the keyring or the instance file.
func isTemporaryFile(entry fs.DirEntry) bool {
	return keyring.IsTemporaryName(entry.Name()) || slices.ContainsFunc([]string{membership.IdentityFileName, membership.JoinSeedFileName, tokenFileName, instanceFileName}, func(name string) bool {
		return atomicfile.IsTemporaryName(entry.Name(), name)
	})
}

// removeTemporaryFiles deletes the secrets that a crash left half written. The caller has locked the directory.
func removeTemporaryFiles(directory string) error {
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		if isTemporaryFile(entry) {
			err = errors.Join(err, os.Remove(filepath.Join(directory, entry.Name())))
		} else if entry.Name() == inspectionDirectoryName {
			err = errors.Join(err, os.RemoveAll(filepath.Join(directory, entry.Name())))
		}
	}
	return err
}

// IsReservedPath reports whether path is, or is inside, an entry that a node or backup keeps in its data directory.
// additionalNames are the entries of other packages.
func IsReservedPath(path string, additionalNames ...string) bool {
	reservedNames := slices.Concat(listContentEntries(), keyring.ListFileNames(), []string{tokenFileName, instanceFileName, lockFileName, inspectionDirectoryName}, additionalNames)
	parent, name := filepath.Split(path)
	if workingDirectory, err := os.Getwd(); err == nil && !filepath.IsAbs(path) {
		// filepath.Abs would remove a ".." before the link that precedes it is resolved.
		parent = workingDirectory + string(filepath.Separator) + parent
	}
	resolved, err := filepath.EvalSymlinks(parent)
	if missing := strings.TrimRight(filepath.FromSlash(parent), string(filepath.Separator)); errors.Is(err, fs.ErrNotExist) && missing != path {
		return IsReservedPath(missing, additionalNames...) // Backup creates the missing directories
	} else if err != nil {
		return false // no file can be created there
	}
	for parent = resolved; ; {
		isReservedName := slices.ContainsFunc(reservedNames, func(reserved string) bool { return strings.EqualFold(reserved, name) })
		if isReservedName && isPresent(parent, membership.IdentityFileName) && isPresent(parent, storeDirectoryName) {
			return true
		} else if parent == filepath.Dir(parent) {
			return false
		}
		parent, name = filepath.Dir(parent), filepath.Base(parent)
	}
}
