package historytest

import (
	"bytes"
	"context"
	"encoding/json"

	"meshdb/internal/history"
	"meshdb/internal/storage/store"
)

// GetRowHistory decodes what history.WriteRowHistory writes.
func GetRowHistory(view *store.View, tableName, rowKey string) (result history.RowHistory, err error) {
	var encoded bytes.Buffer
	if err = history.WriteRowHistory(context.Background(), &encoded, view, history.RowSelector{Table: tableName, Key: rowKey}, false); err == nil {
		err = json.Unmarshal(encoded.Bytes(), &result)
	}
	return result, err
}
