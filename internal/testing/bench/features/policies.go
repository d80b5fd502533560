package features

import (
	"fmt"
	"strings"
)

// measureSums runs the same updates of one row on an ordinary counter, and on one with the policy sum.
func (s *suite) measureSums() error {
	updateCount := s.bulkRowCount / rowsPerLockingTransaction
	measureCounter := func(name, policy string) func() error {
		return func() error {
			updates := make([]string, updateCount)
			for index := range updates {
				updates[index] = "UPDATE " + name + " SET total = total + 1 WHERE id = 1"
			}
			return runSteps(s.execute(s.server, "CREATE TABLE "+name+" (id INT PRIMARY KEY, total INT)", "INSERT INTO "+name+" VALUES (1, 0)",
				fmt.Sprintf("CALL mesh_set_policy('%s', 'total', '%s')", name, policy)), func() error {
				return s.measureRequest(&Result{Name: name, Count: int64(updateCount)}, s.execute(s.server, updates...),
					s.checkPairs("SELECT id, total FROM "+name, map[string]string{"1": fmt.Sprint(updateCount)}))
			})
		}
	}
	return runSteps(measureCounter("plain_counter", "conflict"), measureCounter("sum_counter", "sum"))
}

// measureCombine resolves, in bulk, the conflicts between a branch's and the node's edits of JSON objects.
func (s *suite) measureCombine() error {
	rows := make([]string, s.bulkRowCount/rowsPerLockingTransaction)
	for index := range rows {
		rows[index] = fmt.Sprintf("(%d, '{}')", index)
	}
	return runSteps(s.execute(s.server, "CREATE TABLE profiles (id INT PRIMARY KEY, facts JSON)", "INSERT INTO profiles VALUES "+strings.Join(rows, ", "),
		"CALL mesh_branch('diets')", "UPDATE `main@diets`.profiles SET facts = JSON_SET(facts, '$.diet', id)",
		"UPDATE profiles SET facts = JSON_SET(facts, '$.allergy', id)", "CALL mesh_merge('diets')", "CALL mesh_branch_delete('diets')",
		"SELECT id FROM mesh_conflicts WHERE table_name = 'profiles'"), func() error {
		return s.measureRequest(&Result{Name: "combine", Count: int64(len(rows))}, s.execute(s.server, "CALL mesh_resolve_all('combine', '--table=profiles')"),
			s.checkPairs("SELECT 'both', COUNT(*) FROM profiles WHERE facts->'$.diet' = id AND facts->'$.allergy' = id", map[string]string{"both": fmt.Sprint(len(rows))}))
	})
}
