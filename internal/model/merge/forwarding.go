package merge

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"iter"
	"slices"

	"meshdb/internal/base/wire"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
)

// A row stays in the record of its birth key. Usually a key shows the resident row of its own record, or none. For any other
// key, package derive stores the live rows that have it in front of its record, which can be empty:
//
//	forwarded record = flags (1 byte), length, forwarding, record
//	forwarding       = holder count, (key length, birth key, generation)..., fingerprint (8 bytes), marks
const flagHasForwarding = 1 << 6

// Forwarding is the encoded list of the live rows that have one primary key. The first is shown, and the others are hidden
// duplicates. Its fingerprint changes with any version of those rows, and its marks are those of the shown row.
type Forwarding []byte

// IdentifiedRow is a row with its ID.
type IdentifiedRow struct {
	ID  RowID
	Row *Row
}

// RankKeyHolders sorts holders so that the shown row is first.
func RankKeyHolders(holders []IdentifiedRow) {
	slices.SortFunc(holders, func(left, right IdentifiedRow) int {
		return cmp.Or(CompareKeyRanks(left.Row.GetKeyRank(), right.Row.GetKeyRank()), left.ID.Compare(right.ID))
	})
}

// NewForwarding returns the forwarding to holders, which are ranked and not empty.
func NewForwarding(table *schema.Table, holders []IdentifiedRow) Forwarding {
	var fingerprint uint64
	encoded := binary.AppendUvarint(nil, uint64(len(holders)))
	for _, holder := range holders {
		encoded = binary.AppendUvarint(wire.AppendBytes(encoded, holder.ID.Key), uint64(holder.ID.Generation))
		fingerprint += (&Row{Versions: holder.Row.Versions}).GetFingerprint()
	}
	marks := holders[0].Row.GetEntryMarks(table, table.Primary, []byte(holders[0].ID.Key))
	return commit.AppendMarks(binary.BigEndian.AppendUint64(encoded, fingerprint), marks)
}

// GetShownRow returns the parts of the first holder's RowID. birthKey aliases f.
func (f Forwarding) GetShownRow() (birthKey []byte, generation uint32) {
	reader := wire.NewReader(f)
	reader.SkipUvarint()
	return reader.ReadBytes(), uint32(reader.ReadUvarint())
}

// ListHolders returns the rows of f, which can be empty.
func (f Forwarding) ListHolders() []RowID { return readHolders(new(wire.NewReader(f))) }

func (f Forwarding) getMarks() ReferenceMarks {
	reader := wire.NewReader(f)
	readHolders(&reader)
	reader.ReadUint64()
	return commit.ReadMarks(&reader)
}

func readHolders(reader *wire.Reader) (holders []RowID) {
	for range reader.ReadCount() {
		holders = append(holders, RowID{string(reader.ReadBytes()), uint32(reader.ReadUvarint())})
	}
	return holders
}

// Wrap returns the stored value for an encoded record with the forwarding f. Either can be empty, and the result is nil if both are.
func (f Forwarding) Wrap(record []byte) []byte {
	if len(f)+len(record) == 0 {
		return nil
	} else if len(f) == 0 {
		return record
	}
	flags := byte(flagHasForwarding | flagShown | flagHasMarks)
	if len(record) > 0 {
		flags |= record[0]
	}
	return append(wire.AppendBytes([]byte{flags}, []byte(f)), record...)
}

// HasForwardingEncoding reports whether a stored value, which can be empty, has a Forwarding.
func HasForwardingEncoding(stored []byte) bool {
	return len(stored) > 0 && stored[0]&flagHasForwarding != 0
}

// SplitForwarding is the inverse of Forwarding.Wrap. If stored is malformed, so is record.
func SplitForwarding(stored []byte) (forwarding Forwarding, record []byte) {
	if !HasForwardingEncoding(stored) {
		return nil, stored
	}
	reader := wire.NewReader(stored[1:])
	if forwarding = reader.ReadBytes(); len(forwarding) == 0 {
		return nil, []byte{0}
	}
	return forwarding, reader.Remaining()
}

// HasVersionsEncoding reports whether a stored value, which can be empty, is more than a Forwarding.
func HasVersionsEncoding(stored []byte) bool {
	_, record := SplitForwarding(stored)
	return len(record) > 0
}

// SelectResidentRow returns the row of the record's highest generation if it is visible and has no key version or stray, or else nil.
func (r *Record) SelectResidentRow() *Row {
	if row := r.SelectRow(r.GetGeneration()); r.IsResident(row) {
		return row
	}
	return nil
}

// IsPlain is a fast test for the usual record: its only row is resident, has one insert, and has the default identity.
func (r *Record) IsPlain() bool {
	if len(r.Versions) == 0 || r.IsSuppressed || r.Verdicts != nil || len(r.Versions) > 1 && r.Versions[1].Column == commit.PresenceColumn {
		return false
	}
	insert := &r.Versions[0]
	return insert.Column == commit.PresenceColumn && insert.Generation == 0 && insert.Marks.IsEmpty() && !insert.IsDeletion() &&
		(!r.asRow().hasReservedColumns() || r.Versions[r.asRow().findRegister(commit.KeyColumn)].Column > commit.SeparationColumn)
}

// IsResident reports whether row, one of the record's, is the result of SelectResidentRow.
func (r *Record) IsResident(row *Row) bool {
	return row.GetGeneration() == r.GetGeneration() && row.IsVisible() && !row.HasKeyVersion() && len(row.Strays) == 0
}

// IterateRows yields the rows of the record in ascending order. It can omit a row that has only effective deletions, and no conflict.
func (r *Record) IterateRows() iter.Seq[*Row] {
	return func(yield func(*Row) bool) {
		if r.HasOneRow() {
			_ = len(r.Versions) > 0 && yield(r.SelectRow(r.GetGeneration()))
			return
		}
		selector := NewRowSelector(r)
		for _, generation := range selector.generations {
			if !yield(selector.SelectRow(generation)) {
				return
			}
		}
	}
}

// ListKeyHolders returns the live rows whose primary key is that of the stored record. The first is shown.
func (r *Record) ListKeyHolders() []RowID {
	if r.Forwarding == nil && r.SelectResidentRow() != nil {
		return []RowID{{string(r.BirthKey), r.GetGeneration()}}
	}
	return r.Forwarding.ListHolders()
}

// GetEntryMarks returns the marks of the row's entry in index: GetReferenceMarks, those of MarkOriginalTags and, if MayHaveCollision is true, one that
// changes with every version, so that each change checks the row's children again.
func (r *Row) GetEntryMarks(table *schema.Table, index *schema.Index, birthKey []byte) ReferenceMarks {
	marks := r.GetReferenceMarks(table, index, birthKey)
	if r.Verdicts != nil {
		marks = append(marks, commit.Mark{Subject: verdictSubject, Identity: hashNonzero(AppendVerdicts(nil, r.Verdicts)) + r.GetGeneration()})
	}
	if index == table.Primary && len(marks) > 0 {
		marks = append(marks, r.ListOriginalTags().toMarks(originalTagSubject)...)
	}
	if index.Unique && r.MayHaveCollision() {
		marks = append(marks, commit.Mark{Subject: tagSubject, Identity: uint32((&Row{Versions: r.Versions}).GetFingerprint())})
	}
	return marks
}

// MayHaveCollision is Row.MayHaveCollision for the row with these entry marks.
func (m ReferenceMarks) MayHaveCollision() bool {
	return slices.ContainsFunc(m, func(mark commit.Mark) bool { return mark.Subject == tagSubject })
}

// MayHaveCollision reports whether HasUncertainChildren is true under some definition of the table.
func (r *Row) MayHaveCollision() bool {
	if !r.MayHaveUncertainChildren() {
		return false
	} else if len(r.GetSeparatedTags()) > 0 || r.hasRepeatedGeneratedKey() {
		return true
	}
	for index := len(r.GetPresence()) + 1; index < len(r.Versions); index++ {
		if version, higher := &r.Versions[index], &r.Versions[index-1]; version.Column == higher.Column &&
			(version.IsComputed || higher.IsComputed || version.Generation != higher.Generation ||
				len(version.Value) >= minLargeValueBytes || !bytes.Equal(version.Value, higher.Value)) {
			return len(r.GetTags()) > 1
		}
	}
	return false
}
