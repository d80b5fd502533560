package statesync

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meshdb/internal/base/atomicfile"
	"meshdb/internal/storage/disk"
	"meshdb/internal/sync/snapshot"
)

const (
	// snapshotDirectory, inside the store's directory, has one file per staged snapshot, named by its ID.
	// The file is the chunks in order, each after its length. Whatever follows the last valid chunk is a torn
	// write, which the next chunk overwrites.
	snapshotDirectory = "snapshots"
	chunkLengthBytes  = 4
	// maxStagedTransferCount bounds the disk space of abandoned transfers. The least recently used one goes first.
	maxStagedTransferCount = 8
	// stagedSnapshotLifetime is the time without a chunk after which CollectGarbage discards a transfer.
	stagedSnapshotLifetime = 24 * time.Hour
)

type stagedSnapshot struct {
	snapshot.Progress
	byteCount int64
	lastUse   time.Duration // on the age clock
}

// add accounts for the next chunk, whose encoding has encodedLength bytes.
func (t *stagedSnapshot) add(chunk *snapshot.Chunk, encodedLength int) {
	t.ChunkCount, t.IsComplete, t.byteCount = t.ChunkCount+1, chunk.IsLast, t.byteCount+chunkLengthBytes+int64(encodedLength)
}

// snapshotStaging lists the files in snapshotDirectory.
type snapshotStaging struct {
	mutex     sync.Mutex
	snapshots []stagedSnapshot // most recently used first
	earlyJoin *earlyJoin
}

func (g *snapshotStaging) getLocked(id snapshot.ID) stagedSnapshot {
	for _, staged := range g.snapshots {
		if staged.ID == id {
			return staged
		}
	}
	return stagedSnapshot{Progress: snapshot.Progress{ID: id}}
}

func (g *snapshotStaging) removeLocked(id snapshot.ID) {
	g.snapshots = slices.DeleteFunc(g.snapshots, func(staged stagedSnapshot) bool { return staged.ID == id })
}

func (r *Replica) getSnapshotPath(name string) string {
	return r.Store.GetOptions().FileSystem.PathJoin(r.Store.GetOptions().Directory, snapshotDirectory, name)
}

// loadStagedSnapshots finds the valid chunks of each staged snapshot.
func (r *Replica) loadStagedSnapshots() error {
	fileSystem := r.Store.GetOptions().FileSystem
	if err := fileSystem.MkdirAll(r.getSnapshotPath(""), 0o700); err != nil {
		return err
	}
	names, err := fileSystem.List(r.getSnapshotPath(""))
	if err != nil {
		return err
	}
	slices.Sort(names)
	for _, name := range names {
		file, err := fileSystem.Open(r.getSnapshotPath(name))
		if err != nil {
			return err
		}
		reader := chunkReader{file: file}
		for _, err = reader.readChunk(); err == nil && !reader.staged.IsComplete; {
			_, err = reader.readChunk()
		}
		if err := file.Close(); err != nil {
			return err
		}
		if reader.staged.lastUse = r.Store.GetAge(); reader.staged.ChunkCount > 0 && reader.staged.ID.String() == name {
			r.staging.snapshots = append(r.staging.snapshots, reader.staged)
		} else if err := fileSystem.Remove(r.getSnapshotPath(name)); err != nil {
			return err
		}
	}
	return r.discardBrokenTransfers()
}

// StageSnapshotChunk verifies a chunk and stores it durably. The chunks of a snapshot arrive in order; one
// that is already staged is ignored. Staging changes nothing that a view shows.
func (r *Replica) StageSnapshotChunk(encoded []byte) (snapshot.Progress, error) {
	chunk, err := snapshot.DecodeChunk(encoded)
	if err != nil {
		return snapshot.Progress{}, markInvalidSnapshot(err)
	}
	r.staging.mutex.Lock()
	defer r.staging.mutex.Unlock()
	staged := r.staging.getLocked(chunk.ID)
	if chunk.Index < staged.ChunkCount {
		return staged.Progress, nil
	} else if chunk.Index > staged.ChunkCount || staged.IsComplete {
		return staged.Progress, fmt.Errorf("%w: chunk %d does not follow the %d staged chunks of snapshot %s",
			snapshot.ErrInvalid, chunk.Index, staged.ChunkCount, chunk.ID)
	}
	record := append(binary.BigEndian.AppendUint32(nil, uint32(len(encoded))), encoded...)
	if err := r.writeRecord(r.getSnapshotPath(staged.ID.String()), staged.byteCount, record); err != nil {
		return staged.Progress, fmt.Errorf("staging chunk %d of snapshot %s: %w", chunk.Index, chunk.ID, disk.MarkFull(err))
	}
	staged.add(&chunk, len(encoded))
	staged.lastUse = r.Store.GetAge()
	r.staging.removeLocked(chunk.ID)
	r.staging.snapshots = slices.Insert(r.staging.snapshots, 0, staged)
	r.advanceEarlyJoinLocked(staged)
	transfers := map[snapshot.TransferID]bool{}
	for _, other := range r.staging.snapshots {
		if transfers[other.ID.GetTransferID()] = true; len(transfers) > maxStagedTransferCount {
			return staged.Progress, r.discardSnapshotLocked(other.ID)
		}
	}
	return staged.Progress, nil
}

// writeRecord writes the parts of a record durably at offset in the file at path, which it creates if offset is 0.
func (r *Replica) writeRecord(path string, offset int64, parts ...[]byte) (err error) {
	byteCount := 0
	for _, part := range parts {
		byteCount += len(part)
	}
	if err := r.Store.GetDisk().CheckSpace(disk.WriterCommit, byteCount); err != nil {
		return err
	}
	fileSystem := r.Store.GetOptions().FileSystem
	file, err := fileSystem.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	partOffset := offset
	for _, part := range parts {
		if _, err := file.WriteAt(part, partOffset); err != nil {
			return err
		}
		partOffset += int64(len(part))
	}
	if err := file.SyncData(); err != nil || offset > 0 {
		return err
	}
	return errors.Join(
		atomicfile.SyncDirectory(fileSystem, r.getSnapshotPath("")),
		atomicfile.SyncDirectory(fileSystem, r.Store.GetOptions().Directory),
	)
}

// GetSnapshotProgress returns where the transfer of a snapshot resumes, also after a crash.
func (r *Replica) GetSnapshotProgress(id snapshot.ID) snapshot.Progress {
	r.staging.mutex.Lock()
	defer r.staging.mutex.Unlock()
	return r.staging.getLocked(id).Progress
}

// ListStagedSnapshots returns the snapshots that have chunks staged. Those that this process used most
// recently come first.
func (r *Replica) ListStagedSnapshots() (snapshots []snapshot.Progress) {
	r.staging.mutex.Lock()
	defer r.staging.mutex.Unlock()
	for _, staged := range r.staging.snapshots {
		snapshots = append(snapshots, staged.Progress)
	}
	return snapshots
}

// DiscardSnapshot deletes the staged chunks of a snapshot, and of the other parts of its transfer.
func (r *Replica) DiscardSnapshot(id snapshot.ID) error {
	r.staging.mutex.Lock()
	defer r.staging.mutex.Unlock()
	return r.discardSnapshotLocked(id)
}

func (r *Replica) discardSnapshotLocked(id snapshot.ID) error {
	if preparing := r.staging.earlyJoin; preparing != nil && preparing.id.GetTransferID() == id.GetTransferID() {
		r.stopEarlyJoinLocked()
	}
	var err error
	for _, staged := range slices.Clone(r.staging.snapshots) {
		if staged.ID.GetTransferID() == id.GetTransferID() {
			r.staging.removeLocked(staged.ID)
			err = errors.Join(err, r.Store.GetOptions().FileSystem.RemoveAll(r.getSnapshotPath(staged.ID.String())))
		}
	}
	return err
}

func (r *Replica) discardAbandonedSnapshots() (err error) {
	r.staging.mutex.Lock()
	defer r.staging.mutex.Unlock()
	isInUse := map[snapshot.TransferID]bool{}
	for _, staged := range slices.Clone(r.staging.snapshots) {
		if transfer := staged.ID.GetTransferID(); r.Store.GetAge()-staged.lastUse <= stagedSnapshotLifetime {
			isInUse[transfer] = true
		} else if !isInUse[transfer] {
			err = errors.Join(err, r.discardSnapshotLocked(staged.ID))
		}
	}
	return err
}
