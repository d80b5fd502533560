package history

import (
	"bytes"
	"encoding/json"
	"fmt"

	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
)

// ConvertValue returns a stored value as a JSON scalar: in the column's type, or as written if it does not fit.
func ConvertValue(column *schema.Column, stored value.Value) any {
	if column.MayHoldOtherTypes {
		coerced, fits := column.Type.Coerce(stored)
		if !fits {
			return stored.ToJSON()
		}
		stored = coerced
	}
	return column.Type.ToJSON(stored)
}

// EncodeJSON encodes a structure of scalars. Unlike json.Marshal, it leaves <, > and & as they are.
func EncodeJSON(encoded any) json.RawMessage {
	var buffer bytes.Buffer
	encoder := json.NewEncoder(&buffer)
	encoder.SetEscapeHTML(false)
	if err := encoder.Encode(encoded); err != nil {
		panic(fmt.Errorf("encoding %T as JSON: %w", encoded, err))
	}
	return bytes.TrimSuffix(buffer.Bytes(), []byte("\n"))
}

func encodeValue(column *schema.Column, stored value.Value) json.RawMessage {
	return EncodeJSON(ConvertValue(column, stored))
}
