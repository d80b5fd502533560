package history

import (
	"meshdb/internal/model/schema"
	"meshdb/internal/storage/past"
	"meshdb/internal/storage/store"
)

// PastRow locates a row in an earlier state of the node, in which its key and the name of its table can differ.
type PastRow struct {
	// Row is the row's name then, or nil if it was not shown.
	Row *RowName `json:"row"`
	// KeyHolder is the other row that was then shown under the row's present key, if Row is nil.
	KeyHolder *RowName        `json:"key_holder,omitempty"`
	Catalog   *schema.Catalog `json:"-"`
}

// FindPastRow locates the row that selector names in the state at point; see FindState.
func FindPastRow(view *store.View, selector RowSelector, point string) (found PastRow, _ error) {
	ordinal, err := FindState(view, point)
	if err != nil {
		return found, err
	}
	state, err := past.NewState(view, ordinal)
	if err != nil {
		return found, err
	}
	found.Catalog = state.Catalog
	err = readNamedRow(view, selector, func(index *rowIndex) error {
		table := state.Catalog.Tables[index.table.ID]
		if table == nil || table.Drop != nil {
			return nil
		}
		shown, err := state.FindShownRow(table, index.getRowID(), index.namedRow.GetKey(index.key))
		if shown == nil || err != nil {
			return err
		}
		name, err := NameRow(table, shown.BirthKey, shown)
		if shown.GetID() == index.getRowID() {
			found.Row = &name
		} else {
			found.KeyHolder = &name
		}
		return err
	})
	return found, err
}
