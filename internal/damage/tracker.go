package damage

import (
	"errors"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meshdb/internal/causal"
	"meshdb/internal/concurrent"
)

// Tracker maintains the watermark, the manifest's mirror and the tables' fingerprints of an open database. It is
// safe for concurrent use.
//
// It writes the watermark after each fsync of the log or the manifest, but does not sync it: the page cache keeps it
// exact if the process crashes, and Sync bounds its lag after a power loss. A failed write only adds to the lag,
// and must not fail a commit that is durable, so the tracker ignores it.
type Tracker struct {
	// NeedsSync is signalled when the watermark has changed.
	NeedsSync chan struct{}
	directory Directory

	// Pebble writes one manifest at a time, so the mirror needs no mutex.
	mirrorFile vfs.File
	mirrorID   fileID

	mutex         sync.Mutex
	watermark     watermark
	sector        [sectorBytes]byte
	watermarkFile vfs.File

	// fingerprintMutex is separate from mutex, so that no commit waits for an append to fingerprintFile.
	fingerprintMutex sync.Mutex
	// fingerprintFile is created by the first RecordTable, from unwrittenFingerprints.
	fingerprintFile         vfs.File
	unwrittenFingerprints   []byte
	hasUnsyncedFingerprints bool
}

// NewTracker returns a tracker, which replaces the stored watermark at the first RecordSync.
func NewTracker(directory Directory) (*Tracker, error) {
	stored, watermarkErr := directory.readWatermark()
	clear(stored.synced)
	fingerprints, readErr := directory.readTableFingerprints()
	live, listErr := directory.encodeLiveFingerprints(fingerprints)
	tracker := &Tracker{NeedsSync: make(chan struct{}, 1), directory: directory, watermark: stored, unwrittenFingerprints: live}
	return tracker, errors.Join(watermarkErr, readErr, listErr)
}

// SetLastCommit records the last commit that this node has written to the log.
func (t *Tracker) SetLastCommit(dot causal.Dot) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.watermark.lastCommit = dot
}

// parsePath returns the ID of a log file or manifest of the tracked database.
func (t *Tracker) parsePath(path string) (fileID, bool) {
	name := t.directory.FileSystem.PathBase(path)
	id, isTracked := parseFileID(name)
	return id, isTracked && path == t.directory.GetPath(name)
}

// RecordSync records that the file at path is durable through data, which was written at offset.
func (t *Tracker) RecordSync(path string, offset int64, data []byte) {
	id, isTracked := t.parsePath(path)
	if !isTracked {
		return
	}
	if id.isManifest() {
		t.writeMirror(id, offset, data)
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.watermark.synced[id] = t.watermark.synced[id].Extend(data)
	if t.watermarkFile == nil {
		t.watermarkFile = t.createFile(watermarkFileName)
	}
	if t.watermarkFile != nil {
		_, _ = t.watermarkFile.WriteAt(t.watermark.encode(&t.sector), 0)
	}
	concurrent.Signal(t.NeedsSync)
}

// RecordTable records the fingerprint of a complete table.
func (t *Tracker) RecordTable(fingerprint Fingerprint) {
	t.fingerprintMutex.Lock()
	defer t.fingerprintMutex.Unlock()
	if t.fingerprintFile == nil {
		t.fingerprintFile = t.createFile(fingerprintFileName)
	}
	if t.fingerprintFile != nil {
		_, _ = t.fingerprintFile.Write(appendFingerprint(t.unwrittenFingerprints, fingerprint))
		t.unwrittenFingerprints, t.hasUnsyncedFingerprints = nil, true
	}
}

// writeMirror syncs the mirror, so that Pebble acts on no record of which the disk has only one copy.
func (t *Tracker) writeMirror(id fileID, offset int64, data []byte) {
	if id != t.mirrorID {
		_ = applyToFiles(vfs.File.Close, t.mirrorFile)
		t.mirrorID, t.mirrorFile = id, t.createFile(mirrorPrefix+id.getName())
	}
	if t.mirrorFile != nil {
		_, _ = t.mirrorFile.WriteAt(data, offset)
		_ = t.mirrorFile.SyncData()
	}
}

func (t *Tracker) createFile(name string) vfs.File {
	file, err := t.directory.FileSystem.Create(t.directory.GetPath(name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil
	}
	return file
}

// RecordRemoval records that Pebble no longer needs the file at path.
func (t *Tracker) RecordRemoval(path string) {
	id, isTracked := t.parsePath(path)
	if !isTracked {
		return
	}
	if id.isManifest() {
		_ = t.directory.FileSystem.Remove(t.directory.GetPath(mirrorPrefix + id.getName()))
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.watermark.synced, id)
}

// Sync makes the watermark and the fingerprints durable. RecordSync does not wait for it.
func (t *Tracker) Sync() error {
	t.mutex.Lock()
	files := []vfs.File{t.watermarkFile}
	t.mutex.Unlock()
	t.fingerprintMutex.Lock()
	if t.hasUnsyncedFingerprints {
		files, t.hasUnsyncedFingerprints = append(files, t.fingerprintFile), false
	}
	t.fingerprintMutex.Unlock()
	return applyToFiles(vfs.File.SyncData, files...)
}

// Close syncs and closes the files, after the database is closed.
func (t *Tracker) Close() {
	_ = t.Sync()
	_ = applyToFiles(vfs.File.Close, t.mirrorFile, t.watermarkFile, t.fingerprintFile)
}

func applyToFiles(operation func(vfs.File) error, files ...vfs.File) (err error) {
	for _, file := range files {
		if file != nil {
			err = errors.Join(err, operation(file))
		}
	}
	return err
}

// WriteCheckpoint calls write, which makes a Pebble checkpoint at path, and gives the checkpoint a watermark, a
// mirror and fingerprints. It fails with ErrDamaged if the checkpoint lacks a record that was durable before the call.
func (t *Tracker) WriteCheckpoint(path string, write func() error) error {
	t.mutex.Lock()
	encoded := t.watermark.encode(new([sectorBytes]byte))
	t.mutex.Unlock()
	if err := write(); err != nil {
		return err
	}
	checkpoint := Directory{t.directory.FileSystem, path}
	fingerprints, readErr := t.directory.readTableFingerprints()
	live, listErr := checkpoint.encodeLiveFingerprints(fingerprints)
	if err := errors.Join(readErr, listErr, checkpoint.writeFile(fingerprintFileName, live), checkpoint.writeFile(watermarkFileName, encoded)); err != nil {
		return err
	}
	plan, err := planRecovery(checkpoint)
	if err != nil {
		return err
	}
	if plan.loss != nil {
		return *plan.loss
	}
	return checkpoint.writeFile(mirrorPrefix+plan.manifest.id.getName(), plan.manifest.data)
}
