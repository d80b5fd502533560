package reference

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
)

// IsAcceptance reports whether write makes its row a child of the parents in its marks.
func IsAcceptance(write commit.Write) bool {
	return write.Column == commit.PresenceColumn && write.Priority == commit.Pending && !write.Marks.IsEmpty() && hasFlag(write, flagAffirmation)
}

func hashMark(prefix []byte, encoded string) uint32 {
	return max(1, uint32(xxhash.Sum64String(string(prefix)+encoded)))
}

func getDefaultIdentity(key string, generation uint32) uint32 {
	return hashMark(binary.BigEndian.AppendUint32(nil, generation), key)
}

func listIdentities(version Version, subject uint32) (identities []uint32) {
	for _, mark := range version.Marks.GetList() {
		if mark.Subject == subject {
			identities = append(identities, mark.Identity)
		}
	}
	return identities
}

func isPending(version Version) bool { return version.Priority == commit.Pending }

// getIdentity returns the sum of the distinct identities that the effective presence versions give the row at key.
func (r Row) getIdentity(key string) (sum uint32) {
	presence := r.listCurrent(new(schema.Column))
	defaultIdentity, isAdded := getDefaultIdentity(key, presence[0].Generation), map[uint32]bool{}
	presence = slices.DeleteFunc(presence, isPending)
	hasIdentifiedCopy := slices.ContainsFunc(presence, func(version Version) bool { return hasCopyRole(version, roleCopy) && listIdentities(version, 0) != nil })
	for _, version := range presence {
		if hasIdentifiedCopy && hasCopyRole(version, roleCopy) && listIdentities(version, 0) == nil {
			continue
		} else if identity := append(listIdentities(version, 0), defaultIdentity)[0]; !isAdded[identity] {
			isAdded[identity], sum = true, sum+identity
		}
	}
	if len(isAdded) == 0 {
		return defaultIdentity
	}
	return max(1, sum)
}

// listMeantParents returns the identities that child has accepted for the value referenced of key, or else those on which all
// equal writes of one of its registers agree. isMarked is false if none of these versions has a mark for the value.
func listMeantParents(key *schema.ForeignKey, child Row, referenced string) (meant []uint32, isMarked bool) {
	prefix := encodeForeignKey(key)
	subject := hashMark(prefix, referenced)
	if meant, isMarked = listMarkedParents(key, child, subject); isMarked {
		return meant, true
	} else if meant, isMarked = listMovedParents(key, child, referenced); isMarked || !key.MayHaveOtherMarks {
		return meant, isMarked
	}
	// The reference can have been written under any other subject.
	for _, register := range child {
		for _, version := range register {
			for _, mark := range version.Marks.GetList() {
				if other, hasOther := listMarkedParents(key, child, mark.Subject); hasOther && mark.Subject != 0 && mark.Subject < minReservedSubject && mark.Subject != hashMark(prefix, "\xff") {
					meant, isMarked = append(meant, other...), true
				}
			}
		}
	}
	return meant, isMarked
}

// listMovedParents returns the copies of the parents that child means under the latest other target of key for which it has a mark,
// or else under the first target.
func listMovedParents(key *schema.ForeignKey, child Row, referenced string) (meant []uint32, isMarked bool) {
	for _, target := range slices.Backward(slices.Concat(key.FormerTargets, key.AbandonedTargets)) {
		if meant, isMarked = listMarkedParents(key, child, hashMark(encodeTarget(key, target), referenced)); isMarked {
			for index := range meant {
				meant[index] ^= target.IdentityMask
			}
			return meant, true
		}
	}
	first := append(slices.Clone(key.FormerTargets), schema.ReferenceTarget{IsPrimaryKey: true})[0]
	if isMarked = len(key.FormerTargets)+len(key.CopyMasks) > 0; isMarked && first.IsPrimaryKey {
		for _, mask := range append([]uint32{0}, key.CopyMasks...) {
			meant = append(meant, getDefaultIdentity(referenced, 0)^mask^first.IdentityMask)
		}
	}
	return meant, isMarked
}

func listMarkedParents(key *schema.ForeignKey, child Row, subject uint32) (meant []uint32, isMarked bool) {
	presence := child.listCurrent(new(schema.Column))
	for _, version := range presence {
		if accepted := listIdentities(version, subject); IsAcceptance(version.Write) && len(accepted) > 0 {
			meant, isMarked = slices.DeleteFunc(accepted, func(identity uint32) bool { return isMarked && !slices.Contains(meant, identity) }), true
		}
	}
	registers := [][]Version{listEqualVersions(slices.DeleteFunc(presence, func(version Version) bool { return !child.isRemainingInsert(version) }))}
	if keys := listEqualVersions(child[commit.KeyColumn]); slices.ContainsFunc(keys, func(key Version) bool { return len(listIdentities(key, subject)) > 0 }) {
		registers[0] = keys
	}
	for _, position := range key.ChildIndex.Positions {
		if shown := child.FindShown(key.Child, key.Child.Columns[position]); shown != nil {
			registers = append(registers, child.listEqualReferences(key.Child.Columns[position], shown))
		}
	}
	if isMarked {
		if hasUncoveredReference(key, child, subject, meant) {
			return nil, true
		}
		return meant, true
	}
	for index, register := range registers {
		if isMarked && index == 1 {
			break // the primary key overrides the columns
		}
		for _, version := range register {
			for _, identity := range listIdentities(version, subject) {
				if isMarked = true; !slices.ContainsFunc(register, func(other Version) bool { return !slices.Contains(listIdentities(other, subject), identity) }) {
					meant = append(meant, identity)
				}
			}
		}
	}
	return meant, isMarked
}

// listEqualReferences returns the versions of column that must agree with shown.
func (r Row) listEqualReferences(column *schema.Column, shown *Version) []Version {
	return slices.DeleteFunc(r.listCurrent(column), func(version Version) bool {
		return !slices.Equal(version.Value, shown.Value) ||
			isPending(version) && !isPending(*shown) && (version.Writer.Kind == commit.KindResolution || len(listIdentities(version, restoreSubject)) > 0)
	})
}

// listWrittenParents is listIdentities, with math.MaxUint32 for the parent of a reference without a mark.
func listWrittenParents(reference Version, subject uint32) []uint32 {
	if identities := listIdentities(reference, subject); identities != nil {
		return identities
	}
	return []uint32{math.MaxUint32}
}

func hashPair(first, second uint32, suffix []byte) uint32 {
	return hashMark(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(nil, first), second), string(suffix))
}

// isCovered reports whether acceptance names a parent of reference together with its origin, or with none.
func isCovered(acceptance, reference Version, subject uint32) bool {
	return slices.ContainsFunc(listWrittenParents(reference, subject), func(identity uint32) bool {
		return slices.ContainsFunc([]causal.Dot{cmp.Or(reference.Origin, reference.ID.Dot), {}}, func(origin causal.Dot) bool {
			return slices.Contains(listIdentities(acceptance, coveredSubject), hashPair(subject, identity, causal.AppendDot(nil, origin)))
		})
	})
}

// hasUncoveredReference reports whether a version with the shown reference of child means none of accepted, and no acceptance covers it.
func hasUncoveredReference(key *schema.ForeignKey, child Row, subject uint32, accepted []uint32) bool {
	acceptances := slices.DeleteFunc(child.listCurrent(new(schema.Column)), func(version Version) bool { return !IsAcceptance(version.Write) })
	references := listEqualVersions(slices.DeleteFunc(child.listCurrent(new(schema.Column)), func(version Version) bool { return !child.isRemainingInsert(version) }))
	if isInPrimaryKey(key) && len(child[commit.KeyColumn]) > 0 {
		references = listEqualVersions(child[commit.KeyColumn])
	}
	for _, position := range key.ChildIndex.Positions {
		if shown := child.FindShown(key.Child, key.Child.Columns[position]); shown != nil {
			references = append(references, child.listEqualReferences(key.Child.Columns[position], shown)...)
		}
	}
	return slices.ContainsFunc(references, func(reference Version) bool {
		return slices.ContainsFunc(acceptances, func(acceptance Version) bool {
			return slices.Contains(listIdentities(acceptance, referenceRegisterSubject), hashPair(subject, uint32(reference.Column), nil))
		}) && !slices.ContainsFunc(listWrittenParents(reference, subject), func(identity uint32) bool { return slices.Contains(accepted, identity) }) &&
			!slices.ContainsFunc(acceptances, func(acceptance Version) bool { return isCovered(acceptance, reference, subject) })
	})
}

// listMeantRows returns the shown rows with the value referenced that the child id belongs to.
func (s *State) listMeantRows(key *schema.ForeignKey, id RowID, referenced string) []RowID {
	if key.Parent == nil {
		return nil
	}
	meant, isMarked := listMeantParents(key, s.Versions[id], referenced)
	if !key.RefersToUniqueKey() || key.RefersToUniqueIndex() && !isMarked {
		return s.listParents(key, referenced)
	} else if !isMarked {
		meant = []uint32{getDefaultIdentity(referenced, 0)}
	}
	return slices.DeleteFunc(s.listParents(key, referenced), func(parent RowID) bool { return !slices.Contains(meant, s.Versions[parent].getIdentity(parent.Key)) })
}

func (s *State) listParents(key *schema.ForeignKey, referenced string) (parents []RowID) {
	for id, values := range s.Rows {
		if id.Table == key.Parent.ID && encodeColumns(key.Parent, key.ParentColumns, nil, values) == referenced {
			parents = append(parents, s.Holders[id][0])
		}
	}
	return parents
}

// ListParentIdentities returns the identities of the rows that hold referenced, the value of a foreign key of table.
func (s *State) ListParentIdentities(table commit.TableID, keyID schema.ID, referenced string) (identities []uint32) {
	for _, key := range s.Catalog.Tables[table].ForeignKeys {
		if key.ID == keyID && key.RefersToUniqueKey() {
			for _, id := range s.listParents(key, referenced) {
				identities = append(identities, s.Versions[id].getIdentity(id.Key))
			}
		}
	}
	return identities
}

func encodeForeignKey(key *schema.ForeignKey) []byte { return encodeTarget(key, key.GetTarget()) }

func encodeTarget(key *schema.ForeignKey, target schema.ReferenceTarget) []byte {
	prefix := binary.BigEndian.AppendUint64(nil, uint64(target.Table))
	for index, column := range key.Columns {
		prefix = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(prefix, uint32(column.ID)), uint32(target.Columns[index]))
	}
	return prefix
}

// listEqualVersions returns the versions of register that must agree with the first.
func listEqualVersions(register []Version) []Version {
	return slices.DeleteFunc(slices.Clone(register), func(version Version) bool {
		return version.Column != commit.PresenceColumn && !slices.Equal(version.Value, register[0].Value) || isPending(version) && !isPending(register[0])
	})
}

// hasUncertainParent reports whether an author of the child's reference saw a separated insert of parent, or not all inserts of its collision.
func hasUncertainParent(key *schema.ForeignKey, child, parent Row, parentKey, referenced string) bool {
	subject := hashMark(encodeForeignKey(key), "\xff")
	isUncertain := func(tags []uint32) bool {
		return haveCommonTag(tags, parent.listSeparatedTags()) || parent.hasCollision(key.Parent) && !parent.hasSeenAllInserts(tags)
	}
	var authors, acceptances []Version
	for _, version := range child[commit.PresenceColumn] {
		if IsAcceptance(version.Write) {
			acceptances = append(acceptances, version)
		} else if child.isRemainingInsert(version) {
			authors = append(authors, version)
		}
	}
	if isInPrimaryKey(key) && len(child[commit.KeyColumn]) > 0 {
		authors = listEqualVersions(child[commit.KeyColumn])
	}
	for _, position := range slices.Backward(key.ChildIndex.Positions[:key.ColumnCount]) {
		if shown := child.FindShown(key.Child, key.Child.Columns[position]); shown != nil {
			authors = slices.DeleteFunc(child.listEqualReferences(key.Child.Columns[position], shown), func(author Version) bool {
				return author.ID != shown.ID && slices.ContainsFunc(key.ChildIndex.Positions[:key.ColumnCount], func(other int) bool {
					register, otherShown := child[key.Child.Columns[other].ID], child.FindShown(key.Child, key.Child.Columns[other])
					index := findVersion(register, author.ID)
					return index >= 0 && otherShown != nil && !slices.Equal(register[index].Value, otherShown.Value)
				})
			})
		}
	}
	return meansOtherOriginal(key, child, authors, parent, referenced) || slices.ContainsFunc(authors, func(author Version) bool {
		seen := parent.listSeenTags(author, subject)
		hasSeenAll := parent.hasSeenAllInserts(seen) && !slices.ContainsFunc(seen, func(tag uint32) bool { return !slices.Contains(parent.listTags(), tag) })
		deciders := slices.DeleteFunc(slices.Clone(acceptances), func(acceptance Version) bool {
			return !slices.ContainsFunc(acceptance.Marks.GetList(), func(mark commit.Mark) bool {
				meansParent := haveCommonTag(listWrittenParents(author, mark.Subject), listIdentities(acceptance, mark.Subject))
				return mark.Identity == parent.getIdentity(parentKey) && isCovered(acceptance, author, mark.Subject) && (!hasSeenAll || !meansParent)
			})
		})
		return len(deciders) == 0 && isUncertain(seen) ||
			slices.ContainsFunc(deciders, func(acceptance Version) bool {
				if tags := listIdentities(acceptance, subject); tags != nil {
					return isUncertain(tags)
				}
				return isUncertain([]uint32{0}) || !slices.Contains(parent.listTags(), 0) && len(parent.listSeparatedTags()) > 0
			})
	})
}

// A mark of originalTagSubject, in a copy, is the tag of an insert that it stands for. One of ownParentSubject names a foreign key whose parent is
// an insert of the reference's epoch.
const originalTagSubject, ownParentSubject = 1<<32 - 15, 1<<32 - 16

// meansOtherOriginal reports whether one of authors wrote the reference of child for an earlier parent table, and parent is no copy of what it saw.
func meansOtherOriginal(key *schema.ForeignKey, child Row, authors []Version, parent Row, referenced string) bool {
	if len(key.FormerTargets) == 0 || key.ParentIndex != key.Parent.Primary {
		return false
	}
	var originals []uint32
	for _, insert := range slices.DeleteFunc(parent.listCurrent(new(schema.Column)), func(version Version) bool { return !isInsert(version) }) {
		tags := listIdentities(insert, originalTagSubject)
		if originals = append(originals, tags...); tags == nil {
			return false
		}
	}
	if _, isMarked := listMarkedParents(key, child, hashMark(encodeForeignKey(key), referenced)); isMarked || originals == nil {
		return false
	}
	return parent.hasCollision(key.Parent) || len(parent.listSeparatedTags()) > 0 || slices.ContainsFunc(authors, func(author Version) bool {
		var seen []uint32
		for _, target := range key.FormerTargets {
			subject := hashMark(encodeTarget(key, target), "\xff")
			if seen = append(seen, listIdentities(author, subject)...); slices.Contains(listIdentities(author, ownParentSubject), subject) {
				seen = append(seen, getEpochTag(author))
			}
		}
		return seen != nil && !haveCommonTag(seen, originals)
	})
}

func (r Row) isRemainingInsert(version Version) bool {
	return isInsert(version) && (len(r.listTags()) == 0 || slices.Contains(r.listTags(), getInsertTag(version)))
}
