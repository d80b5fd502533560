package conflict

import (
	"encoding/json"

	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
)

// GetReadableDetail returns Detail without the keys and values of a foreign_key conflict's parent, unless canSelect covers its table.
func (c *Conflict) GetReadableDetail(catalog *schema.Catalog, canSelect func(database, table string) bool) (json.RawMessage, error) {
	table := catalog.Tables[c.tableID]
	if c.Kind != merge.ConflictForeignKey.String() || table == nil {
		return c.Detail, nil
	}
	var described struct {
		Constraint string                       `json:"constraint"`
		Deletions  []map[string]json.RawMessage `json:"deletions"`
	}
	if err := json.Unmarshal(c.Detail, &described); err != nil {
		return nil, err
	}
	for _, key := range table.ForeignKeys {
		if key.Name == described.Constraint && canSelect(key.ParentDatabase, key.ParentTable) {
			return c.Detail, nil
		}
	}
	var members map[string]json.RawMessage
	err := json.Unmarshal(c.Detail, &members)
	delete(members, "parent_moved_to")
	delete(members, "separated_to")
	for _, deletion := range described.Deletions {
		delete(deletion, "moved_to")
		delete(deletion, "values")
	}
	if err == nil && described.Deletions != nil {
		members["deletions"], err = json.Marshal(described.Deletions)
	}
	if err != nil {
		return nil, err
	}
	return json.Marshal(members)
}
