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

// Draft is a record with uncommitted steps applied: reverts, a branch's change, or resolutions. Each step sees
// the result of those before it, and BuildOperation gives their net effect. A Draft reuses its buffers.
type Draft struct {
	table        *schema.Table
	storedRecord *Record
	// stored and row are the selected row before and after the steps, and otherRows is the rest of the record after them.
	stored    *Row
	row       Row
	otherRows []Version
	// releasedGenerations lists the rows that ReleaseRow has taken out of a range of formats 1 to 3.
	releasedGenerations []uint32
	// stamp is that of the current step. Its epoch is zero, which no commit has.
	stamp Stamp
	// records is the stored row's history, or nil until it is needed.
	records []Supersession
	// generation is that of the selected row.
	generation uint32
	// demotedEditors has, for each drafted version that replaces a direct one with another origin, the commit of that one.
	demotedEditors map[commit.Reference]causal.Dot
	// sourceWrites has, for each drafted version, the ID of the version that it repeats. It is nil unless a column was added to a group.
	sourceWrites map[commit.Reference]commit.VersionID
	// lastValues holds the results of AddLastValue.
	lastValues []commit.Write
}

// Reset starts a draft of stored, for a commit of the given kind. It selects the last row. stored must stay valid and unchanged.
func (d *Draft) Reset(table *schema.Table, stored *Record, kind commit.Kind) {
	d.table, d.storedRecord, d.records = table, stored, nil
	d.row.BirthKey, d.releasedGenerations = stored.BirthKey, nil
	d.setRecord(stored, stored.GetLastGeneration())
	d.stamp = Stamp{Clock: draftClock, Kind: kind}
	d.demotedEditors, d.lastValues = nil, nil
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
	return new(NewTimeline(d.storedRecord, d.records))
}

// GetRow returns the row after the steps so far.
func (d *Draft) GetRow() *Row { return &d.row }

func (d *Draft) beginStep() {
	d.stamp.Dot.Sequence++
	d.stamp.Clock++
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
	if version.Stamp == (Stamp{}) || version.Generation > d.generation {
		version.Generation = d.generation
	}
	d.markResolvedValue(&version)
	if isColumn(version.Column) {
		d.markCopy(FindColumn(d.table, version.Column), &version, priority)
	}
	source, editor := version, d.findEditor(&version)
	version = d.stampVersion(version, priority, d.row.GetRegister(version.Column), d.otherRows)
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

// stampVersion returns version as a write of the current step, with an ordinal that none of existing has.
func (d *Draft) stampVersion(version Version, priority commit.Priority, existing ...[]Version) Version {
	version.IsComputed = version.IsComputed && !version.isRespelling()
	if !version.isDrafted() {
		version.Origin, version.Marks = version.GetOrigin(), version.getCopyMarks()
	}
	if version.hidesEarlierRows() {
		version = version.WithFlag(flagExact, true)
	}
	if version.Stamp, version.Priority, version.Ordinal = d.stamp, priority, 0; version.isKeptDeletion() {
		version = version.WithFlag(flagKeptDeletion, true)
	}
	version.IsPriorValue, version.ReplacesDeleted = d.stamp.Kind == commit.KindRevert && isColumn(version.Column), false
	for _, versions := range existing {
		for index := range versions {
			if other := &versions[index]; other.Dot == d.stamp.Dot && other.Column == version.Column {
				version.Ordinal = max(version.Ordinal, other.Ordinal+1)
			}
		}
	}
	return version
}

// findEditor returns the commit of the direct edit in the stored row that version is or replaces, or zero. Only a revert needs it
// for an edit without an origin, so that a later step does not take its copy for a write of another commit.
func (d *Draft) findEditor(version *Version) causal.Dot {
	if version.Priority == commit.Direct && (!version.Origin.IsZero() || d.stamp.Kind == commit.KindRevert) && isColumn(version.Column) &&
		d.stored.findVersion(version.GetReference()) >= 0 {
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

// writeValues rewrites versions, which are in rank order and do not alias the draft. The first
// has the given priority. The others are pending, so they compete with it as they did, unless a revert writes equal values.
func (d *Draft) writeValues(column *schema.Column, versions []Version, priority commit.Priority) {
	versions = omitReplacedConversions(versions)
	// A single reserve copy stays one, unless it returns with its row, which then showed it.
	returnsRow := d.stored.IsDeleted() && d.row.IsShown()
	if (len(versions) > 1 || returnsRow) && slices.ContainsFunc(versions, func(version Version) bool { return version.isReserveCopy() }) {
		versions = OmitReserveCopies(column, versions)
		for index, version := range versions { // one that was shown or competed is an ordinary value
			versions[index].Marks = commit.NewMarks(version.getMarks().ReplaceSubject(reserveSubject))
		}
	}
	if column.Policy == schema.PolicyLatest && len(versions) > 1 {
		versions = keepSettledOrder(column, versions)
	}
	register, keepsParents := versions, d.stamp.Kind == commit.KindResolution || d.stamp.Kind == commit.KindRevert
	isAgreed := len(versions) > 1 && column.Group == "" && !hasCompetingValues(column, versions) && len(d.row.GetTags()) < 2 && !d.row.hasSeparationMarker() &&
		column.Policy != schema.PolicyLatest && (column.Policy != schema.PolicyMax || d.stamp.Kind != commit.KindResolution) && (!keepsParents || !haveOtherParents(versions))
	if isAgreed && d.stamp.Kind == commit.KindRevert && priority == commit.Derived && column.Policy != schema.PolicyMax {
		// Each author's write stays in effect, so that the revert of one does not undo the others.
		versions = append(versions[:1:1], slices.DeleteFunc(slices.Clone(versions[1:]), func(version Version) bool { return version.Priority == commit.Pending })...)
	} else if isAgreed && column.Policy == schema.PolicyMax {
		versions = listSettledValues(column, versions)
	} else if isAgreed {
		versions = versions[:1]
	}
	// Each author's value is written once, or each restore of a row would double its versions. Equal values stay
	// distinct in a group, whose columns name one write by one ordinal.
	isWritten := map[string]bool{}
	for index, version := range versions {
		if len(versions) > 1 && column.Group == "" {
			content := causal.AppendDot(version.appendContent(nil), d.findEditor(&version))
			if keepsParents { // a separation can have given one of two copies another parent
				content = commit.AppendMarks(content, slices.DeleteFunc(slices.Clone(version.getMarks()), func(mark commit.Mark) bool { return !isReferenceMark(mark) }))
			}
			if isWritten[string(content)] {
				continue
			}
			isWritten[string(content)] = true
		}
		if column.Policy == schema.PolicyMax && (version.IsComputed || version.hasSubject(greatestSubject)) {
			version.IsComputed, version.Marks = false, commit.NewMarks(version.getMarks().ReplaceSubject(greatestSubject))
		}
		if version.Column = column.ID; isAgreed || index == 0 && !keepsParents {
			version = combineEqualReferences(register, version)
		} else if d.stamp.Kind == commit.KindRevert && version.Priority == commit.Pending && hasReferenceMarks(register) {
			version.Marks = commit.NewMarks(version.getMarks().ReplaceSubject(restoreSubject, version.getResolutionMarks()...)) // see listEqualReferences
		}
		if d.rewrite(version, priority); !isAgreed || column.Policy == schema.PolicyMax {
			priority = commit.Pending
		}
	}
}

// appendContent appends bytes that are equal for two versions of a register if either can stand for both.
func (v *Version) appendContent(buffer []byte) []byte {
	buffer = commit.AppendMarks(buffer, v.getMarks().SelectSubject(tagSubject))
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
	stored, record := d.storedRecord.Versions, d.row.AsRecord()
	if len(d.otherRows) > 0 || d.storedRecord.getLegacyGeneration() > 0 {
		record = d.GetRecord()
	}
	for index := range record.Versions {
		version := &record.Versions[index]
		if version.isDrafted() {
			operation.Writes = append(operation.Writes, commit.Write{Column: version.Column, Priority: version.Priority, Value: version.Value, Annotation: version.Annotation})
			continue
		}
		for ; stored[0].GetReference() != version.GetReference(); stored = stored[1:] {
			operation.Supersedes = append(operation.Supersedes, stored[0].GetReference())
		}
		stored = stored[1:]
	}
	if supersedeAll(operation, stored); d.stamp.Kind != commit.KindWrite && len(d.table.TermPositions) > 0 {
		markShownTerms(d.table, record, operation.Writes)
	}
	if len(d.lastValues) > 0 {
		operation.Writes = append(operation.Writes, d.lastValues...)
		slices.SortStableFunc(operation.Writes, func(left, right commit.Write) int { return cmp.Compare(left.Column, right.Column) })
	}
	if len(operation.Writes) == 0 && len(operation.Supersedes) > 0 {
		// An operation needs a write. A pending repetition of the row's state changes nothing that is shown.
		repeated := d.repeatState(record)
		operation.Writes = append(operation.Writes, commit.Write{Priority: commit.Pending, Value: repeated.Value, Annotation: repeated.Annotation})
	}
	return len(operation.Writes) > 0
}

// repeatState returns a presence version that, at pending priority, changes nothing in the last row of record.
func (d *Draft) repeatState(record *Record) Version {
	if len(record.GetPresence()) == 0 {
		record = d.storedRecord
	}
	row := record.SelectLastRow()
	if deletions := record.ListDeletionsOf(row.GetGeneration()); len(deletions) > 0 {
		return d.stampVersion(deletions[0].WithFlag(FlagRepeated, true), commit.Pending)
	}
	return d.newPresence(presenceValue{flags: FlagAffirmation, spelling: getSpelling(row.Versions[0].Value)}, row.GetGeneration())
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
