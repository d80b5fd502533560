package reference

import (
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"

	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
)

// IsAcceptance reports whether write makes its row a child of the parents in its marks.
func IsAcceptance(write commit.Write) bool {
	return write.Column == commit.PresenceColumn && write.Priority == commit.Pending && !write.Marks.IsEmpty() && write.Origin.IsZero() && !IsDeletion(write)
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
	for _, version := range slices.DeleteFunc(presence, isPending) {
		if identity := append(listIdentities(version, 0), defaultIdentity)[0]; !isAdded[identity] {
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
	prefix := binary.BigEndian.AppendUint64(nil, uint64(key.Parent.ID))
	for index, column := range key.Columns {
		prefix = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(prefix, uint32(column.ID)), uint32(key.ParentColumns[index].ID))
	}
	subject := hashMark(prefix, referenced)
	if meant, isMarked = listMarkedParents(key, child, subject); isMarked || !key.MayHaveOtherMarks {
		return meant, isMarked
	}
	// The reference can have been written under any other subject.
	for _, register := range child {
		for _, version := range register {
			for _, mark := range version.Marks.GetList() {
				if other, hasOther := listMarkedParents(key, child, mark.Subject); hasOther && mark.Subject != 0 && mark.Subject < detachmentSubject {
					meant, isMarked = append(meant, other...), true
				}
			}
		}
	}
	return meant, isMarked
}

func listMarkedParents(key *schema.ForeignKey, child Row, subject uint32) (meant []uint32, isMarked bool) {
	presence := child.listCurrent(new(schema.Column))
	for _, version := range presence {
		if IsAcceptance(version.Write) {
			meant = append(meant, listIdentities(version, subject)...)
		}
	}
	isMarked = len(meant) > 0
	registers := [][]Version{slices.DeleteFunc(presence, isPending)}
	for _, position := range key.ChildIndex.Positions {
		if shown := child.FindShown(key.Child, key.Child.Columns[position]); shown != nil {
			registers = append(registers, slices.DeleteFunc(child.listCurrent(key.Child.Columns[position]), func(version Version) bool {
				return !slices.Equal(version.Value, shown.Value) || isPending(version) && !isPending(*shown)
			}))
		}
	}
	for index, register := range registers {
		if isMarked && index < 2 {
			break // an acceptance overrides the presence, and either overrides the columns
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

// hasOtherParent reports whether no row with the value referenced is the one that the child id means.
func (s *State) hasOtherParent(key *schema.ForeignKey, id RowID, referenced string) bool {
	meant, isMarked := listMeantParents(key, s.Versions[id], referenced)
	if !key.RefersToUniqueKey() || key.RefersToUniqueIndex() && !isMarked {
		return false
	} else if !isMarked {
		meant = []uint32{getDefaultIdentity(referenced, 0)}
	}
	for _, parentID := range s.listParents(key, referenced) {
		if slices.Contains(meant, s.Versions[parentID].getIdentity(parentID.Key)) {
			return false
		}
	}
	return true
}

func (s *State) listParents(key *schema.ForeignKey, referenced string) (parents []RowID) {
	for id, values := range s.Rows {
		if id.Table == key.Parent.ID && encodeColumns(key.Parent, key.ParentColumns, nil, values) == referenced {
			parents = append(parents, id)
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
