package schema

import "slices"

// ClosesCycle reports whether a deletion from key.Child can reach key.Parent by foreign keys that are not newer than key. The other keys
// form no cycle, and a later one does not change the result. listReferences returns the present and former foreign keys to a table.
func (c *Catalog) ClosesCycle(key *ForeignKey, listReferences func(*Table) []*ForeignKey) bool {
	tables, creationIndex := []*Table{c.Tables[key.Child.ID]}, c.findCreationIndex(key)
	for index := 0; index < len(tables); index++ {
		if tables[index].ID == key.Parent.ID {
			return true
		}
		for _, next := range listReferences(tables[index]) {
			if child := c.Tables[next.Child.ID]; !slices.Contains(tables, child) && c.findCreationIndex(next) <= creationIndex {
				tables = append(tables, child)
			}
		}
	}
	return false
}

// findCreationIndex returns the index of the record that added the first foreign key, dropped or not, from key.Child to key.Parent.
func (c *Catalog) findCreationIndex(key *ForeignKey) int {
	for _, declared := range c.state.tables[key.Child.ID].foreignKeys {
		if declared.definition.ParentID == key.Parent.ID {
			return slices.IndexFunc(c.records, func(record Record) bool { return record.Dot == declared.origin })
		}
	}
	return -1
}
