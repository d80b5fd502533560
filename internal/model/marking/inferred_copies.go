package marking

import (
	"bytes"
	"slices"

	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
)

// inferSource returns the table from which an application or an expression has copied the row that operation inserts with generation, or
// zero. The original has the same key and most of the same values, and is older than the copy's table. isExact is true if each column that both have is equal.
func (m *CopyMarker) inferSource(operation *commit.Operation, generation uint32) (_ commit.TableID, isExact bool, _ error) {
	catalog := m.State.GetCatalog()
	table := catalog.Tables[operation.Table]
	for _, source := range catalog.ListResembledTables(table) {
		id, record, err := m.State.GetShownRow(source.ID, operation.Key)
		if err != nil {
			return 0, false, err
		} else if record == nil {
			continue
		}
		original := record.SelectRow(id.Generation)
		if _, creationClock := catalog.GetCreation(table.ID, 0); original.Versions[0].Clock > creationClock {
			continue
		}
		values, err := new(merge.Projection).GetValues(source, record.BirthKey, original)
		hasEqualValue, isExact := false, true
		if values != nil && source.HasColumnMajority(func(column *schema.Column) bool {
			other, shown := table.GetColumn(column.Name), values[source.GetPosition(column.ID)]
			if !column.IsStored || other == nil {
				return !column.IsStored
			}
			converted, fits := other.Type.Coerce(shown)
			isEqual := fits && slices.ContainsFunc(operation.Writes, func(write commit.Write) bool {
				return write.Column == other.ID && write.Generation == generation && bytes.Equal(write.Value, converted)
			})
			hasEqualValue, isExact = hasEqualValue || isEqual && !shown.IsNull(), isExact && isEqual
			return isEqual
		}) && hasEqualValue {
			return source.ID, isExact, nil
		} else if err != nil {
			return 0, false, err
		}
	}
	return 0, false, nil
}
