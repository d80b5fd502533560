package scope

import (
	"math"
	"slices"

	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
)

// Access is what a scope may read of one row. The zero value is nothing.
//
// Concurrent inserts of one key are one row, but can be the patients of two scopes. So the version that makes a row a member opens only the inserts
// that its author saw, and the scope reads only the versions whose authors saw no other.
type Access struct {
	IsMember bool
	// isPresenceOnly is true for a deletion marker, whose leftover cells are in no conflict.
	isPresenceOnly bool
	// isLimited is true if tags lists the inserts that the scope may read.
	isLimited bool
	tags      merge.Tags
	// IsAuthorOnly is true if no owner of the row is in the scope, which then reads no value that others wrote.
	IsAuthorOnly bool
	// foreign has those values, and the arguments of Withhold.
	foreign []commit.Reference
	// own has the versions of AddOwnVersions.
	own []commit.Reference
}

// FullAccess opens every version.
var FullAccess = Access{IsMember: true}

// PresenceAccess opens a deletion marker.
var PresenceAccess = Access{IsMember: true, isPresenceOnly: true}

// AddGrant makes row a member because of version.
func (a *Access) AddGrant(row *merge.Row, version *merge.Version) {
	if a.IsMember && !a.isLimited || hasOneEntity(row) {
		*a = FullAccess
		return
	}
	granted := listSeenTags(row, version)
	if version.Column == commit.PresenceColumn && version.IsDeletion() && version.Priority != commit.Pending {
		granted = subtractTags(granted, row.GetTags()) // it has superseded the inserts that its author saw
	}
	a.addInserts(row, granted)
}

// GetPinnedAccess returns what a pin whose author saw the inserts seen opens of row, of table. Inserts without a collision are one entity.
func GetPinnedAccess(table *schema.Table, row *merge.Row, seen merge.Tags) (access Access) {
	if row.IsShown() && !row.HasCollision(table) && seen.Intersects(row.GetTags()) {
		if len(row.GetSeparatedTags()) == 0 {
			return FullAccess
		}
		seen = row.GetTags()
	}
	access.addInserts(row, seen)
	return access
}

// hasOneEntity reports whether all versions of row mean the same insert.
func hasOneEntity(row *merge.Row) bool {
	return (!row.MayHaveUncertainChildren() || len(ListInserts(row)) == 1 && len(row.GetSeparatedTags()) == 0) && (!row.IsDeleted() || len(row.Versions) == 1)
}

func (a *Access) addInserts(row *merge.Row, granted merge.Tags) {
	if granted = subtractTags(granted, row.GetSeparatedTags()); !row.IsShown() || granted.Intersects(row.GetTags()) {
		a.IsMember, a.isLimited, a.tags = true, true, a.tags.Add(granted...)
	}
}

// AddOwnVersions opens the versions of row, a hidden member, that the scope wrote for another insert than those that it may read.
func (a *Access) AddOwnVersions(row *merge.Row, isAuthor func(*merge.Version) bool) {
	for index := range row.Versions {
		if a.isLimited && isAuthor(&row.Versions[index]) {
			a.own = append(a.own, row.Versions[index].GetReference())
		}
	}
}

// LimitToAuthor sets IsAuthorOnly, and reports whether that withholds a further version of row.
func (a *Access) LimitToAuthor(row *merge.Row, isAuthor func(*merge.Version) bool) (isAbridged bool) {
	a.IsAuthorOnly = true
	for _, version := range slices.Concat(row.Versions, row.Strays) {
		isOnlyKey := version.Column == commit.KeyColumn && value.IsNullKey(row.BirthKey) // the birth key of a separated row is no primary key
		if version.Column != commit.PresenceColumn && version.Column != commit.SeparationColumn && !isOnlyKey && !isAuthor(&version) && a.canRead(row, &version) {
			a.foreign = append(a.foreign, version.GetReference())
		}
	}
	return a.foreign != nil
}

// ListEditsOfEarlierRow returns the edits in row, of table, that are concurrent with its only insert, if that has no tag. Formats 1 to 3 stored the
// rows of a reused key as one, so these were written for a deleted row.
func ListEditsOfEarlierRow(table *schema.Table, row *merge.Row) (edits []commit.Reference) {
	presence := row.GetPresence()
	isOriginal := func(version *merge.Version) bool { return version.Kind == commit.KindWrite && version.Origin.IsZero() }
	if len(presence) != 1 || !isOriginal(&presence[0]) || len(listUntaggedInserts(row)) != 1 {
		return nil
	}
	for index := 1; index < len(row.Versions); index++ {
		edit := &row.Versions[index]
		if edit.Dot == presence[0].Dot || !isOriginal(edit) ||
			!slices.ContainsFunc(row.GetRegister(edit.Column), func(other merge.Version) bool { return other.Dot == presence[0].Dot }) {
			continue
		}
		// An edit does not supersede a value of another type that its author could not see.
		if position := table.GetPosition(edit.Column); position >= 0 && !table.Columns[position].MayHoldOtherTypes {
			edits = append(edits, edit.GetReference())
		}
	}
	return edits
}

// Withhold keeps the scope from reading versions.
func (a *Access) Withhold(versions []commit.Reference) { a.foreign = append(a.foreign, versions...) }

// ListInserts returns the tags of the inserts of row, with those that its deletions have superseded and those that were separated.
func ListInserts(row *merge.Row) merge.Tags {
	tags := row.GetSeparatedTags().Add(row.GetTags()...)
	for _, version := range row.GetPresence() {
		if stored := version.ListStoredTags(); stored != nil {
			tags = tags.Add(stored...)
		} else if NeedsOwner(&version) {
			tags = tags.Add(0)
		}
	}
	return tags
}

// listSeenTags returns the inserts that the author of version saw. Unlike merge.Row.ListTagsOf, it also takes a deleted row.
func listSeenTags(row *merge.Row, version *merge.Version) merge.Tags {
	if tags := version.ListStoredTags(); tags != nil {
		return tags
	}
	return getDefaultTags(row, version)
}

// getDefaultTags returns the insert of row that version, of row or of a child, means if it stores no tags.
func getDefaultTags(row *merge.Row, version *merge.Version) merge.Tags {
	own, inserts := merge.GetEpochTag(version.GetOrigin().Epoch), ListInserts(row)
	if slices.Contains(inserts, 0) && !slices.Contains(inserts, own) {
		return merge.Tags{0}
	}
	return merge.Tags{own}
}

func subtractTags(tags, removed merge.Tags) merge.Tags {
	return slices.DeleteFunc(slices.Clone(tags), func(tag merge.Tag) bool { return slices.Contains(removed, tag) })
}

// includesSeen reports whether the scope may read what an author wrote who saw the inserts seen of row.
func (a Access) includesSeen(row *merge.Row, seen merge.Tags) bool {
	return !a.isLimited || a.tags.Intersects(seen) && !subtractTags(ListInserts(row), a.tags.Add(row.GetSeparatedTags()...)).Intersects(seen)
}

// IncludesAllInserts reports whether row is a member, and each of its inserts is of the scope. It is false once an insert has been separated.
func (a Access) IncludesAllInserts(row *merge.Row) bool {
	inserts := ListInserts(row)
	return a.IsMember && (len(inserts) == 1 || len(inserts) > 1 && len(row.GetSeparatedTags()) == 0 && (!a.isLimited || a.tags.Includes(inserts)))
}

// IsFull reports whether the scope may read every version of the row.
func (a Access) IsFull() bool {
	return a.IsMember && !a.isLimited && !a.isPresenceOnly && a.foreign == nil
}

// ListWithheld returns the versions of row that the scope may not read if it holds the record. Of a row that is no member, it reads the presence.
func (a Access) ListWithheld(row *merge.Row) (withheld []commit.Reference) {
	if a.IsFull() {
		return nil
	}
	for _, version := range slices.Concat(row.Versions, row.Strays) {
		if !a.canRead(row, &version) {
			withheld = append(withheld, version.GetReference())
		}
	}
	return withheld
}

func (a Access) canRead(row *merge.Row, version *merge.Version) bool {
	if slices.Contains(a.foreign, version.GetReference()) {
		return false
	} else if slices.Contains(a.own, version.GetReference()) {
		return true
	} else if !a.isLimited {
		return version.Column == commit.PresenceColumn || a.IsMember && !a.isPresenceOnly
	} else if version.Column == commit.SeparationColumn || version.Column == commit.KeyColumn || version.Column == commit.PresenceColumn && version.IsDeletion() ||
		version.HasFlag(merge.FlagAffirmation) { // it has no tags
		return true
	}
	seen := listSeenTags(row, version)
	// A resolution has decided that its value is that of all the inserts, unless the cell still has a value for only some of them.
	isDecided := version.Kind == commit.KindResolution && !slices.ContainsFunc(row.GetRegister(version.Column), func(other merge.Version) bool {
		return !listSeenTags(row, &other).Includes(seen)
	})
	return a.includesSeen(row, seen) || a.tags.Intersects(seen) && isDecided
}

// GetFingerprint changes whenever Rule.IsChildOf can change for a child of p.
func (p *Parent) GetFingerprint() uint64 {
	const prime = 0x9e3779b97f4a7c15
	fingerprint := uint64(p.Identity) | uint64(p.removalClock)*prime>>35<<34
	if p.Access.IsAuthorOnly {
		fingerprint |= 1 << 32
	}
	for _, tag := range p.OriginalTags {
		fingerprint = (fingerprint*prime + uint64(tag) + 1) | 1<<63
	}
	if p.Row != nil && p.Access.isLimited {
		for _, tags := range []merge.Tags{p.Access.tags, p.Row.GetTags(), p.Row.GetSeparatedTags()} {
			for _, tag := range append(slices.Clip(tags), merge.Tag(len(tags))) {
				fingerprint = (fingerprint*prime + uint64(tag) + 1) | 1<<63
			}
		}
	}
	return fingerprint
}

// DecodeParent returns a parent with the same children as the one with the given fingerprint, or nil if those depend on its inserts.
func DecodeParent(fingerprint uint64) *Parent {
	if fingerprint > math.MaxUint32 {
		return nil
	}
	return &Parent{Identity: uint32(fingerprint), Access: FullAccess}
}

// HasWithheldInsert reports whether the parent's key also belongs to an entity outside the scope.
func (p *Parent) HasWithheldInsert() bool {
	return p.Row != nil && p.Access.isLimited && !p.Access.tags.Includes(p.Row.GetTags())
}
