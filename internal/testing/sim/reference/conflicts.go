package reference

import (
	"maps"
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
)

func (s *State) findConflicts() {
	for id, row := range s.Versions {
		table := s.Catalog.Tables[id.Table]
		s.findDropConflicts(table, id, row)
		if table.Drop == nil && row.hasDeleteConflict(table) {
			s.Conflicts[Conflict{Kind: KindDelete, Row: id}] = true
		}
	}
	for key, values := range s.Rows {
		s.findUniqueConflicts(s.Catalog.Tables[key.Table], s.Holders[key][0], values)
		s.findForeignKeyConflicts(s.Catalog.Tables[key.Table], s.Holders[key][0], values)
	}
	for _, id := range slices.Concat(slices.Collect(maps.Values(s.Holders))...) {
		table := s.Catalog.Tables[id.Table]
		values := s.Versions[id].computeValues(table, id.Key)
		s.findColumnConflicts(table, id, values)
		for _, check := range table.Checks {
			if !check.IsSatisfied(values) {
				s.Conflicts[Conflict{Kind: KindCheck, Row: id, Subject: uint64(check.ID)}] = true
			}
		}
	}
}

// isEdit is false for what a commit that created the row wrote only to fill a column: a NULL, or the pending value
// that a restored or moved row takes along in the dropped column, if the drop had seen it and nothing competes with it.
func (r Row) isEdit(column *schema.Column, version Version) bool {
	if version.Column.IsTermRegister() {
		return r.isTermUnseenByDrop(column, version)
	}
	kind := version.Writer.Kind
	isRepeated := version.Origin.IsZero() && (kind == commit.KindRevert || kind == commit.KindResolution) ||
		!version.Origin.IsZero() && column.Drop.Seen.Covers(version.Origin)
	isCarried := version.Priority == commit.Pending && isRepeated && r.IsShown() && version.Generation == r[commit.PresenceColumn][0].Generation &&
		!slices.ContainsFunc(r[column.ID], func(other Version) bool {
			return other.Generation == version.Generation && !haveSameValue(column, other.Value, version.Value)
		})
	return !slices.ContainsFunc(r[commit.PresenceColumn], func(presence Version) bool {
		isOmitted := version.Value.IsNull() && (kind != commit.KindRevert || version.Origin == presence.Origin)
		return (isCarried || isOmitted) && presence.ID.Dot == version.ID.Dot && presence.Generation == version.Generation &&
			presence.Priority != commit.Pending && !IsDeletion(presence.Write)
	})
}

func isUnfit(column *schema.Column, version Version) bool {
	_, fits := column.Type.Coerce(version.Value)
	return !fits
}

// withoutImpliedFill returns a copy of column in which only stored versions compete.
func withoutImpliedFill(column *schema.Column) *schema.Column {
	copied := *column
	copied.IsAdded, copied.IsAddedToGroup = false, false
	return &copied
}

// hidesValue reports whether the register of column has a value that the row does not show.
func (r Row) hidesValue(column *schema.Column) bool {
	_, showsFill := r.findImpliedFill(&schema.Table{Columns: column.GroupMembers}, column)
	return showsFill || slices.ContainsFunc(r[column.ID], func(version Version) bool {
		return !r.IsShown() || isUnfit(column, r[column.ID][0]) || column.Policy == schema.PolicyMax && isUnfit(column, version) || r.isLosing(new(schema.Table), withoutImpliedFill(column), version)
	})
}

// isInDropConflict reports whether the drop of column had not seen version, or had seen a side of a conflict that is still undecided.
func (r Row) isInDropConflict(column *schema.Column, version Version) bool {
	return !column.Drop.Seen.Covers(version.ID.Dot) && r.isEdit(column, version) || r.isUndecided(column.Drop, column)
}

func (r Row) isUndecided(drop *schema.Drop, column *schema.Column) bool {
	isHidden := r.hidesValue(column)
	for _, seen := range drop.SeenTypes {
		for index, version := range r[column.ID] {
			if seen.Column == column.ID && (index == 0 || column.Policy == schema.PolicyMax) {
				_, fits := seen.Type.Coerce(version.Value)
				isHidden = isHidden || !fits
			}
		}
	}
	return isHidden && r.hasUnacceptedValue(drop, column) || !r.IsShown() && r.hasUnacceptedValue(drop, &schema.Column{ID: column.ID.GetTermRegister()})
}

func (r Row) hasUnacceptedValue(drop *schema.Drop, column *schema.Column) bool {
	return slices.ContainsFunc(r[column.ID], func(held Version) bool { return drop.Seen.Covers(held.ID.Dot) && !drop.Accepted.Covers(held.ID.Dot) })
}

func (r Row) hasColumnDropConflict(column *schema.Column) bool {
	return slices.ContainsFunc(slices.Concat(r[column.ID], r[column.ID.GetTermRegister()]), func(version Version) bool { return r.isInDropConflict(column, version) })
}

func (r Row) hasTableDropConflict(table *schema.Table) bool {
	deletesRow := map[causal.Dot]bool{} // by accepted commit
	for _, register := range r {
		for _, version := range register {
			if dot := version.ID.Dot; !table.Drop.Seen.Covers(dot) {
				return true
			} else if table.Drop.Accepted.Covers(dot) && version.Column == commit.PresenceColumn {
				deletesRow[dot] = deletesRow[dot] || IsEffectiveDeletion(version.Write)
			}
		}
	}
	if slices.ContainsFunc(table.Columns, func(column *schema.Column) bool { return r.isUndecided(table.Drop, column) }) {
		return true
	}
	if len(deletesRow) == 0 {
		return r.hasDeleteConflict(table) || slices.ContainsFunc(table.DroppedColumns, r.hasColumnDropConflict)
	}
	return !r.IsShown() && slices.Contains(slices.Collect(maps.Values(deletesRow)), false)
}

func (s *State) findDropConflicts(table *schema.Table, id RowID, row Row) {
	row = maps.Clone(row)
	for _, stray := range row[strayColumn] {
		row[stray.Column] = append(slices.Clip(row[stray.Column]), stray)
	}
	if table.Drop != nil && row.hasTableDropConflict(table) {
		s.Conflicts[Conflict{Kind: KindSchema, Row: id}] = true
	}
	for _, column := range table.DroppedColumns {
		if table.Drop == nil && row.hasColumnDropConflict(column) {
			s.Conflicts[Conflict{Kind: KindSchema, Row: id, Subject: uint64(column.ID)}] = true
		}
	}
}

func (r Row) hasDeleteConflict(table *schema.Table) bool {
	presence := r[commit.PresenceColumn]
	if r.IsShown() {
		return slices.ContainsFunc(presence, func(version Version) bool { return IsDeletion(version.Write) })
	}
	return slices.ContainsFunc(presence, func(version Version) bool {
		return IsDeletion(version.Write) != slices.ContainsFunc(presence, func(other Version) bool { return IsEffectiveDeletion(other.Write) }) ||
			IsEffectiveDeletion(version.Write) && !IsRowless(version.Write) && haveCommonTag(r.listSeenTags(version, tagSubject), r.listSeparatedTags()) ||
			r.isPendingDeletionOfSeparatedRow(version) ||
			hasFlag(version.Write, flagDeletesCopy) && version.Writer.Kind != commit.KindResolution &&
				slices.ContainsFunc(presence, func(other Version) bool {
					return !hasFlag(other.Write, flagDeletesCopy) && (!IsRowless(other.Write) || hasFlag(other.Write, flagFolded))
				})
	}) || len(r[commit.KeyColumn])+len(r[strayColumn]) > 0 || slices.ContainsFunc(table.Columns, func(column *schema.Column) bool {
		return len(r[column.ID]) > 0 || slices.ContainsFunc(r[column.ID.GetTermRegister()], func(term Version) bool { return term.Priority != commit.Pending })
	})
}

func (s *State) findColumnConflicts(table *schema.Table, id RowID, values []value.Value) {
	row := s.Versions[id]
	for position, column := range table.Columns {
		register, keys := row[column.ID], row.listKeys(table, id.Key)
		hasOtherKey := slices.Contains(table.Primary.Positions, position) &&
			slices.ContainsFunc(keys, func(key Version) bool {
				isComputed := func(version Version) bool {
					return slices.Contains(listIdentities(version, computedKeySubject), uint32(column.ID))
				}
				return !haveSameValue(column, decodeKey(table, key)[position], values[position]) || (isComputed(key) || isComputed(keys[0])) && key.getOrigin() != keys[0].getOrigin()
			})
		if competes, _ := row.findImpliedFill(table, column); competes || hasOtherKey || row.hasLateEditIn(table, position) ||
			row.addTerms(column, row.FindShown(table, column)).isInDoubt ||
			slices.ContainsFunc(register, func(version Version) bool { return row.isLosing(table, column, version) }) {
			s.Conflicts[Conflict{Kind: KindUpdate, Row: id, Subject: uint64(column.ID)}] = true
		}
		shown := row.FindShown(table, column)
		_, fits := column.Type.Coerce(values[position])
		isUnfitKey := slices.Contains(table.Primary.Positions, position) && !column.Type.IsString() && !fits
		if isUnfitKey || shown == nil && (column.HasFillConflict || row.hasUnfitTotal(column, nil)) || slices.ContainsFunc(row.listCurrent(column), func(version Version) bool {
			return row.hasUnfitTotal(column, &version) && (column.Policy == schema.PolicyMax || shown != nil && shown.ID == version.ID)
		}) {
			s.Conflicts[Conflict{Kind: KindSchema, Row: id, Subject: uint64(column.ID)}] = true
		} else if values[position].IsNull() && (column.NotNull || column.FailsToGenerate(values)) || row.addTerms(column, shown).bound != nil {
			s.Conflicts[Conflict{Kind: KindCheck, Row: id, Subject: uint64(column.ID)}] = true
		}
	}
}

// encodeColumns returns a string that is equal for rows whose columns are equal by type and collation, or
// "" if one of them is NULL. prefixLengths is empty or parallel to columns.
func encodeColumns(table *schema.Table, columns []schema.ColumnReference, prefixLengths []int, values []value.Value) string {
	var encoded []byte
	for index, reference := range columns {
		position, prefixLength := table.GetPosition(reference.ID), 0
		if values[position].IsNull() {
			return ""
		}
		if len(prefixLengths) > 0 {
			prefixLength = prefixLengths[index]
		}
		encoded = table.Columns[position].Type.AppendPrefixKey(encoded, values[position], prefixLength)
	}
	return string(encoded)
}

func (s *State) countRows(table *schema.Table, columns []schema.ColumnReference, prefixLengths []int, encoded string) (rowCount int) {
	for id, values := range s.Rows {
		if id.Table == table.ID && encodeColumns(table, columns, prefixLengths, values) == encoded {
			rowCount++
		}
	}
	return rowCount
}

func (s *State) findUniqueConflicts(table *schema.Table, id RowID, values []value.Value) {
	for _, index := range table.Indexes {
		if !index.Unique {
			continue
		}
		shared := encodeColumns(table, index.Columns, index.PrefixLengths, values)
		if shared != "" && s.countRows(table, index.Columns, index.PrefixLengths, shared) > 1 {
			s.Conflicts[Conflict{KindUnique, id, uint64(index.ID), shared}] = true
		}
	}
}

func (s *State) findForeignKeyConflicts(table *schema.Table, id RowID, values []value.Value) {
	for _, key := range table.ForeignKeys {
		conflict := Conflict{KindForeignKey, id, uint64(key.ID), encodeColumns(table, key.Columns, nil, values)}
		if conflict.Value == "" {
			continue
		}
		if parents := s.listMeantRows(key, id, conflict.Value); len(parents) == 0 {
			s.Conflicts[conflict] = true
		} else if key.RefersToUniqueKey() && slices.ContainsFunc(parents, func(parent RowID) bool {
			return hasUncertainParent(key, s.Versions[id], s.Versions[parent], parent.Key, conflict.Value)
		}) {
			s.Conflicts[conflict], s.UncertainChildren[conflict] = true, true
		}
	}
}
