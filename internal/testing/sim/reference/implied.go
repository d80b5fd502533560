package reference

import (
	"cmp"
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
)

// findImpliedFill reports whether a write that lacks the added column competes with all of its versions, and whether it wins.
func (r Row) findImpliedFill(table *schema.Table, column *schema.Column) (competes, wins bool) {
	if !r.canHaveImpliedFill(column) {
		return false, false
	}
	if competes, wins := r.findOmittingWrite(table, column); competes {
		if split := r.findSplitWrite(table, column); split != nil {
			wins = r.omitsColumn(table, column, *split)
		}
		return true, wins
	}
	insert, wins := r.findOmittingInsert(table, column)
	return insert != nil, wins
}

func (r Row) canHaveImpliedFill(column *schema.Column) bool {
	return column.IsAdded && column.HasUpdateConflicts() &&
		slices.ContainsFunc(r.listCurrent(column), func(version Version) bool { return !haveSameValue(column, version.Value, column.WrittenFill) })
}

// findOmittingInsert returns the presence of the highest insert whose Fill competes with all versions of column, and whether it wins.
func (r Row) findOmittingInsert(table *schema.Table, column *schema.Column) (omitting *Version, wins bool) {
	if !r.canHaveImpliedFill(column) {
		return nil, false
	}
	current, group := r.listCurrent(column), append(listGroup(table, column), column)
	inserts := slices.DeleteFunc(r.listCurrent(new(schema.Column)), func(version Version) bool {
		return IsDeletion(version.Write) || (version.Priority != commit.Direct || version.Writer.Kind != commit.KindWrite || version.IsComputed) &&
			(version.Priority != commit.Derived || version.Writer.Kind != commit.KindMerge)
	})
	hasOlderValue := false
	for id := range r {
		hasOlderValue = hasOlderValue || id != commit.PresenceColumn && slices.ContainsFunc(r.listCurrent(&schema.Column{ID: id}), func(version Version) bool {
			return !slices.ContainsFunc(inserts, func(insert Version) bool { return insert.Writer.Clock <= version.Writer.Clock })
		})
	}
	inserts = slices.DeleteFunc(inserts, func(insert Version) bool { return hasOlderValue && insert.Writer.Kind == commit.KindMerge })
	isWrittenBy := func(version, insert Version) bool {
		return version.ID.Dot == insert.ID.Dot || version.Origin == insert.ID.Dot ||
			slices.Contains(listIdentities(version, sourceSubject), hashMark(causal.AppendDot(nil, insert.ID.Dot), ""))
	}
	if slices.ContainsFunc(current, func(version Version) bool {
		return version.Writer.Kind == commit.KindResolution || slices.Contains(listIdentities(version, sourceSubject), 0) ||
			!slices.ContainsFunc(inserts, func(insert Version) bool { return isWrittenBy(version, insert) })
	}) {
		return nil, false
	}
	lacksGroup := func(insert Version) bool {
		return !slices.ContainsFunc(group, func(member *schema.Column) bool {
			return slices.ContainsFunc(r[member.ID], func(version Version) bool { return isWrittenBy(version, insert) })
		})
	}
	slices.SortFunc(inserts, func(right, left Version) int {
		return cmp.Or(cmp.Compare(left.Priority, right.Priority), cmp.Compare(left.Writer.Clock, right.Writer.Clock), left.ID.Dot.Compare(right.ID.Dot))
	})
	index := slices.IndexFunc(inserts, lacksGroup)
	if index < 0 {
		return nil, false
	}
	return &inserts[index], index == 0 && !slices.ContainsFunc(current, func(version Version) bool {
		return cmp.Or(cmp.Compare(version.Priority, inserts[0].Priority), cmp.Compare(version.Writer.Clock, inserts[0].Writer.Clock)) > 0
	})
}

// omitsColumn reports whether write, of the group that column was added to, lacks column and is concurrent with each of its versions.
func (r Row) omitsColumn(table *schema.Table, column *schema.Column, write Version) bool {
	current := r.listCurrent(column)
	return column.IsAddedToGroup && findVersion(current, write.ID) < 0 && !slices.ContainsFunc(current, func(version Version) bool {
		return !slices.ContainsFunc(listGroup(table, column), func(member *schema.Column) bool {
			return findVersion(r.listCurrent(member), write.ID) >= 0 && findVersion(r.listCurrent(member), version.ID) >= 0
		})
	})
}

// findOmittingWrite reports whether omitsColumn is true for any write, and whether the highest outranks the versions of column.
func (r Row) findOmittingWrite(table *schema.Table, column *schema.Column) (exists, isHigher bool) {
	var highest Version
	for _, member := range listGroup(table, column) {
		register := r.listCurrent(member)
		storedIndex := findVersion(register, r.listCurrent(column)[0].ID)
		for index, write := range register {
			if storedIndex >= 0 && r.omitsColumn(table, column, write) && (!exists || compareRanks(write, highest) > 0) {
				highest, exists, isHigher = write, true, index < storedIndex
			}
		}
	}
	return exists, isHigher
}
