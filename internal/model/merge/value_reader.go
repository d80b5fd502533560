package merge

import (
	"bytes"
	"slices"

	"meshdb/internal/base/wire"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
)

// minSelectorGeneration is the generation from which a ValueReader expects to read further rows of a record.
const minSelectorGeneration = 2

// ValueReader gives the same values as Record.Decode and Projection.GetValues, for selected columns only. It builds no
// versions, because a register's highest is encoded first, and it stops after the last selected column. Only a row
// in which another version can be the shown one is decoded.
type ValueReader struct {
	table      *schema.Table
	positions  []int
	isSelected []bool // by position
	lastColumn commit.ColumnID
	// needsKey, needsGenerated and needsTerms are true if a column of that kind is selected.
	needsKey, needsGenerated, needsTerms bool
	projection                           Projection
	row                                  Record
	// selector, unless it is nil, is that of row, which was decoded from selectorEncoding.
	selector         *RowSelector
	selectorEncoding []byte
}

// NewValueReader returns a reader of the columns at positions, or of all columns if positions is nil.
func NewValueReader(table *schema.Table, positions []int) *ValueReader {
	r := &ValueReader{table: table, positions: positions, isSelected: make([]bool, len(table.Columns))}
	r.projection.values = make([]value.Value, len(table.Columns))
	isGenerated := func(position int) bool { return table.Columns[position].Generated.IsSet() }
	if positions == nil || slices.ContainsFunc(positions, isGenerated) {
		r.positions = make([]int, len(table.Columns))
		for position := range r.positions {
			r.positions[position] = position
		}
	}
	for _, position := range r.positions {
		r.isSelected[position] = true
		r.needsGenerated = r.needsGenerated || isGenerated(position)
		if column := table.Columns[position]; column.IsStored {
			if r.lastColumn = max(r.lastColumn, column.ID); column.MayHaveTerms {
				r.lastColumn, r.needsTerms = max(r.lastColumn, column.ID.GetTermRegister()), true
			}
		} else {
			r.needsKey = true
		}
	}
	return r
}

// Read returns the values of the resident row of an encoded record without a Forwarding, or nil. The values of columns that
// are not selected are undefined. The result aliases encoded, and is valid until the next call.
func (r *ValueReader) Read(key, encoded []byte) ([]value.Value, error) {
	if !IsShownEncoding(encoded) {
		return nil, nil
	}
	values := r.projection.values
	if len(r.positions) == 0 {
		return values, nil
	}
	for _, position := range r.positions {
		values[position] = r.table.Columns[position].Fill
	}
	presence, generation, needsRow, err := r.readRegisters(encoded)
	if needsRow {
		return r.ReadRow(key, generation, encoded)
	}
	if err == nil && r.needsKey {
		err = r.projection.decodeKey(r.table, key, getSpelling(presence))
	}
	if err != nil {
		return nil, err
	}
	if r.needsGenerated {
		r.table.ComputeGenerated(values)
	}
	return values, nil
}

// ReadRow is Read for any row of the record at birthKey.
func (r *ValueReader) ReadRow(birthKey []byte, generation uint32, encoded []byte) ([]value.Value, error) {
	if r.selector != nil && bytes.Equal(encoded, r.selectorEncoding) {
		return r.projection.GetValues(r.table, birthKey, r.selector.SelectRow(generation))
	}
	if r.selector = nil; generation >= minSelectorGeneration {
		r.selectorEncoding = append(r.selectorEncoding[:0], encoded...)
		encoded = r.selectorEncoding
	}
	if err := r.row.Decode(encoded); err != nil {
		return nil, err
	} else if generation >= minSelectorGeneration {
		r.selector = NewRowSelector(&r.row)
	}
	return r.projection.GetValues(r.table, birthKey, r.row.SelectRow(generation))
}

// readRegisters sets the selected stored columns, and returns the value of the highest presence version.
func (r *ValueReader) readRegisters(encoded []byte) (presence value.Value, generation uint32, needsRow bool, _ error) {
	reader, values := wire.NewReader(encoded[1:]), r.projection.values
	if encoded[0]&flagSuppressed != 0 {
		readStoredVerdicts(&reader, encoded[0])
		readSuppressed(&reader, encoded[0])
	}
	previous, hasSeveralPresences := commit.PresenceColumn, false
	var annotation commit.Annotation
	for count, runLength := reader.ReadCount(), 0; count > 0; count-- {
		id, hasRun := previous+1, false
		if runLength > 0 {
			runLength--
		} else {
			id = commit.ColumnID(reader.ReadUvarint())
			annotation, hasRun = skipToValue(&reader)
		}
		if id > r.lastColumn {
			break
		}
		stored := value.Read(&reader)
		if stored == nil {
			break
		} else if hasRun {
			runLength = int(reader.ReadUint8())
		}
		if presence == nil && id == commit.PresenceColumn {
			presence, generation = stored, annotation.Generation
		} else if id == commit.PresenceColumn {
			hasSeveralPresences = true
		} else if position := r.table.GetPosition(id); position >= 0 && r.isSelected[position] {
			switch column := r.table.Columns[position]; {
			case annotation.Generation < generation:
			case column.IsAddedToGroup || len(column.LocalRetypes) > 0 || column.MayHaveTerms && !annotation.Marks.IsEmpty() || column.IsAdded && hasSeveralPresences:
				return nil, generation, true, nil
			case id != previous:
				values[position] = coerce(column, stored)
			case column.Policy == schema.PolicyMax || column.Group != "":
				return nil, generation, true, nil
			}
		} else if r.needsTerms && id.IsTermRegister() {
			return nil, generation, true, nil
		}
		previous = id
	}
	return presence, generation, false, reader.Err()
}

// skipToValue reads a version from its attributes up to its value.
func skipToValue(reader *wire.Reader) (annotation commit.Annotation, hasRun bool) {
	attributes := reader.ReadUint8()
	if getStampIndex(attributes) == inlineStampIndex { // as readStamp
		reader.ReadUint64()
		reader.SkipUvarint()
		reader.SkipUvarint()
	}
	if attributes&attributeHasOrdinal != 0 {
		reader.SkipUvarint()
	}
	if attributes&attributePriorityMask == commit.PriorityEscape {
		_, annotation = commit.ReadAnnotation(reader)
	}
	return annotation, attributes&attributeHasRun != 0
}
