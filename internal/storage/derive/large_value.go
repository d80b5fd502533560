package derive

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/storage/kv"
)

// largeValueSuffixBytes is the length of what follows the row key in a key of kv.KindLargeValue.
const largeValueSuffixBytes = 24

func getLargeValueKey(rowKey []byte, version *merge.Version) []byte {
	key := binary.BigEndian.AppendUint32(slices.Clip(rowKey), uint32(version.Column))
	key = binary.BigEndian.AppendUint32(key, version.Ordinal)
	return append(key, kv.EncodeNumbers(uint64(version.Dot.Epoch), version.Dot.Sequence)...)
}

// GetLargeValueRowKey returns the key of the row that a key of kv.KindLargeValue belongs to.
func GetLargeValueRowKey(key []byte) []byte { return key[:max(0, len(key)-largeValueSuffixBytes)] }

// loadLargeValue sets the value of a version of the row at key.
func loadLargeValue(source kv.State, table commit.TableID, key []byte, version *merge.Version) error {
	stored, err := source.Get(kv.GetLargeValueSpace(table), getLargeValueKey(key, version))
	if err != nil {
		return err
	}
	var holder merge.Record
	if holder.Decode(stored) != nil || len(holder.Versions) != 1 {
		return kv.MarkCorrupt(fmt.Errorf("the large value of column %d from commit %s is missing or malformed", version.Column, version.Dot))
	}
	version.Value = holder.Versions[0].Value
	return nil
}

// DecodeRow sets row to the stored row at key, with the large values that isNeeded selects. The others are NULL.
func DecodeRow(row *merge.Record, source *State, table commit.TableID, key, stored []byte, isNeeded func(*merge.Version) bool) error {
	var readErr error
	row.BirthKey = key
	err := row.DecodeSeparated(stored, func(version *merge.Version) error {
		if isNeeded(version) {
			readErr = loadLargeValue(source.State, table, key, version)
		}
		return readErr
	})
	if errors.Is(err, readErr) {
		return err
	}
	return kv.MarkCorrupt(err)
}

// SelectAllValues is an argument of DecodeRow.
func SelectAllValues(*merge.Version) bool { return true }

// SelectNoValues is an argument of DecodeRow.
func SelectNoValues(*merge.Version) bool { return false }

// InlineLargeValues returns the stored row at key as merge.Row.Decode reads it; see DecodeRow.
func InlineLargeValues(source *State, table commit.TableID, key, stored []byte, isNeeded func(*merge.Version) bool) ([]byte, error) {
	if !merge.HasLargeValuesEncoding(stored) {
		return stored, nil
	}
	var row merge.Record
	if err := DecodeRow(&row, source, table, key, stored, isNeeded); err != nil {
		return nil, err
	}
	return row.Append(nil), nil
}

// decodeRow sets f.row, and lists the keys of its large values. Those that the edit cannot use are merge.UnreadValue.
func (f *RowUpdater) decodeRow(key, stored []byte) error {
	if f.largeKeys, f.row.BirthKey = f.largeKeys[:0], key; !merge.HasLargeValuesEncoding(stored) {
		return kv.MarkCorrupt(f.row.Decode(stored))
	}
	changed := listChangedColumns(key, f.unfolded)
	mayUseAll := changed == nil || changed[commit.PresenceColumn]
	return DecodeRow(&f.row, &f.base, f.Table.ID, key, stored, func(version *merge.Version) bool {
		f.largeKeys, version.Value = append(f.largeKeys, getLargeValueKey(key, version)), merge.UnreadValue
		return mayUseAll || changed[version.Column] || len(f.row.GetRegister(version.Column)) > 1 || hasDerivedData(f.Table, version.Column)
	})
}

// listChangedColumns returns the registers that the leading operations on key change, or nil if that is unknown.
func listChangedColumns(key []byte, operations []stampedOperation) (changed map[commit.ColumnID]bool) {
	var operation commit.Operation
	for ; len(operations) > 0 && bytes.Equal(getOperationKey(operations[0].encoded), key); operations = operations[1:] {
		if _, err := SortedOperations(operations).DecodeFirst(&operation); err != nil {
			return nil
		} else if changed == nil {
			changed = map[commit.ColumnID]bool{}
		}
		for _, reference := range operation.Supersedes {
			changed[reference.Column] = true
		}
		for _, write := range operation.Writes {
			changed[write.Column] = true
		}
	}
	return changed
}

// hasDerivedData reports whether an index entry or a conflict can depend on the content of a column's only version.
func hasDerivedData(table *schema.Table, id commit.ColumnID) bool {
	position := table.GetPosition(id)
	return position < 0 || table.Columns[position].MayHoldOtherTypes || table.Columns[position].Group != "" ||
		slices.ContainsFunc(table.Indexes, func(index *schema.Index) bool { return slices.Contains(index.Positions, position) }) ||
		slices.ContainsFunc(table.Checks, func(check *schema.Check) bool { return slices.Contains(check.Expression.Columns, id) }) ||
		slices.ContainsFunc(table.Columns, func(column *schema.Column) bool { return slices.Contains(column.Generated.Columns, id) })
}

// encodeRow sets f.encoded, and writes the large values that f.row has gained and lost since decodeRow.
func (f *RowUpdater) encodeRow(key []byte) {
	var large []merge.Version
	if f.encoded, large = f.row.AppendSeparated(f.encoded[:0], nil); len(large)+len(f.largeKeys) == 0 {
		return
	}
	type write struct{ key, stored []byte }
	var writes []write
	for index := range large {
		largeKey := getLargeValueKey(key, &large[index])
		if kept := slices.IndexFunc(f.largeKeys, func(other []byte) bool { return bytes.Equal(other, largeKey) }); kept >= 0 {
			f.largeKeys = slices.Delete(f.largeKeys, kept, kept+1)
		} else {
			writes = append(writes, write{largeKey, (&merge.Record{Versions: large[index : index+1]}).Append(nil)})
		}
	}
	for _, removed := range f.largeKeys {
		writes = append(writes, write{key: removed})
	}
	slices.SortFunc(writes, func(left, right write) int { return bytes.Compare(left.key, right.key) })
	for _, sorted := range writes {
		f.runs[largeValueRun].Add(sorted.key, sorted.stored)
	}
}
