package features

import (
	"fmt"
	"strings"
)

const ownConflictCount = 20

// measureOwnConflicts selects the conflicts of one application user from all that the earlier steps left open.
func (s *suite) measureOwnConflicts() error {
	rows := make([]string, ownConflictCount)
	for index := range rows {
		rows[index] = fmt.Sprintf("(%d, 0)", index)
	}
	var tableNames map[string]string
	readOwn := func() (err error) {
		tableNames, err = s.readPairs(s.server, "SELECT id, table_name FROM mesh_conflicts WHERE id IN (SELECT id FROM mesh_conflict_authors WHERE user = 'clerk')")
		return err
	}
	return runSteps(s.execute(s.server, "CREATE TABLE clerk_tasks (id INT PRIMARY KEY, priority INT)", "INSERT INTO clerk_tasks VALUES "+strings.Join(rows, ", ")),
		s.syncLaptop, s.execute(s.server, "UPDATE clerk_tasks SET priority = 1"),
		s.execute(s.laptop, "SET mesh_user = 'clerk'", "UPDATE clerk_tasks SET priority = 2", "SET mesh_user = ''"), s.syncLaptop, func() error {
			return s.measureRequest(&Result{Name: "own_conflicts", Count: ownConflictCount}, readOwn,
				func() error { return checkEqual("the number of own conflicts", len(tableNames), ownConflictCount) },
				s.execute(s.server, "CALL mesh_resolve_all('keep', '--user=clerk')"), s.checkConflictCount("table_name = 'clerk_tasks'", 0))
		})
}
