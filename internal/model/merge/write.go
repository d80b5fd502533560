package merge

import (
	"bytes"
	"cmp"
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
)

// This file turns the net effect of SQL statements on a row into versions.

// Intent is what a transaction knows of its write besides the values before and after it.
type Intent struct {
	// ComputedPositions lists the columns whose new value can depend on their previous one.
	ComputedPositions []int
	// BackfilledPositions lists the added columns that the transaction has filled. Where a row has no version of one yet, the value is
	// written even if it equals the Fill, and as no difference from that.
	BackfilledPositions []int
	// Epoch is that of the commit, or zero if it is unknown.
	Epoch causal.Epoch
	// Writer is nil if an update under schema.PolicySum replaces the value, instead of adding its difference.
	Writer TermWriter
	// MayCollide is false if no other node is known that can insert the same key. An insert then has tag zero.
	MayCollide bool
	// ReplacesUnfitValues is true for a resolution, whose author has seen the value that does not fit its column's type.
	ReplacesUnfitValues bool
	// IsScoped is true if the node lacks rows, and so can insert a UUID that another row has.
	IsScoped bool
	// HasGeneratedKey is true if the transaction generated the AUTO_INCREMENT column of the primary key.
	HasGeneratedKey bool
	Time            WriteTime
}

// minUniqueGeneratedKey is the lowest generated key that no other node generates too.
const minUniqueGeneratedKey = 1 << 40

// getInsertFlags returns FlagTagged, unless the primary key in values is one that nobody gives to another entity.
func (i Intent) getInsertFlags(table *schema.Table, values []value.Value) PresenceFlag {
	isUnique := !i.MayCollide
	for _, position := range table.Primary.Positions {
		column, key := table.Columns[position], values[position]
		isGenerated := column.AutoIncrement && i.HasGeneratedKey
		if isGenerated && key.GetInteger() < minUniqueGeneratedKey {
			return FlagTagged | FlagGeneratedKey
		}
		isUnique = isUnique || isGenerated || column.Hidden || key[0] == value.TagUUID && !hasReferenceInKey(table) && !i.IsScoped
	}
	if isUnique {
		return 0
	}
	return FlagTagged
}

// BuildInsert sets the references and writes of operation to the insert of values into a record without versions.
func (i Intent) BuildInsert(operation *commit.Operation, table *schema.Table, values []value.Value) {
	builder := i.startOperation(operation, table, new(Row))
	builder.addWrite(commit.PresenceColumn, presenceValue{flags: i.getInsertFlags(table, values), spelling: encodeSpelling(table, values)}.encode())
	builder.addInsertedValues(values)
}

// BuildUpdate sets the references and writes of operation to the update of row from before, its projection, to after. It returns
// false if nothing changed.
func (i Intent) BuildUpdate(operation *commit.Operation, table *schema.Table, row *Row, before, after []value.Value) bool {
	builder := i.startOperation(operation, table, row)
	builder.addUpdate(before, after)
	slices.SortStableFunc(operation.Writes, func(left, right commit.Write) int { return cmp.Compare(left.Column, right.Column) })
	return len(operation.Writes) > 0
}

// Insert adds a step that inserts values as the record's next row, and selects that.
func (d *Draft) Insert(intent Intent, values []value.Value, foldsMarkers bool) {
	d.beginStep()
	d.selectNewRow(foldsMarkers)
	d.rewrite(d.newPresence(presenceValue{flags: intent.getInsertFlags(d.table, values), spelling: encodeSpelling(d.table, values)}, d.generation), commit.Direct)
	var operation commit.Operation
	builder := intent.startOperation(&operation, d.table, &d.row)
	builder.addInsertedValues(values)
	d.applyToRow(&operation)
	d.keepSuppression(func(Version) bool { return true })
}

// Update adds a step that changes the selected row from before, its projection, to after. A NULL is written even if it is unchanged, if
// RecordLastValues has recorded another value of its cell.
func (d *Draft) Update(intent Intent, before, after []value.Value) {
	for _, last := range d.lastValues {
		if position := d.table.GetPosition(last.Column); position >= 0 && last.Generation == d.generation && before[position].IsNull() && after[position].IsNull() {
			before = slices.Clone(before)
			before[position] = last.Value
		}
	}
	var operation commit.Operation
	intent.BuildUpdate(&operation, d.table, &d.row, before, after)
	d.applyToRow(&operation)
}

// Remove adds a step that deletes the selected row as SQL does. The losing versions, which SQL does not show, stay in a delete conflict.
func (d *Draft) Remove() {
	var operation commit.Operation
	builder := Intent{}.startOperation(&operation, d.table, &d.row)
	builder.supersedeRow()
	d.replacePresence(&operation)
}

// RemoveDuplicate is Remove for a hidden duplicate of the removed row. A delete conflict holds its values.
func (d *Draft) RemoveDuplicate() {
	var operation commit.Operation
	builder := Intent{}.startOperation(&operation, d.table, &d.row)
	builder.supersedeKey(nil)
	d.replacePresence(&operation)
}

// replacePresence applies operation, which only supersedes, together with a deletion of the selected row.
func (d *Draft) replacePresence(operation *commit.Operation) {
	deletion := d.NewDeletion(d.row.BirthKey)
	moves := d.row.ReadMoves()
	for _, version := range d.row.GetPresence() {
		isOfOtherRow := version.isAffirmationBefore(d.generation) || d.isPendingDeletionOfEarlierRow(&version) || d.row.isPendingDeletionOfSeparatedRow(&version)
		if !isOfOtherRow && (moves == nil || !moves.IsLastingRemoval(version.readMove())) { // SQL does not show its delete conflict
			operation.Supersedes = append(operation.Supersedes, version.GetReference())
		}
	}
	contested := d.listContestedMoves(operation, &deletion)
	d.applyToRow(operation)
	d.rewrite(deletion, commit.Direct)
	for _, move := range contested {
		d.rewrite(move, commit.Pending)
	}
}

// MoveDuplicate adds a step that gives the selected row, a hidden duplicate, the primary key in values. It ranks below the row that SQL moved there.
// The columns in a group with the key are written again, so that a concurrent edit of one is a conflict.
func (d *Draft) MoveDuplicate(values []value.Value) {
	d.beginStep()
	before, err := new(Projection).GetHiddenValues(d.table, d.row.BirthKey, &d.row)
	for _, column := range d.table.Columns {
		if len(column.KeyPositions) > 0 && (err != nil || hasChangeAt(column.KeyPositions, before, values)) {
			d.rewriteSelected(func(version *Version) bool { return version.Column == column.ID })
		}
	}
	moved, register := NewKeyVersion(d.table, values), slices.Clone(d.row.GetRegister(commit.KeyColumn))
	moved.Marks = commit.NewMarks(d.row.markSeenTags(tagSubject, 0))
	d.supersedeRegister(commit.KeyColumn)
	d.rewrite(moved, commit.Derived)
	for _, version := range register {
		if !bytes.Equal(version.Value, register[0].Value) && !bytes.Equal(version.Value, moved.Value) {
			d.rewrite(version, commit.Pending)
		}
	}
}

// RecordLastValues adds a last value for each cell of the selected row that a transaction changed from before to last, and then removed.
// referring is last with the references that the transaction has cleared. Such a cell gets that value and ClearedMark.
func (d *Draft) RecordLastValues(before, last, referring []value.Value) {
	add := func(version Version) {
		version.Generation, version.Marks = d.generation, commit.NewMarks(append(version.getMarks(), d.stored.markSeenTags(tagSubject, 0)...))
		d.AddLastValue(version)
	}
	for position, column := range d.table.Columns {
		if column.IsStored && (isChanged(d.table, position, before, last) || isChanged(d.table, position, before, referring)) {
			version := Version{Column: column.ID, Value: referring[position]}
			if !bytes.Equal(last[position], referring[position]) {
				version.Marks = commit.NewMarks([]commit.Mark{ClearedMark})
			}
			add(version)
			d.stored.markSeenTerms(column, &d.lastValues[len(d.lastValues)-1].Annotation)
		}
	}
	if isKeyChanged(d.table, before, last) {
		add(NewKeyVersion(d.table, last))
	}
}

// applyToRow adds a step that applies operation, which was built for the selected row.
func (d *Draft) applyToRow(operation *commit.Operation) {
	d.beginStep()
	d.row.AsRecord().Apply(operation, d.stamp)
	d.row.History.Reset()
}

// ApplyOperation adds a step that applies operation, which was built for the stored record. Its values must stay valid.
func (d *Draft) ApplyOperation(operation *commit.Operation) {
	d.beginStep()
	d.editRecord(func(record *Record) {
		record.Apply(operation, d.stamp)
		for generation := range d.storedRecord.getLegacyGeneration() { // operation has the markers that it needs
			if !record.hasFoldedDeletion(generation) {
				d.releasedGenerations = append(d.releasedGenerations, generation)
			}
		}
	})
	for _, write := range operation.Writes {
		if write.IsLastValue() {
			d.lastValues = append(d.lastValues, write)
		}
	}
}
