package conflict

import (
	"fmt"
	"slices"
	"strings"

	"meshdb/internal/history"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
)

const maxMixedRowCount = 1000

// describeMixedRows returns the end of the reason of change, which has lost the rename of a table or column that several nodes had created.
// It names the rows in which the node of change has written to that.
func (r *reader) describeMixedRows(change *schema.Conflict, column commit.ColumnID) (string, error) {
	table, node := r.view.GetCatalog().Tables[change.Table], r.view.GetNodeName(change.Commit)
	var keys []string
	rowCount := 0
	err := r.view.ScanRows(table.ID, func(birthKey []byte, record *merge.Record) error {
		for row := range record.IterateRows() {
			if !row.IsShown() || !slices.ContainsFunc(row.GetRegister(column), func(version merge.Version) bool { return r.view.GetNodeName(version.GetOrigin()) == node }) {
				continue
			} else if rowCount++; rowCount <= maxMixedRowCount {
				name, err := history.NameRow(table, birthKey, row)
				if keys = append(keys, string(name.Key)); err != nil {
					return err
				}
			}
		}
		return nil
	})
	if rowCount == 0 {
		return fmt.Sprintf("; no shown row is from %s", node), err
	} else if rowCount > len(keys) {
		keys = append(keys, fmt.Sprintf("and %d more", rowCount-len(keys)))
	}
	return fmt.Sprintf("; from %s are the rows %s", node, strings.Join(keys, ", ")), err
}
