package merge

import (
	"bytes"
	"encoding/binary"
	"slices"

	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
)

// The presence of a row that INSERT ... SELECT copied has a mark of its source table. A deletion in that table has a mark of each
// target table that its author knew, which tells a migration's own DELETE from a deletion that a stale node has missed.

// CopyRole is the low bits of the identity of a mark of copySubject. The other bits are a hash of a table's ID.
type CopyRole uint32

const (
	// RoleCopy is on an insert that copied the row with the same key in the table.
	RoleCopy CopyRole = iota
	// RoleSeenTarget is on a deletion whose author had the table without a copy of the row, and had copied other rows or deleted all.
	RoleSeenTarget
	// RoleSeenCopy is on a deletion whose author had a copy of the row in the table.
	RoleSeenCopy
	// RoleRenamedCopy accompanies RoleCopy if the two tables have other column names. No deletion has RoleSeenTarget for such a target.
	RoleRenamedCopy
	// roleSourceGeneration accompanies RoleCopy. In place of a hash it has the generation of the original, which is not zero.
	roleSourceGeneration
	_ // format 3 marked a copy under another key, which nothing reads
	// roleMovedSource accompanies RoleCopy if the original did not have its birth key. Its hash is that of the original's RowID.
	roleMovedSource
	// roleIndirectCopy accompanies RoleCopy if the original was itself a copy of the row in the table.
	roleIndirectCopy
	copyRoleBitCount = 3
	copyRoleMask     = 1<<copyRoleBitCount - 1
)

// NewCopyMark returns the mark that gives table a role.
func NewCopyMark(role CopyRole, table commit.TableID) commit.Mark {
	return commit.Mark{Subject: copySubject, Identity: hashNonzero(binary.BigEndian.AppendUint64(make([]byte, 0, 8), uint64(table)))&^copyRoleMask | uint32(role)}
}

// ListInsertMarks returns the marks of an insert that copied original, a row of source. isRenamed selects RoleRenamedCopy.
func ListInsertMarks(source commit.TableID, original *Row, isRenamed bool) []commit.Mark {
	marks := []commit.Mark{NewCopyMark(RoleCopy, source)}
	if isRenamed {
		marks = append(marks, NewCopyMark(RoleRenamedCopy, source))
	}
	if !bytes.Equal(original.GetKey(original.BirthKey), original.BirthKey) {
		marks = append(marks, original.markMovedSource())
	} else if generation := original.GetGeneration(); generation > 0 {
		marks = append(marks, commit.Mark{Subject: copySubject, Identity: generation<<copyRoleBitCount | uint32(roleSourceGeneration)})
	} else {
		marks = append(marks, original.listInheritedMarks()...)
	}
	return marks
}

// listInheritedMarks returns the marks by which a copy of r is also one of the first rows with its key from which r was copied.
func (r *Row) listInheritedMarks() (marks ReferenceMarks) {
	inserts := slices.DeleteFunc(slices.Clone(r.GetPresence()), func(version Version) bool { return version.Priority == commit.Pending })
	if len(inserts) == 0 || slices.ContainsFunc(inserts, func(insert Version) bool {
		return insert.Kind == commit.KindRevert || insert.Kind == commit.KindResolution || insert.hasCopyRole(roleSourceGeneration) || insert.hasCopyRole(roleMovedSource)
	}) {
		return nil
	}
	for _, mark := range inserts[0].getMarks().SelectSubject(copySubject) {
		isShared := !slices.ContainsFunc(inserts, func(insert Version) bool { return !slices.Contains(insert.getMarks(), mark) })
		if role := CopyRole(mark.Identity & copyRoleMask); role == RoleCopy && isShared && len(marks) < 2*maxCopyMarkCount {
			marks = append(marks, mark, commit.Mark{Subject: copySubject, Identity: mark.Identity | uint32(roleIndirectCopy)})
		} else if role == RoleRenamedCopy {
			marks = append(marks, mark)
		}
	}
	return marks
}

// getSourceGeneration returns the generation of the row that v, an insert with RoleCopy, copied.
func (v *Version) getSourceGeneration() uint32 {
	for _, mark := range v.getMarks() {
		if mark.Subject == copySubject && CopyRole(mark.Identity&copyRoleMask) == roleSourceGeneration {
			return mark.Identity >> copyRoleBitCount
		}
	}
	return 0
}

// maxCopyMarkCount bounds the marks of one role on a deletion.
const maxCopyMarkCount = 4

// ListCopyMarks returns the marks that give each of tables a role. Above maxCopyMarkCount, that of table zero stands for every table.
func ListCopyMarks(role CopyRole, tables []*schema.Table) (marks []commit.Mark) {
	if len(tables) > maxCopyMarkCount {
		return []commit.Mark{NewCopyMark(role, 0)}
	}
	for _, table := range tables {
		marks = append(marks, NewCopyMark(role, table.ID))
	}
	return marks
}

func (v *Version) hasCopyMark(role CopyRole, table commit.TableID) bool {
	return slices.Contains(v.getMarks(), NewCopyMark(role, table)) || slices.Contains(v.getMarks(), NewCopyMark(role, 0))
}

// getMergedMarks returns the marks with which a merge delivers v, a live presence. A row that a person brought back is no copy any more.
func (v *Version) getMergedMarks() ReferenceMarks {
	if v.Kind == commit.KindRevert || v.Kind == commit.KindResolution {
		return v.getMarks().ReplaceSubject(copySubject)
	}
	return v.getMarks()
}

func (v *Version) hasCopyRole(role CopyRole) bool {
	return slices.ContainsFunc(v.getMarks(), func(mark commit.Mark) bool {
		return mark.Subject == copySubject && CopyRole(mark.Identity&copyRoleMask) == role
	})
}

// HasCopyMark reports whether a presence version has a mark of RoleCopy.
func (r *Record) HasCopyMark() bool {
	presence := r.GetPresence()
	for index := range presence {
		if !presence[index].Marks.IsEmpty() && presence[index].hasCopyRole(RoleCopy) {
			return true
		}
	}
	return false
}

// HasCopyMarkOf is HasCopyMark for the table source.
func (r *Record) HasCopyMarkOf(source commit.TableID) bool {
	return slices.ContainsFunc(r.GetPresence(), func(version Version) bool { return version.hasCopyMark(RoleCopy, source) })
}

// MayFormStaleCopy reports whether IsStaleCopy can be true with r, a row of table, as the copy or as the original.
func (r *Record) MayFormStaleCopy(table *schema.Table) bool {
	return r.HasCopyMark() || table.Drop != nil && slices.ContainsFunc(r.GetPresence(), func(version Version) bool {
		return version.isEffectiveDeletion() && !table.Drop.Accepted.Covers(version.Dot)
	})
}

// HasDeletionWithoutCopy reports whether r has a deletion whose author had no copy of it in target, as IsStaleCopy requires of the original.
func (r *Record) HasDeletionWithoutCopy(target commit.TableID) bool {
	return slices.ContainsFunc(r.GetPresence(), func(version Version) bool {
		return version.isEffectiveDeletion() && !version.hasCopyMark(RoleSeenCopy, target)
	})
}

// IsStaleCopy reports whether each insert of r, a row of target, copied original from the dropped table source, and a node deleted
// original without having a copy of it. Such a row is suppressed.
func (r *Row) IsStaleCopy(target, source *schema.Table, original *Row) bool {
	// A revert that only withdraws a version repeats the row's state.
	inserts := slices.DeleteFunc(slices.Clone(r.GetPresence()), func(version Version) bool {
		return version.Kind == commit.KindRevert && version.Priority == commit.Pending && version.Origin.IsZero() && !version.IsDeletion()
	})
	if len(inserts) == 0 || slices.ContainsFunc(inserts, func(insert Version) bool {
		return insert.Kind == commit.KindRevert || insert.Kind == commit.KindResolution || insert.IsDeletion() || !insert.hasCopyMark(RoleCopy, source.ID)
	}) {
		return false
	}
	// No deletion has seen such an insert, whose row the copy can be. A revert or a resolution inserts no other row.
	if slices.ContainsFunc(original.GetPresence(), func(version Version) bool {
		return version.Priority != commit.Pending && !version.IsDeletion() && version.Kind != commit.KindRevert && version.Kind != commit.KindResolution
	}) {
		return false
	}
	// The deletions of the first migration name its own target.
	isIndirect := slices.ContainsFunc(inserts, func(insert Version) bool { return insert.hasCopyMark(roleIndirectCopy, source.ID) })
	isMoved, hasDeletionWithoutCopy := false, false
	for _, deletion := range original.GetPresence() {
		movedGeneration, destination := deletion.readMove().GetMovedGeneration()
		switch {
		case !deletion.isEffectiveDeletion(), deletion.HasFlag(FlagRowless), source.Drop.Accepted.Covers(deletion.Dot), deletion.Generation < original.GetGeneration():
		// The copy can be the only one of a row that has another key now. A key records only its last move.
		case destination != nil && slices.ContainsFunc(inserts, func(insert Version) bool { return insert.getSourceGeneration() <= movedGeneration }),
			deletion.GetOwnMove() != nil:
		case deletion.hasCopyMark(RoleSeenCopy, target.ID), isIndirect && (deletion.hasCopyRole(RoleSeenCopy) || deletion.hasCopyRole(RoleSeenTarget)),
			slices.ContainsFunc(inserts, func(insert Version) bool { return insert.Dot == deletion.Dot }):
			isMoved = true
		// It can be the DELETE of a migration that copied other rows, or into another table.
		case deletion.hasCopyMark(RoleSeenTarget, target.ID), deletion.hasCopyRole(RoleSeenCopy),
			slices.ContainsFunc(inserts, func(insert Version) bool { return insert.hasCopyRole(RoleRenamedCopy) }):
			hasDeletionWithoutCopy = true
		default:
			return true
		}
	}
	return hasDeletionWithoutCopy && !isMoved
}

func (r *Row) markMovedSource() commit.Mark {
	return commit.Mark{Subject: copySubject, Identity: GetDefaultIdentity(r.BirthKey, r.GetGeneration())&^copyRoleMask | uint32(roleMovedSource)}
}

// IsCopyOfMovedRow reports whether an insert of the row copied one from another record than that of its birth key.
func (r *Record) IsCopyOfMovedRow() bool {
	return slices.ContainsFunc(r.GetPresence(), func(version Version) bool { return version.hasCopyRole(roleMovedSource) })
}

// ListStaleCopies returns the rows of r, a record of target, for which IsStaleCopy is true with their original in the record originals.
func (r *Record) ListStaleCopies(target, source *schema.Table, originals *Record) (ids []RowID) {
	for row := range r.IterateRows() {
		if original := originals.findOriginal(row); original != nil && row.IsStaleCopy(target, source, original) {
			ids = append(ids, RowID{string(r.BirthKey), row.GetGeneration()})
		}
	}
	return ids
}

// findOriginal returns the row of the record whose deletions decide whether copied is stale, or nil. Of the rows that have had the
// birth key, it is the last.
func (r *Record) findOriginal(copied *Row) *Row {
	inserts := copied.GetPresence()
	if !copied.AsRecord().IsCopyOfMovedRow() {
		isLive := func(insert Version) bool { return r.SelectRow(insert.getSourceGeneration()).IsShown() }
		if !bytes.Equal(r.BirthKey, copied.BirthKey) || len(r.ListGenerations()) == 0 || slices.ContainsFunc(inserts, isLive) {
			return nil
		}
		return r.SelectLastRow()
	}
	for row := range r.IterateRows() {
		if !slices.ContainsFunc(inserts, func(insert Version) bool {
			return insert.isKeyWrite() && !slices.Contains(insert.getMarks(), row.markMovedSource())
		}) {
			return row
		}
	}
	return nil
}

// ListKeys returns the record's birth key, and each other key that one of its rows has or was deleted under.
func (r *Record) ListKeys() [][]byte {
	keys := [][]byte{r.BirthKey}
	for row := range r.IterateRows() {
		if key := row.GetKey(r.BirthKey); !slices.ContainsFunc(keys, func(other []byte) bool { return bytes.Equal(other, key) }) {
			keys = append(keys, key)
		}
	}
	return keys
}

// HasDeletedCopy reports whether the revert of a migration has deleted the row, and another commit has too. One of the two can be pending. The
// row's original can be shown again. A resolution closes that conflict by writing the deletions again.
func (r *Row) HasDeletedCopy() bool {
	return slices.ContainsFunc(r.GetPresence(), func(version Version) bool {
		return version.HasFlag(FlagDeletesCopy) && !version.HasFlag(FlagRowless) && (version.isEffectiveDeletion() || r.IsDeleted()) && version.Kind != commit.KindResolution
	}) && slices.ContainsFunc(r.GetPresence(), func(version Version) bool {
		return version.IsDeletion() && !version.HasFlag(FlagDeletesCopy) && (!version.HasFlag(FlagRowless) || version.HasFlag(FlagFolded))
	})
}
