package reference

import (
	"cmp"
	"slices"

	"meshdb/internal/causal"
	"meshdb/internal/commit"
	"meshdb/internal/schema"
	"meshdb/internal/value"
)

// findImpliedFill reports whether a write that lacks the added column competes with all of its versions, and whether it wins.
func (r Row) findImpliedFill(table *schema.Table, column *schema.Column) (competes, wins bool) {
	current := r.listCurrent(column)
	if !column.IsAdded || column.MergesByMax ||
		!slices.ContainsFunc(current, func(version Version) bool { return !haveSameValue(column, version.Value, column.WrittenFill) }) {
		return false, false
	}
	group := listGroup(table, column)
	if split := r.findSplitWrite(table, column); column.IsAddedToGroup && split != nil && findVersion(current, split.ID) < 0 &&
		!slices.ContainsFunc(current, func(version Version) bool {
			return !slices.ContainsFunc(group, func(member *schema.Column) bool {
				return findVersion(r[member.ID], split.ID) >= 0 && findVersion(r[member.ID], version.ID) >= 0
			})
		}) {
		return true, true
	}
	inserts := slices.DeleteFunc(r.listCurrent(new(schema.Column)), func(version Version) bool {
		return version.Priority != commit.Direct || version.Writer.Kind != commit.KindWrite || IsDeletion(version.Write) || version.IsComputed
	})
	isWrittenBy := func(version, insert Version) bool {
		return version.ID.Dot == insert.ID.Dot || version.Origin == insert.ID.Dot ||
			slices.Contains(listIdentities(version, sourceSubject), hashMark(causal.AppendDot(nil, insert.ID.Dot), ""))
	}
	if slices.ContainsFunc(current, func(version Version) bool {
		return version.Writer.Kind == commit.KindResolution || !slices.ContainsFunc(inserts, func(insert Version) bool { return isWrittenBy(version, insert) })
	}) {
		return false, false
	}
	lacksGroup := func(insert Version) bool {
		return !slices.ContainsFunc(group, func(member *schema.Column) bool {
			return slices.ContainsFunc(r[member.ID], func(version Version) bool { return isWrittenBy(version, insert) })
		})
	}
	latest := slices.MaxFunc(inserts, func(left, right Version) int {
		return cmp.Or(cmp.Compare(left.Writer.Clock, right.Writer.Clock), left.ID.Dot.Compare(right.ID.Dot))
	})
	return slices.ContainsFunc(inserts, lacksGroup), lacksGroup(latest) &&
		!slices.ContainsFunc(current, func(version Version) bool {
			return version.Priority == commit.Direct && version.Writer.Clock > latest.Writer.Clock
		})
}

// listSpellingVersions returns the presence versions that are writes of the shown row's key.
func (r Row) listSpellingVersions() []Version {
	return slices.DeleteFunc(r.listCurrent(new(schema.Column)), func(version Version) bool {
		return IsDeletion(version.Write) || !slices.Equal(getMove(version.Value), getMove(r[commit.PresenceColumn][0].Value)) ||
			isPending(version) && (version.Origin.IsZero() || version.Writer.Kind == commit.KindResolution || version.IsComputed)
	})
}

// listRespelledColumns returns the primary key columns whose spellings compete.
func (r Row) listRespelledColumns(table *schema.Table) (columns []*schema.Column) {
	ordinal := 0
	for _, position := range table.Primary.Positions {
		if column := table.Columns[position]; !column.Type.HasReversibleKey() {
			ordinal++
			var spellings []value.Value
			for _, version := range r.listSpellingVersions() {
				spellings = append(spellings, decodePresence(version.Value)[ordinal])
			}
			if slices.ContainsFunc(spellings, func(spelling value.Value) bool { return !haveSameValue(column, spelling, spellings[0]) }) {
				columns = append(columns, column)
			}
		}
	}
	return columns
}
