package schema

import (
	"slices"
	"strings"

	"meshdb/internal/model/commit"
)

// The ID of a new table or column hashes how many have had its name. A merge that omits a scratch object reserves its names
// instead, so that the same statement goes on to get the same ID on the branch, on its node, and on a node that has run the branch's statements itself.
// A creation that the branch has reverted is no step of a migration, and reserves nothing.

// reservation is a lowercase name that the scratch object holder has had: a table in database, or a column in table.
type reservation struct {
	database ID
	table    commit.TableID
	name     string
	holder   ID
}

// IsReservation reports whether c only reserves the name of a scratch object.
func (c Change) IsReservation() bool { return c.Kind == KindReserveName }

// MarkInverse records that a revert made c, which its encoding omits.
func (c *Change) MarkInverse() { c.isInverse = true }

// newReservation returns the reservation of the name that c gives to the object of drop, if it gives one.
func (c *Change) newReservation(drop *Change) (reserving Change, hasName bool) {
	switch {
	case !c.hasSameContainer(drop):
		return Change{}, false
	case c.Kind == KindCreateTable:
		reserving = Change{Database: c.Database, Name: c.NewTable.Name, Object: ID(c.Table)}
	case c.Kind == KindRenameTable:
		reserving = Change{Database: c.Database, Name: c.Name, Object: ID(c.Table)}
	case c.Kind == KindAddColumn, c.Kind == KindModifyColumn && c.NewColumn.Name != c.Expected.Column.Name:
		reserving = Change{Table: c.Table, TableName: c.TableName, Name: c.NewColumn.Name, Object: ID(c.Column)}
	default:
		return Change{}, false
	}
	reserving.Kind, reserving.ID = KindReserveName, hashID("reservation", reserving.Database, reserving.Table, strings.ToLower(reserving.Name), reserving.Object)
	return reserving, true
}

func (e *editor) reserveName(change *Change) {
	e.reservations = append(slices.Clip(e.reservations), reservation{change.Database, change.Table, strings.ToLower(change.Name), change.Object})
}

// countReservations counts the scratch objects that have had name in database or table, and that s does not list as its holders.
func (s *state) countReservations(database ID, table commit.TableID, name string) (count int) {
	for _, reserved := range s.reservations {
		if reserved == (reservation{database, table, strings.ToLower(name), reserved.holder}) && !s.hasHolder(reserved) {
			count++
		}
	}
	return count
}

// hasHolder reports whether a later merge, or another node, has created the object of reserved under its name.
func (s *state) hasHolder(reserved reservation) bool {
	if reserved.table == 0 {
		table := s.tables[commit.TableID(reserved.holder)]
		return table != nil && slices.Contains(table.heldNames, tableName{reserved.database, reserved.name})
	}
	column := s.tables[reserved.table].findColumn(commit.ColumnID(reserved.holder))
	return column != nil && slices.Contains(column.heldNames, reserved.name)
}
