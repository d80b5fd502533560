package cascade

import (
	"bytes"
	"slices"
	"strings"

	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
)

// ApplySpelling runs ON UPDATE CASCADE for each referenced value of a row of table that has changed to one that its
// collation takes for the same, such as 'icd' to 'ICD'. Apply leaves those, since no child loses its parent.
func ApplySpelling[R Rows](rows R, table *schema.Table, before, after []value.Value, path Path) error {
	path.Depth++
	for _, key := range table.ReferencedBy {
		if after == nil || !strings.EqualFold(key.OnUpdate, actionCascade) ||
			!slices.ContainsFunc(key.ParentIndex.Positions[:key.ColumnCount], func(position int) bool { return !bytes.Equal(before[position], after[position]) }) {
			continue
		}
		reference := EncodeReferenced(key, before)
		if reference == "" || reference != EncodeReferenced(key, after) {
			continue
		}
		if err := visitChildren(rows, key, []byte(reference), func(child []value.Value) error {
			changed, fits := computeChild(key, actionCascade, child, after)
			if !fits || slices.EqualFunc(child, changed, func(left, right value.Value) bool { return bytes.Equal(left, right) }) {
				return nil
			}
			if isDependent, err := belongsToAny(rows.GetCommittedRows(), key, child, after); err != nil || !isDependent {
				return err
			}
			return rows.ChangeChild(key.Child, child, changed, path)
		}); err != nil {
			return err
		}
	}
	return nil
}
