package snapshot

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"meshdb/internal/base/wire"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
)

// A shape is a row without its key, stamps and values. Most rows of a table repeat one:
//
//	shape    = versions, (stamp slot, versions)...   the row's versions, then its history records
//	versions = count, (column, stamp slot, ordinal<<3 | has value<<2 | priority)...
//
// A stamp slot indexes the row's own list of stamps.
type shape struct {
	// versions is the row's versions, followed by those of each history record.
	versions       []shapeVersion
	liveCount      int
	records        []shapeRecord
	stampCount     int
	valuedVersions []int // indexes into versions, in the order of the values: stably sorted by column
}

type shapeVersion struct {
	column   commit.ColumnID
	slot     int
	ordinal  uint32
	priority commit.Priority
}

type shapeRecord struct{ slot, start, end int }

const (
	attributeHasValue     = 1 << 2
	attributeOrdinalShift = 3
	// maxSlotSearchCount keeps encoding linear in a row of thousands of stamps. Older stamps are repeated.
	maxSlotSearchCount = 16
)

// shapeEncoder splits rows into shape, stamps and values. It reuses its buffers.
type shapeEncoder struct {
	encoded []byte
	stamps  []merge.Stamp
	values  []commit.Write
	// versionCount counts the row's versions, its history records and their versions.
	versionCount int
}

func (e *shapeEncoder) split(delta *merge.RowDelta) {
	e.encoded, e.stamps, e.values, e.versionCount = e.encoded[:0], e.stamps[:0], e.values[:0], len(delta.History)
	e.addVersions(delta.Versions)
	for _, record := range delta.History {
		e.addStamp(record.By)
		e.addVersions(record.Versions)
	}
	if len(delta.History) > 0 {
		slices.SortStableFunc(e.values, func(left, right commit.Write) int { return cmp.Compare(left.Column, right.Column) })
	}
}

func (e *shapeEncoder) addVersions(versions []merge.Version) {
	e.encoded, e.versionCount = binary.AppendUvarint(e.encoded, uint64(len(versions))), e.versionCount+len(versions)
	for index := range versions {
		version := &versions[index]
		e.encoded = binary.AppendUvarint(e.encoded, uint64(version.Column))
		e.addStamp(version.Stamp)
		attributes := uint64(version.Ordinal)<<attributeOrdinalShift | uint64(version.Priority)
		if version.Value != nil {
			attributes |= attributeHasValue
			e.values = append(e.values, commit.Write{Column: version.Column, Value: version.Value, Annotation: version.Annotation})
		}
		e.encoded = binary.AppendUvarint(e.encoded, attributes)
	}
}

func (e *shapeEncoder) addStamp(stamp merge.Stamp) {
	first := max(0, len(e.stamps)-maxSlotSearchCount)
	slot := first + slices.Index(e.stamps[first:], stamp)
	if slot < first {
		slot, e.stamps = len(e.stamps), append(e.stamps, stamp)
	}
	e.encoded = binary.AppendUvarint(e.encoded, uint64(slot))
}

func decodeShape(encoded []byte) (*shape, error) {
	s, reader := new(shape), wire.NewReader(encoded)
	s.readVersions(&reader)
	s.liveCount = len(s.versions)
	if !slices.IsSortedFunc(s.versions, func(left, right shapeVersion) int { return cmp.Compare(left.column, right.column) }) {
		reader.Fail()
	}
	for len(reader.Remaining()) > 0 {
		record := shapeRecord{slot: s.readSlot(&reader), start: len(s.versions)}
		s.readVersions(&reader)
		record.end = len(s.versions)
		s.records = append(s.records, record)
	}
	slices.SortStableFunc(s.valuedVersions, func(left, right int) int { return cmp.Compare(s.versions[left].column, s.versions[right].column) })
	return s, reader.Err()
}

func (s *shape) readVersions(reader *wire.Reader) {
	for count := reader.ReadCount(); count > 0 && reader.Err() == nil; count-- {
		column, slot, attributes := reader.ReadUvarint(), s.readSlot(reader), reader.ReadUvarint()
		priority, ordinal := commit.Priority(attributes&(attributeHasValue-1)), attributes>>attributeOrdinalShift
		if column > math.MaxUint32 || ordinal > math.MaxUint32 || priority > commit.Direct {
			reader.Fail()
		}
		if attributes&attributeHasValue != 0 {
			s.valuedVersions = append(s.valuedVersions, len(s.versions))
		}
		s.versions = append(s.versions, shapeVersion{commit.ColumnID(column), slot, uint32(ordinal), priority})
	}
}

func (s *shape) readSlot(reader *wire.Reader) int {
	slot := reader.ReadNumber(s.stampCount)
	s.stampCount = max(s.stampCount, slot+1)
	return slot
}

// assemble sets delta to the row with the given stamps and values, and returns buffer, which it aliases.
func (s *shape) assemble(delta *merge.RowDelta, buffer []merge.Version, stamps []merge.Stamp, values []commit.Write) []merge.Version {
	buffer = slices.Grow(buffer[:0], len(s.versions))[:len(s.versions)]
	for index, version := range s.versions {
		buffer[index] = merge.Version{Stamp: stamps[version.slot], Column: version.column, Ordinal: version.ordinal, Priority: version.priority}
	}
	for index, versionIndex := range s.valuedVersions {
		buffer[versionIndex].Value, buffer[versionIndex].Annotation = values[index].Value, values[index].Annotation
	}
	delta.Versions, delta.History = buffer[:s.liveCount:s.liveCount], delta.History[:0]
	for _, record := range s.records {
		delta.History = append(delta.History, merge.Supersession{By: stamps[record.slot], Versions: buffer[record.start:record.end:record.end]})
	}
	return buffer
}
