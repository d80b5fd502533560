package damage

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meshdb/internal/base/atomicfile"
	"meshdb/internal/model/causal"
	"meshdb/internal/storage/encryption"
)

// Tracker maintains the watermark, the manifest's mirror and the tables' fingerprints of an open database. It is
// safe for concurrent use.
//
// A write is acknowledged only after a SyncWatermark that covers it, so none can pass for a torn one. A failure
// must not fail a commit that is durable, so the tracker ignores it.
type Tracker struct {
	directory Directory

	// Pebble writes one manifest at a time, so the mirror needs no mutex.
	mirrorFile vfs.File
	mirrorID   fileID

	mutex         sync.Mutex
	watermark     watermark
	writtenCommit causal.Dot // the last argument of SetLastCommit

	// Calls that write the watermark do not overlap, so these need no mutex.
	watermarkFile  vfs.File
	watermarkBytes int
	sector         [sectorBytes]byte

	// fingerprintMutex is separate from mutex, so that no commit waits for an append to fingerprintFile.
	fingerprintMutex sync.Mutex
	// fingerprintFile is created by the first RecordTable, from unwrittenFingerprints.
	fingerprintFile         vfs.File
	unwrittenFingerprints   []byte
	hasUnsyncedFingerprints bool
}

// NewTracker returns a tracker, which replaces the stored watermark at the first write.
func NewTracker(directory Directory) (*Tracker, error) {
	stored, watermarkErr := directory.readWatermark()
	clear(stored.synced)
	stored.location, stored.tail = tailLocation{copyOffset: sectorBytes}, nil
	fingerprints, readErr := directory.readTableFingerprints()
	live, listErr := directory.encodeLiveFingerprints(fingerprints)
	tracker := &Tracker{directory: directory, watermark: stored, unwrittenFingerprints: live}
	return tracker, errors.Join(watermarkErr, readErr, listErr)
}

// SetLastCommit records the last commit that this node has written to the log.
func (t *Tracker) SetLastCommit(dot causal.Dot) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.writtenCommit, t.watermark.lastCommit = dot, dot
}

// SetLastReceivedCommit records the last commit of this node that the log has from elsewhere. It counts until one is written.
func (t *Tracker) SetLastReceivedCommit(dot causal.Dot) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.watermark.lastCommit = cmp.Or(t.writtenCommit, dot)
}

// SetCounts records how many commits, of all nodes, the database has written, and how many writes to node-local tables.
func (t *Tracker) SetCounts(commitCount, localWriteCount uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.watermark.commitCount, t.watermark.localWriteCount = commitCount, localWriteCount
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
		t.syncFingerprints()
	}
	t.mutex.Lock()
	t.watermark.synced[id] = t.watermark.synced[id].Extend(data)
	t.mutex.Unlock()
	if !id.isManifest() && t.watermarkFile != nil {
		_ = t.writeHeader() // unless the power fails, this reveals damage to both the write and its copy
	}
}

// CreateWatermark replaces the stored watermark, unless it has. It precedes each write to the log.
func (t *Tracker) CreateWatermark() {
	if t.watermarkFile != nil {
		return
	}
	if t.watermarkFile = t.createFile(watermarkFileName, encryption.RewritableCategory); t.watermarkFile != nil {
		_ = errors.Join(t.writeHeader(), t.watermarkFile.SyncData(), atomicfile.SyncDirectory(t.directory.FileSystem, t.directory.Path))
	}
}

func (t *Tracker) writeHeader() error {
	t.mutex.Lock()
	header := t.watermark.encodeHeader(&t.sector)
	t.mutex.Unlock()
	_, err := t.watermarkFile.WriteAt(header, 0)
	return err
}

// SyncWatermark makes the watermark cover all that RecordSync has recorded.
func (t *Tracker) SyncWatermark() {
	if t.watermarkFile != nil {
		_ = errors.Join(t.writeHeader(), t.watermarkFile.SyncData())
	} else if len(t.getSynced()) > 0 {
		t.CreateWatermark()
	}
}

// CopyTail makes the next SyncWatermark also cover tail, unless it is too large or its write fails. tail follows the
// synced part of the log file at path, and need not be durable yet.
func (t *Tracker) CopyTail(path string, tail []byte) (isCopied bool) {
	id, isTracked := t.parsePath(path)
	if !isTracked || t.watermarkFile == nil || len(tail) > maxTailBytes {
		return false
	}
	// The durable header refers to the previous copy, whose sectors therefore stay as they are.
	previous, offset := t.watermark.location, sectorBytes
	if offset+len(tail) > previous.copyOffset {
		offset = previous.getEnd()
	}
	t.watermarkBytes = max(t.watermarkBytes, offset+len(tail))
	if _, err := t.watermarkFile.WriteAt(tail, int64(offset)); err != nil {
		return false
	}
	content := Fingerprint{}.Extend(tail)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.watermark.location = tailLocation{offset, id, t.watermark.synced[id].length, content}
	return true
}

// RecordTable records the fingerprint of a complete table.
func (t *Tracker) RecordTable(fingerprint Fingerprint) {
	t.fingerprintMutex.Lock()
	defer t.fingerprintMutex.Unlock()
	if t.fingerprintFile == nil {
		t.fingerprintFile = t.createFile(fingerprintFileName, encryption.RewritableCategory)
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
		t.mirrorID, t.mirrorFile = id, t.createFile(mirrorPrefix+id.getName(), vfs.WriteCategoryUnspecified)
	}
	if t.mirrorFile != nil {
		_, _ = t.mirrorFile.WriteAt(data, offset)
		_ = t.mirrorFile.SyncData()
	}
}

func (t *Tracker) createFile(name string, category vfs.DiskWriteCategory) vfs.File {
	file, err := t.directory.FileSystem.Create(t.directory.GetPath(name), category)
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

func (t *Tracker) syncFingerprints() {
	t.fingerprintMutex.Lock()
	defer t.fingerprintMutex.Unlock()
	if t.hasUnsyncedFingerprints {
		t.hasUnsyncedFingerprints = t.fingerprintFile.SyncData() != nil
	}
}

func (t *Tracker) getSynced() map[fileID]Fingerprint {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return maps.Clone(t.watermark.synced)
}

// FindDamagedLogs returns the names of the log files that no longer hold what was synced to them.
func (t *Tracker) FindDamagedLogs() (names []string, _ error) {
	for id, synced := range t.getSynced() {
		if id.isManifest() {
			continue // see RestoreManifests
		}
		content, err := t.directory.readFile(id.getName())
		if err != nil {
			return nil, err
		}
		// Pebble can have recycled the file meanwhile.
		if _, isTracked := t.getSynced()[id]; isTracked && !synced.matchesPrefix(content) {
			names = append(names, id.getName())
		}
	}
	slices.Sort(names)
	return names, nil
}

// RestoreManifests copies the synced part of each manifest from or to its mirror if one of them lacks it, and returns the names
// of the restored files. It fails with a Finding if both do.
func (t *Tracker) RestoreManifests() (names []string, _ error) {
	for id, synced := range t.getSynced() {
		if !id.isManifest() {
			continue
		}
		content, contentErr := t.directory.readFile(id.getName())
		mirror, mirrorErr := t.directory.readFile(mirrorPrefix + id.getName())
		if err := cmp.Or(contentErr, mirrorErr); err != nil {
			return names, err
		}
		name, intact := id.getName(), mirror
		if synced.matchesPrefix(content) {
			name, intact, content = mirrorPrefix+name, content, mirror
		}
		// Pebble can have replaced the manifest meanwhile.
		if _, isTracked := t.getSynced()[id]; !isTracked || synced.matchesPrefix(content) {
			continue
		} else if !synced.matchesPrefix(intact) {
			return names, Finding{File: name, Problem: "neither it nor its mirror holds what was written to it", Effect: EffectUnverified}
		}
		if err := t.directory.overwriteRange(name, 0, intact[:synced.length]); err != nil {
			return names, err
		}
		names = append(names, name)
	}
	return names, nil
}

// HasSyncedManifest reports whether Pebble has written to a manifest since it opened the database.
func (t *Tracker) HasSyncedManifest() bool {
	return slices.ContainsFunc(slices.Collect(maps.Keys(t.getSynced())), fileID.isManifest)
}

// Close syncs and closes the files, after the database is closed.
func (t *Tracker) Close() {
	t.syncFingerprints()
	if t.watermarkBytes > 0 {
		_, _ = t.watermarkFile.WriteAt(make([]byte, t.watermarkBytes-sectorBytes), sectorBytes) // the copies hold rows
	}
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
	encoded := t.watermark.encodeHeader(new([sectorBytes]byte))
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
