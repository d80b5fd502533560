package conflict

import (
	"cmp"
	"context"
	"slices"

	"meshdb/internal/history"
	"meshdb/internal/model/cascade"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
	"meshdb/internal/storage/store"
)

// SharedEdit is a value whose author saw several inserts of a row. It stays with the row from which one is separated.
type SharedEdit struct {
	history.RowName
	Column string     `json:"column_name"`
	Value  any        `json:"value"`
	Commit causal.Dot `json:"commit"`
}

// separate applies ActionSeparate to a conflict of row.
func (r *resolution) separate(open *openConflict, row *draftRow) error {
	// A child whose author saw both inserts can lose the value that it refers to, and both inserts can have had one UNIQUE value.
	r.allowedConflicts = store.AllConstraintConflicts
	if open.Kind == merge.ConflictForeignKey {
		return r.separateLateChild(open, row)
	} else if open.Kind == merge.ConflictDelete {
		return r.moveStrays(row, row.stored.Strays)
	} else if strays := row.stored.ListStraysOf(row.table, open.getColumn()); r.request.Version == "" && len(strays) > 0 {
		return r.moveStrays(row, strays)
	}
	tag, err := r.findSeparatedTag(open, row)
	if err != nil {
		return err
	} else if slices.Contains(row.stored.GetSeparatedTags(), tag) {
		return r.moveLateWrites(row, tag)
	} else if r.request.filter != nil || len(r.selectedIDs) > 1 {
		return history.NewError(history.ErrRefused, "separate gives one insert a key, so it takes one conflict at a time")
	}
	keyValues, err := r.chooseSeparatedKey(row)
	if err != nil {
		return err
	}
	separated, err := r.moveInsert(row, tag, keyValues)
	if err != nil {
		return err
	} else if err := r.checkKeyIsFree(separated, "has the key that was given for the separated row; choose another"); err != nil {
		return err
	}
	return r.finishSeparation(row, separated, tag)
}

// finishSeparation gives separated the children of the insert of row with tag, and puts its key in the result.
func (r *resolution) finishSeparation(row, separated *draftRow, tag merge.Tag) error {
	name, err := history.NameRow(row.table, separated.record.BirthKey, separated.selectDraft().GetRow())
	if !r.request.isUnreadable(name.Database, name.Table) {
		r.separatedKey = name.Key
	}
	return cmp.Or(err, r.redirectChildren(row, separated, &tag))
}

// findSeparatedTag returns the tag of the version that the request names.
func (r *resolution) findSeparatedTag(open *openConflict, row *draftRow) (merge.Tag, error) {
	column, strays := open.getColumn(), row.stored.ListStraysOf(row.table, open.getColumn())
	if r.request.Version == "" {
		return 0, history.NewError(history.ErrInvalidInput, "separate needs a version: an ID from the conflict's detail.versions")
	}
	named := findNamedVersion(slices.Concat(row.stored.ListCompetingVersions(row.table, column), strays), r.request.Version)
	if named == nil {
		return 0, history.NewError(history.ErrRefused, "conflict %s has no version %q; see its detail.versions", open.getID(), r.request.Version)
	} else if tags := row.stored.ListTagsOf(named); len(tags) == 1 {
		return tags[0], nil
	}
	return 0, history.NewError(history.ErrRefused, "the author of version %q saw several inserts of the row; name a version of one insert", r.request.Version)
}

// chooseSeparatedKey returns values with the primary key of the request, or else with that of row and the generated value.
func (r *resolution) chooseSeparatedKey(row *draftRow) ([]value.Value, error) {
	position := findGeneratedKey(row.table)
	if r.request.hasKey() {
		return history.ParseKeyValues(row.table, string(r.request.Key))
	} else if position < 0 || r.request.generatedKey == 0 {
		return nil, history.NewError(history.ErrInvalidInput, "separate needs a key for the new row of table %s: a JSON array of its primary key's values", row.table.Name)
	}
	values, err := row.getValues()
	if err == nil {
		values[position], err = row.table.Columns[position].Type.Encode(r.request.generatedKey)
	}
	return values, err
}

func (r *Request) hasKey() bool { return len(r.Key) > 0 && string(r.Key) != "null" }

// findGeneratedKey returns the position of the AUTO_INCREMENT column if it is in the primary key, or else -1.
func findGeneratedKey(table *schema.Table) int {
	for _, position := range table.Primary.Positions {
		if table.Columns[position].AutoIncrement {
			return position
		}
	}
	return -1
}

// generateKey sets r.generatedKey if the request can need it for the conflict id. It precedes the resolution's transaction, because the
// generator can make a commit.
func (r *Request) generateKey(ctx context.Context, target *store.Store, id string) error {
	if r.Action != ActionSeparate || r.hasKey() || r.GenerateKey == nil {
		return nil
	}
	transaction := target.Begin()
	defer transaction.Rollback()
	conflicts := newReader(transaction.GetView())
	defer conflicts.close()
	open, err := conflicts.find(id)
	if err == nil && open.Kind == merge.ConflictUpdate && findGeneratedKey(open.Table) >= 0 {
		r.generatedKey, err = r.GenerateKey(ctx, transaction, open.Table)
	}
	return err
}

// moveInsert returns the row that the insert of row with tag becomes. keyValues is as in merge.Draft.ReceiveInsert.
func (r *resolution) moveInsert(row *draftRow, tag merge.Tag, keyValues []value.Value) (*draftRow, error) {
	current := row.selectDraft().GetRecord().SelectRow(row.id.Generation)
	if tags := current.GetTags(); len(tags) < 2 || !slices.Contains(tags, tag) {
		return nil, row.refuse("no longer has the insert of that version beside another one")
	} else if column := current.FindInseparableColumn(row.table, tag); column != nil {
		return nil, row.refuse("cannot be separated, because one value of column " + column.Name + " has replaced those of its inserts; revert the commit that wrote it")
	}
	separated, err := r.loadRow(row.table, merge.GetSeparatedRowID(row.id, tag))
	if err != nil {
		return nil, err
	}
	moved := current.SelectTag(tag)
	row.selectDraft().RemoveInsert(tag, moved)
	separated.selectDraft().ReceiveInsert(moved, keyValues)
	return separated, r.listSharedEdits(row, tag)
}

func (r *resolution) listSharedEdits(row *draftRow, tag merge.Tag) error {
	remaining := row.selectDraft().GetRow()
	name, err := history.NameRow(row.table, row.record.BirthKey, remaining)
	for _, column := range row.table.Columns {
		for _, version := range remaining.GetRegister(column.ID) {
			if slices.Contains(remaining.ListTagsOf(&version), tag) {
				r.sharedEdits = append(r.sharedEdits, SharedEdit{name, column.Name, history.ConvertValue(column, version.Value), version.Dot})
			}
		}
	}
	return err
}

// separateLateChild moves what has arrived for each separated insert that the author of child saw.
func (r *resolution) separateLateChild(open *openConflict, child *draftRow) error {
	key := getForeignKey(&open.Conflict)
	parents, err := r.listShownRows(key.Parent, key.ParentIndex, open.ConstraintValue)
	isMoved := false
	for _, parent := range parents {
		for _, tag := range parent.stored.GetSeparatedTags() {
			if child.stored.HasReferenceToTag(key, parent.stored, tag) {
				isMoved, err = true, cmp.Or(err, r.moveLateWrites(parent, tag))
			}
		}
	}
	if !isMoved && err == nil {
		return child.refuse("was written for several inserts of its parent; choose one with UPDATE, or resolve with keep")
	}
	return err
}

// moveStrays is moveLateWrites for the first of strays that belongs to one insert.
func (r *resolution) moveStrays(row *draftRow, strays []merge.Version) error {
	for index := range strays {
		if tags := row.stored.ListTagsOf(&strays[index]); len(tags) == 1 {
			return r.moveLateWrites(row, tags[0])
		}
	}
	return row.refuse("has an edit whose author saw several of its inserts; repeat it with UPDATE, and resolve with keep")
}

// moveLateWrites moves the strays and the children of the separated insert of row with tag.
func (r *resolution) moveLateWrites(row *draftRow, tag merge.Tag) error {
	separated, err := r.loadRow(row.table, merge.GetSeparatedRowID(row.id, tag))
	if err != nil {
		return err
	} else if len(separated.stored.Versions) == 0 {
		return row.refuse("had another insert, which a resolution has discarded; revert that resolution first")
	} else if !separated.stored.IsShown() {
		return separated.refuse("is the separated insert, and was deleted; revert that deletion first")
	}
	if moved := row.selectDraft().GetRecord().SelectRow(row.id.Generation).SelectTag(tag); len(moved.Versions) > 0 {
		records, err := r.rows.GetHistory(row.table.ID, row.record.BirthKey, row.record)
		if err != nil {
			return err
		}
		row.selectDraft().RemoveInsert(tag, moved)
		separated.selectDraft().ReceiveStrays(moved, records)
	}
	return r.finishSeparation(row, separated, tag)
}

// redirectChildren gives target the children of source whose authors saw only its insert with tag, or all if tag is nil.
func (r *resolution) redirectChildren(source, target *draftRow, tag *merge.Tag) error {
	// A child can refer to a value of its insert that the row does not show.
	states := []*merge.Row{source.stored}
	if tag != nil {
		own := source.stored.SelectTag(*tag)
		inserted := &merge.Row{BirthKey: own.BirthKey, Versions: slices.DeleteFunc(slices.Clone(own.Versions), func(version merge.Version) bool { return version.Column == commit.KeyColumn })}
		states = append(states, own, inserted, target.stored)
	}
	for _, state := range states {
		if value.IsNullKey(state.BirthKey) && !state.HasKeyVersion() {
			continue // a separated row has never had its birth key
		}
		values, err := new(merge.Projection).GetValues(source.table, state.BirthKey, state)
		if values != nil {
			err = visitChildren(r.parents, source.table, source.stored, values, func(key *schema.ForeignKey, child *merge.Row) error {
				return r.redirectChild(key, child.GetID(), source, target, tag)
			})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (r *resolution) redirectChild(key *schema.ForeignKey, id merge.RowID, source, target *draftRow, tag *merge.Tag) error {
	child, err := r.loadRow(key.Child, id)
	if err != nil {
		return err
	}
	current := child.selectDraft().GetRecord().SelectRow(id.Generation)
	// Another foreign key can have separated the child already, or it can be the parent itself.
	for _, own := range current.GetSeparatedTags() {
		if !slices.Contains(child.stored.GetSeparatedTags(), own) {
			err = cmp.Or(err, r.redirectChild(key, merge.GetSeparatedRowID(id, own), source, target, tag))
		}
	}
	references := current.ListReferenceVersions(key)
	selected := slices.Clone(references)
	if tag != nil {
		selected = current.ListReferencesToTag(key, source.stored, *tag)
	}
	if err != nil || len(selected) == 0 {
		return err
	}
	moved, ownTag := child, (*merge.Tag)(nil)
	if merge.IsInPrimaryKey(key) && len(selected) < len(references) {
		if len(selected) > 1 || len(current.ListTagsOf(&selected[0])) != 1 || len(current.GetTags()) < 2 {
			return nil // it stays, in a foreign_key conflict
		}
		ownTag = &current.ListTagsOf(&selected[0])[0]
		if moved, err = r.moveInsert(child, *ownTag, nil); err != nil {
			return err
		}
		selected = moved.selectDraft().GetRow().ListReferenceVersions(key)
	}
	isChanged, err := moved.redirectReference(key, selected, target, tag)
	if err != nil || !isChanged {
		return err
	}
	return r.redirectChildren(child, moved, ownTag)
}

// redirectReference makes versions, which hold the row's reference by key, refer to parent.
func (d *draftRow) redirectReference(key *schema.ForeignKey, versions []merge.Version, parent *draftRow, tag *merge.Tag) (isChanged bool, _ error) {
	parentValues, parentErr := parent.getValues()
	identities := []uint32{parent.selectDraft().GetRow().GetIdentity(parent.record.BirthKey)}
	values, err := d.getValues()
	if err = cmp.Or(err, parentErr); err != nil {
		return false, err
	}
	reference, copied := []byte(cascade.EncodeReferenced(key, parentValues)), cascade.CopyReference(key, parentValues)
	if copied == nil || cascade.EncodeReference(key, values) == string(reference) &&
		d.selectDraft().GetRow().GetReferenceMarks(d.table, key.ChildIndex, d.record.BirthKey).AcceptsParent(key, reference, identities) {
		return false, nil
	}
	for _, position := range key.ChildIndex.Positions[:key.ColumnCount] {
		if values[position] = copied[position]; d.table.Columns[position].Generated.IsSet() {
			return false, nil
		}
	}
	marks := merge.MarkParents(key, reference, identities)
	if tag != nil {
		marks = append(marks, merge.MarkParentTags(key, merge.Tags{*tag})...)
	}
	d.selectDraft().RedirectReference(key, versions, values, marks)
	return true, nil
}

// discardListedStrays supersedes the strays of row that open lists, if the action decides on them.
func (r *resolution) discardListedStrays(open *openConflict, row *draftRow) {
	switch action := r.request.Action; {
	case action == ActionSeparate || action == ActionRestore:
	case open.Kind == merge.ConflictUpdate:
		row.selectDraft().DiscardStrays(open.getColumn())
	case open.Kind == merge.ConflictDelete && (!row.stored.IsShown() || action == ActionDelete && !row.stored.HasOnlyEarlierDeletions()):
		row.selectDraft().DiscardStrays(nil)
		row.selectDraft().AcceptSeparations()
	}
}
