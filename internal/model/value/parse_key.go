package value

import (
	"encoding/hex"
	"encoding/json"
	"fmt"
	"strconv"
	"strings"

	"github.com/dolthub/go-mysql-server/sql/types"
)

// ParseKeyValue encodes part, a json.Number or a string in the form that results give it. A binary value is hexadecimal with the prefix 0x.
func (t *Type) ParseKeyValue(part any) (Value, error) {
	// Results give these types as numbers. As text, BIT would read the digits' bytes, and YEAR would read 0 as 2000.
	if number, err := strconv.ParseUint(fmt.Sprint(part), 10, 64); err == nil && (types.IsBit(t.GetSQLType()) || types.IsYear(t.GetSQLType())) {
		return t.Encode(number)
	}
	switch typed := part.(type) {
	case json.Number:
		return t.Encode(typed.String())
	case string:
		if digits, isHexadecimal := strings.CutPrefix(typed, "0x"); isHexadecimal && types.IsBinaryType(t.GetSQLType()) {
			if decoded, err := hex.DecodeString(digits); err == nil {
				return t.Encode(decoded)
			}
		}
		return t.Encode(typed)
	}
	return nil, fmt.Errorf("expected a string or a number, got %v", part)
}
