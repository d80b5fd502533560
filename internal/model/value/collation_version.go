package value

import (
	"context"
	"errors"
	"strings"
	"sync"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"meshdb/internal/model/collation"
)

// The collations of package collation have two versions. Version 1, the legacy one, gives each character one weight, so that 'ß' differs
// from 'ss'. The columns of formats 1 to 3 keep it, because their stored keys and the results of their checks depend on it.
const (
	// legacySuffix ends the SQL text of a type with version 1.
	legacySuffix = " /* collation version 1 */"
	// storedCurrentSuffix ends the marshaled text of a type with version 2. That of version 1 has no suffix.
	storedCurrentSuffix = " VERSION 2"
)

// Collation is a collation with its version.
type Collation struct {
	sql.CollationID
	// IsLegacy is true for version 1 of a collation that has two.
	IsLegacy bool
}

// The collations that compare bytes.
var (
	DefaultCollation = Collation{CollationID: sql.Collation_Default}
	BinaryCollation  = Collation{CollationID: sql.Collation_binary}
)

var getVersionedCollations = sync.OnceValue(func() map[sql.CollationID]bool {
	isVersioned, collations := map[sql.CollationID]bool{}, sql.NewCollationsIterator()
	for next, ok := collations.Next(); ok; next, ok = collations.Next() {
		isVersioned[next.ID] = collation.HasCollator(next.Name)
	}
	return isVersioned
})

// GetLegacyCollation returns the first version of id.
func GetLegacyCollation(id sql.CollationID) Collation {
	return Collation{id, id != sql.Collation_Default && getVersionedCollations()[id]}
}

// GetCollation returns the collation of sqlType, or the default if it has none. An ENUM or SET always has the first version, by
// which go-mysql-server finds its labels.
func GetCollation(sqlType sql.Type) Collation {
	switch text := sqlType.(type) {
	case comparisonType:
		return text.collation
	case legacyText:
		return Collation{text.Collation(), true}
	case sql.TypeWithCollation:
		if id := text.Collation(); id == sql.Collation_Unspecified {
			break
		} else if _, isString := text.(types.StringType); isString {
			return Collation{CollationID: id}
		} else {
			return GetLegacyCollation(id)
		}
	}
	return DefaultCollation
}

// GetTextType returns the widest text type of c.
func (c Collation) GetTextType() sql.Type {
	text := types.CreateLongText(c.CollationID)
	if c.IsLegacy {
		return legacyText{text.(types.StringType)}
	}
	return text
}

// GetComparisonType is GetTextType for the operands of a comparison or sort. go-mysql-server's own types neither pad with
// spaces nor expand characters.
func (c Collation) GetComparisonType() sql.Type {
	if found := getCollator(c); found != nil && (found.isPadded || found.expanding != nil) {
		return comparisonType{types.CreateLongText(c.CollationID).(types.StringType), c, found}
	}
	return c.GetTextType()
}

// comparisonType is only for the operands of a comparison or sort: go-mysql-server's functions do not take it for text.
type comparisonType struct {
	types.StringType
	collation Collation
	collator  *collator
}

func (t comparisonType) Promote() sql.Type          { return t }
func (t comparisonType) Equals(other sql.Type) bool { return other == sql.Type(t) }

func (t comparisonType) Compare(ctx context.Context, left, right any) (int, error) {
	if hasNull, order := types.CompareNulls(left, right); hasNull {
		return order, nil
	}
	leftText, err := t.convertToText(ctx, left)
	if err != nil {
		return 0, err
	}
	rightText, err := t.convertToText(ctx, right)
	return t.collator.compareTexts(leftText, rightText), err
}

func (t comparisonType) convertToText(ctx context.Context, sqlValue any) (string, error) {
	if text, isText := sqlValue.(string); isText {
		return text, nil
	}
	return types.ConvertToString(ctx, sqlValue, t.StringType, nil)
}

// legacyText is text with version 1 of its collation. The type carries that version through every plan, since a sql.CollationID cannot.
// It implements sql.SystemVariableType, because that is the interface by which go-mysql-server unwraps a type that is not its own.
type legacyText struct{ types.StringType }

var _ sql.SystemVariableType = legacyText{}

func (t legacyText) UnderlyingType() sql.Type      { return t.StringType }
func (legacyText) EncodeValue(any) (string, error) { return "", errors.ErrUnsupported }
func (legacyText) DecodeValue(string) (any, error) { return nil, errors.ErrUnsupported }
func (t legacyText) Promote() sql.Type             { return legacyText{t.StringType.Promote().(types.StringType)} }
func (t legacyText) Equals(other sql.Type) bool    { return other == sql.Type(t) }

// HasLegacyCollation reports whether t is text with version 1 of a collation that has two.
func (t *Type) HasLegacyCollation() bool {
	_, isLegacy := t.sqlType.(legacyText)
	return isLegacy
}

// HasExpansions reports whether a character of t can have several weights, or none.
func (t *Type) HasExpansions() bool { return t.collator != nil && t.collator.expanding != nil }

// WithLegacyCollation returns t with version 1 of its collation if isLegacy, and otherwise with the current one.
func (t *Type) WithLegacyCollation(isLegacy bool) *Type {
	if isLegacy && t.HasExpansions() {
		return MustParseType(t.text + legacySuffix)
	} else if !isLegacy && t.HasLegacyCollation() {
		return MustParseType(strings.TrimSuffix(t.text, legacySuffix))
	}
	return t
}

// MarshalText implements encoding.TextMarshaler.
func (t *Type) MarshalText() ([]byte, error) {
	if t.HasExpansions() {
		return []byte(t.text + storedCurrentSuffix), nil
	}
	return []byte(strings.TrimSuffix(t.text, legacySuffix)), nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (t *Type) UnmarshalText(stored []byte) error {
	text, isCurrent := strings.CutSuffix(string(stored), storedCurrentSuffix)
	if !isCurrent {
		text += legacySuffix
	}
	parsed, err := ParseType(text)
	if err == nil {
		*t = *parsed
	}
	return err
}
