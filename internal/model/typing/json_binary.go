package typing

import (
	"encoding/base64"
	"fmt"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"
)

// isJSONValueArgument reports whether the function name puts its argument at index into a document, as opposed to reading a
// document, path or key from it.
func isJSONValueArgument(name string, index int) bool {
	switch name {
	case "json_array", "jsonarray": // the latter is go-mysql-server's name for JSON_ARRAYAGG
		return true
	case "json_object", "json_objectagg":
		return index%2 == 1
	default:
		return name != "json_remove" && slices.Contains(mutatingFunctions, name) && index > 0 && index%2 == 0
	}
}

// binaryJSONValue is the JSON string that MySQL writes for a binary string: its protocol type and its bytes in base64.
// go-mysql-server would write an array of numbers, or a string that is not UTF-8.
type binaryJSONValue struct{ Conversion }

func (b *binaryJSONValue) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return &binaryJSONValue{Conversion{children[0], b.Target}}, nil
}

func (b *binaryJSONValue) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	const lineLength = 76
	data, err := b.Conversion.Eval(ctx, row)
	if data == nil || err != nil {
		return nil, err
	}
	var lines []string
	for line := range slices.Chunk(base64.StdEncoding.AppendEncode(nil, []byte(data.(string))), lineLength) {
		lines = append(lines, string(line))
	}
	return fmt.Sprintf("base64:type%d:%s", getProtocolType(ctx, b.Expression), strings.Join(lines, "\n")), nil
}

// getProtocolType returns the number of the type of a binary operand in MySQL's protocol.
func getProtocolType(ctx *sql.Context, operand sql.Expression) int {
	const varChar, tinyBlob, mediumBlob, longBlob, blob, fixedString = 15, 249, 250, 251, 252, 254
	_, isColumn := operand.(*expression.GetField)
	switch declared := operand.Type(ctx); {
	case !isColumn || declared.Type() == sqltypes.VarBinary:
		return varChar
	case declared.Type() == sqltypes.Binary:
		return fixedString
	case declared.Equals(types.TinyBlob):
		return tinyBlob
	case declared.Equals(types.MediumBlob):
		return mediumBlob
	case declared.Equals(types.LongBlob):
		return longBlob
	default:
		return blob
	}
}
