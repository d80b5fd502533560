package value

import "github.com/dolthub/go-mysql-server/sql"

// FromText encodes a string, as TagUUID if it has that form.
func FromText(text string) Value { panic("unimplemented") }

// ToJSON returns v as a JSON scalar for encoding/json: nil, a number or a string. DECIMAL, dates and
// times are MySQL's text.
func (v Value) ToJSON() any { panic("unimplemented") }

// Type is a column type with its collation. It is immutable, and marshals to JSON as SQL text.
type Type struct{}

// NewType wraps a go-mysql-server type.
func NewType(sqlType sql.Type) (*Type, error) { panic("unimplemented") }

// ParseType parses SQL such as "varchar(36) collate utf8mb4_0900_ai_ci".
func ParseType(text string) (*Type, error) { panic("unimplemented") }

// GetSQLType returns the go-mysql-server type.
func (t *Type) GetSQLType() sql.Type { panic("unimplemented") }

// Encode converts a go-mysql-server value, or text, to this type. It fails if the value does not fit.
func (t *Type) Encode(sqlValue any) (Value, error) { panic("unimplemented") }

// Decode returns the go-mysql-server value of v, which must fit this type. The result does not alias v.
func (t *Type) Decode(v Value) (any, error) { panic("unimplemented") }

// Coerce converts v, written under any type, to this type. It returns Null and false if that would
// lose information. The result is equal on every node. A value that already fits costs no allocation.
func (t *Type) Coerce(v Value) (Value, bool) { panic("unimplemented") }

// ToJSON is Value.ToJSON with this type's formatting, such as the fractional digits of a DATETIME.
func (t *Type) ToJSON(v Value) any { panic("unimplemented") }

// AppendKey appends one key component for v, which must fit this type. Components compare bytewise as
// their values compare in SQL, with NULL first; are equal exactly when the values are equal under the
// collation; are self-delimiting; and never start with 0xff, so key+0xff bounds every extension of key.
func (t *Type) AppendKey(key []byte, v Value) []byte { panic("unimplemented") }

// HasReversibleKey reports whether DecodeKey recovers this type's values from their key components.
func (t *Type) HasReversibleKey() bool { panic("unimplemented") }

// GetKeyLength returns the length of the first component of key, or -1 if it is malformed.
func GetKeyLength(key []byte) int { panic("unimplemented") }

// IsNullKey reports whether the first component of key is NULL.
func IsNullKey(key []byte) bool { panic("unimplemented") }

// DecodeKey appends to buffer the Value of one whole key component. It needs no type, and returns
// false if the component is malformed or not reversible.
func DecodeKey(buffer, component []byte) ([]byte, bool) { panic("unimplemented") }

// AppendReversibleKey is the inverse of DecodeKey.
func AppendReversibleKey(key []byte, v Value) []byte { panic("unimplemented") }
