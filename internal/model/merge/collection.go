package merge

import (
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
)

// Collector drops the records of the Expired commits from the history of one row, which it receives in parts. Neither
// the IDs of the row's versions nor what it shows change.
type Collector struct {
	Expired causal.Coverer
	// After the first pass, ExpiredBytes estimates the expired records, and ExpiredLargeBytes is their large values.
	ExpiredBytes, ExpiredLargeBytes int
	hasUnexpired                    bool
	// missing has the versions whose value a retained record lacks. Of two concurrent operations that superseded one
	// version, only the first to apply recorded it.
	missing map[commit.Reference]Version
	// repeated has the versions that an expired record names without their value.
	repeated []commit.Reference
	// checksums has the marker checksum of each deletion whose record was dropped.
	checksums map[removalID]causal.Clock
}

// removalID names a commit and a row whose presence it superseded.
type removalID struct {
	dot        causal.Dot
	generation uint32
}

// FindMissingValues is the first pass over the history.
func (c *Collector) FindMissingValues(records []Supersession) {
	for _, record := range records {
		if c.Expired.Covers(record.By.Dot) {
			c.measureExpired(record)
			continue
		}
		c.hasUnexpired = true
		for _, version := range record.Versions {
			if version.Value == nil {
				if c.missing == nil {
					c.missing = map[commit.Reference]Version{}
				}
				c.missing[version.GetReference()] = version
			}
		}
	}
}

func (c *Collector) measureExpired(record Supersession) {
	const recordOverheadBytes = 40
	c.ExpiredBytes += recordOverheadBytes
	for index := range record.Versions {
		byteCount := len(record.Versions[index].Value)
		if byteCount == 0 {
			c.repeated = append(c.repeated, record.Versions[index].GetReference())
		}
		if c.ExpiredBytes += byteCount; byteCount >= minLargeValueBytes {
			c.ExpiredLargeBytes += byteCount
		}
	}
}

// CanCollect reports, after the first pass, whether row has a record to drop. A tombstone is collected whole or not at
// all, so that it never yields a mix of last and earlier values.
func (c *Collector) CanCollect(row *Record) bool {
	return c.ExpiredBytes > 0 && (!c.hasUnexpired || !row.SelectLastRow().IsDeleted())
}

// HasMissingValues reports whether the second pass is needed.
func (c *Collector) HasMissingValues() bool { return c.missing != nil }

// SaveMissingValues is the second pass.
func (c *Collector) SaveMissingValues(records []Supersession) {
	for _, record := range records {
		for _, version := range record.Versions {
			if _, isMissing := c.missing[version.GetReference()]; isMissing && version.Value != nil && c.Expired.Covers(record.By.Dot) {
				version.Value = slices.Clone(version.Value)
				c.missing[version.GetReference()] = version
			}
		}
	}
}

// ListSharedReferences returns, before the last pass, at least the versions that both an expired and a retained record name.
func (c *Collector) ListSharedReferences() (references []commit.Reference) {
	if c.hasUnexpired {
		references = slices.Clone(c.repeated)
	}
	for reference, version := range c.missing {
		if version.Value != nil {
			references = append(references, reference)
		}
	}
	return references
}

// FilterRecords is the last pass over the history of row. It returns the encoding of the retained records, or nil. It
// modifies records.
func (c *Collector) FilterRecords(row *Record, records []Supersession) (encoded []byte, isChanged bool) {
	var retained History
	for _, record := range records {
		if c.Expired.Covers(record.By.Dot) {
			isChanged = true
			c.saveChecksum(row, &record)
			continue
		}
		for index := range record.Versions {
			if complete := c.missing[record.Versions[index].GetReference()]; complete.Value != nil {
				record.Versions[index], isChanged = complete, true
			}
		}
		retained.Add(record)
	}
	return retained.added, isChanged
}

// saveChecksum receives the history of record in the order of its application.
func (c *Collector) saveChecksum(record *Record, supersession *Supersession) {
	for _, deletion := range record.GetPresence() {
		if supersession.isLocal() || !deletion.isEffectiveDeletion() || deletion.Dot != supersession.By.Dot && deletion.Origin.IsZero() {
			continue
		}
		removed := selectRemoved(supersession.Versions, deletion.Generation)
		if !slices.ContainsFunc(removed, func(version Version) bool { return !isColumn(version.Column) }) {
			continue
		} else if c.checksums == nil {
			c.checksums = map[removalID]causal.Clock{}
		}
		checksum := computeMarkerChecksum(removed)
		if kept := findRepeatedDeletion(removed, &deletion); kept != nil {
			checksum = c.getChecksum(kept)
		}
		c.checksums[removalID{supersession.By.Dot, deletion.Generation}] = checksum
	}
}

// getChecksum returns the checksum of deletion, which can be a marker already, or zero.
func (c *Collector) getChecksum(deletion *Version) causal.Clock {
	if checksum := c.checksums[removalID{deletion.Dot, deletion.Generation}]; checksum != 0 || deletion.Clock > MaxMarkerChecksum {
		return checksum
	}
	return deletion.Clock
}

// FinishCollection replaces the history of record. Each expired deletion becomes a deletion marker.
func (c *Collector) FinishCollection(record *Record, inline []byte, hasArchive bool) {
	record.History.SetInline(inline)
	record.History.HasArchive = hasArchive
	presence := record.GetPresence()
	for index := range presence {
		deletion := &presence[index]
		if !deletion.IsDeletion() || !c.Expired.Covers(deletion.Dot) {
			continue
		}
		// A merge's deletion of a deleted row has removed nothing, and stands for the deletion beside it.
		if other := slices.IndexFunc(presence, func(other Version) bool {
			return other.isEffectiveDeletion() && other.Generation == deletion.Generation && c.getChecksum(&other) != 0
		}); other >= 0 && deletion.Kind == commit.KindMerge && deletion.Clock > MaxMarkerChecksum && c.getChecksum(deletion) == 0 {
			deletion = &presence[other]
		}
		presence[index].Clock = c.getChecksum(deletion)
	}
}
