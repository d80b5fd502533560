package commit

import (
	"cmp"
	"encoding/binary"
	"slices"

	"meshdb/internal/base/wire"
	"meshdb/internal/model/commit/entropy"
	"meshdb/internal/model/value"
)

// UUID is the payload of a value.TagUUID.
type UUID = [16]byte

// CompareUUIDs orders UUIDs by their bytes.
func CompareUUIDs(left, right UUID) int {
	if order := cmp.Compare(binary.BigEndian.Uint64(left[:]), binary.BigEndian.Uint64(right[:])); order != 0 {
		return order
	}
	return cmp.Compare(binary.BigEndian.Uint64(left[8:]), binary.BigEndian.Uint64(right[8:]))
}

// SortUUIDs sorts uuids in place, and returns them without duplicates.
func SortUUIDs(uuids []UUID) []UUID {
	slices.SortFunc(uuids, CompareUUIDs)
	return slices.Compact(uuids)
}

// MaxNameBits is the length of the longest Name.
const MaxNameBits = 64

// Name is the first Length bits of a UUID that starts the key of a row. The other bits of Prefix are zero.
type Name struct {
	Prefix uint64
	Length int
}

// GetName returns the first length bits of uuid.
func GetName(uuid UUID, length int) Name {
	return Name{binary.BigEndian.Uint64(uuid[:]) &^ (1<<(MaxNameBits-length) - 1), length}
}

// NameList holds the names that one chunk gives to rows of Table, in order of use.
type NameList struct {
	Table TableID
	Names []Name
	uuids []UUID // parallel to Names, once they are resolved
}

// Field is a component of the key, or a column, in the operations on one table.
type Field struct {
	Table TableID
	// Component is the 1-based index of a key component, or 0 for Column.
	Component int
	Column    ColumnID
	// IsNewRow is set for the key of an operation that supersedes nothing.
	IsNewRow bool
}

// Namer says which UUIDs a receiver can find by a Name.
type Namer interface {
	// FindTable returns the table that had a row whose key starts with the field's value, when that was written.
	FindTable(field Field) (table TableID, found bool)
	// MeasureNames returns the length of the Name of each of uuids, which are sorted, or 0 to send it in full.
	MeasureNames(table TableID, uuids []UUID) ([]int, error)
}

// chunkNamer holds the names that one chunk can use, and collects those that it does.
type chunkNamer struct {
	names map[UUID]plannedName
	lists []NameList
}

type plannedName struct{ listIndex, length int32 }

// ListNewRows returns the sorted first key components of the rows that commits may create. Within a commit, a reference to
// one can precede its insert.
func ListNewRows(commits []Commit) map[TableID][]UUID {
	rows := map[TableID][]UUID{}
	for operation := range iterateOperations(listBodies(commits)) {
		if len(operation.Supersedes) > 0 {
			continue
		}
		if uuid, _, found := ReadKeyUUID(operation.Key); found {
			rows[operation.Table] = append(rows[operation.Table], uuid)
		}
	}
	for table, uuids := range rows {
		rows[table] = SortUUIDs(uuids)
	}
	return rows
}

// planNames names the UUIDs whose first occurrence in chunk refers to a row that is not in newRows.
func planNames(chunk *bodyChunk, namer Namer, newRows map[TableID][]UUID) (*chunkNamer, error) {
	result := &chunkNamer{names: make(map[UUID]plannedName, expectedUUIDCount*chunk.operationCount)}
	referenced := map[TableID][]UUID{}
	addValue := func(field Field, v value.Value) {
		if v[0] != value.TagUUID {
			return
		}
		uuid := UUID(v[1:])
		if _, isKnown := result.names[uuid]; isKnown {
			return
		}
		result.names[uuid] = plannedName{}
		table, found := namer.FindTable(field)
		if _, isNew := slices.BinarySearchFunc(newRows[table], uuid, CompareUUIDs); found && !isNew {
			if referenced[table] == nil {
				result.lists = append(result.lists, NameList{Table: table})
			}
			referenced[table] = append(referenced[table], uuid)
		}
	}
	var splitter keySplitter
	for operation := range iterateOperations(chunk.parts) {
		splitter.splitKey(operation.Key)
		for index, component := range splitter.values {
			addValue(Field{Table: operation.Table, Component: index + 1, IsNewRow: len(operation.Supersedes) == 0}, component)
		}
		for _, write := range operation.Writes {
			addValue(Field{Table: operation.Table, Column: write.Column}, write.Value)
		}
	}
	for listIndex, list := range result.lists {
		uuids := referenced[list.Table]
		slices.SortFunc(uuids, CompareUUIDs)
		lengths, err := namer.MeasureNames(list.Table, uuids)
		if err != nil {
			return nil, err
		}
		for index, uuid := range uuids {
			result.names[uuid] = plannedName{int32(listIndex), int32(lengths[index])}
		}
	}
	return result, nil
}

// writeName writes a UUID that is new to the chunk as formNamedUUID, or returns false.
func (e *columnEncoder) writeName(column *columnModel, uuid UUID) bool {
	if e.namer == nil {
		return false
	}
	planned := e.namer.names[uuid]
	if planned.length == 0 || column.names != nil && column.names != &e.namer.lists[planned.listIndex] {
		return false
	}
	if e.writer.WriteCount(&column.forms, int(formNamedUUID)); column.names == nil {
		column.names = &e.namer.lists[planned.listIndex]
		e.writer.WriteCount(&e.nameListIndexes, int(planned.listIndex))
	}
	column.names.Names, column.names.uuids = append(column.names.Names, GetName(uuid, int(planned.length))), append(column.names.uuids, uuid)
	return true
}

func (d *columnDecoder) readNamedUUID(column *columnModel) (uuid UUID) {
	if column.names == nil && len(d.names) > 0 {
		column.names = &d.names[d.reader.ReadCount(&d.nameListIndexes, len(d.names)-1)]
	}
	if column.names == nil || len(column.names.uuids) == 0 {
		d.reader.Fail()
		return uuid
	}
	uuid, column.names.uuids = column.names.uuids[0], column.names.uuids[1:]
	return uuid
}

// nameModel holds the series of a chunk's name lists. A list is its table, its count and its least length. A name is
// then its first bits up to that length, in a series of the list's own, the count of its other bits, and those.
type nameModel struct {
	tables, counts, minLengths, extraLengths entropy.Series
	extraBits                                [MaxNameBits + 1]entropy.Series // by their count
}

func appendNameLists(buffer []byte, lists []NameList) []byte {
	var model nameModel
	writer := entropy.NewWriter()
	writer.WriteCount(&model.counts, len(lists))
	for _, list := range lists {
		minLength := MaxNameBits
		for _, name := range list.Names {
			minLength = min(minLength, name.Length)
		}
		writer.WriteInteger(&model.tables, int64(list.Table))
		writer.WriteCount(&model.counts, len(list.Names))
		writer.WriteCount(&model.minLengths, minLength)
		var prefixes entropy.Series
		for _, name := range list.Names {
			extraLength := name.Length - minLength
			writer.WriteInteger(&prefixes, int64(name.Prefix>>(MaxNameBits-minLength)))
			writer.WriteCount(&model.extraLengths, extraLength)
			writer.WriteInteger(&model.extraBits[extraLength], int64(name.Prefix<<minLength>>(MaxNameBits-extraLength)))
		}
	}
	return writer.Finish(buffer)
}

// readNameLists is the inverse of appendNameLists. It accepts countLimit lists and as many names.
func readNameLists(input *wire.Reader, countLimit int) ([]NameList, error) {
	var model nameModel
	reader := entropy.NewReader(input, 1+6*countLimit, 0)
	lists := make([]NameList, reader.ReadCount(&model.counts, min(countLimit, maxColumnCount)))
	for listIndex := range lists {
		table := TableID(reader.ReadInteger(&model.tables))
		names := make([]Name, reader.ReadCount(&model.counts, countLimit))
		minLength := reader.ReadCount(&model.minLengths, MaxNameBits)
		var prefixes entropy.Series
		for index := range names {
			prefix := uint64(reader.ReadInteger(&prefixes))
			extraLength := reader.ReadCount(&model.extraLengths, MaxNameBits-minLength)
			prefix = prefix<<extraLength | uint64(reader.ReadInteger(&model.extraBits[extraLength]))
			names[index] = Name{prefix << (MaxNameBits - minLength - extraLength), minLength + extraLength}
		}
		lists[listIndex], countLimit = NameList{Table: table, Names: names}, countLimit-len(names)
	}
	return lists, cmp.Or(reader.Finish(), input.Err())
}

// ReadKeyUUID returns the first component of key and its length, if a segment codes that component as a UUID.
func ReadKeyUUID(key []byte) (uuid UUID, length int, found bool) {
	if length = value.GetKeyLength(key); length < len(uuid) {
		return uuid, length, false
	}
	var storage [1 + len(uuid)]byte
	decoded, found := value.DecodeKey(storage[:0], key[:length])
	for code := 1; !found && code <= len(uuidCollationNames); code++ {
		if decoded, found = getUUIDCollations()[code-1].decodeUUID(storage[:0], key[:length]); found {
			found = slices.Equal(keyLayout{collationCode: code}.appendComponent(nil, decoded), key[:length])
		}
	}
	if !found || decoded[0] != value.TagUUID {
		return uuid, length, false
	}
	return UUID(decoded[1:]), length, true
}
