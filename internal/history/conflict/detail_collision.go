package conflict

import (
	"cmp"
	"encoding/json"
	"slices"

	"meshdb/internal/history"
	"meshdb/internal/model/cascade"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
	"meshdb/internal/storage/store"
)

// This file describes the conflicts of concurrent inserts of one key, before and after their separation; see merge.Tag.

const causeConcurrentInserts = "concurrent_inserts"

// describeUpdate describes the update conflict of column.
func (b *detailBuilder) describeUpdate(column *schema.Column) error {
	competing := b.row.ListCompetingVersions(b.table, column)
	b.Group = column.Group
	if cause := b.row.GetDoubtCause(b.table, column); cause != "" {
		b.Cause, b.Reason = cause, doubtReasons[cause]
	}
	b.addVersions(column, competing)
	for index := range competing {
		for _, tag := range b.row.ListLateSharedTags(&competing[index]) {
			b.Cause, b.Reason = causeConcurrentInserts, "an edit arrived whose author also saw an insert that has become a row of its own; that row lacks the edit"
			b.addSeparatedRow(tag)
		}
	}
	b.addStrays(column)
	if b.addGroupValues(column); len(b.row.GetTags()) < 2 || !b.row.HasCollisionIn(column) {
		return b.err
	}
	b.refusesSeparation = !b.isSeparable && !slices.ContainsFunc(b.row.GetTags(), func(tag merge.Tag) bool { return b.row.FindInseparableColumn(b.table, tag) == nil })
	b.isSeparable = true
	b.Cause, b.Reason = causeConcurrentInserts, "nodes inserted this key concurrently, and their rows can be different entities"
	for index := range competing {
		b.Versions[index].Inserts = b.listInserts(b.row, b.row.ListTagsOf(&competing[index]))
	}
	return cmp.Or(b.addInsertions(), b.err)
}

// addStrays adds the versions of column that belong to a separated insert.
func (b *detailBuilder) addStrays(column *schema.Column) {
	for _, stray := range b.row.ListStraysOf(b.table, column) {
		b.addVersions(column, []merge.Version{stray})
		added := &b.Versions[len(b.Versions)-1]
		b.isSeparable, added.IsShown, added.MovedTo = true, false, b.nameSeparatedRow(b.table, b.row, b.row.ListTagsOf(&stray)[0])
		b.Cause, b.Reason = causeConcurrentInserts, "an edit arrived for an insert that has become a row of its own"
	}
}

// addSeparatedRow adds the key of the insert with tag to SeparatedTo, unless a resolution discarded it.
func (b *detailBuilder) addSeparatedRow(tag merge.Tag) {
	if key := b.nameSeparatedRow(b.table, b.row, tag); key != nil && !slices.ContainsFunc(b.SeparatedTo, func(other json.RawMessage) bool { return slices.Equal(other, key) }) {
		b.SeparatedTo = append(b.SeparatedTo, key)
	}
}

// describeSeparatedInserts completes the delete conflict of a row that has lost inserts.
func (b *detailBuilder) describeSeparatedInserts() {
	tags, reason := b.row.ListUndeletedTags(), "the row was deleted while one of its inserts became a row of its own, which is not deleted"
	if b.isVacated = b.row.IsVacated(); b.isVacated {
		tags, reason = b.row.GetSeparatedTags(), "each insert of the row was separated or discarded, and these changes did not go with it"
	} else if !b.row.IsDeleted() {
		reason = "a withheld deletion meant an insert that has become a row of its own, which is not deleted"
	}
	for _, tag := range tags {
		b.Cause, b.Reason = causeConcurrentInserts, reason
		b.addSeparatedRow(tag)
	}
}

func (b *detailBuilder) nameSeparatedRow(table *schema.Table, row *merge.Row, tag merge.Tag) json.RawMessage {
	return b.nameKey(table, []byte(merge.GetSeparatedRowID(row.GetID(), tag).Key))
}

// listInserts returns the commits of the row's inserts with the given tags.
func (b *detailBuilder) listInserts(row *merge.Row, tags merge.Tags) (commits []causal.Dot) {
	for _, insert := range row.ListInserts() {
		if slices.Contains(tags, insert.GetInsertTag()) {
			commits = append(commits, b.describeOrigin(&insert).Commit)
		}
	}
	return commits
}

// addInsertions lists each insert with the values and the children that a separation would give it.
func (b *detailBuilder) addInsertions() error {
	indexes := map[merge.Tag]int{}
	for _, insert := range b.row.ListInserts() {
		described, own := b.describeOrigin(&insert), b.row.SelectTag(insert.GetInsertTag())
		described.Values, described.ChildCounts, described.SharedChildCounts = map[string]any{}, map[string]int{}, map[string]int{}
		if column := b.row.FindInseparableColumn(b.table, insert.GetInsertTag()); column != nil {
			described.InseparableColumn = column.Name
		}
		for _, column := range b.table.Columns {
			if register := own.GetRegister(column.ID); len(register) > 0 {
				described.Values[column.Name] = history.ConvertValue(column, own.GetTotal(column, &register[0]))
			}
		}
		b.Insertions, indexes[insert.GetInsertTag()] = append(b.Insertions, described), len(b.Insertions)
	}
	return visitChildren(b.rows, b.table, b.row, b.values, func(key *schema.ForeignKey, child *merge.Row) error {
		for tag, index := range indexes {
			switch ownCount := len(child.ListReferencesToTag(key, b.row, tag)); {
			case ownCount == 0:
			case ownCount == len(child.ListReferenceVersions(key)) || merge.IsInPrimaryKey(key): // the latter is separated with its parent
				b.Insertions[index].ChildCounts[key.Child.Name]++
			default:
				b.Insertions[index].SharedChildCounts[key.Child.Name]++
			}
		}
		return nil
	})
}

// visitChildren calls visit for each shown row that refers to parent, a row of table that shows values. parent must not be from rows.
func visitChildren(
	rows *store.RowReaders, table *schema.Table, parent *merge.Row, values []value.Value, visit func(*schema.ForeignKey, *merge.Row) error,
) error {
	for _, key := range table.ReferencedBy {
		reference := []byte(cascade.EncodeReferenced(key, values))
		if !key.RefersToUniqueKey() || len(reference) == 0 {
			continue
		}
		err := rows.FindRowIDs(key.Child, key.ChildIndex, reference, func(id merge.RowID) error {
			child, err := readRow(rows, key.Child, id)
			if err != nil || !child.GetReferenceMarks(key.Child, key.ChildIndex, child.BirthKey).AcceptsParent(key, reference, []uint32{parent.GetIdentity(parent.BirthKey)}) {
				return err
			}
			return visit(key, child)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// addUncertainParent describes a child for which merge.Row.HasUncertainParent is true.
func (b *detailBuilder) addUncertainParent(key *schema.ForeignKey, parent *merge.Row) {
	b.Cause, b.Reason = causeConcurrentInserts, "nodes inserted the parent's key concurrently, and the author of this reference had not seen all of those inserts"
	meant := merge.Tags(nil).Add(slices.Concat(b.row.ListParentTags(key, parent)...)...)
	b.ParentInserts = b.listInserts(parent, meant)
	for _, tag := range parent.GetSeparatedTags() {
		if slices.Contains(meant, tag) {
			b.Reason, b.ParentMovedTo = "the insert that the author of this reference saw was separated or discarded", b.nameSeparatedRow(key.Parent, parent, tag)
		}
	}
	isOnlyMeant := func(tag merge.Tag) bool { return b.row.HasReferenceToTag(key, parent, tag) }
	if b.ParentMovedTo != nil && !slices.ContainsFunc(parent.GetSeparatedTags(), isOnlyMeant) {
		b.refusesSeparation = true
		b.Reason, b.SeparatedTo = "the author of this reference saw several inserts of the parent, of which one was separated", []json.RawMessage{b.ParentMovedTo}
	}
}
