package node

import (
	"context"
	"crypto/rand"
	"errors"
	"path/filepath"
	"slices"
	"syscall"

	"meshdb/internal/base/atomicfile"
	"meshdb/internal/history"
	"meshdb/internal/storage/keyring"
)

// Backup writes a copy of the node, with its branches, identity and token, to a new or empty directory. An
// interrupted copy lacks the identity, so it cannot be mistaken for a node. An encrypted copy gets a new token, because that file is plain.
func (n *Node) Backup(ctx context.Context, destination string) error {
	if damaged := n.GetDiskStatus().Damage; len(damaged) > 0 {
		return damaged[0]
	}
	if err := n.checkIdentity(); err != nil {
		return err
	}
	if err := checkDestination(destination); err != nil {
		return err
	}
	removeIfEmpty, err := createEmptyDirectory(destination)
	if errors.Is(err, syscall.EROFS) {
		return history.NewError(history.ErrInvalidInput, "%v; under systemd, add the destination to ReadWritePaths= of the unit", err)
	} else if err != nil {
		return history.NewError(history.ErrInvalidInput, "%v", err)
	}
	defer removeIfEmpty()
	lock, err := lockAndRestrictDirectory(destination, true)
	if err != nil {
		return err
	}
	// Another backup may have finished before this one got the lock.
	if err := checkEmpty(destination); err != nil {
		return errors.Join(history.NewError(history.ErrInvalidInput, "%v", err), lock.Unlock())
	}
	if err = n.copyTo(ctx, destination); err != nil {
		err = errors.Join(err, removeIncompleteBackup(destination))
	}
	return errors.Join(err, lock.Unlock())
}

func checkDestination(destination string) error {
	if IsReservedPath(destination) {
		return history.NewError(history.ErrInvalidInput, "%s is reserved for the files of a node; name another directory", destination)
	}
	return nil
}

// removeIncompleteBackup removes what copyTo has written, so that the same destination can be named again.
func removeIncompleteBackup(destination string) (err error) {
	for _, name := range slices.Concat(listContentEntries(), keyring.ListFileNames(), []string{tokenFileName, instanceFileName}) {
		err = errors.Join(err, atomicfile.OperatingSystem.RemoveAll(filepath.Join(destination, name)))
	}
	return err
}

func (n *Node) copyTo(ctx context.Context, destination string) error {
	defer n.Store.GetValues().SuspendRemovals()()
	// The node's copy comes second, so that it holds the base of every branch.
	if err := n.Branches.Backup(ctx, filepath.Join(destination, branchesDirectoryName)); err != nil {
		return err
	}
	if err := n.Store.Backup(ctx, filepath.Join(destination, storeDirectoryName)); err != nil {
		return err
	}
	if err := n.copyValues(ctx, destination); err != nil {
		return err
	}
	if err := errors.Join(markAsBackup(destination), writeInstanceFile(destination), n.copyKeyring(destination)); err != nil {
		return err
	}
	token := n.Token
	if n.keys != nil {
		token = rand.Text()
	}
	if err := writeToken(destination, token); err != nil {
		return err
	}
	return n.Identity.Save(n.fileSystem, destination)
}

// replaceBackupToken gives directory a new token if it is a backup.
func replaceBackupToken(directory string) error {
	if err := markFormat1Backup(directory); err != nil || !hasBackupMark(directory) {
		return err
	}
	return writeToken(directory, rand.Text())
}
