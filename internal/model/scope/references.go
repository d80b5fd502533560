package scope

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
)

// Reference is one surviving value of a row's scope column or owner key.
type Reference struct {
	// Key is the value as key components. That of an owner key is the primary key of a parent.
	Key     []byte
	Version *merge.Version
}

// AppendReferences appends the references of row that hold no NULL. They alias row.
func (r *Rule) AppendReferences(references []Reference, row *merge.Row) []Reference {
	start, hasCell := len(references), false
	for _, position := range r.Positions {
		register := row.GetRegister(r.Table.Columns[position].ID)
		if len(register) > 1 && len(row.GetSeparatedTags()) > 0 {
			register = merge.OmitReserveCopies(r.Table.Columns[position], register)
		}
		for index := range register {
			references, hasCell = append(references, Reference{r.encodeReference(row, row.GetKey(row.BirthKey), &register[index]), &register[index]}), true
		}
	}
	// Without a cell, the reference is in the primary key, or the row is older than the column.
	if !hasCell && (row.IsShown() || r.IsInPrimaryKey()) {
		keys := row.ListKeyVersions(r.Table)
		for index := range keys {
			key, _ := merge.SplitKeyValue(keys[index].Value)
			references = append(references, Reference{r.encodeReference(row, key, &keys[index]), &keys[index]})
		}
		if len(keys) == 0 && len(row.Versions) > 0 {
			references = append(references, Reference{r.encodeReference(row, row.GetKey(row.BirthKey), &row.Versions[0]), &row.Versions[0]})
		}
	} else if !hasCell && r.Positions != nil {
		references = append(references, r.listRecordedReferences(row)...)
	}
	if !r.IsInPrimaryKey() && row.MayHaveUncertainChildren() && row.IsShown() {
		references = append(references, r.listImpliedReferences(row, references[start:])...)
	}
	return append(references[:start], slices.DeleteFunc(references[start:], func(reference Reference) bool { return reference.Key == nil })...)
}

// listImpliedReferences returns the reference of each insert of row that is older than the column, and that no author of written saw.
func (r *Rule) listImpliedReferences(row *merge.Row, written []Reference) (implied []Reference) {
	remaining := row.GetTags()
	for _, reference := range written {
		remaining = subtractTags(remaining, row.ListTagsOf(reference.Version))
	}
	for _, insert := range row.GetPresence() {
		if !insert.IsDeletion() && !insert.HasFlag(merge.FlagAffirmation) && slices.Contains(remaining, insert.GetInsertTag()) {
			implied = append(implied, Reference{r.encodeReference(new(merge.Row), row.GetKey(row.BirthKey), &insert), &insert})
		}
	}
	return implied
}

// IsAmbiguous reports whether reference, one of the references of row, can be meant for either entity of a collision, also for one that was separated since.
func (r *Rule) IsAmbiguous(row *merge.Row, reference Reference, references []Reference) bool {
	if !row.IsDeleted() {
		return r.hasUntaggedCollision(row, references) || !r.IsInPrimaryKey() && (len(row.ListLateSharedTags(reference.Version)) > 0 ||
			row.HasCollision(r.Table) && len(subtractTags(listSeenTags(row, reference.Version), row.GetSeparatedTags())) > 1)
	}
	// The deletions have superseded the evidence of a collision, and some references. What remains must give the inserts one owner.
	references = append(r.listDeletedReferences(row), references...)
	seen, tagsByOwner := listSeenTags(row, reference.Version), map[string]merge.Tags{}
	for _, other := range references {
		if tags := listSeenTags(row, other.Version); len(tags) < len(seen) && seen.Includes(tags) {
			tagsByOwner[string(other.Key)] = tagsByOwner[string(other.Key)].Add(tags...)
		}
	}
	for _, tags := range tagsByOwner {
		if tags.Includes(seen) {
			return false
		}
	}
	return len(tagsByOwner) > 0
}

// hasUntaggedCollision reports whether references differ, and row has two inserts without a tag, as in formats 1 to 3, and evidence that they are
// two entities: different values from those inserts, or from any writes to a column outside the reference that has no ON UPDATE.
// Nothing tells their later edits and children apart.
func (r *Rule) hasUntaggedCollision(row *merge.Row, references []Reference) bool {
	if !slices.ContainsFunc(references, func(other Reference) bool { return !bytes.Equal(other.Key, references[0].Key) }) {
		return false
	}
	inserts := listUntaggedInserts(row)
	if !slices.ContainsFunc(inserts, func(origin causal.Dot) bool { return origin != inserts[0] }) {
		return false
	}
	for index := range row.Versions {
		version := &row.Versions[index]
		isSetByTransfer := slices.ContainsFunc(r.Positions, func(position int) bool { return r.Table.Columns[position].ID == version.Column }) ||
			slices.ContainsFunc(r.Table.Columns, func(column *schema.Column) bool { return column.ID == version.Column && column.OnUpdate.IsSet() })
		if version.Column != commit.PresenceColumn && slices.ContainsFunc(row.GetRegister(version.Column), func(other merge.Version) bool {
			return !bytes.Equal(other.Value, version.Value) && (!isSetByTransfer || slices.Contains(inserts, version.GetOrigin()) && slices.Contains(inserts, other.GetOrigin()))
		}) {
			return true
		}
	}
	return false
}

func listUntaggedInserts(row *merge.Row) (origins []causal.Dot) {
	for _, version := range row.GetPresence() {
		if !version.IsDeletion() && !version.HasFlag(merge.FlagAffirmation) && !version.HasFlag(merge.FlagTagged) {
			origins = append(origins, version.GetOrigin())
		}
	}
	return origins
}

// IsOutdated reports whether reference was only put back by undoing a deletion of row, whose author had not seen another of references for the same
// insert. Nobody has given the row to its owner since that other one was written. The same holds for the pending copy of an insert's reference, which an update of a
// collision makes.
func IsOutdated(row *merge.Row, reference Reference, references []Reference) bool {
	if copied := reference.Version; copied.Kind == commit.KindWrite && copied.Priority == commit.Pending && !copied.Origin.IsZero() && row.AsRecord().HasPresenceFrom(copied.Origin) {
		return slices.ContainsFunc(references, func(other Reference) bool {
			return other.Version.GetOrigin() != copied.Origin && listSeenTags(row, copied).Includes(listSeenTags(row, other.Version))
		})
	}
	isPutBack := func(version *merge.Version) bool {
		return version.Kind != commit.KindWrite && !version.Origin.IsZero() && version.Column != commit.PresenceColumn &&
			slices.ContainsFunc(row.GetPresence(), func(presence merge.Version) bool {
				return presence.Dot == version.Dot && !presence.IsDeletion() && !presence.HasFlag(merge.FlagAffirmation)
			})
	}
	return isPutBack(reference.Version) && slices.ContainsFunc(references, func(other Reference) bool {
		return !isPutBack(other.Version) && listSeenTags(row, other.Version).Intersects(listSeenTags(row, reference.Version))
	})
}

// encodeReference returns the reference that the author of written left in row, whose primary key is primaryKey, or nil.
func (r *Rule) encodeReference(row *merge.Row, primaryKey []byte, written *merge.Version) (key []byte) {
	for _, position := range r.Positions {
		if column := r.Table.Columns[position]; column.IsStored {
			stored := column.Fill
			for index, version := range row.GetRegister(column.ID) {
				if index == 0 || version.GetID() == written.GetID() {
					stored = version.Value
				}
			}
			key = appendComponent(key, column.Type, stored, column.MayHoldOtherTypes)
		} else {
			key = r.appendKeyComponent(key, primaryKey, position)
		}
		if key == nil {
			return nil
		}
	}
	return key
}

// ExtractReference returns the reference in primaryKey, or nil unless IsInPrimaryKey is true.
func (r *Rule) ExtractReference(primaryKey []byte) []byte {
	return r.appendKeyReference(nil, primaryKey)
}

// AppendPlainReference is a fast AppendReferences for the usual record, whose only row is shown and has at most one reference. It returns false for any other.
func (r *Rule) AppendPlainReference(key []byte, record *merge.Record) (_ []byte, isPlain bool) {
	if !record.IsPlain() {
		return nil, false
	} else if r.IsInPrimaryKey() {
		return r.appendKeyReference(key, record.BirthKey), true
	} else if len(r.Positions) != 1 {
		return nil, false
	}
	column := r.Table.Columns[r.Positions[0]]
	if register := record.GetRegister(column.ID); len(register) == 1 {
		return appendComponent(key, column.Type, register[0].Value, column.MayHoldOtherTypes), record.Forwarding == nil
	}
	return nil, false
}

func (r *Rule) appendKeyReference(key, primaryKey []byte) []byte {
	for _, position := range r.Positions {
		if key = r.appendKeyComponent(key, primaryKey, position); key == nil {
			return nil
		}
	}
	return key
}

// appendKeyComponent appends the component of primaryKey for the column at position. It returns nil if there is none. The birth key of a
// separated row starts with NULL, and has none.
func (r *Rule) appendKeyComponent(key, primaryKey []byte, position int) []byte {
	for _, keyPosition := range r.Table.Primary.Positions {
		length := value.GetKeyLength(primaryKey)
		if length < 0 || value.IsNullKey(primaryKey) {
			return nil
		} else if keyPosition == position {
			return append(key, primaryKey[:length]...)
		}
		primaryKey = primaryKey[length:]
	}
	return nil
}

// Parent is a member, as its children need it.
type Parent struct {
	Identity uint32
	Access   Access
	// Row is nil unless the parent has, or had, concurrent inserts.
	Row *merge.Row
	// OriginalTags is merge.Row.ListOriginalTags.
	OriginalTags merge.Tags
	// removalClock is that of the deletion or key update of a former parent, if a child table has lacked its owner key since. Else it is zero.
	removalClock causal.Clock
}

// NewFormerParent returns the Parent for row, of the rule's table, which is no longer shown under its birth key.
func (r *Rule) NewFormerParent(row *merge.Row) *Parent {
	parent, clock := &Parent{Identity: row.GetIdentity(row.BirthKey), Access: FullAccess}, row.Versions[0].Clock
	if row.HasKeyVersion() {
		clock = row.GetKeyRank().Clock
	}
	if slices.ContainsFunc(r.Children, func(child *Rule) bool { return clock < child.unenforcedClock }) {
		parent.removalClock = clock
	}
	return parent
}

// mayMeanLaterRow reports whether reference, of row, can have been written without the constraint, for a row that took the key of parent.
func (r *Rule) mayMeanLaterRow(row *merge.Row, reference Reference, parent *Parent) bool {
	return parent.removalClock != 0 && parent.removalClock < min(r.unenforcedClock, reference.Version.Clock) && !r.isRecorded(reference) &&
		len(row.GetMarksOf(reference.Version).SelectSubject(merge.GetSubject(r.OwnerKey, reference.Key))) == 0
}

// listMeantIdentities returns the identities of the parents that reference, of row, means, or nil if it means any row with its key.
func (r *Rule) listMeantIdentities(row *merge.Row, reference Reference) (identities []uint32) {
	if r.isRecorded(reference) {
		return []uint32{cmp.Or(ReadOwner(reference.Version).ParentIdentity, merge.GetDefaultIdentity(reference.Key, 0))}
	}
	if row.HasReferenceMarks() || !reference.Version.Marks.IsEmpty() || r.OwnerKey.HasMoved() || len(r.OwnerKey.CopyMasks) > 0 {
		for _, mark := range row.GetMarksOf(reference.Version).SelectMeantParents(r.OwnerKey, reference.Key) {
			identities = append(identities, mark.Identity)
		}
	}
	// Nothing marks the references that are written while the constraint is dropped.
	if drops := r.OwnerKey.Drops; identities == nil && (r.IsEnforced() || len(drops) > 0 && reference.Version.Clock < drops[0].Clock) {
		return []uint32{merge.GetDefaultIdentity(reference.Key, 0)}
	}
	return identities
}

// IsChildOf reports whether reference, of row, means parent, and only those of its inserts that the scope may read.
func (r *Rule) IsChildOf(row *merge.Row, reference Reference, parent *Parent) bool {
	switch identities := r.listMeantIdentities(row, reference); {
	case identities != nil && !slices.Contains(identities, parent.Identity), r.mayMeanLaterRow(row, reference, parent):
		return false
	case parent.OriginalTags != nil && reference.Version.MeansNoOriginal(r.OwnerKey, parent.OriginalTags) &&
		row.GetMarksOf(reference.Version).IsForFormerTarget(r.OwnerKey, reference.Key):
		return false
	case parent.Row == nil:
		return true
	case r.isRecorded(reference): // it has no tags
		return !parent.HasWithheldInsert() && len(parent.Row.GetSeparatedTags()) == 0
	}
	// A child whose author also saw a separated insert is in a conflict, and can be of either.
	seen := row.ListParentTagsOf(reference.Version, r.OwnerKey, parent.Row)
	return parent.Access.includesSeen(parent.Row, seen) && !seen.Intersects(parent.Row.GetSeparatedTags())
}

// MovesChildrenOfOtherParents reports whether reference, of row, is a key update of several inserts that meant different parents under the birth key.
// former is the record of the parent's table at that key.
func (r *Rule) MovesChildrenOfOtherParents(row *merge.Row, reference Reference, former *merge.Record) bool {
	seen := subtractTags(listSeenTags(row, reference.Version), row.GetSeparatedTags())
	if len(seen) < 2 || !row.IsDeleted() && !row.HasCollision(r.Table) {
		return false
	}
	var meant []string
	for _, insert := range row.GetPresence() {
		if insert.IsDeletion() || insert.HasFlag(merge.FlagAffirmation) || !slices.Contains(seen, insert.GetInsertTag()) {
			continue
		}
		identities := r.listMeantIdentities(new(merge.Row), Reference{r.ExtractReference(row.BirthKey), &insert})
		var tags merge.Tags
		for parent := range former.IterateRows() {
			if len(ListInserts(parent)) > 1 && (identities == nil || slices.Contains(identities, parent.GetIdentity(parent.BirthKey))) {
				if tags = insert.ListParentTags(r.OwnerKey, new(merge.Row)); tags == nil {
					tags = getDefaultTags(parent, &insert)
				}
			}
		}
		meant = append(meant, fmt.Sprint(identities, tags))
	}
	return len(slices.Compact(meant)) > 1
}
