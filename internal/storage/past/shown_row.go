package past

import (
	"errors"

	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
)

// FindShownRow returns the row id of table if s shows it, under any key. Otherwise it returns the row that s shows under fallbackKey, or nil.
func (s *State) FindShownRow(table *schema.Table, id merge.RowID, fallbackKey []byte) (_ *merge.Row, err error) {
	reader := newTableReader(s.view, s.window, table.ID)
	defer func() { err = errors.Join(err, reader.Close()) }()
	reader.selectColumns(table, table.Primary.Positions)
	var birth, history keyHistory
	if err := reader.lookUpKey(&birth, []byte(id.Key)); err != nil {
		return nil, err
	}
	if err := reader.lookUpKey(&history, birth.records[0].rewind(reader.first).SelectRow(id.Generation).GetKey([]byte(id.Key))); err != nil {
		return nil, err
	} else if shown := history.findShownRow(reader.first); shown != nil && shown.GetID() == id {
		return shown, nil
	}
	if err := reader.lookUpKey(&history, fallbackKey); err != nil {
		return nil, err
	}
	return history.findShownRow(reader.first), nil
}
