package backend

import (
	"cmp"
	"fmt"

	"github.com/dolthub/go-mysql-server/sql/types"

	"meshdb/internal/model/schema"
	"meshdb/internal/model/typing"
	"meshdb/internal/model/value"
	"meshdb/internal/storage/store"
)

// checkBinaryRetype refuses a change between a binary type and text in a character set such as latin1, if a value of column
// has other bytes in that character set than in UTF-8. A retype keeps the stored bytes, and all text is stored as UTF-8.
func (a alteration) checkBinaryRetype(column *schema.Column, target *value.Type) error {
	textType, binaryType := column.Type.GetSQLType(), target.GetSQLType()
	if types.IsBinaryType(textType) {
		textType, binaryType = binaryType, textType
	}
	if !column.IsStored || !typing.HasOtherEncoding(textType) || !types.IsText(binaryType) || types.IsTextOnly(binaryType) {
		return nil
	} else if err := a.requireReplicated(fmt.Sprintf("changing column %s from %s to %s", column.Name, column.Type, target)); err != nil {
		return err
	}
	source, err := getTransaction(a.ctx).openForWrite(a.ctx, a.branchName)
	if err != nil {
		return err
	}
	rows, err := source.Scan(a.table, a.table.Primary, store.KeyRange{})
	if err != nil {
		return err
	}
	for position := a.table.GetPosition(column.ID); err == nil && rows.Next(); {
		stored := rows.GetValues()[position]
		text := stored.String()
		if stored[0] == value.TagBytes {
			text = string(stored.GetPayload())
		}
		if !stored.IsNull() && !typing.IsEncodedAsUTF8(text, textType) {
			err = NewUnsupportedError(fmt.Sprintf("changing column %s, which has values outside ASCII, from %s to %s", column.Name, column.Type, target),
				"add a column and copy the values with UPDATE; to repair text, use CONVERT(CAST(column AS BINARY) USING utf8mb4)")
		}
	}
	return cmp.Or(rows.Close(), err)
}
