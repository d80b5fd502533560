package value

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"time"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/planbuilder"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"
	"github.com/dolthub/vitess/go/vt/proto/query"
)

// ErrUnsupportedType reports a type that a column cannot have.
var ErrUnsupportedType = errors.New("unsupported column type")

// class groups the types that share their tags and key encoding.
type class uint8

const (
	classInteger class = iota // also YEAR and BIT
	classFloat
	classDecimal
	classDate
	classDatetime
	classDuration
	classText
	classBytes
	classEnum
	classSet
	classJSON
	classGeometry
)

// The ranges of go-mysql-server's temporal types, in microseconds.
const (
	minUnixMicros      = -62_167_219_200 * microsPerSecond   // 0000-01-01
	maxUnixMicros      = 253_402_300_800*microsPerSecond - 1 // the end of 9999
	maxTimestampMicros = (math.MaxInt32+1)*microsPerSecond - 1
	maxDuration        = (839*3600 - 1) * microsPerSecond // 838:59:59
)

// zeroUnixMicros stands for MySQL's 0000-00-00, which every date and datetime type accepts.
var zeroUnixMicros = types.ZeroTime.UnixMicro()

// Type is a column type with its collation. It is immutable, and marshals to JSON as SQL text.
type Type struct {
	sqlType  sql.Type
	text     string
	baseType query.Type
	class    class

	// minimum and maximum bound an integer, or a temporal value in microseconds.
	minimum int64
	maximum uint64
	// precision is a DECIMAL's digit count; scale is a DECIMAL's, DATETIME's or TIME's fractional digit count.
	precision, scale int
	limits           numberLimits
	// zoneOffset is zero except in a result of WithZoneOffset.
	zoneOffset time.Duration
	// maxLength bounds a string: in characters for CHAR and VARCHAR, otherwise in bytes.
	maxLength    int64
	characterSet sql.CharacterSetID
	// collator is nil unless the type is text whose order differs from that of its bytes.
	collator *collator
	// unbounded has the same keys without limits: a LONGTEXT or LONGBLOB, or a number without numberLimits.
	unbounded *Type
	// labels are an ENUM's or SET's; ordinals maps each to its index plus one.
	labels   []string
	ordinals map[string]int
}

var integerRanges = map[query.Type]struct {
	minimum int64
	maximum uint64
}{
	sqltypes.Int8: {math.MinInt8, math.MaxInt8}, sqltypes.Uint8: {0, math.MaxUint8},
	sqltypes.Int16: {math.MinInt16, math.MaxInt16}, sqltypes.Uint16: {0, math.MaxUint16},
	sqltypes.Int24: {-1 << 23, 1<<23 - 1}, sqltypes.Uint24: {0, 1<<24 - 1},
	sqltypes.Int32: {math.MinInt32, math.MaxInt32}, sqltypes.Uint32: {0, math.MaxUint32},
	sqltypes.Int64: {math.MinInt64, math.MaxInt64}, sqltypes.Uint64: {0, math.MaxUint64},
	sqltypes.Year: {0, 2155},
}

// parsedTypes maps SQL text to its *Type, because a schema repeats a few types many times.
var parsedTypes sync.Map

// NewType wraps a go-mysql-server type.
func NewType(sqlType sql.Type) (*Type, error) {
	if sqlType == nil || types.IsNullType(sqlType) {
		// CREATE TABLE ... AS SELECT NULL, which MySQL also gives this type.
		return ParseType("binary(0)")
	}
	// Going through the text gives this node the same type as the nodes that receive it.
	return ParseType(formatType(sqlType))
}

// ParseType parses SQL such as "varchar(36) collate utf8mb4_0900_ai_ci".
func ParseType(text string) (*Type, error) {
	if cached, ok := parsedTypes.Load(text); ok {
		return cached.(*Type), nil
	}
	cacheKey := text
	text, isLegacy := strings.CutSuffix(text, legacySuffix)
	sqlType, err := parseSQLType(text)
	if err != nil {
		return nil, fmt.Errorf("%w %q: %w", ErrUnsupportedType, text, err)
	}
	if collated, ok := sqlType.(sql.TypeWithCollation); ok && collated.Collation() == sql.Collation_Unspecified {
		if sqlType, err = collated.WithNewCollation(sql.Collation_Default); err != nil {
			return nil, fmt.Errorf("%w %q: %w", ErrUnsupportedType, text, err)
		}
	}
	if plain, isString := sqlType.(types.StringType); isString && isLegacy && GetLegacyCollation(plain.Collation()).IsLegacy {
		sqlType = legacyText{plain}
	}
	t := &Type{sqlType: sqlType, baseType: sqlType.Type(), limits: parseNumberLimits(sqlType, text)}
	if t.text = formatType(t.limits.attachTo(sqlType)); !t.limits.areValid() {
		return nil, fmt.Errorf("%w %q: expected (M,D) with D <= M <= %d and D <= %d", ErrUnsupportedType, text, maxFloatDigitCount, maxFloatScale)
	}
	if err := t.classify(); err != nil {
		return nil, err
	}
	if t.IsString() && !sqlType.Equals(sqlType.Promote()) {
		t.unbounded = MustParseType(formatType(sqlType.Promote()))
	} else if t.limits != (numberLimits{}) {
		t.unbounded = MustParseType(formatType(sqlType))
	}
	parsedTypes.Store(cacheKey, t)
	return t, nil
}

// MustParseType is ParseType for constant text.
func MustParseType(text string) *Type {
	t, err := ParseType(text)
	if err != nil {
		panic(err)
	}
	return t
}

func parseSQLType(text string) (sqlType sql.Type, err error) {
	if timeType, isTime := findTimeType(text); isTime {
		return timeType, nil
	}
	// The text can come from a peer, and go-mysql-server panics on some types that its parser accepts.
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("%v", cause)
		}
	}()
	return planbuilder.ParseColumnTypeString(context.Background(), text)
}

func formatType(sqlType sql.Type) string {
	// String escapes the quotes in ENUM and SET labels, but not the backslashes.
	text := strings.ReplaceAll(sqlType.String(), `\`, `\\`)
	if spatial, ok := sqlType.(sql.SpatialColumnType); ok {
		if srid, isDefined := spatial.GetSpatialTypeSRID(); isDefined {
			text += fmt.Sprintf(" SRID %d", srid)
		}
	} else if _, isLegacy := sqlType.(legacyText); isLegacy {
		text += legacySuffix
	}
	return text
}

// classify sets t's class and limits from its go-mysql-server type.
func (t *Type) classify() error {
	if bounds, ok := integerRanges[t.baseType]; ok {
		t.class, t.minimum, t.maximum = classInteger, bounds.minimum, bounds.maximum
		return nil
	}
	if collated, ok := t.sqlType.(sql.TypeWithCollation); ok && collated.Collation().Sorter() == nil {
		return fmt.Errorf("%w %s: its collation is not implemented", ErrUnsupportedType, t.text)
	}
	switch t.baseType {
	case sqltypes.Bit:
		t.class, t.maximum = classInteger, math.MaxUint64>>(64-t.sqlType.(types.BitType).NumberOfBits())
	case sqltypes.Float32, sqltypes.Float64:
		t.class = classFloat
	case sqltypes.Decimal:
		decimal := t.sqlType.(sql.DecimalType)
		t.class, t.precision, t.scale = classDecimal, int(decimal.Precision()), int(decimal.Scale())
	case sqltypes.Date:
		t.class, t.minimum, t.maximum = classDate, minUnixMicros, maxUnixMicros
	case sqltypes.Datetime:
		t.class, t.minimum, t.maximum = classDatetime, minUnixMicros, maxUnixMicros
		t.scale = t.sqlType.(sql.DatetimeType).Precision()
	case sqltypes.Timestamp:
		t.class, t.minimum, t.maximum = classDatetime, microsPerSecond, maxTimestampMicros
		t.scale = t.sqlType.(sql.DatetimeType).Precision()
	case sqltypes.Time:
		t.class, t.minimum, t.maximum = classDuration, -maxDuration, maxDuration
		timeType, isCanonical := t.sqlType.(TimeType)
		if !isCanonical {
			return fmt.Errorf("%w %s: expected time, or time(1) to time(6)", ErrUnsupportedType, t.text)
		}
		t.scale = timeType.Precision
	case sqltypes.Char, sqltypes.VarChar, sqltypes.Text:
		text := t.sqlType.(sql.StringType)
		t.class, t.maxLength, t.collator = classText, text.MaxCharacterLength(), getCollator(GetCollation(text))
		t.characterSet = text.CharacterSet()
		if t.baseType == sqltypes.Text {
			t.maxLength = text.MaxByteLength()
		}
	case sqltypes.Binary, sqltypes.VarBinary, sqltypes.Blob:
		t.class, t.maxLength = classBytes, t.sqlType.(sql.StringType).MaxByteLength()
	case sqltypes.Enum:
		t.setLabels(classEnum, t.sqlType.(sql.EnumType).Values())
	case sqltypes.Set:
		t.setLabels(classSet, t.sqlType.(sql.SetType).Values())
	case sqltypes.TypeJSON:
		t.class = classJSON
	case sqltypes.Geometry:
		t.class = classGeometry
	default:
		return fmt.Errorf("%w %s: store the value as JSON or VARBINARY", ErrUnsupportedType, t.text)
	}
	return nil
}

func (t *Type) setLabels(labelClass class, labels []string) {
	t.class, t.labels, t.ordinals = labelClass, labels, make(map[string]int, len(labels))
	for i, label := range labels {
		t.ordinals[label] = i + 1
	}
}

// GetSQLType returns the go-mysql-server type.
func (t *Type) GetSQLType() sql.Type { return t.sqlType }

// GetUnboundedType returns a type with the keys of t but without its length or numberLimits.
func (t *Type) GetUnboundedType() *Type {
	if t.unbounded != nil {
		return t.unbounded
	}
	return t
}

// String returns the type's canonical SQL text, which ParseType accepts.
func (t *Type) String() string { return t.text }

// Equals reports whether t and other are the same type.
func (t *Type) Equals(other *Type) bool { return t.text == other.text }

// IsString reports whether t is a character or binary string type, which an index can take a prefix of.
func (t *Type) IsString() bool { return t.class == classText || t.class == classBytes }

// HasOrderedKey reports whether t can be indexed. The keys of JSON and geometry values do not sort as
// the values do.
func (t *Type) HasOrderedKey() bool { return t.class != classJSON && t.class != classGeometry }

// HasSameKeys reports whether equal values of t and other have equal key components, as the two sides
// of a foreign key must.
func (t *Type) HasSameKeys(other *Type) bool {
	sharedCount := min(len(t.labels), len(other.labels))
	return t.class == other.class && t.collator == other.collator &&
		slices.Equal(t.labels[:sharedCount], other.labels[:sharedCount])
}

// CombineTextTypes returns a VARCHAR with the collation of t and the length of the longer type, or nil if there is none.
func (t *Type) CombineTextTypes(other *Type) *Type {
	if t.class != classText || other.class != classText {
		return nil
	}
	sqlType, err := types.CreateString(sqltypes.VarChar, max(t.maxLength, other.maxLength), t.sqlType.(sql.TypeWithCollation).Collation())
	if err != nil {
		return nil
	}
	combined, _ := NewType(sqlType)
	return combined
}

// Contains reports whether every value of other fits t with its bytes and its key unchanged.
func (t *Type) Contains(other *Type) bool {
	if t.Equals(other) {
		return true
	}
	if !t.HasSameKeys(other) || !t.limits.containsLimits(other.limits) {
		return false
	}
	switch t.class {
	case classInteger, classDatetime, classDuration:
		return t.baseType != sqltypes.Year && t.minimum <= other.minimum && t.maximum >= other.maximum && t.scale >= other.scale
	case classFloat:
		return t.baseType == sqltypes.Float64 || other.baseType == sqltypes.Float32
	case classDecimal:
		return t.scale == other.scale && t.precision >= other.precision
	case classText:
		if t.characterSet != other.characterSet && t.characterSet != sql.CharacterSet_utf8mb4 {
			return false
		} else if t.baseType == sqltypes.Text && other.baseType != sqltypes.Text {
			return t.maxLength >= other.maxLength*utf8.UTFMax
		}
		return t.maxLength >= other.maxLength && (t.baseType != sqltypes.Char || other.baseType == sqltypes.Char)
	case classBytes:
		return t.baseType != sqltypes.Binary && t.maxLength >= other.maxLength
	case classEnum, classSet:
		return len(t.labels) >= len(other.labels)
	default:
		return false
	}
}
