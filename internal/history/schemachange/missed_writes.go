package schemachange

import (
	"bytes"
	"errors"
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
	"meshdb/internal/storage/commitlog"
)

// This file finds the writes that a copy has missed. A write after its snapshot is still carried over if the target has the same value,
// as after a later batch, or if its commit has written the target too.

// findMissedWrites adds to d.missed and d.contested what copied lacks.
func (d *drop) findMissedWrites(copied objectCopy) error {
	comparison := newRowComparison(d.table, d.view.GetCatalog().Tables[copied.Target], copied.Copy)
	changes := map[string][]*changedRow{}
	var projection merge.Projection
	found, err := d.findClearings(copied, comparison)
	if err != nil {
		return err
	}
	d.followsClearing = d.followsClearing || len(found)+len(d.clearingRecords) > 0 || copied.PrecedesOwnDeletion
	// row is present or, unless undone is nil, what that was before it.
	addChanges := func(record *merge.Record, row, present *merge.Row, undone *clearing) error {
		changed := d.findChanges(row, present, copied, found)
		if changed == nil {
			return nil
		}
		values, err := projection.GetHiddenValues(d.table, record.BirthKey, row)
		if err != nil {
			return err
		}
		changed.id, changed.clearing, changed.values = present.GetID(), undone, comparison.convertValues(values)
		if copied.Target != d.table.ID {
			key := comparison.encodeSourceKey(values)
			changes[key] = append(changes[key], changed)
			return nil
		} else if values, err = projection.GetHiddenValues(d.table, record.BirthKey, present); err == nil {
			err = d.compareRow(changed, copied, comparison, record, present, values)
		}
		d.addMissed(changed)
		return err
	}
	err = d.view.ScanRows(d.table.ID, func(_ []byte, record *merge.Record) error {
		for present := range record.IterateRows() {
			past, undone, err := d.rewindClearings(record, present, copied, found)
			if err == nil {
				err = addChanges(record, present, present, nil)
			}
			if err == nil && past != present {
				err = addChanges(record, past, present, undone)
			} else if undone != nil && undone.isLast { // nothing shows what it has superseded
				index := slices.IndexFunc(present.Versions, func(version merge.Version) bool { return version.Dot == undone.dot && d.isRemoval(&version) })
				d.contested.Add(present.GetID(), cloneVersion(&present.Versions[index]))
			}
			if err != nil {
				return err
			}
		}
		return d.ctx.Err()
	})
	if err != nil || len(changes) == 0 {
		return err
	}
	return d.compareWithTarget(copied, comparison, changes)
}

// compareWithTarget completes changes, which is by rowComparison.encodeSourceKey, with the rows of another table.
func (d *drop) compareWithTarget(copied objectCopy, comparison *rowComparison, changes map[string][]*changedRow) error {
	var projection merge.Projection
	hasCopy, writers, deleters := map[string]bool{}, map[causal.Dot]bool{}, map[causal.Dot]bool{}
	err := d.view.ScanRows(comparison.target.ID, func(birthKey []byte, record *merge.Record) error {
		for row := range record.IterateRows() {
			if !comparison.hasKey() {
				for _, version := range row.Versions {
					writers[version.Dot], deleters[version.Dot] = true, deleters[version.Dot] || isDeletion(&version)
				}
				continue
			}
			values, err := projection.GetValues(comparison.target, birthKey, row)
			if err != nil {
				return err
			} else if values == nil {
				continue
			}
			key := comparison.encodeTargetKey(values)
			for _, changed := range changes[key] {
				if hasCopy[key] = true; !changed.isDeleted {
					if err := d.compareRow(changed, copied, comparison, record, row, values); err != nil {
						return err
					}
				} else if isStale, err := d.isStaleCopy(comparison.target, record, changed.id); err != nil {
					return err
				} else if isStale {
					changed.writes = nil
				}
			}
		}
		return d.ctx.Err()
	})
	for key, rows := range changes {
		// The row that has taken the key of a deleted one stands for both.
		isReplaced := slices.ContainsFunc(rows, func(changed *changedRow) bool { return !changed.isDeleted && changed.clearing == nil })
		for _, changed := range rows {
			if changed.isDeleted && comparison.hasKey() && (!hasCopy[key] || isReplaced) {
				continue
			}
			changed.writes = slices.DeleteFunc(changed.writes, func(write lateWrite) bool {
				return writers[write.dot] && !write.followsCopy && (!changed.isDeleted || write.column != commit.PresenceColumn || deleters[write.dot]) ||
					write.isCleared && changed.clearing.isMove && !comparison.hasKey() && !write.followsCopy
			})
			if err == nil && !hasCopy[key] {
				err = d.omitReadWrites(changed, copied, comparison, nil)
			}
			d.addMissed(changed)
		}
	}
	return err
}

// isStaleCopy reports whether the drop will hide copied, a record of target, in a delete conflict, because original is deleted.
func (d *drop) isStaleCopy(target *schema.Table, copied *merge.Record, original merge.RowID) (bool, error) {
	rows := d.view.NewRowReader(d.table.ID)
	defer rows.Close()
	originals, err := rows.GetRow([]byte(original.Key))
	dropped := *d.table
	dropped.Drop = new(schema.Drop)
	return err == nil && len(copied.ListStaleCopies(target, &dropped, originals)) > 0, err
}

func (d *drop) addMissed(changed *changedRow) {
	for _, write := range changed.writes {
		if write.isHidden {
			d.contested.Add(changed.id)
		} else if write.isCleared || d.followsClearing { // a coverage without the write would lack a later clearing of its epoch
			d.contested.Add(changed.id, write.version)
		} else if d.missed[write.dot] = true; !write.origin.IsZero() {
			d.missed[write.origin] = true
		}
	}
}

// changedRow is a row of the source with writes that a copy had not read.
type changedRow struct {
	id        merge.RowID
	isDeleted bool
	// clearing is the result of rewindClearings. The other fields describe the row before that commit.
	clearing *clearing
	// values is the result of rowComparison.convertValues.
	values []value.Value
	// writes holds those that are not known to be carried over.
	writes []lateWrite
}

type lateWrite struct {
	column commit.ColumnID
	// origin is zero unless the write repeats one that the copy had not read either.
	dot, origin causal.Dot
	// isHidden is true for an earlier write of a row that the later commit dot has restored.
	isHidden bool
	// followsCopy is true if dot has run the copy before the write.
	followsCopy bool
	// isCleared is true if changedRow.clearing has superseded the write. version is set only if the drop follows a clearing.
	isCleared bool
	version   merge.Version
}

// findChanges returns nil if copied has read all that the drop hides of row. If that is the result of rewindClearings for
// present, only the superseded writes count.
func (d *drop) findChanges(row, present *merge.Row, copied objectCopy, found clearings) *changedRow {
	var writes []lateWrite
	var restoration causal.Dot
	for index := range row.Versions {
		version := &row.Versions[index]
		column, isPresence := version.Column.GetOwner(), version.Column == commit.PresenceColumn
		isCopied := d.dropsColumn(column) && slices.Contains(copied.SourceColumns, column)
		switch {
		case copied.hasSeen(version.Dot):
			if isCopied && d.column != nil && !restoration.IsZero() && row.IsShown() && len(writes) == 0 {
				writes = append(writes, lateWrite{column: column, dot: restoration, isHidden: true})
			}
			continue
		case isPresence && version.Priority == commit.Pending && !row.IsDeleted():
			continue
		case copied.isAssumed != nil && d.columnDefault != nil && version.Dot == row.Versions[0].Dot && !isPresence && bytes.Equal(version.Value, d.columnDefault) && copied.isAssumed(version.Dot):
			continue // the insert has given the column no value of its own
		case isPresence && !version.IsDeletion() && (version.Kind == commit.KindResolution || version.Kind == commit.KindRevert):
			restoration = version.Dot
		}
		if isCopied || d.column == nil && (isPresence || version.Column == commit.KeyColumn) {
			if isDeletion(version) && version.HasFlag(merge.FlagRowless) || found[version.Dot] != nil && found[version.Dot].isStep && d.isRemoval(version) || copied.isOwnCommit(version.Dot) {
				continue
			}
			write := lateWrite{column: column, dot: version.Dot, followsCopy: version.Dot == copied.writer}
			write.isCleared = !slices.ContainsFunc(present.Versions, func(other merge.Version) bool { return other.GetReference() == version.GetReference() })
			if row != present && !write.isCleared {
				continue
			} else if write.isCleared || d.followsClearing {
				write.version = cloneVersion(version)
			}
			if !version.Origin.IsZero() && !copied.hasSeen(version.Origin) {
				write.origin = version.Origin
			}
			writes = append(writes, write)
		}
	}
	if writes == nil {
		return nil
	}
	return &changedRow{isDeleted: row.IsDeleted(), writes: writes}
}

func cloneVersion(version *merge.Version) merge.Version {
	cloned := *version
	cloned.Value, cloned.Marks = bytes.Clone(version.Value), commit.NewMarks(slices.Clone(version.Marks.GetList()))
	return cloned
}

// compareRow removes the writes of changed that counterpart, a row of the target's record with values, has or has had.
func (d *drop) compareRow(changed *changedRow, copied objectCopy, comparison *rowComparison, record *merge.Record, counterpart *merge.Row, values []value.Value) error {
	changed.compare(comparison, counterpart.Versions, values)
	if err := d.omitReadWrites(changed, copied, comparison, counterpart); err != nil || len(changed.writes) == 0 {
		return err
	}
	supersessions, err := d.rows.GetHistory(comparison.target.ID, record.BirthKey, record)
	if errors.Is(err, commitlog.ErrHistoryPending) {
		return nil
	}
	for _, supersession := range supersessions {
		if supersession.By.Kind == commit.KindWrite {
			changed.compare(comparison, supersession.Versions, values)
		}
	}
	return err
}

// compare is compareRow for some versions of the row.
func (c *changedRow) compare(comparison *rowComparison, versions []merge.Version, values []value.Value) {
	// A row that has taken a key is not the one that the target has under it.
	hasEqualValues := true
	for position, other := range comparison.targetPositions {
		hasEqualValues = hasEqualValues && (other < 0 || bytes.Equal(c.values[position], values[other]))
	}
	c.writes = slices.DeleteFunc(c.writes, func(write lateWrite) bool {
		position := comparison.source.GetPosition(write.column)
		if position < 0 { // the row exists under its key
			return write.column == commit.PresenceColumn || write.column == commit.KeyColumn && hasEqualValues
		} else if other := comparison.targetPositions[position]; other >= 0 && bytes.Equal(c.values[position], values[other]) {
			return true
		}
		return !write.isHidden && !write.followsCopy && slices.ContainsFunc(versions, func(version merge.Version) bool {
			return version.Dot == write.dot && len(version.Value) > 0 && comparison.isResult(position, &version)
		})
	})
}

// rowComparison relates the columns of a copy's source to those of its target.
type rowComparison struct {
	source, target *schema.Table
	targetColumn   commit.ColumnID
	// targetPositions has, by position in source, the position in target that can hold the same value, or -1.
	targetPositions []int
}

func newRowComparison(source, target *schema.Table, copied Copy) *rowComparison {
	c := &rowComparison{source: source, target: target, targetColumn: copied.TargetColumn}
	for _, column := range source.Columns {
		position := -1
		if id, isEqual := copied.EqualColumns[column.ID]; isEqual {
			position = target.GetPosition(id)
		} else if copied.TargetColumn != 0 && slices.Contains(copied.SourceColumns, column.ID) && column.IsStored {
			position = target.GetPosition(copied.TargetColumn)
		} else if !column.Hidden && source != target && (column.IsStored || copied.TargetColumn != 0) { // a copy can compute other keys
			position = slices.Index(target.Columns, target.GetColumn(column.Name))
		}
		c.targetPositions = append(c.targetPositions, position)
	}
	return c
}

// isResult reports whether version, of the target, can be computed from the source's column at position. An insert also writes the columns that it omits.
func (c *rowComparison) isResult(position int, version *merge.Version) bool {
	column := findLiveColumn(c.target, version.Column.GetOwner())
	if column == nil || version.Value.IsNull() || bytes.Equal(version.Value, column.Fill) {
		return false
	} else if c.targetColumn != 0 {
		return column.ID == c.targetColumn
	}
	return c.targetPositions[position] < 0 || c.target.Columns[c.targetPositions[position]] == column
}

// convertValues returns a copy of values, a row of the source, in the types of the target. A value without a counterpart is nil.
func (c *rowComparison) convertValues(values []value.Value) []value.Value {
	converted := make([]value.Value, len(values))
	for position, other := range c.targetPositions {
		if other < 0 {
			continue
		} else if coerced, fits := c.target.Columns[other].Type.Coerce(values[position]); fits {
			converted[position] = bytes.Clone(coerced)
		}
	}
	return converted
}

// hasKey reports whether the target has the source's primary key.
func (c *rowComparison) hasKey() bool {
	return !slices.ContainsFunc(c.source.Primary.Positions, func(position int) bool { return c.targetPositions[position] < 0 })
}

// encodeSourceKey equals encodeTargetKey for a row and its copy. It is empty unless hasKey is true.
func (c *rowComparison) encodeSourceKey(values []value.Value) (key string) {
	if !c.hasKey() {
		return ""
	}
	for _, position := range c.source.Primary.Positions {
		coerced, _ := c.target.Columns[c.targetPositions[position]].Type.Coerce(values[position])
		key += string(coerced)
	}
	return key
}

func (c *rowComparison) encodeTargetKey(values []value.Value) (key string) {
	for _, position := range c.source.Primary.Positions {
		key += string(values[c.targetPositions[position]])
	}
	return key
}
