package merge

import (
	"cmp"
	"encoding/binary"
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
)

// draftClock is above the clock of every commit, so a drafted version ranks as it will once committed.
const draftClock causal.Clock = 1 << 62

// Draft is a row with uncommitted steps applied: reverts, a branch's change, or resolutions. Each step sees
// the result of those before it, and BuildOperation gives their net effect. A Draft reuses its buffers.
type Draft struct {
	table  *schema.Table
	stored *Row
	row    Row
	// stamp is that of the current step. Its epoch is zero, which no commit has.
	stamp  Stamp
	limits ChangeLimits
	// isRemovalPending is true if a step left shown a row that it would have deleted or replaced.
	isRemovalPending bool
	// revertedInsertions holds the versions of the insertions that steps have undone only by a pending deletion.
	revertedInsertions []commit.Reference
	// records is the stored row's history, or nil until it is needed.
	records []Supersession
	// tombstone is that of the stored row, or nil until it is needed.
	tombstone *Tombstone
	// previous is the row before the current revert or branch step, and relations is parallel to its versions.
	previous  Row
	relations []relation
	classify  func(*Version) relation
	// generation is that of the row. The step gives it to the versions of adoptedGeneration that it rewrites.
	generation, adoptedGeneration uint32
	// demotedEditors has, for each drafted version that replaces a direct one with another origin, the commit of that one.
	demotedEditors map[commit.Reference]causal.Dot
	// sourceWrites has, for each drafted version, the ID of the version that it repeats. It is nil unless a column was added to a group.
	sourceWrites map[commit.Reference]commit.VersionID
	// lastValues holds those of a merged deletion, in columns without a drafted version, and those of addClearedReferences.
	lastValues []commit.Write
	// omitsLastValues is true if lastValues lacks an edit; see mayBreakReference.
	omitsLastValues bool
}

// Reset starts a draft of stored, for a commit of the given kind. stored must stay valid and unchanged.
func (d *Draft) Reset(table *schema.Table, stored *Row, kind commit.Kind) {
	d.table, d.stored, d.limits, d.isRemovalPending, d.records = table, stored, ChangeLimits{}, false, nil
	d.row.Versions, d.revertedInsertions = append(d.row.Versions[:0], stored.Versions...), nil
	d.stamp = Stamp{Clock: draftClock, Kind: kind}
	d.generation, d.demotedEditors, d.tombstone = stored.GetGeneration(), nil, nil
	d.lastValues, d.omitsLastValues = nil, false
	if d.sourceWrites = nil; slices.ContainsFunc(table.Columns, func(column *schema.Column) bool { return column.IsAddedToGroup }) {
		d.sourceWrites = map[commit.Reference]commit.VersionID{}
	}
}

// SetHistory gives the draft all records of the stored row, which it needs if some are archived.
func (d *Draft) SetHistory(records []Supersession) { d.records = records }

// getTimeline returns the timeline of the stored row. An unreadable record is left out.
func (d *Draft) getTimeline() *Timeline {
	if d.records == nil {
		d.records, _ = DecodeHistory(nil, d.stored.History.Append(nil))
	}
	return new(NewTimeline(d.stored, d.records))
}

// GetRow returns the row after the steps so far.
func (d *Draft) GetRow() *Row { return &d.row }

func (d *Draft) beginStep() {
	d.stamp.Dot.Sequence++
	d.stamp.Clock++
	d.adoptedGeneration = d.generation
}

// adoptGeneration makes the versions of the given generation that the step rewrites belong to the current row.
func (d *Draft) adoptGeneration(generation uint32) { d.adoptedGeneration = generation }

// beginGeneration passes the key to another row, whose versions have the given generation until the step rewrites
// them. The step must write the presence and every column.
func (d *Draft) beginGeneration(generation uint32) {
	d.generation++
	d.adoptGeneration(generation)
}

func (v *Version) isDrafted() bool { return v.Dot.Epoch == 0 }

func (d *Draft) supersede(isSuperseded func(*Version) bool) {
	kept := d.row.Versions[:0]
	for index := range d.row.Versions {
		if version := &d.row.Versions[index]; !isSuperseded(version) {
			kept = append(kept, *version)
		}
	}
	d.row.Versions = kept
}

func (d *Draft) supersedeRegister(column commit.ColumnID) {
	start := d.row.findRegister(column)
	d.row.Versions = slices.Delete(d.row.Versions, start, d.row.findRegisterEnd(start, column))
}

func (d *Draft) write(column commit.ColumnID, priority commit.Priority, written value.Value) {
	d.rewrite(Version{Column: column, Value: written}, priority)
}

// rewrite writes the value of version again, under its original author. A version without a stamp is a new value
// of the current row.
func (d *Draft) rewrite(version Version, priority commit.Priority) {
	if version.Stamp == (Stamp{}) || version.Generation == d.adoptedGeneration || version.Generation > d.generation {
		version.Generation = d.generation
	}
	d.markResolvedValue(&version)
	source, editor := version, d.findEditor(&version)
	version.IsComputed = version.IsComputed && !version.isRespelling()
	// The commits of a branch are private, so its merge is the author of their values.
	if !version.isDrafted() && (d.stamp.Kind != commit.KindMerge || d.stored.findVersion(version.GetReference()) >= 0) {
		version.Origin = version.GetOrigin()
	}
	version.Stamp, version.Priority, version.Ordinal = d.stamp, priority, 0
	version.IsPriorValue, version.ReplacesDeleted = d.stamp.Kind == commit.KindRevert && isColumn(version.Column), false
	register := d.row.GetRegister(version.Column)
	for index := range register {
		if register[index].Dot == d.stamp.Dot {
			version.Ordinal = max(version.Ordinal, register[index].Ordinal+1)
		}
	}
	if !editor.IsZero() {
		if d.demotedEditors == nil {
			d.demotedEditors = map[commit.Reference]causal.Dot{}
		}
		d.demotedEditors[version.GetReference()] = editor
	}
	if d.sourceWrites != nil {
		d.recordSourceWrite(version.GetReference(), &source)
	}
	d.row.AddVersion(version)
}

// findEditor returns the commit that made the value of another commit its own edit, if version is or replaces that edit
// in the stored row.
func (d *Draft) findEditor(version *Version) causal.Dot {
	if version.Priority == commit.Direct && !version.Origin.IsZero() && isColumn(version.Column) && d.stored.findVersion(version.GetReference()) >= 0 {
		return version.Dot
	}
	return d.demotedEditors[version.GetReference()]
}

// rewriteSelected supersedes the versions for which isSelected is true, and writes them again at the same ranks.
func (d *Draft) rewriteSelected(isSelected func(*Version) bool) {
	selected := slices.DeleteFunc(slices.Clone(d.row.Versions), func(version Version) bool { return !isSelected(&version) })
	d.supersede(isSelected)
	for _, version := range selected {
		d.rewrite(version, version.Priority)
	}
}

// writePresence writes the state isDeleted with the key spelling and the move of model, a presence value.
func (d *Draft) writePresence(model value.Value, isDeleted bool, priority commit.Priority) {
	presence := Version{Value: changePresence(model, isDeleted, d.generation)}
	if !isDeleted && priority != commit.Pending && d.generation == d.stored.GetGeneration() {
		presence.Marks = commit.NewMarks(d.stored.listKeyUpdateMarks())
	}
	d.rewrite(presence, priority)
}

// writeValues rewrites versions, which are in rank order and do not alias the draft. The first
// has the given priority. The others are pending, so they compete with it as they did, unless a revert writes equal values.
func (d *Draft) writeValues(column *schema.Column, versions []Version, priority commit.Priority) {
	register := versions
	isAgreed := len(versions) > 1 && column.Group == "" && !hasCompetingValues(column, versions)
	if isAgreed && d.stamp.Kind == commit.KindRevert && priority == commit.Derived && !column.MergesByMax {
		// Each author's write stays in effect, so that the revert of one does not undo the others.
		versions = append(versions[:1:1], slices.DeleteFunc(slices.Clone(versions[1:]), func(version Version) bool { return version.Priority == commit.Pending })...)
	} else if isAgreed {
		versions = []Version{*findGreatest(column, versions)}
	}
	// Each author's value is written once, or each restore of a row would double its versions. Equal values stay
	// distinct in a group, whose columns name one write by one ordinal.
	isWritten := map[string]bool{}
	for index, version := range versions {
		if len(versions) > 1 && column.Group == "" {
			content := string(causal.AppendDot(version.appendContent(nil), d.findEditor(&version)))
			if isWritten[content] {
				continue
			}
			isWritten[content] = true
		}
		version.IsComputed = version.IsComputed && !column.MergesByMax
		if version.Column = column.ID; index == 0 || isAgreed {
			version = combineEqualReferences(register, version)
		}
		if d.rewrite(version, priority); !isAgreed {
			priority = commit.Pending
		}
	}
}

// appendContent appends bytes that are equal for two versions of a register if either can stand for both.
func (v *Version) appendContent(buffer []byte) []byte {
	return append(causal.AppendDot(binary.AppendUvarint(buffer, uint64(v.Generation)), v.GetOrigin()), v.Value...)
}

// getRestorePriority returns the priority at which a restored value leaves a surviving edit shown.
func (d *Draft) getRestorePriority(column commit.ColumnID) commit.Priority {
	if register := d.row.GetRegister(column); len(register) > 0 && register[0].Priority != commit.Pending {
		return commit.Pending
	}
	return commit.Derived
}

// dropRepeatedGroupWrites does for groups what writeValues does for other columns: it drops each drafted
// pending write that has, in every column of its group, the values of a higher drafted write.
func (d *Draft) dropRepeatedGroupWrites() {
	if !slices.ContainsFunc(d.row.Versions, func(version Version) bool { return version.isDrafted() && version.Ordinal > 0 }) {
		return
	}
	type groupWrite struct {
		group string
		id    commit.VersionID
	}
	getWrite := func(version *Version) (write groupWrite) {
		if position := d.table.GetPosition(version.Column); position >= 0 && version.isDrafted() {
			write = groupWrite{d.table.Columns[position].Group, version.GetID()}
		}
		return write
	}
	contents := map[groupWrite][]byte{}
	for index := range d.row.Versions {
		version := &d.row.Versions[index]
		if write := getWrite(version); write.group != "" {
			contents[write] = version.appendContent(binary.AppendUvarint(contents[write], uint64(version.Column)))
		}
	}
	highestWrites := map[string]groupWrite{} // by content
	d.supersede(func(version *Version) bool {
		write := getWrite(version)
		content := string(contents[write])
		if _, isRepeated := highestWrites[content]; !isRepeated {
			highestWrites[content] = write
		}
		return write.group != "" && version.Priority == commit.Pending && highestWrites[content] != write
	})
}

// BuildOperation sets the references and writes of operation to the net effect of the steps. It returns
// false if there is none.
func (d *Draft) BuildOperation(operation *commit.Operation) bool {
	d.dropRepeatedGroupWrites()
	operation.Supersedes, operation.Writes = operation.Supersedes[:0], operation.Writes[:0]
	stored := d.stored.Versions
	for index := range d.row.Versions {
		version := &d.row.Versions[index]
		if version.isDrafted() {
			operation.Writes = append(operation.Writes, commit.Write{Column: version.Column, Priority: version.Priority, Value: version.Value, Annotation: version.Annotation})
			continue
		}
		for ; stored[0].GetReference() != version.GetReference(); stored = stored[1:] {
			operation.Supersedes = append(operation.Supersedes, stored[0].GetReference())
		}
		stored = stored[1:]
	}
	supersedeAll(operation, stored)
	if len(d.lastValues) > 0 {
		operation.Writes = append(operation.Writes, d.lastValues...)
		slices.SortStableFunc(operation.Writes, func(left, right commit.Write) int { return cmp.Compare(left.Column, right.Column) })
	}
	if len(operation.Writes) == 0 && len(operation.Supersedes) > 0 {
		// An operation needs a write. A pending repetition of the row's state changes nothing that is shown.
		presence := changePresence(d.row.GetPresence()[0].Value, d.row.IsDeleted(), d.generation)
		annotation := commit.Annotation{Generation: d.generation}
		if index := slices.IndexFunc(d.row.GetPresence(), func(version Version) bool { return version.isEffectiveDeletion() }); index >= 0 {
			annotation.Origin = d.row.Versions[index].GetOrigin()
		}
		operation.Writes = append(operation.Writes, commit.Write{Column: commit.PresenceColumn, Priority: commit.Pending, Value: presence, Annotation: annotation})
	}
	return len(operation.Writes) > 0
}

// FindColumn returns the live or dropped column of table with the given ID, or nil.
func FindColumn(table *schema.Table, id commit.ColumnID) *schema.Column {
	if position := table.GetPosition(id); position >= 0 {
		return table.Columns[position]
	}
	if index := slices.IndexFunc(table.DroppedColumns, func(column *schema.Column) bool { return column.ID == id }); index >= 0 {
		return table.DroppedColumns[index]
	}
	return nil
}
