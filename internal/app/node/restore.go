package node

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"meshdb/internal/base/atomicfile"
	"meshdb/internal/sync/membership"
	"meshdb/internal/sync/peer"
	"meshdb/internal/sync/readiness"
)

// backupFileName marks a directory that Backup wrote, and that has neither been served nor caught up. It is empty until a
// process has opened it, and then holds the StartedAt and AskedMembers of a readiness.RestoreProgress, one value on each line.
const backupFileName = "backup"

const backupReason = "it started from a backup"

func markAsBackup(directory string) error {
	return atomicfile.Write(filepath.Join(directory, backupFileName), nil)
}

// hasBackupMark reports whether directory may have the mark. A subdirectory named backupFileName belongs to the operator.
func hasBackupMark(directory string) bool {
	info, err := os.Stat(filepath.Join(directory, backupFileName))
	if err != nil {
		return !errors.Is(err, fs.ErrNotExist)
	}
	return !info.IsDir()
}

// checkRestore records that a backup which is served has lost commits. A command can still read the backup as it is.
func (n *Node) checkRestore() error {
	if !hasBackupMark(n.options.Directory) {
		return nil
	}
	encoded, err := atomicfile.ReadFile(n.fileSystem, filepath.Join(n.options.Directory, backupFileName))
	if err != nil {
		return err
	}
	// Any start can be the first after the restore, even if commands have read the backup before.
	n.recordRestore("")
	if err := peer.RecordBackup(n.Store); err != nil && n.options.SyncListener != nil { // a command reads a backup on a full disk too
		return err
	}
	n.isUnusedBackup = len(encoded) == 0
	if n.options.SyncListener == nil {
		lines := strings.Split(string(encoded), "\n")
		startedAt, _ := time.Parse(time.RFC3339Nano, lines[0]) // zero for an empty or damaged mark
		n.restoreProgress = &readiness.RestoreProgress{StartedAt: startedAt, AskedMembers: lines[1:]}
		n.closers = append(n.closers, n.saveRestoreProgress)
		n.requireServerCheck()
		return nil
	}
	hasOtherMembers, err := membership.HasOtherMembers(n.Store)
	// A backup from before the first enrolment knows of no other member.
	if err == nil && (hasOtherMembers || len(n.options.Peers) > 0) {
		err = readiness.RecordRestore(n.Store, backupReason)
	}
	if err != nil {
		return err
	}
	return n.removeBackupMark()
}

// recordRestore is arrivallog.Timeline.RecordRestore. A node with a full disk still starts, and saves the record later.
func (n *Node) recordRestore(id string) {
	if err := n.Store.GetTimeline().RecordRestore(id); err != nil {
		n.options.Logger.Warn("recording that the store can lack writes failed", "error", err)
	}
}

// requireServerCheck marks the store as a copy, and sets the flag of readiness.SetServerCheck. A node with a full disk still starts.
func (n *Node) requireServerCheck() {
	if err := errors.Join(readiness.MarkAsCopy(n.Store), readiness.SetServerCheck(n.Store, true)); err != nil {
		n.options.Logger.Warn("recording that the next start must ask every server failed", "error", err)
	}
}

// saveRestoreProgress removes the mark of a backup that has caught up, or updates it. The network is closed.
func (n *Node) saveRestoreProgress() error {
	if n.Network == nil || !hasBackupMark(n.options.Directory) {
		return nil
	}
	switch loaded, progress := n.restoreProgress, n.Network.GetReadiness().Restore; {
	case progress.HasCaughtUp:
		return n.removeBackupMark()
	case n.isUnusedBackup || !progress.StartedAt.Equal(loaded.StartedAt) || len(progress.AskedMembers) > len(loaded.AskedMembers):
		lines := append([]string{progress.StartedAt.Format(time.RFC3339Nano)}, progress.AskedMembers...)
		return atomicfile.WriteThrough(n.fileSystem, filepath.Join(n.options.Directory, backupFileName), []byte(strings.Join(lines, "\n")))
	}
	return nil
}

func (n *Node) removeBackupMark() error {
	path := filepath.Join(n.options.Directory, backupFileName)
	return errors.Join(n.fileSystem.Remove(path), atomicfile.SyncParent(path))
}

// AcceptLoss is peer.Network.AcceptLoss. On a backup that has not been served, it accepts the loss that serving would record.
func (n *Node) AcceptLoss() (*readiness.Loss, error) {
	loss, err := n.Network.AcceptLoss()
	if err != nil || !hasBackupMark(n.options.Directory) {
		return loss, err
	}
	return cmp.Or(loss, &readiness.Loss{Reason: backupReason, NeedsSync: true}), n.removeBackupMark()
}

func isPresent(directory, name string) bool {
	_, err := os.Stat(filepath.Join(directory, name))
	return err == nil
}
