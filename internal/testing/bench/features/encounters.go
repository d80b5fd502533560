package features

import (
	"cmp"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"maps"
	"slices"

	"meshdb/internal/history"
	"meshdb/internal/testing/bench/client"
)

// editedShare is the share of a reverted commit's rows, one in this many, that each node edits afterwards.
const editedShare = 40

// scratchColumn is an integer column that a measure adds to the table encounters, with its expected values.
type scratchColumn struct {
	name string
	// keys is ordered by CRC-32, so that a range of it is scattered over the table and has a short SQL condition.
	keys   []string
	values map[string]string
}

func computeChecksum(key string) uint32 { return crc32.ChecksumIEEE([]byte(key)) }

// newScratchColumn describes a column that does not exist yet.
func (s *suite) newScratchColumn(name string) (*scratchColumn, error) {
	values, err := s.readPairs(s.server, "SELECT id, 0 FROM encounters")
	keys := slices.SortedFunc(maps.Keys(values), func(left, right string) int { return cmp.Compare(computeChecksum(left), computeChecksum(right)) })
	// Of keys with one checksum only the first is kept, so a range has at least its length in rows.
	keys = slices.CompactFunc(keys, func(left, right string) bool { return computeChecksum(left) == computeChecksum(right) })
	if err == nil && len(keys) <= s.bulkRowCount {
		err = fmt.Errorf("table encounters has %d rows, expected more than %d", len(keys), s.bulkRowCount)
	}
	return &scratchColumn{name, keys, values}, err
}

func (c *scratchColumn) formatAddition() string {
	return "ALTER TABLE encounters ADD COLUMN " + c.name + " INT NOT NULL DEFAULT 0"
}

func (c *scratchColumn) formatQuery() string { return "SELECT id, " + c.name + " FROM encounters" }

// formatUpdate returns a statement that sets the keys from first until end to value, in a database.
func (c *scratchColumn) formatUpdate(database string, first, end, value int) string {
	return fmt.Sprintf("UPDATE `%s`.encounters SET %s = %d WHERE CRC32(id) >= %d AND CRC32(id) < %d",
		database, c.name, value, computeChecksum(c.keys[first]), computeChecksum(c.keys[end]))
}

// expectUpdate is formatUpdate for a value that must be shown in the end. It also returns the number of rows.
func (c *scratchColumn) expectUpdate(database string, first, end, value int) (statement string, rowCount int) {
	lower, upper := computeChecksum(c.keys[first]), computeChecksum(c.keys[end])
	for key := range c.values {
		if checksum := computeChecksum(key); checksum >= lower && checksum < upper {
			c.values[key] = fmt.Sprint(value)
			rowCount++
		}
	}
	return c.formatUpdate(database, first, end, value), rowCount
}

// measureAddColumn counts the bytes of a second column, because the sync of the first carries the edits too.
func (s *suite) measureAddColumn() error {
	column, err := s.newScratchColumn("added")
	if err != nil {
		return err
	}
	result := &Result{Name: "add_column", Count: int64(len(column.values))}
	return s.measureRequest(result, s.execute(s.server, column.formatAddition()), s.checkPairs(column.formatQuery(), column.values),
		s.execute(s.server, (&scratchColumn{name: "added_again"}).formatAddition()), s.syncWithServer(s.laptop.Node, &result.WireBytes))
}

func (s *suite) measureUpdateRevert() error {
	column, err := s.newScratchColumn("reverted")
	if err != nil {
		return err
	}
	editedCount := s.bulkRowCount / editedShare
	original, rowCount := column.expectUpdate(client.DatabaseName, 0, s.bulkRowCount, 1)
	serverEdit, serverEditCount := column.expectUpdate(client.DatabaseName, 0, editedCount, 3)
	laptopEdit, laptopEditCount := column.expectUpdate(client.DatabaseName, editedCount, 2*editedCount, 4)
	var mistake string
	err = runSteps(s.execute(s.server, column.formatAddition(), original),
		s.commitStatement(column.formatUpdate(client.DatabaseName, 0, s.bulkRowCount, 2), &mistake),
		s.syncLaptop, s.execute(s.server, serverEdit), s.execute(s.laptop, laptopEdit))
	if err != nil {
		return err
	}
	return s.measureRevert("revert_update", mistake, rowCount, s.checkPairs(column.formatQuery(), column.values),
		s.checkConflictCount("column_name = 'reverted'", serverEditCount+laptopEditCount))
}

func (s *suite) measureRevert(name, commit string, rowCount int, checks ...func() error) error {
	var response history.RevertResult
	return s.measureRequest(&Result{Name: name, Count: int64(rowCount)}, s.post("/revert", map[string]string{"commit": commit}, &response),
		append(checks, func() error { return checkEqual("row_count", response.RowCount, rowCount) })...)
}

func (s *suite) measureBranch() error {
	column, err := s.newScratchColumn("merged")
	if err != nil {
		return err
	}
	update, rowCount := column.expectUpdate("main@study", 0, s.bulkRowCount, 1)
	return runSteps(s.execute(s.server, column.formatAddition()),
		func() error {
			return s.measureRequest(&Result{Name: "create_branch"}, s.post("/branches", map[string]string{"name": "study"}, nil))
		},
		s.measureBranchQuery, s.execute(s.server, update),
		func() error {
			return s.measureRequest(&Result{Name: "merge_branch", Count: int64(rowCount)}, s.post("/branches/study/merge", nil, nil),
				s.checkPairs(column.formatQuery(), column.values), s.checkConflictCount("column_name = 'merged'", 0))
		},
		s.runCommand(new(any), "branch", "delete", "study"))
}

// measureBranchQuery sums the minutes of the encounters by the patient's clinic.
func (s *suite) measureBranchQuery() error {
	clinics, err := s.readPairs(s.server, "SELECT id, clinic_id FROM patients")
	if err != nil {
		return err
	}
	result, sums := &Result{Name: "branch_query"}, map[string]int{}
	err = client.ScanRows(s.ctx, s.server.database, "SELECT parent_id, minutes FROM encounters", func(row []string) error {
		var minutes int
		_, err := fmt.Sscan(row[1], &minutes)
		if clinic, hasPatient := clinics[row[0]]; hasPatient {
			sums[clinic] += minutes
			result.Count++
		}
		return err
	})
	if err != nil {
		return err
	}
	var actual map[string]string
	expected := map[string]string{}
	for clinic, sum := range sums {
		expected[clinic] = fmt.Sprint(sum)
	}
	const query = "SELECT p.clinic_id, CAST(SUM(e.minutes) AS SIGNED) FROM `main@study`.encounters e " +
		"JOIN `main@study`.patients p ON p.id = e.parent_id GROUP BY p.clinic_id"
	return s.measureRequest(result,
		func() (err error) { actual, err = s.readPairs(s.server, query); return err },
		func() error { return comparePairs(query, actual, expected) })
}

func (s *suite) measureConflictListing() error {
	column, err := s.newScratchColumn("contested")
	if err != nil {
		return err
	}
	const serverValue, laptopValue = 7001, 7002
	laptopUpdate, rowCount := column.expectUpdate(client.DatabaseName, 0, s.bulkRowCount, laptopValue)
	err = runSteps(s.execute(s.server, column.formatAddition()), s.syncLaptop,
		s.execute(s.server, column.formatUpdate(client.DatabaseName, 0, s.bulkRowCount, serverValue)), s.execute(s.laptop,
			laptopUpdate), s.syncLaptop)
	if err != nil {
		return err
	}
	result := &Result{Name: "list_conflicts"}
	// The details are parsed after the timed part.
	var details []string
	readConflicts := func() error {
		return client.ScanRows(s.ctx, s.server.database, "SELECT column_name, detail, id, kind, table_name, row_key FROM mesh_conflicts",
			func(row []string) error {
				if result.Count++; row[0] == column.name {
					details = append(details, row[1])
				}
				return nil
			})
	}
	checkDetails := func() error {
		for _, text := range details {
			var detail struct{ Versions [2]struct{ Value int } }
			err := json.Unmarshal([]byte(text), &detail)
			if err := cmp.Or(err, checkEqual("a conflict's values", [2]int{detail.Versions[0].Value, detail.Versions[1].Value}, [2]int{laptopValue, serverValue})); err != nil {
				return err
			}
		}
		return checkEqual("the number of conflicts", len(details), rowCount)
	}
	return s.measureRequest(result, readConflicts, checkDetails, s.checkPairs(column.formatQuery(), column.values))
}
