package damage

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"

	"meshdb/internal/base/atomicfile"
	"meshdb/internal/base/wire"
)

const (
	manifestMarkerPrefix = "marker.manifest."
	formatMarkerPrefix   = "marker.format-version."
	firstMarkerIteration = "000001."
	optionsPrefix        = "OPTIONS-"
)

// Recover prepares the registry's directory for pebble.Open with options.
//
// It repairs what it can without loss. If the write-ahead log lacks durable records, it preserves all files, cuts
// the log before the damage, and records EffectRolledBack. If the manifest does, it changes nothing, and fails with
// a Finding. It returns the size of the records that Pebble will replay.
func Recover(registry *Registry, options *pebble.Options) (replayBytes int, _ error) {
	plan, err := planRecovery(registry.directory)
	if err != nil {
		return 0, err
	} else if plan.isNew {
		return 0, plan.removeManifests()
	}
	return plan.replayBytes, plan.apply(registry, options)
}

// removeManifests lets Pebble create a database in a directory that has none of the files which its manifests list.
func (p *recoveryPlan) removeManifests() (err error) {
	for _, name := range p.names {
		if strings.HasPrefix(name, manifestMarkerPrefix) || strings.HasPrefix(name, manifestPrefix) {
			err = errors.Join(err, p.directory.FileSystem.Remove(p.directory.GetPath(name)))
		}
	}
	return err
}

func (p *recoveryPlan) apply(registry *Registry, options *pebble.Options) error {
	if p.loss != nil {
		if p.loss.Effect == EffectUnreadable {
			return *p.loss
		}
		dataNames := slices.DeleteFunc(slices.Clone(p.names), func(name string) bool { return !isDataFile(name) })
		if err := errors.Join(registry.Record(*p.loss), p.directory.PreserveFiles(dataNames...)); err != nil {
			return err
		}
	}
	if err := p.checkSettings(options); err != nil {
		return err
	}
	// The later log files are emptied first, so a crash leaves the damage to be found again.
	for _, rewrite := range slices.Backward(p.rewrites) {
		err := p.directory.writeFile(rewrite.name, rewrite.content)
		if err == nil && rewrite.action != "" {
			err = registry.Resolve(rewrite.name, rewrite.action)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// recoveryPlan is what a directory needs before Pebble may open it.
type recoveryPlan struct {
	directory Directory
	names     []string
	watermark watermark
	isNew     bool
	manifest  recordFile
	rewrites  []fileRewrite
	loss      *Finding
	// replayBytes is the size of the intact records in the unflushed log files.
	replayBytes int
}

type fileRewrite struct {
	name    string
	content []byte
	// action describes a repair without loss, and is otherwise empty.
	action string
}

func isDataFile(name string) bool {
	return IsLog(name) || IsTable(name)
}

// hasDatabaseFile ignores manifests: a crash while Pebble creates a database can leave its first one, which holds nothing.
func hasDatabaseFile(names []string) bool {
	return slices.ContainsFunc(names, func(name string) bool { return isDataFile(name) || strings.HasPrefix(name, formatMarkerPrefix) })
}

// ProblemMissingDatabase is the Finding.Problem of a directory that had a database, and for which LacksDatabase was true.
const ProblemMissingDatabase = "the store's files were lost"

// LacksDatabase reports whether opening the directory, which need not exist, would create an empty database.
func (d Directory) LacksDatabase() bool {
	names, err := d.listFiles()
	return err == nil && !hasDatabaseFile(names)
}

// planRecovery only reads.
func planRecovery(directory Directory) (*recoveryPlan, error) {
	names, listErr := directory.listFiles()
	stored, readErr := directory.readWatermark()
	isNew := !hasDatabaseFile(names)
	plan := &recoveryPlan{directory: directory, names: names, watermark: stored, isNew: isNew}
	if err := errors.Join(listErr, readErr); err != nil || isNew {
		return plan, err
	}
	if err := plan.checkManifest(); err != nil || plan.loss != nil {
		return plan, err
	}
	return plan, plan.checkLogs()
}

func (p *recoveryPlan) addRewrite(name string, content []byte, action string) {
	p.rewrites = append(p.rewrites, fileRewrite{name, content, action})
}

func (p *recoveryPlan) setLoss(file recordFile, result inspection, effect Effect) {
	problem := fmt.Sprintf("it is intact only up to offset %d, and more had been synced", result.validBytes)
	if !slices.Contains(p.names, file.id.getName()) {
		problem = "the file is missing"
	}
	p.loss = &Finding{
		File: file.id.getName(), Problem: problem, Effect: effect,
		LastCommit: p.watermark.lastCommit, CommitCount: p.watermark.commitCount, LocalWriteCount: p.watermark.localWriteCount,
	}
}

// findLastName returns the name with prefix that has the highest number, or "".
func (p *recoveryPlan) findLastName(prefix string) (last string) {
	for _, name := range p.names {
		if strings.HasPrefix(name, prefix) && len(name) >= len(last) && !strings.HasSuffix(name, atomicfile.ReplacementSuffix) {
			last = name
		}
	}
	return last
}

func (p *recoveryPlan) checkManifest() error {
	name, err := atomicfs.ReadMarker(p.directory.FileSystem, p.directory.Path, "manifest")
	if err != nil {
		return err
	}
	if name == "" {
		// Pebble would create an empty database, and delete the tables.
		name = p.findLastName(manifestPrefix)
		p.addRewrite(manifestMarkerPrefix+firstMarkerIteration+name, nil, "created the marker again")
	}
	id, isNamed := parseFileID(name)
	if !isNamed {
		p.loss = &Finding{File: "MANIFEST", Problem: "the file is missing", Effect: EffectUnreadable}
		return nil
	}
	stored, storedErr := p.directory.readFile(name)
	mirror, mirrorErr := p.directory.readFile(mirrorPrefix + name)
	mirror = mirror[:recordFile{id, mirror}.measure(0).validBytes]
	p.manifest = recordFile{id, slices.Concat(mirror, stored[min(len(mirror), len(stored)):])}
	result := p.manifest.inspect(p.watermark.synced[id])
	// A marker names a manifest only after its first record is durable.
	if result.validBytes < max(1, result.syncedBytes, result.claimedBytes) {
		p.setLoss(p.manifest, result, EffectUnreadable)
	} else if !bytes.Equal(p.manifest.data, stored) {
		p.addRewrite(name, p.manifest.data, "restored the manifest from its mirror and checksums")
	}
	return errors.Join(storedErr, mirrorErr)
}

// findFirstUnflushedLog returns the number of the first log file that Pebble will replay.
func (p *recoveryPlan) findFirstUnflushedLog() (number uint64) {
	// These are the first fields of a version edit, and both are optional.
	for _, edit := range p.manifest.listRecords() {
		reader := wire.NewReader(edit)
		tag := reader.ReadUvarint()
		if tag == editComparerTag {
			reader.ReadBytes()
			tag = reader.ReadUvarint()
		}
		if tag == editLogNumberTag {
			number = reader.ReadUvarint()
		}
	}
	return number
}

// listUnflushedLogs returns, in order, the log files that Pebble will replay and those that it should.
func (p *recoveryPlan) listUnflushedLogs() []fileID {
	ids := map[fileID]bool{}
	for id, synced := range p.watermark.synced {
		ids[id] = synced.length > logTrailerBytes
	}
	if len(p.watermark.tail) > logTrailerBytes {
		ids[p.watermark.location.logID] = true
	}
	for _, name := range p.names {
		if id, isNamed := parseFileID(name); isNamed {
			ids[id] = true
		}
	}
	first := p.findFirstUnflushedLog()
	maps.DeleteFunc(ids, func(id fileID, isExpected bool) bool { return !isExpected || id.isManifest() || id.getNumber() < first })
	return slices.Sorted(maps.Keys(ids))
}

func (p *recoveryPlan) checkLogs() error {
	ids := p.listUnflushedLogs()
	if len(ids) == 0 && len(p.watermark.synced) == 0 && p.isUnchangedCheckpoint() {
		p.loss = &Finding{File: "*" + logSuffix, Problem: "the file is missing", Effect: EffectRolledBack}
	}
	for index, id := range ids {
		if p.loss != nil {
			p.addRewrite(id.getName(), nil, "")
			continue
		}
		data, err := p.directory.readFile(id.getName())
		if err != nil {
			return err
		}
		p.checkLog(recordFile{id, data}, index < len(ids)-1)
	}
	if p.loss != nil {
		// Recover rewrites it last.
		p.rewrites = slices.Insert(p.rewrites, 0, fileRewrite{name: watermarkFileName})
	}
	return nil
}

// isUnchangedCheckpoint reports whether the directory has the manifest of a checkpoint, which always includes the open log file. Any other
// database has moved its format marker, and Pebble moves the manifest's marker with its first flush.
func (p *recoveryPlan) isUnchangedCheckpoint() bool {
	return strings.HasPrefix(p.findLastName(formatMarkerPrefix), formatMarkerPrefix+firstMarkerIteration) &&
		strings.HasPrefix(p.findLastName(manifestMarkerPrefix), manifestMarkerPrefix+firstMarkerIteration) && p.findLastName(optionsPrefix) != ""
}

// checkLog checks one log file. Pebble syncs and closes each before it creates the next.
func (p *recoveryPlan) checkLog(file recordFile, isClosed bool) {
	expected, isRestored := p.watermark.restoreTail(&file)
	result := file.inspect(expected)
	// From format 4 on, Pebble's syncs return before the disk's, so the chunks can claim too much.
	if p.watermark.location.copyOffset == 0 {
		result.syncedBytes = max(result.syncedBytes, result.claimedBytes)
	}
	if len(p.watermark.synced) == 0 && file.hasLaterWrites(result.validBytes) {
		result.syncedBytes = len(file.data)
	}
	p.replayBytes += result.recordBytes
	lacksOnlyTrailer := result.syncedBytes == result.validBytes+logTrailerBytes
	hasInvalidEnd := isClosed && !file.endsAt(result.validBytes)
	action := ""
	switch {
	// A recovery flushes nothing for a log whose first record is torn, so that log can precede a newer one.
	case !lacksOnlyTrailer && (result.validBytes < result.syncedBytes || hasInvalidEnd && result.recordBytes > 0):
		p.setLoss(file, result, EffectRolledBack)
	case result.isCorrected:
		action = "corrected a flipped bit"
	case !hasInvalidEnd:
		// A torn write needs its tail too.
		if isRestored && expected == p.watermark.synced[file.id] {
			action = "restored the last write from the watermark"
		}
		// Pebble would believe the claims.
		if isRestored || result.claimedBytes > result.validBytes {
			p.addRewrite(file.id.getName(), file.data[:min(len(file.data), max(result.validBytes, result.syncedBytes))], action)
		}
		return
	}
	p.addRewrite(file.id.getName(), file.data[:result.recordBytes], action)
}

// checkSettings checks the files that only repeat options.
func (p *recoveryPlan) checkSettings(options *pebble.Options) error {
	name := p.findLastName(optionsPrefix)
	if name == "" {
		return nil
	}
	// Pebble writes the marker before the first options file.
	if p.findLastName(formatMarkerPrefix) == "" {
		p.addRewrite(formatMarkerPrefix+firstMarkerIteration+options.FormatMajorVersion.String(), nil, "created the marker again")
	}
	content, err := p.directory.readFile(name)
	if err == nil && options.CheckCompatibility(p.directory.Path, string(content)) != nil {
		p.addRewrite(name, nil, "emptied the options file, which Pebble writes again")
	}
	return err
}
