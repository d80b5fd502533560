package merge

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"

	"meshdb/internal/base/wire"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
)

// ReferenceMarks says which row a row is, and which parents it was written for.
//
// A foreign key names its parent by a value, which can pass to another row. So every row has an identity, and a write of
// a reference has a mark with the identity of the parent that its author saw. A reference that no shown row with that
// identity satisfies is a foreign_key conflict.
//
// Two defaults keep ordinary rows free of marks. The identity of a row without one is a hash of its primary key and
// generation, and a reference to a primary key without one means generation zero.
type ReferenceMarks []commit.Mark

const (
	ownSubject = 0
	// noIdentity matches no row. It stands for equal references whose authors meant different parents.
	noIdentity = 0
)

func hashNonzero(data []byte) uint32 { return max(1, uint32(xxhash.Sum64(data))) }

// GetDefaultIdentity is commit.GetDefaultIdentity.
func GetDefaultIdentity(key []byte, generation uint32) uint32 {
	return commit.GetDefaultIdentity(key, generation)
}

// The subjects from minReservedSubject on are no references. Package legacymove has the others.
const (
	minReservedSubject = math.MaxUint32 - 31
	cascadeSubject     = math.MaxUint32 - 31 // see CascadeMark
	// undoneSubject names the origin of a write that a revert has undone by the version, and replacedSubject that of a greater value or a copy which
	// the version has replaced; see policy.go.
	undoneSubject   = math.MaxUint32 - 30
	replacedSubject = math.MaxUint32 - 29
	keyGroupSubject = math.MaxUint32 - 28 // see markKeyGroup
	// computedKeySubject names each column that a computed key version computed from its previous value.
	computedKeySubject = math.MaxUint32 - 27
	// contestedSubject marks an earlier value that competes with each other one, whatever the policy; see contestEditsUnderNewParent
	// and writeAmongConcurrentValues.
	contestedSubject  = math.MaxUint32 - 26
	seenStateSubject  = math.MaxUint32 - 25 // see term.markSeen
	reserveSubject    = math.MaxUint32 - 24 // see isReserveCopy
	mergedSubject     = math.MaxUint32 - 23 // see getMergedClock
	shownTermsSubject = math.MaxUint32 - 22 // see markShownTerms
	salvagedSubject   = math.MaxUint32 - 19 // see MarkSalvaged

	// conversionSubject names a value whose conversion the version has replaced; see markReplacedConversions.
	conversionSubject        = math.MaxUint32 - 16
	ownParentSubject         = math.MaxUint32 - 15 // see MarkOwnParent
	originalTagSubject       = math.MaxUint32 - 14 // see MarkOriginalTags
	referenceRegisterSubject = math.MaxUint32 - 13 // see markReferenceRegister
	coveredSubject           = math.MaxUint32 - 12 // see markCovered
	// seenTermsSubject marks a base with the sum of the terms that its author saw; see markSeenTerms.
	seenTermsSubject = math.MaxUint32 - 11
	// greatestSubject marks the greatest value of a row that a revert restored, in a column that merges by maximum. It also names the
	// origins of later writes that have not replaced that value.
	greatestSubject = math.MaxUint32 - 10
	// restoreSubject marks a version that the action restore wrote.
	restoreSubject = math.MaxUint32 - 9
	// tagSubject holds a Tag of the version's row.
	tagSubject        = math.MaxUint32 - 8
	detachmentSubject = math.MaxUint32 - 7 // see legacy_detachment.go
	copySubject       = math.MaxUint32 - 3 // see CopyRole
)

func isReferenceMark(mark commit.Mark) bool { return mark.Subject < minReservedSubject }

// GetSubject returns the commit.Mark.Subject of reference, the encoded value of key's columns. It does not depend on the
// ID of key, so marks still apply after the constraint is dropped and added again.
func GetSubject(key *schema.ForeignKey, reference []byte) uint32 {
	return getTargetSubject(key, key.Parent.ID, func(ordinal int) commit.ColumnID { return key.ParentColumns[ordinal].ID }, reference)
}

func getTargetSubject(key *schema.ForeignKey, parent commit.TableID, getParentColumn func(ordinal int) commit.ColumnID, reference []byte) uint32 {
	encoded := binary.BigEndian.AppendUint64(make([]byte, 0, 64), uint64(parent))
	for ordinal, column := range key.Columns {
		encoded = binary.BigEndian.AppendUint64(encoded, uint64(column.ID)<<32|uint64(getParentColumn(ordinal)))
	}
	return hashNonzero(append(encoded, reference...))
}

// maxMarkedParentCount bounds the marks of a reference to a value that rows share in a unique conflict.
const maxMarkedParentCount = 4

// MarkParents returns the marks by which reference, the encoded value of key's columns, means the rows with the identities parents.
func MarkParents(key *schema.ForeignKey, reference []byte, parents []uint32) (marks ReferenceMarks) {
	for _, parent := range parents[:min(len(parents), maxMarkedParentCount)] {
		marks = marks.addMarks(commit.Mark{Subject: GetSubject(key, reference), Identity: parent})
	}
	return marks
}

// SelectSubject returns the marks with the given subject.
func (m ReferenceMarks) SelectSubject(subject uint32) ReferenceMarks {
	return slices.DeleteFunc(slices.Clone(m), func(mark commit.Mark) bool { return mark.Subject != subject })
}

// SelectMeantParents returns the marks of reference, the encoded value of key's columns. If it has none and can have been
// written under another subject, the marks of all references stand for them.
func (m ReferenceMarks) SelectMeantParents(key *schema.ForeignKey, reference []byte) ReferenceMarks {
	subject := GetSubject(key, reference)
	meant := m.SelectSubject(subject)
	if len(meant) == 0 && len(key.FormerTargets)+len(key.AbandonedTargets)+len(key.CopyMasks) > 0 {
		meant = m.convertOtherTargets(key, reference)
	}
	if len(meant) == 0 && key.MayHaveOtherMarks {
		tagSubjects := ListParentTagSubjects(key.Child)
		for _, mark := range m.ReplaceSubject(ownSubject) {
			if isReferenceMark(mark) && !slices.Contains(tagSubjects, mark.Subject) {
				meant = meant.addMarks(commit.Mark{Subject: subject, Identity: mark.Identity})
			}
		}
	}
	return meant
}

// ReplaceSubject returns a copy of m that has replacements instead of its marks with the given subject.
func (m ReferenceMarks) ReplaceSubject(subject uint32, replacements ...commit.Mark) ReferenceMarks {
	return append(slices.DeleteFunc(slices.Clone(m), func(mark commit.Mark) bool { return mark.Subject == subject }), replacements...)
}

func (m ReferenceMarks) addMarks(added ...commit.Mark) ReferenceMarks {
	for _, mark := range added {
		if !slices.Contains(m, mark) {
			m = append(m, mark)
		}
	}
	return m
}

// OverrideMarks returns m with overrides instead of its marks that have their subjects.
func (m ReferenceMarks) OverrideMarks(overrides ReferenceMarks) ReferenceMarks {
	for _, mark := range overrides {
		m = m.ReplaceSubject(mark.Subject)
	}
	return m.addMarks(overrides...)
}

// GetIdentity returns the identity of the row with these marks and the given primary key.
func (m ReferenceMarks) GetIdentity(key []byte) uint32 {
	for _, mark := range m {
		if mark.Subject == ownSubject {
			return mark.Identity
		}
	}
	return GetDefaultIdentity(key, 0)
}

// SetIdentity returns the marks for a presence write that gives identity to the row with the given key and generation.
func (m ReferenceMarks) SetIdentity(identity uint32, key []byte, generation uint32) ReferenceMarks {
	if identity == GetDefaultIdentity(key, generation) {
		return m.ReplaceSubject(ownSubject)
	}
	return m.ReplaceSubject(ownSubject, commit.Mark{Identity: identity})
}

// AcceptsParent reports whether the child with these marks belongs to one of parents, the identities of the shown rows
// that hold reference. Without a mark, a reference to anything but a primary key accepts any of them.
func (m ReferenceMarks) AcceptsParent(key *schema.ForeignKey, reference []byte, parents []uint32) bool {
	if len(parents) == 0 || !key.RefersToUniqueKey() {
		return len(parents) > 0
	}
	if meant := m.SelectMeantParents(key, reference); len(meant) > 0 {
		return slices.ContainsFunc(meant, func(mark commit.Mark) bool { return slices.Contains(parents, mark.Identity) })
	}
	return key.ParentIndex != key.Parent.Primary || slices.Contains(parents, GetDefaultIdentity(reference, 0))
}

func hasReferenceMarks(versions []Version) bool {
	for index := range versions {
		if slices.ContainsFunc(versions[index].Marks.GetList(), isReferenceMark) {
			return true
		}
	}
	return len(versions) > 0 && versions[0].Generation > 0
}

// HasReferenceMarks reports whether GetReferenceMarks can return a mark for any index.
func (r *Row) HasReferenceMarks() bool { return hasReferenceMarks(r.Versions) || r.HasKeyVersion() }

// hasKeyMarks reports whether the row's identity, or a parent in its primary key, can be another than the default for that key.
func (r *Row) hasKeyMarks() bool { return hasReferenceMarks(r.GetPresence()) || r.HasKeyVersion() }

// GetIdentity returns the identity of the latest row with the given primary key. If concurrent writes gave the key to
// different rows, it is the identity of none of them.
func (r *Row) GetIdentity(key []byte) uint32 {
	defaultMark := commit.Mark{Identity: GetDefaultIdentity(key, r.GetGeneration())}
	var distinct ReferenceMarks
	presence := selectGeneration(r.GetPresence(), r.GetGeneration())
	for _, version := range presence {
		if len(presence) > 1 && version.repeatsIdentifiedCopy(presence) {
			continue
		} else if (version.Priority != commit.Pending || r.Versions[0].Priority == commit.Pending && version.isKeyWrite()) && !version.HasFlag(FlagRowless) {
			distinct = distinct.addMarks(append(version.getMarks().SelectSubject(ownSubject), defaultMark)[0])
		}
	}
	if len(distinct) == 0 {
		return defaultMark.Identity
	}
	var sum uint32
	for _, mark := range distinct {
		sum += mark.Identity
	}
	return max(1, sum)
}

func (v *Version) getMarks() ReferenceMarks { return v.Marks.GetList() }

// addAgreedMarks adds the parents on which versions, which hold equal references, agree.
func (m ReferenceMarks) addAgreedMarks(versions []Version) ReferenceMarks {
	for _, version := range versions {
		for _, mark := range version.getMarks() {
			if slices.ContainsFunc(versions, func(other Version) bool { return !slices.Contains(other.getMarks(), mark) }) {
				mark.Identity = noIdentity
			}
			if mark.Subject != ownSubject && isReferenceMark(mark) {
				m = m.addMarks(mark)
			}
		}
	}
	return m
}

// listEqualReferences returns the versions of register that must agree on the parent of shown. Only a resolution decides against the
// parent of a reference that it makes pending.
func listEqualReferences(register []Version, shown *Version) []Version {
	return slices.DeleteFunc(slices.Clone(register), func(version Version) bool {
		return version.Generation != shown.Generation || !bytes.Equal(version.Value, shown.Value) ||
			version.Priority == commit.Pending && shown.Priority != commit.Pending && version.isDecided()
	})
}

// combineEqualReferences returns shown with marks by which it can stand for the equal versions of register, whose authors
// can have meant another parent.
func combineEqualReferences(register []Version, shown Version) Version {
	if len(register) > 1 && hasReferenceMarks(register) {
		kept := slices.DeleteFunc(slices.Clone(shown.getMarks()), func(mark commit.Mark) bool {
			return mark.Subject != tagSubject && mark.Subject != seenTermsSubject && mark.Subject != computedKeySubject && !isPolicyMark(mark)
		})
		shown.Marks = commit.NewMarks(kept.addAgreedMarks(listEqualReferences(register, &shown)))
	}
	return shown
}

// listKeyRegisters returns the key versions and the presence versions that must agree on the parents in the row's primary key.
func (r *Row) listKeyRegisters() (keys, presence []Version) {
	if register := r.GetRegister(commit.KeyColumn); len(register) > 0 {
		keys = listEqualReferences(register, &register[0])
	}
	return keys, slices.DeleteFunc(slices.Clone(selectGeneration(r.GetPresence(), r.GetGeneration())), func(version Version) bool {
		return version.Priority == commit.Pending && (r.Versions[0].Priority != commit.Pending || !version.isKeyWrite()) ||
			version.HasFlag(FlagRowless) || r.isSeparatedInsert(&version)
	})
}

// listReferenceRegisters returns the results of listKeyRegisters, each of which overrides what follows it, and then the
// equal references of each stored column of index.
func (r *Row) listReferenceRegisters(table *schema.Table, index *schema.Index) [][]Version {
	keys, presence := r.listKeyRegisters()
	registers := append(make([][]Version, 0, 2+len(index.Positions)), keys, presence)
	for _, position := range index.Positions {
		if shown := r.FindShown(table, table.Columns[position]); shown != nil {
			registers = append(registers, listEqualReferences(r.GetRegister(shown.Column), shown))
		}
	}
	return registers
}

// getKeyMarks returns the marks with which the references in the row's primary key were written.
func (r *Row) getKeyMarks() ReferenceMarks { return combineKeyMarks(r.listKeyRegisters()) }

func combineKeyMarks(keys, presence []Version) ReferenceMarks {
	return ReferenceMarks(nil).addAgreedMarks(presence).OverrideMarks(ReferenceMarks(nil).addAgreedMarks(keys))
}

// GetPresenceMarks returns the marks of the references in the row's primary key, overridden by the parents that it has accepted.
func (r *Row) GetPresenceMarks() ReferenceMarks {
	return r.getKeyMarks().OverrideMarks(r.listAcceptedParents().omitCoverage())
}

// GetReferenceMarks returns the marks of the values that the row shows in index, overridden by its presence. They include its
// identity if index is unique, unless it is the first row of its key and has no marks in its presence.
func (r *Row) GetReferenceMarks(table *schema.Table, index *schema.Index, key []byte) ReferenceMarks {
	if !r.HasReferenceMarks() {
		return nil
	}
	var marks ReferenceMarks
	registers := r.listReferenceRegisters(table, index)
	keys, presence, columns := registers[0], registers[1], registers[2:]
	for _, register := range columns {
		marks = marks.addAgreedMarks(register)
	}
	marks = marks.OverrideMarks(combineKeyMarks(keys, presence).OverrideMarks(r.listEffectiveAcceptances(registers)))
	if index.Unique && r.hasKeyMarks() {
		return append(marks, commit.Mark{Identity: r.GetIdentity(key)})
	}
	return marks
}

// marksOnlyFlags begins the result of Encode. No row has these flags.
const marksOnlyFlags = flagShown | flagTombstone | flagHasMarks

// Encode returns a replacement for a shown row that has only the marks, or unmarked if there are none.
func (m ReferenceMarks) Encode(unmarked []byte) []byte {
	if len(m) == 0 {
		return unmarked
	}
	return commit.AppendMarks([]byte{marksOnlyFlags}, m)
}

// HasMarksEncoding reports whether DecodeReferenceMarks can return a mark for encoded.
func HasMarksEncoding(encoded []byte) bool { return len(encoded) > 0 && encoded[0]&flagHasMarks != 0 }

// DecodeReferenceMarks returns the marks in the result of Encode, or those of the encoded row of table at key. The
// readers of a row's values report a malformed one.
func DecodeReferenceMarks(table *schema.Table, key, encoded []byte) ReferenceMarks {
	if !HasMarksEncoding(encoded) {
		return nil
	} else if encoded[0] == marksOnlyFlags {
		return commit.ReadMarks(new(wire.NewReader(encoded[1:])))
	}
	if forwarding, _ := SplitForwarding(encoded); forwarding != nil {
		return forwarding.getMarks()
	}
	var record Record
	_ = record.DecodeSeparated(encoded, func(version *Version) error { version.Value = UnreadValue; return nil })
	return record.SelectRow(record.GetGeneration()).GetEntryMarks(table, table.Primary, key)
}

// HoldsReference reports whether the register id can have the marks of key: it is one of the key's stored columns or, if
// another of them is generated or in the primary key, the presence or the key register.
func HoldsReference(key *schema.ForeignKey, id commit.ColumnID) bool {
	return id == commit.KeyColumn && IsInPrimaryKey(key) || slices.ContainsFunc(key.ChildIndex.Positions[:key.ColumnCount], func(position int) bool {
		column := key.Child.Columns[position]
		return column.ID == id || !column.IsStored && id == commit.PresenceColumn
	})
}

// ListMeantIdentities returns the identities of the rows that reference, of a child with these marks, can mean. It is nil if
// it means whichever row has that value.
func (m ReferenceMarks) ListMeantIdentities(key *schema.ForeignKey, reference []byte) (identities []uint32) {
	if !key.RefersToUniqueKey() {
		return nil
	}
	for _, mark := range m.SelectMeantParents(key, reference) {
		identities = append(identities, mark.Identity)
	}
	if identities == nil && key.ParentIndex == key.Parent.Primary {
		return []uint32{GetDefaultIdentity(reference, 0)}
	}
	return identities
}

// ListIdentities returns the row's identity, and that of each of its inserts, which formats 2 and 3 gave different ones.
func (r *Row) ListIdentities() []uint32 {
	identities := []uint32{r.GetIdentity(r.BirthKey)}
	for index := range r.GetPresence() {
		identities = append(identities, (&Row{Versions: r.Versions[index : index+1]}).GetIdentity(r.BirthKey))
	}
	return slices.Compact(identities)
}

// MarkParent is MarkParents, but returns no mark for the row that a reference to a primary key means by default.
func MarkParent(key *schema.ForeignKey, reference []byte, parents ...uint32) ReferenceMarks {
	if !key.RefersToUniqueIndex() && ReferenceMarks(nil).AcceptsParent(key, reference, parents) {
		return nil
	}
	return MarkParents(key, reference, parents)
}

// haveOtherParents reports whether versions, which hold equal references, disagree on the parent.
func haveOtherParents(versions []Version) bool {
	return slices.ContainsFunc(ReferenceMarks(nil).addAgreedMarks(versions), func(mark commit.Mark) bool { return mark.Identity == noIdentity })
}
