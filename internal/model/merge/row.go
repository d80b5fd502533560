// Package merge holds the rules by which row operations combine. It is pure: no I/O, time or randomness.
//
// A Record holds the rows that were inserted under one key; a RowID names one of them for good (record.go). Start with row.go, presence.go
// and row_key.go for what a row shows, write.go for SQL, resolve.go and restore.go for resolutions, and planner.go for reverts and
// branch merges. The files legacy_*.go only read formats 1 to 3.
//
// A row is one multi-value register per column, plus one for presence and one for its primary key. An operation removes the
// versions that it names and adds its own, so concurrent operations commute, and a row's versions are
// a function of the set of commits applied. What the row shows, and its conflicts, derive from its
// versions and the table's definition.
package merge

import (
	"cmp"
	"slices"

	"github.com/cespare/xxhash/v2"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/value"
)

// Stamp identifies the commit that wrote or superseded a version.
type Stamp struct {
	Dot   causal.Dot
	Clock causal.Clock // a checksum in a deletion marker; see MaxMarkerChecksum
	Kind  commit.Kind
}

// GetStamp returns the stamp of a commit's versions.
func GetStamp(header *commit.Header) Stamp { return Stamp{header.Dot, header.Clock, header.Kind} }

// Version is one value in a register.
type Version struct {
	Stamp
	Column   commit.ColumnID
	Ordinal  uint32
	Priority commit.Priority
	Value    value.Value
	commit.Annotation
}

// GetOrigin returns the commit that first wrote the version's value.
func (v *Version) GetOrigin() causal.Dot { return cmp.Or(v.Origin, v.Dot) }

// GetID returns the version's ID within its register.
func (v *Version) GetID() commit.VersionID { return commit.VersionID{Dot: v.Dot, Ordinal: v.Ordinal} }

// GetReference returns the reference with which an operation supersedes the version.
func (v *Version) GetReference() commit.Reference {
	return commit.Reference{Column: v.Column, ID: v.GetID()}
}

// compareVersions orders versions by column, then highest first. Presence versions ignore the clock,
// which a deletion marker does not keep.
func compareVersions(left, right *Version) int {
	if left.Column != right.Column {
		return cmp.Compare(left.Column, right.Column)
	}
	return compareRanks(left, right)
}

func compareRanks(left, right *Version) int {
	if left.Generation != right.Generation {
		return cmp.Compare(right.Generation, left.Generation)
	}
	if left.Priority == right.Priority && left.IsPriorValue != right.IsPriorValue {
		if left.IsPriorValue {
			return 1
		}
		return -1
	}
	clockOrder := 0
	if left.Column != commit.PresenceColumn {
		clockOrder = cmp.Or(compareKeyGroupMarks(left, right), cmp.Compare(right.getRankClock(), left.getRankClock()))
	}
	return cmp.Or(cmp.Compare(right.Priority, left.Priority), clockOrder,
		right.Dot.Compare(left.Dot), cmp.Compare(left.Ordinal, right.Ordinal))
}

// Row is the replicated state of one row; see Record.SelectRow. The zero Row was never written. Values alias the
// buffers that its record was decoded or built from.
type Row struct {
	// Versions holds every register, ordered by column and then highest first.
	Versions []Version
	// History is local: it depends on arrival order and retention, and never affects what is shown.
	History History
	// BirthKey is the key of the record. It is not encoded: whoever reads a stored record sets it.
	BirthKey []byte
	// Strays is set by SelectRow; see separation.go.
	Strays []Version
	// IsSuppressed is derived; see suppressed_rows.go. In a record it is that of the highest generation, and earlierSuppressed lists the others.
	IsSuppressed      bool
	earlierSuppressed []uint32
	// Verdicts are those of the whole record.
	Verdicts []Verdict
	// Forwarding is derived from the rows that have the record's key. Append omits it.
	Forwarding Forwarding
}

// Reset empties the row and keeps its capacity.
func (r *Record) Reset() {
	r.Versions, r.Strays, r.IsSuppressed, r.earlierSuppressed, r.Forwarding = r.Versions[:0], nil, false, nil, nil
	r.Verdicts = nil
	r.History.Reset()
}

// GetRegister returns the versions of a column, highest first.
func (r *Row) GetRegister(column commit.ColumnID) []Version {
	start := r.findRegister(column)
	return r.Versions[start:r.findRegisterEnd(start, column)]
}

func (r *Row) findRegister(column commit.ColumnID) int {
	low, high := 0, len(r.Versions)
	for low < high {
		if middle := (low + high) / 2; r.Versions[middle].Column < column {
			low = middle + 1
		} else {
			high = middle
		}
	}
	return low
}

func (r *Row) findRegisterEnd(start int, column commit.ColumnID) int {
	for start < len(r.Versions) && r.Versions[start].Column == column {
		start++
	}
	return start
}

// Apply applies an operation of the commit with the given stamp. Each operation applies once, after
// the operations that its author had seen. The superseded versions move to the row's history.
func (r *Record) Apply(operation *commit.Operation, stamp Stamp) {
	vacantCount := 0
	if len(operation.Supersedes) > 0 || stamp.Kind != commit.KindWrite && CountRowWrites(operation) < len(operation.Writes) {
		vacantCount = r.supersede(operation.Supersedes, ListLastValues(operation, stamp), stamp)
	}
	ordinal := uint32(0)
	for index := range operation.Writes {
		write := &operation.Writes[index]
		if write.IsLastValue() {
			continue
		}
		if ordinal++; index == 0 || operation.Writes[index-1].Column != write.Column {
			ordinal = 0
		}
		if vacantCount > 0 {
			// The usual update replaces a register's only version, and moves no other.
			if register := r.GetRegister(write.Column); len(register) == 1 && register[0].Value == nil {
				register[0].setWrite(stamp, ordinal, write)
				vacantCount--
				continue
			}
		}
		r.Versions = extendVersions(r.Versions, 1)
		r.Versions[len(r.Versions)-1].setWrite(stamp, ordinal, write)
		r.asRow().rankLastVersion()
	}
	if vacantCount > 0 {
		r.removeVacantVersions()
	}
}

func (v *Version) setWrite(stamp Stamp, ordinal uint32, write *commit.Write) {
	v.Stamp, v.Column, v.Ordinal, v.Priority, v.Value = stamp, write.Column, ordinal, write.Priority, write.Value
	v.Annotation = write.Annotation
}

// extendVersions returns versions with count more elements, which the caller must overwrite.
func extendVersions(versions []Version, count int) []Version {
	return slices.Grow(versions, count)[:len(versions)+count]
}

// AddVersion inserts a version at its rank.
func (r *Row) AddVersion(version Version) {
	r.Versions = append(r.Versions, version)
	r.rankLastVersion()
}

func (r *Row) rankLastVersion() {
	last := len(r.Versions) - 1
	index := last
	for index > 0 && compareVersions(&r.Versions[last], &r.Versions[index-1]) < 0 {
		index--
	}
	if index < last {
		moved := r.Versions[last]
		copy(r.Versions[index+1:], r.Versions[index:last])
		r.Versions[index] = moved
	}
}

func (r *Record) removeVacantVersions() {
	keptCount := 0
	for index := range r.Versions {
		if r.Versions[index].Value != nil {
			r.Versions[keptCount] = r.Versions[index]
			keptCount++
		}
	}
	r.Versions = r.Versions[:keptCount]
}

// supersede records the referenced versions and lastValues in the history, and leaves the former vacant: with a nil Value.
func (r *Record) supersede(references []commit.Reference, lastValues []Version, stamp Stamp) (vacantCount int) {
	record := r.History.beginRecord(stamp, len(references)+len(lastValues))
	next := 0
	for _, reference := range references {
		// References usually follow the row's order, which makes a resolution of many versions linear.
		index := next
		if index >= len(r.Versions) || r.Versions[index].GetReference() != reference {
			index = r.findVersion(reference)
		}
		if index < 0 {
			// A concurrent operation removed the version, and its record holds the value.
			record.add(&Version{Stamp: Stamp{Dot: reference.ID.Dot}, Column: reference.Column, Ordinal: reference.ID.Ordinal})
			continue
		}
		record.add(&r.Versions[index])
		r.Versions[index].Value = nil
		next, vacantCount = index+1, vacantCount+1
	}
	for index := range lastValues {
		record.add(&lastValues[index])
	}
	return vacantCount
}

func (r *Row) findVersion(reference commit.Reference) int {
	for index := r.findRegister(reference.Column); index < len(r.Versions) && r.Versions[index].Column == reference.Column; index++ {
		if r.Versions[index].GetID() == reference.ID {
			return index
		}
	}
	return -1
}

// GetFingerprint returns a hash of the IDs of the row's versions, and of the derived fields. Any operation changes it, and
// garbage collection does not.
func (r *Row) GetFingerprint() uint64 {
	const prime = 0x9e3779b97f4a7c15
	fingerprint := uint64(len(r.earlierSuppressed))
	if r.IsSuppressed {
		fingerprint += prime
	}
	if r.Verdicts != nil {
		fingerprint += xxhash.Sum64(AppendVerdicts(nil, r.Verdicts))
	}
	if r.Forwarding != nil {
		fingerprint += xxhash.Sum64(r.Forwarding)
	}
	for index := range r.Versions {
		version := &r.Versions[index]
		for _, word := range [...]uint64{uint64(version.Dot.Epoch), version.Dot.Sequence, uint64(version.Column)} {
			fingerprint = (fingerprint ^ word) * prime
			fingerprint ^= fingerprint >> 32
		}
	}
	return fingerprint
}
