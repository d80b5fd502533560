package merge

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	"meshdb/internal/base/wire"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
)

// ErrContentCollected reports a prior value that garbage collection removed, or that this node never held.
var ErrContentCollected = errors.New("prior values are no longer retained on this node")

// Effect is what one commit did to one record.
type Effect struct {
	Stamp
	// Superseded and Written hold the versions that the commit removed and added. Their History is unused.
	Superseded, Written Record
	// IsIncomplete is true if Superseded lacks versions that are not retained.
	IsIncomplete bool
}

// IsInsertion reports whether the commit made the row appear to its author.
func (e *Effect) IsInsertion() bool {
	written := e.Written.GetPresence()
	return len(written) > 0 && written[0].Priority != commit.Pending && !e.Written.HasDeletion() && !e.Superseded.asRow().IsShown()
}

// IsReplacement reports whether the commit passed the key of a shown row to another row.
func (e *Effect) IsReplacement() bool {
	return e.Superseded.asRow().IsShown() && e.Written.asRow().IsShown() && e.Written.GetGeneration() != e.Superseded.GetGeneration()
}

func (e *Effect) start(operation *commit.Operation, stamp Stamp) {
	e.Stamp, e.IsIncomplete = stamp, false
	e.Superseded.Reset()
	e.Written.Reset()
	e.Written.Apply(&commit.Operation{Writes: operation.Writes}, stamp)
}

// LoadPlanned sets e to the effect of an operation that is not applied to row yet.
func (e *Effect) LoadPlanned(row *Record, operation *commit.Operation) {
	e.start(operation, Stamp{})
	for _, reference := range operation.Supersedes {
		if index := row.findVersion(reference); index >= 0 {
			e.Superseded.AddVersion(row.Versions[index])
		}
	}
}

// LoadInline is Timeline.LoadEffect for the usual case, in which the operation's whole record is inside the
// stored row. It allocates nothing, and returns false if the timeline is needed.
func (e *Effect) LoadInline(row *Record, operation *commit.Operation, stamp Stamp) bool {
	e.start(operation, stamp)
	if len(operation.Supersedes) == 0 {
		return true
	}
	for reader := wire.NewReader(row.History.stored); len(reader.Remaining()) > 0; {
		by := readStamp(&reader)
		versions := readVersions(&reader, e.Superseded.Versions[:0], true)
		if e.Superseded.Versions = versions; by.Dot == stamp.Dot && reader.Err() == nil {
			sortVersions(versions)
			return len(versions) == len(operation.Supersedes) && !slices.ContainsFunc(versions, lacksValue)
		}
	}
	return false
}

func lacksValue(version Version) bool { return version.Value == nil }

// Timeline is a record together with its retained history.
type Timeline struct {
	row     *Record
	records []Supersession
	// superseded indexes the versions in records that have a value. Most uses never need it.
	superseded map[commit.Reference]*Version
}

// NewTimeline returns the timeline of row, whose decoded history is records.
func NewTimeline(row *Record, records []Supersession) Timeline {
	return Timeline{row: row, records: records}
}

// GetRow returns the row's current versions.
func (t *Timeline) GetRow() *Record { return t.row }

func (t *Timeline) getSuperseded() map[commit.Reference]*Version {
	if t.superseded == nil {
		t.superseded = map[commit.Reference]*Version{}
		for _, record := range t.records {
			for index := range record.Versions {
				if version := &record.Versions[index]; version.Value != nil && !version.IsLastValue() {
					t.superseded[version.GetReference()] = version
				}
			}
		}
	}
	return t.superseded
}

func (t *Timeline) findRecord(by causal.Dot) *Supersession {
	for index := len(t.records) - 1; index >= 0; index-- {
		if t.records[index].By.Dot == by && !t.records[index].isLocal() {
			return &t.records[index]
		}
	}
	return nil
}

// appendCompleted appends the versions of record. An entry without a value is completed from the record
// that has it, or else left out, which makes isComplete false.
func (t *Timeline) appendCompleted(versions []Version, record *Supersession) (_ []Version, isComplete bool) {
	versions, isComplete = t.appendWithoutLoading(versions, record)
	versions, isLoaded := t.loadValues(versions)
	return versions, isComplete && isLoaded
}

// appendWithoutLoading is appendCompleted, except that it leaves values deferred.
func (t *Timeline) appendWithoutLoading(versions []Version, record *Supersession) (_ []Version, isComplete bool) {
	versions, isComplete = slices.Grow(versions, len(record.Versions)), true
	for index := range record.Versions {
		version := &record.Versions[index]
		if version.IsLastValue() {
			continue
		} else if version.Value == nil {
			version = t.getSuperseded()[version.GetReference()]
		}
		if version == nil {
			isComplete = false
		} else {
			versions = append(versions, *version)
		}
	}
	return versions, isComplete
}

func sortVersions(versions []Version) {
	slices.SortFunc(versions, func(left, right Version) int { return compareVersions(&left, &right) })
}

// LoadEffect sets effect to that of an applied operation, reusing its capacity. With ErrContentCollected,
// the effect is still set, but lacks some superseded versions.
func (t *Timeline) LoadEffect(effect *Effect, operation *commit.Operation, stamp Stamp) error {
	effect.start(operation, stamp)
	superseded := effect.Superseded.Versions
	if record := t.findRecord(stamp.Dot); record != nil && len(record.Versions) == len(operation.Supersedes) {
		superseded, _ = t.appendCompleted(superseded, record)
	} else {
		for _, reference := range operation.Supersedes {
			if version := t.getSuperseded()[reference]; version != nil {
				superseded = append(superseded, *version)
			}
		}
		superseded, _ = t.loadValues(superseded)
	}
	sortVersions(superseded)
	effect.Superseded.Versions = superseded
	if effect.IsIncomplete = len(superseded) < len(operation.Supersedes); effect.IsIncomplete {
		return ErrContentCollected
	}
	return nil
}

// ListEffects returns the effect of every commit that the timeline mentions, oldest first. The effect of
// a pruned commit can be incomplete.
func (t *Timeline) ListEffects() []*Effect {
	effects := map[causal.Dot]*Effect{}
	getEffect := func(stamp Stamp) *Effect {
		if effects[stamp.Dot] == nil {
			effects[stamp.Dot] = &Effect{Stamp: stamp}
		}
		effect := effects[stamp.Dot]
		effect.Clock = max(effect.Clock, stamp.Clock)
		return effect
	}
	for index := range t.records {
		effect, isComplete := getEffect(t.records[index].By), false
		if !t.records[index].isLocal() {
			effect.Superseded.Versions, isComplete = t.appendCompleted(nil, &t.records[index])
			sortVersions(effect.Superseded.Versions)
		}
		effect.IsIncomplete = !isComplete
	}
	versions, _ := t.loadValues(t.listVersions())
	for _, version := range versions {
		written := &getEffect(version.Stamp).Written
		written.Versions = append(written.Versions, version)
	}
	return slices.SortedFunc(maps.Values(effects), func(left, right *Effect) int {
		return cmp.Or(cmp.Compare(left.Clock, right.Clock), left.Dot.Compare(right.Dot))
	})
}

// listVersions returns every version, current or superseded, in the order of a row. A column's value is valid only after loadValues.
func (t *Timeline) listVersions() []Version {
	versions := slices.Clone(t.row.Versions)
	for _, version := range t.getSuperseded() {
		versions = append(versions, *version)
	}
	sortVersions(versions)
	return versions
}

// Rewind sets past to the row as it was without the commits for which isUndone is true. With a commit,
// those must include every commit that depends on it.
func (t *Timeline) Rewind(past *Record, isUndone func(causal.Dot) bool) error {
	past.Reset()
	past.BirthKey = t.row.BirthKey
	past.Versions = append(past.Versions, t.row.Versions...)
	for index := range t.records {
		record, isComplete := &t.records[index], true
		if isUndone(record.By.Dot) {
			past.Versions, isComplete = t.appendWithoutLoading(past.Versions, record)
		}
		if !isComplete {
			return ErrContentCollected
		}
	}
	// A version that an undone commit superseded stays superseded if a remaining commit did so too.
	var stillSuperseded map[commit.Reference]bool
	if len(t.records) > 1 {
		stillSuperseded = t.collectReferences(func(by causal.Dot) bool { return !isUndone(by) })
	}
	past.Versions = slices.DeleteFunc(past.Versions, func(version Version) bool {
		return isUndone(version.Dot) || stillSuperseded[version.GetReference()]
	})
	sortVersions(past.Versions)
	past.Versions = slices.CompactFunc(past.Versions, func(left, right Version) bool { return left.GetReference() == right.GetReference() })
	isComplete := false
	if past.Versions, isComplete = t.loadValues(past.Versions); !isComplete {
		return ErrContentCollected
	}
	return nil
}

// CountRewindableWrites returns how many versions of the commits for which isCounted is true are current, or are superseded only by
// commits for which isUndone is true. Rewind restores no other version of those commits.
func (t *Timeline) CountRewindableWrites(isUndone, isCounted func(causal.Dot) bool) (writeCount int) {
	references, stillSuperseded := t.collectReferences(isUndone), t.collectReferences(func(by causal.Dot) bool { return !isUndone(by) })
	for index := range t.row.Versions {
		references[t.row.Versions[index].GetReference()] = true
	}
	for reference := range references {
		if isCounted(reference.ID.Dot) && !stillSuperseded[reference] {
			writeCount++
		}
	}
	return writeCount
}

// collectReferences returns the versions superseded by the commits for which isSelected is true.
func (t *Timeline) collectReferences(isSelected func(by causal.Dot) bool) map[commit.Reference]bool {
	references := map[commit.Reference]bool{}
	for _, record := range t.records {
		if isSelected(record.By.Dot) {
			for index := range record.Versions {
				if version := &record.Versions[index]; !version.IsLastValue() {
					references[version.GetReference()] = true
				}
			}
		}
	}
	return references
}

// ReadRemovedRow returns the retained versions that the commit by superseded.
func (t *Timeline) ReadRemovedRow(by causal.Dot) *Record {
	removed, _ := t.readSuperseded(by)
	return &removed
}

// readSuperseded returns the versions of any row that a commit removed, and whether it has all of them.
func (t *Timeline) readSuperseded(by causal.Dot) (superseded Record, isComplete bool) {
	if record := t.findRecord(by); record != nil {
		superseded.Versions, isComplete = t.appendCompleted(nil, record)
		sortVersions(superseded.Versions)
	}
	return superseded, isComplete
}

// HasRecord reports whether the timeline has the record of what the commit by superseded.
func (t *Timeline) HasRecord(by causal.Dot) bool { return t.findRecord(by) != nil }
