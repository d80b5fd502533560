package derive

import (
	"bytes"
	"cmp"
	"slices"

	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
	"meshdb/internal/storage/kv"
)

// recordState is what derives from one record, before or after an edit.
type recordState struct {
	// resident is empty if the record has a merge.Forwarding, whose update derives the key's index entries.
	resident  indexedRow
	conflicts []rowConflict
	claims    []rowClaim // in ascending order of generation

	projection, otherProjection merge.Projection
	rowConflicts                []merge.Conflict
}

// rowConflict is a conflict that depends on one row alone.
type rowConflict struct {
	merge.Conflict
	generation uint32
	isLegacy   bool // see encodeRowConflict
	// presentKey is the primary key of a row with merge.VerdictDisplaced, in the conflict of that. It is also set in the delete
	// conflict of a hidden row that had left its birth key, because no merge.Forwarding leads to that row.
	presentKey string
}

// keyClaim is a live row that a merge.Forwarding lists, or must list.
type keyClaim struct {
	presentKey []byte
	generation uint32
}

// rowClaim is a keyClaim with the hash of its row, which is zero for a record's only row.
type rowClaim struct {
	keyClaim
	hash uint64
}

// isListed reports whether claims, which are those of a recordState, has the same row in the same state.
func (c rowClaim) isListed(claims []rowClaim) bool {
	index, isFound := slices.BinarySearchFunc(claims, c.generation, func(claim rowClaim, generation uint32) int { return cmp.Compare(claim.generation, generation) })
	return isFound && c.hash != 0 && claims[index].hash == c.hash && bytes.Equal(claims[index].presentKey, c.presentKey)
}

// indexedRow is what the index entries of a key derive from.
type indexedRow struct {
	values []value.Value // nil if the key shows no row
	// marks is parallel to foldOutput.indexChanges, or empty if the row has none.
	marks []merge.ReferenceMarks
	// referenceFingerprint identifies the versions that hold the row's references. It is zero unless RowUpdater.tracksParentTags is set.
	referenceFingerprint uint64
}

// readRecordState sets state from f.row, and adds its rows to the counts with the given sign.
func (f *RowUpdater) readRecordState(state *recordState, readsConflicts bool, sign int64) error {
	state.conflicts, state.claims = state.conflicts[:0], state.claims[:0]
	if f.setIndexedRow(&state.resident, nil, nil); len(f.row.Versions) == 0 {
		return nil
	} else if f.row.HasTags() {
		f.output.counts.Tagged += sign
	}
	if f.row.IsPlain() {
		return f.addRowState(state, (*merge.Row)(&f.row), true, readsConflicts)
	}
	f.output.counts.addSuppression(&f.row, sign)
	for row := range f.row.IterateRows() {
		if row.MayHaveCollision() {
			f.output.counts.Colliding += sign
		}
		if err := f.addRowState(state, row, f.row.IsResident(row), readsConflicts); err != nil {
			return err
		}
	}
	return nil
}

func (f *RowUpdater) addRowState(state *recordState, row *merge.Row, isResident, readsConflicts bool) error {
	projection := &state.otherProjection
	if isResident {
		projection = &state.projection
	}
	values, err := projection.GetValues(f.Table, row.BirthKey, row)
	if err != nil {
		return err
	}
	if isResident && f.row.Forwarding == nil {
		f.setIndexedRow(&state.resident, row, values)
	} else if row.IsVisible() {
		claim := rowClaim{keyClaim: keyClaim{row.GetKey(row.BirthKey), row.GetGeneration()}}
		if row.AsRecord() != &f.row {
			claim.hash = row.HashContent()
		}
		state.claims = append(state.claims, claim)
	}
	if readsConflicts {
		ctx := projection.Cancellation
		if state.rowConflicts = row.AppendConflictsContext(ctx, state.rowConflicts[:0], f.Table, values); ctx.Err() != nil {
			return ctx.Err()
		}
		for _, conflict := range state.rowConflicts {
			if f.Table.IsLocal && (Conflict{Table: f.Table, Conflict: conflict}).IsOfDroppedObject() && // no author of a drop sees such rows
				!row.HasUncopiedValue(f.Table, commit.ColumnID(conflict.Subject)) {
				continue
			}
			state.conflicts = append(state.conflicts, rowConflict{Conflict: conflict, generation: row.GetGeneration(), isLegacy: row.HasLegacyGeneration()})
			if key := row.GetKey(row.BirthKey); conflict.Kind == merge.ConflictDelete && !row.IsVisible() && !bytes.Equal(key, row.BirthKey) {
				state.conflicts[len(state.conflicts)-1].presentKey = string(key)
			}
		}
		if row.Verdicts != nil && values != nil && f.Table.Drop == nil && row.HasVerdict(merge.VerdictDisplaced) {
			duplicate := merge.Conflict{Kind: merge.ConflictUnique, Subject: uint64(f.Table.Primary.ID)}
			state.conflicts = append(state.conflicts, rowConflict{Conflict: duplicate, generation: row.GetGeneration(), presentKey: string(row.GetKey(row.BirthKey))})
		}
	}
	return nil
}

// setIndexedRow sets indexed to row, which is nil if the key shows none.
func (f *RowUpdater) setIndexedRow(indexed *indexedRow, row *merge.Row, values []value.Value) {
	indexed.values, indexed.marks, indexed.referenceFingerprint = values, indexed.marks[:0], 0
	if row == nil {
		return
	}
	if row.HasIdentityMarks(f.parentTagSubjects) || row.MayHaveCollision() || row.Verdicts != nil {
		for _, index := range f.Table.Indexes {
			indexed.marks = append(indexed.marks, row.GetEntryMarks(f.Table, index, row.BirthKey))
		}
		indexed.marks = append(indexed.marks, row.GetEntryMarks(f.Table, f.Table.Primary, row.BirthKey))
	}
	if f.tracksParentTags {
		for index := range row.Versions {
			if mayHoldReference(f.Table, row.Versions[index].Column) {
				indexed.referenceFingerprint += (&merge.Row{Versions: row.Versions[index : index+1]}).GetFingerprint()
			}
		}
	}
}

func mayHoldReference(table *schema.Table, id commit.ColumnID) bool {
	return id == commit.PresenceColumn || id == commit.KeyColumn || slices.ContainsFunc(table.ForeignKeys, func(key *schema.ForeignKey) bool {
		return slices.Contains(key.ChildIndex.Positions[:key.ColumnCount], table.GetPosition(id))
	})
}

// deriveConflictChanges records the differences between the conflicts in f.before and f.after.
func (f *RowUpdater) deriveConflictChanges(key []byte) {
	for _, conflict := range f.before.conflicts {
		if !slices.Contains(f.after.conflicts, conflict) {
			conflictKey, _ := encodeRowConflict(conflict, []byte(conflict.presentKey), key)
			f.output.conflicts.obsolete.Add(conflictKey, nil)
		}
	}
	for _, conflict := range f.after.conflicts {
		if !slices.Contains(f.before.conflicts, conflict) {
			f.output.conflicts.required.Add(encodeRowConflict(conflict, []byte(conflict.presentKey), key))
		}
	}
}

// deriveIndexChanges records the changes to the entries of the row that presentKey shows.
func (f *RowUpdater) deriveIndexChanges(presentKey []byte, before, after *indexedRow) {
	for ordinal, index := range f.Table.Indexes {
		entry := after.getMarks(ordinal).Encode(kv.EmptyValue)
		if !f.updateIndex(&f.indexRuns[ordinal], index, presentKey, entry, before.values, after.values) && after.needsCheck(before, ordinal) {
			f.indexRuns[ordinal].Add(append(f.Table.AppendKey(nil, index, after.values), presentKey...), entry)
		}
	}
	ordinal := len(f.Table.Indexes)
	if keys := &f.indexRuns[ordinal]; f.tracksKeys && after.needsCheck(before, ordinal) {
		marks := after.getMarks(ordinal)
		if len(marks) == 0 && len(before.getMarks(ordinal)) > 0 {
			// checkChangedParents takes a change without marks for the first row of its key.
			marks = merge.ReferenceMarks{{Identity: marks.GetIdentity(presentKey)}}
		}
		keys.Add(presentKey, marks.Encode(merge.ShownEncoding))
	} else if f.tracksKeys && before.values != nil && after.values == nil {
		keys.Add(presentKey, nil)
	}
}

func (r *indexedRow) getMarks(ordinal int) merge.ReferenceMarks {
	if len(r.marks) == 0 {
		return nil
	}
	return r.marks[ordinal]
}

// needsCheck reports whether a foreign key check can treat the entry of r otherwise than that of before, although their keys are equal.
func (r *indexedRow) needsCheck(before *indexedRow, ordinal int) bool {
	return r.values != nil &&
		(before.values == nil || r.referenceFingerprint != before.referenceFingerprint || !slices.Equal(r.getMarks(ordinal), before.getMarks(ordinal)))
}

// updateIndex returns false if the key of the row's entry is unchanged.
func (f *RowUpdater) updateIndex(changes *kv.Run, index *schema.Index, key, entry []byte, before, after []value.Value) bool {
	if before != nil && after != nil && !slices.ContainsFunc(index.Positions, func(position int) bool {
		return !bytes.Equal(before[position], after[position])
	}) {
		return false
	}
	f.keyBefore, f.keyAfter = f.keyBefore[:0], f.keyAfter[:0]
	if before != nil {
		f.keyBefore = append(f.Table.AppendKey(f.keyBefore, index, before), key...)
	}
	if after != nil {
		f.keyAfter = append(f.Table.AppendKey(f.keyAfter, index, after), key...)
	}
	if bytes.Equal(f.keyBefore, f.keyAfter) {
		return false
	}
	if before != nil {
		changes.Add(f.keyBefore, nil)
	}
	if after != nil {
		changes.Add(f.keyAfter, entry)
	}
	return true
}
