package merge

import (
	"cmp"
	"slices"

	"meshdb/internal/base/wire"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
)

// A row's primary key is a cell, commit.KeyColumn. Its value is a binary string of the encoded key, with its length, and the key's
// spelling. A row without such a version has its birth key, in the spelling of its presence. Versions that differ are an update
// conflict of each primary key column in which they do.

// markKeyGroup returns the mark of a value that an update to values wrote together with a primary key column of its group or foreign key.
func markKeyGroup(table *schema.Table, values []value.Value) commit.Mark {
	return commit.Mark{Subject: keyGroupSubject, Identity: hashNonzero(NewKeyVersion(table, values).Value)}
}

// isKeyGroupWrite reports whether v is an effective SQL write with the mark of markKeyGroup.
func (v *Version) isKeyGroupWrite() bool {
	return v.Kind == commit.KindWrite && v.Priority == commit.Direct && v.hasSubject(keyGroupSubject)
}

// compareKeyGroupMarks ranks a version for which isKeyGroupWrite is true first, because the row shows the key of that write.
func compareKeyGroupMarks(left, right *Version) int {
	switch {
	case left.Marks.IsEmpty() && right.Marks.IsEmpty() || left.isKeyGroupWrite() == right.isKeyGroupWrite():
		return 0
	case left.isKeyGroupWrite():
		return -1
	}
	return 1
}

// listKeyGroupColumns returns the columns that the steps have not written, and that are in a group with a primary key column in which keys differ.
func (d *Draft) listKeyGroupColumns(keys ...Version) (columns []*schema.Column) {
	for _, column := range d.table.Columns {
		if len(column.KeyPositions) > 0 && !slices.ContainsFunc(d.row.GetRegister(column.ID), func(version Version) bool { return version.isDrafted() }) &&
			slices.ContainsFunc(keys, func(key Version) bool {
				return hasChangeAt(column.KeyPositions, d.decodeKeyOf(&key), d.decodeKeyOf(&keys[0]))
			}) {
			columns = append(columns, column)
		}
	}
	return columns
}

// decodeKeyOf returns a row with only the primary key in version, a key version or a deletion. A malformed key leaves values nil.
func (d *Draft) decodeKeyOf(version *Version) []value.Value {
	projection := Projection{values: make([]value.Value, len(d.table.Columns))}
	primaryKey, spelling := (&Row{Versions: []Version{*version}}).getSpelledKey(d.row.BirthKey)
	_ = projection.decodeKey(d.table, primaryKey, spelling)
	return projection.values
}

// NewKeyVersion returns an unstamped version that gives a row of table the primary key in values.
func NewKeyVersion(table *schema.Table, values []value.Value) Version {
	return Version{Column: commit.KeyColumn, Value: joinKeyValue(table.AppendKey(nil, table.Primary, values), encodeSpelling(table, values))}
}

// NewBirthKeyVersion returns the key version that insert, a live version of the record at birthKey, stands for.
func NewBirthKeyVersion(birthKey []byte, insert *Version) Version {
	version := *insert
	version.Column, version.Value, version.IsComputed = commit.KeyColumn, joinKeyValue(birthKey, getSpelling(insert.Value)), false
	version.Marks = commit.NewMarks(ReferenceMarks(nil).addAgreedMarks([]Version{*insert}))
	return version
}

func joinKeyValue(key, spelling []byte) value.Value {
	return value.FromBytes(append(wire.AppendBytes(nil, key), spelling...))
}

// SplitKeyValue returns the parts of a key version's value. They are empty if it is malformed.
func SplitKeyValue(stored value.Value) (key, spelling []byte) {
	if len(stored) == 0 || stored[0] != value.TagBytes {
		return nil, nil
	}
	reader := wire.NewReader(stored.GetPayload())
	return reader.ReadBytes(), reader.Remaining()
}

// HasKeyVersion reports whether the row, or any row of a record, has a version of commit.KeyColumn.
func (r *Row) HasKeyVersion() bool {
	return r.hasReservedColumns() && len(r.GetRegister(commit.KeyColumn)) > 0
}

// hasReservedColumns is a fast test that the row can have a version of commit.KeyColumn or commit.SeparationColumn.
func (r *Row) hasReservedColumns() bool {
	return len(r.Versions) > 0 && r.Versions[len(r.Versions)-1].Column >= commit.KeyColumn
}

// GetKey returns the primary key that the row has, or had when it was deleted.
func (r *Row) GetKey(birthKey []byte) []byte {
	key, _ := r.getSpelledKey(birthKey)
	return key
}

func (r *Row) getSpelledKey(birthKey []byte) (key, spelling []byte) {
	if r.HasKeyVersion() {
		return SplitKeyValue(r.GetRegister(commit.KeyColumn)[0].Value)
	}
	presence := r.GetPresence()
	if len(presence) == 0 || len(presence) == 1 && presence[0].Value[0] != value.TagBytes {
		return birthKey, nil
	}
	presence = selectGeneration(presence, r.GetGeneration())
	index := slices.IndexFunc(presence, func(version Version) bool { return version.isEffectiveDeletion() && version.HasFlag(flagHasKey) })
	if index < 0 {
		index = max(0, slices.IndexFunc(presence, func(version Version) bool { return version.isKeyWrite() && !r.isSeparatedInsert(&version) }))
	}
	decoded := decodePresence(presence[index].Value)
	if decoded.key == nil {
		return birthKey, decoded.spelling
	}
	return decoded.key, decoded.spelling
}

// GetKeyRank returns the version by which the live row competes with the other rows that have its key.
func (r *Row) GetKeyRank() (highest *Version) {
	if r.HasKeyVersion() {
		return &r.GetRegister(commit.KeyColumn)[0]
	}
	for index := range selectGeneration(r.GetPresence(), r.GetGeneration()) {
		if version := &r.Versions[index]; version.isKeyWrite() && (highest == nil || CompareKeyRanks(version, highest) < 0) {
			highest = version
		}
	}
	return cmp.Or(highest, &r.Versions[0])
}

// CompareKeyRanks orders results of GetKeyRank, highest first. If it returns zero, the row with the lower RowID is shown.
func CompareKeyRanks(left, right *Version) int {
	return cmp.Or(cmp.Compare(right.Priority, left.Priority), cmp.Compare(right.Clock, left.Clock), right.Dot.Compare(left.Dot))
}

// listKeyVersions returns the writes of the row's key, highest first. An insert counts as one unless the author of a key version had seen it.
func (r *Row) listKeyVersions(table *schema.Table, birthKey []byte) []Version {
	register := r.GetRegister(commit.KeyColumn)
	versions := slices.Clip(register)
	for _, insert := range r.GetPresence() {
		hasSeen := func(version Version) bool { return slices.Contains(r.ListTagsOf(&version), insert.GetInsertTag()) }
		if r.holdsSpelling(&insert) && (len(register) == 0 || insert.isUnseenArrival(register) ||
			!slices.ContainsFunc(register, hasSeen) && !slices.Contains(r.GetSeparatedTags(), insert.GetInsertTag())) {
			versions = append(versions, NewBirthKeyVersion(birthKey, &insert))
		}
	}
	return versions
}

// ListKeyVersions returns the writes of the row's key. One that stands for an insert stores the tag of that.
func (r *Row) ListKeyVersions(table *schema.Table) []Version {
	versions := r.listKeyVersions(table, r.BirthKey)
	for index := len(r.GetRegister(commit.KeyColumn)); index < len(versions) && len(r.GetPresence()) > 1; index++ {
		versions[index] = versions[index].WithTags(r.ListTagsOf(&r.Versions[findWrite(r.GetPresence(), versions[index].GetID())]))
	}
	return versions
}

func hasReferenceInKey(table *schema.Table) bool {
	return slices.ContainsFunc(table.ForeignKeys, IsInPrimaryKey)
}

// IsInPrimaryKey reports whether a column of key belongs to the child's primary key.
func IsInPrimaryKey(key *schema.ForeignKey) bool {
	return slices.ContainsFunc(key.ChildIndex.Positions[:key.ColumnCount], func(position int) bool {
		return slices.Contains(key.Child.Primary.Positions, position)
	})
}

// listKeyColumnVersions returns a version of column, which has no register, for each result of listKeyVersions.
func (r *Row) listKeyColumnVersions(table *schema.Table, column *schema.Column) (versions []Version) {
	position := table.GetPosition(column.ID)
	if !slices.Contains(table.Primary.Positions, position) {
		return nil
	}
	keys := r.listRepeatedGeneratedKeys(table, column)
	if keys == nil && !r.HasKeyVersion() {
		return r.listSpellings(table, column)
	} else if keys == nil {
		keys = r.listKeyVersions(table, r.BirthKey)
	}
	for _, version := range keys {
		projection := Projection{values: make([]value.Value, len(table.Columns))}
		if key, spelling := SplitKeyValue(version.Value); projection.decodeKey(table, key, spelling) == nil {
			version.Column, version.Value = column.ID, projection.values[position]
			version.IsComputed = version.IsComputed && (!version.hasSubject(computedKeySubject) || slices.Contains(version.getMarks(), markComputedKey(column)))
			versions = append(versions, version)
		}
	}
	return versions
}

func markComputedKey(column *schema.Column) commit.Mark {
	return commit.Mark{Subject: computedKeySubject, Identity: uint32(column.ID)}
}

// hasMovedDeletion reports whether a row of the record was deleted under another key than its birth key.
func (r *Record) hasMovedDeletion() bool {
	for index := range r.GetPresence() {
		if r.Versions[index].HasFlag(flagHasKey) {
			return true
		}
	}
	return false
}

// listRepeatedGeneratedKeys returns the row's key for each insert, if column has generated it and no other conflict tells of the collision.
// The versions are computed, so they compete although they are equal.
func (r *Row) listRepeatedGeneratedKeys(table *schema.Table, column *schema.Column) (keys []Version) {
	if !r.HasCollisionIn(column) || r.hasCollisionInRegister(table) {
		return nil
	}
	for _, insert := range r.GetPresence() {
		if r.holdsSpelling(&insert) {
			key := NewBirthKeyVersion(r.BirthKey, &insert)
			key.Value, key.IsComputed = joinKeyValue(r.getSpelledKey(r.BirthKey)), true
			keys = append(keys, key)
		}
	}
	return keys
}
