package commit

import (
	"bytes"
	"math"
	"slices"

	"meshdb/internal/model/commit/entropy"
	"meshdb/internal/model/value"
)

// The column form of a chunk is an entropy stream and a list of texts. The types in this file are the
// state that its encoder and decoder evolve identically, so that neither predictions nor dictionaries
// need to be sent. In every dictionary, code 0 introduces a new entry.

// chunkModel is the state of one chunk.
type chunkModel struct {
	tables          map[TableID]*tableModel
	columnCount     int
	shapeEntryCount int

	shapeCodes entropy.Series
	shapeModel

	referenceCodes, ordinals entropy.Series
	dots                     entropy.PairSeries

	generations, markCounts, marks entropy.Series
	origins                        entropy.PairSeries

	largeIntegers entropy.PairSeries
	localIntegerModel
	repeatedIntegerModel

	// uuidPrefixes is indexed by role, because only keys tend to be sorted or ordered by time.
	uuidPrefixes                             [roleCount]entropy.Series
	uuidMiddles, uuidSuffixes, uuidDistances entropy.Series
	nameListIndexes                          entropy.Series
}

// role says where in an operation a value is.
type role int

const (
	roleWrite       role = iota
	roleNewKey           // the key of an operation without references
	roleExistingKey      // the key of any other operation
	roleCount
)

// expectedUUIDCount sizes the UUID dictionary for each operation's key and one foreign key.
const expectedUUIDCount = 2

// A shape is an operation without its key, version IDs and values. Most operations repeat one.
type shape struct {
	table *tableModel
	// keyColumns has one element per key component, or one for a key that is not split.
	keyColumns []*columnModel
	keyLayout  keyLayout
	keyRole    role
	// writeColumns is nil for a write whose value is part of the shape; see getPresenceCode.
	writeColumns []*columnModel
	// annotatedWrites lists the writes that have an annotation. Its generation and origin are not part of the shape.
	annotatedWrites []annotatedWrite
}

type annotatedWrite struct {
	index int
	code  writeCode
}

// plainPresences are the usual values of the presence column: live, deleted, and live with a tag. They say whether an
// operation is an insert or a delete, which its shape implies, so they are part of the shape.
var plainPresences = [...]value.Value{value.FromInteger(0), value.Null, value.FromInteger(1)}

// getPresenceCode returns the 1-based index in plainPresences of the presence that write sets, or 0.
func getPresenceCode(write *Write) int {
	if write.Column != PresenceColumn {
		return 0
	}
	return 1 + slices.IndexFunc(plainPresences[:], func(presence value.Value) bool { return bytes.Equal(presence, write.Value) })
}

// tableModel is the state of one table.
type tableModel struct {
	// columns has an entry per ColumnID, and negative entries for the key: see getKeyColumns.
	columns map[int64]*columnModel
	// Most referenced versions of a table were written by one import or bulk update. predictedID is the
	// last ID that was not predicted twice in a row, and missedID is the other most recent ID.
	predictedID, missedID VersionID
	markCodes             [3]entropy.Series // see getMarkCodes
}

// The codes of a referenced version's ID.
const (
	referenceIsPredicted = iota
	referenceIsMissed
	referenceIsExplicit
)

// observeReference updates the prediction with the ID of a reference.
func (t *tableModel) observeReference(id VersionID) {
	switch id {
	case t.predictedID:
	case t.missedID:
		t.predictedID, t.missedID = id, t.predictedID
	default:
		t.missedID = id
	}
}

// A value's form is its tag, or one of these.
const (
	// formLargeInteger is a TagInteger of at least minLargeInteger, coded as an entropy.Pair. IDs that
	// many nodes generate without coordination fall into a few dense ranges.
	formLargeInteger = value.TagGeometry + 1 + iota
	// formKnownUUID is a TagUUID that occurred earlier in the chunk, in any key or column.
	formKnownUUID
	// formSpelledUUID is a TagBytes that ends with the last UUID value, as a presence does if it spells
	// out the key. Only the bytes before that value are coded.
	formSpelledUUID
	// formNamedUUID is a TagUUID that is the next in the column's NameList. Only an abbreviated segment has it.
	formNamedUUID
	// formLocalInteger is a TagInteger that is coded by its writer; see localIntegerModel.
	formLocalInteger
	// formRepeatedInteger is a TagInteger that is among those of repeatedIntegerModel. Only an abbreviated segment has it.
	formRepeatedInteger
	// formReference is a TagReference, whose number formLargeInteger has.
	formReference
	formCount

	minLargeInteger        = 1 << 32
	largeIntegerSuffixBits = 20
)

// fieldCount is the number of integer series of a column, which each form uses in its own way.
const fieldCount = 8

// columnModel is the state of one column, or of one component of a table's key.
type columnModel struct {
	forms  entropy.Series
	fields [fieldCount]entropy.Series
	// templateCodes holds a byte string's code in the column's dictionary of templates. It omits the
	// first code, which is 0, so that the series of a column with one template is constant.
	templateCodes entropy.Series
	selectors     entropy.Series // a float's scale, or the length of a template that is not text

	templateIndexes map[string]int // the encoder's dictionary
	templates       []uint32       // the decoder's, as indexes in columnDecoder.templates
	// names holds the column's values of formNamedUUID. It is nil until the first.
	names *NameList

	// These are the state of formLocalInteger. Only the encoder reads the last two.
	lastValues []int64 // by writer
	missCount  int32
	endsNewKey bool
}

// A float is coded as an integer and the index of its divisor in decimalScales, or else as its bits.
var decimalScales = [...]float64{1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6}

const floatAsBits = len(decimalScales)

// splitFloat returns the smallest scale and the integer from which joinFloat restores floatBits.
func splitFloat(floatBits uint64) (scale int, integer int64) {
	number := math.Float64frombits(floatBits)
	for scale, divisor := range decimalScales {
		scaled := math.Round(number * divisor)
		if math.Abs(scaled) < 1<<53 && joinFloat(scale, int64(scaled)) == floatBits {
			return scale, int64(scaled)
		}
	}
	return floatAsBits, int64(floatBits)
}

// joinFloat is exact on every platform, because IEEE 754 defines the rounding of a division.
func joinFloat(scale int, integer int64) (floatBits uint64) {
	if scale == floatAsBits {
		return uint64(integer)
	}
	return math.Float64bits(float64(integer) / decimalScales[scale])
}

func (m *chunkModel) getTable(id TableID) *tableModel {
	if m.tables[id] == nil {
		m.tables[id] = &tableModel{columns: map[int64]*columnModel{}}
	}
	return m.tables[id]
}

func (m *chunkModel) getColumn(table *tableModel, id int64) *columnModel {
	if table.columns[id] == nil {
		table.columns[id] = &columnModel{}
		m.columnCount++
	}
	return table.columns[id]
}

// getKeyColumns returns the models of a key's components, or one model for a key that is not split.
// New keys and existing keys have separate models, because only the former tend to be sequential.
func (m *chunkModel) getKeyColumns(table *tableModel, componentCount int, keyRole role) []*columnModel {
	columns := make([]*columnModel, max(componentCount, 1))
	for index := range columns {
		columns[index] = m.getColumn(table, -(int64(index)*int64(roleCount) + int64(keyRole)))
	}
	return columns
}

// addShape returns the shape of operation, and false if the chunk then exceeds maxColumnCount or
// maxShapeEntryCount.
func (m *chunkModel) addShape(operation *Operation, layout keyLayout) (*shape, bool) {
	result := &shape{table: m.getTable(operation.Table), keyRole: roleNewKey, keyLayout: layout}
	if len(operation.Supersedes) > 0 {
		result.keyRole = roleExistingKey
	}
	result.keyColumns = m.getKeyColumns(result.table, layout.componentCount, result.keyRole)
	result.keyColumns[len(result.keyColumns)-1].endsNewKey = result.keyRole == roleNewKey
	result.writeColumns = make([]*columnModel, len(operation.Writes))
	for index := range operation.Writes {
		write := &operation.Writes[index]
		if code := write.getCode(write.Priority); write.IsAnnotated() {
			result.annotatedWrites = append(result.annotatedWrites, annotatedWrite{index, code})
		}
		if getPresenceCode(write) == 0 && m.columnCount <= maxColumnCount {
			result.writeColumns[index] = m.getColumn(result.table, int64(write.Column))
		}
	}
	m.shapeEntryCount += len(operation.Supersedes) + len(operation.Writes)
	return result, m.columnCount <= maxColumnCount && m.shapeEntryCount <= maxShapeEntryCount
}

// repeatsPreviousID reports whether references[index] has the ID of the reference before it.
func repeatsPreviousID(references []Reference, index int) bool {
	return index > 0 && references[index].ID == references[index-1].ID
}
