package engine

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var serialHistoryCount = flag.Int("serial-histories", 12, "number of random histories in TestSerialHistoriesKeepEveryParent")

const serialSetup = `CREATE TABLE p (id INT PRIMARY KEY, mrn INT UNIQUE, note INT);
	CREATE TABLE by_id (id INT PRIMARY KEY, parent INT);
	CREATE TABLE by_mrn (id INT PRIMARY KEY, parent INT);
	CREATE TABLE in_key (parent INT PRIMARY KEY, FOREIGN KEY (parent) REFERENCES p (id) ON DELETE CASCADE ON UPDATE CASCADE);
	CREATE TABLE nested (id INT PRIMARY KEY, parent INT, FOREIGN KEY (parent) REFERENCES in_key (parent) ON DELETE CASCADE ON UPDATE CASCADE);
	INSERT INTO p VALUES (0, 0, 0), (1, 1, 1); INSERT INTO by_id VALUES (0, 0), (1, 1); INSERT INTO by_mrn VALUES (0, 0), (1, 1);
	INSERT INTO in_key VALUES (0), (1); INSERT INTO nested VALUES (0, 0), (1, 1)`

const listOrphans = `SELECT 'by_id', CONCAT('[', id, ']') FROM by_id WHERE parent IS NOT NULL AND parent NOT IN (SELECT id FROM p)
	UNION SELECT 'by_mrn', CONCAT('[', id, ']') FROM by_mrn WHERE parent IS NOT NULL AND parent NOT IN (SELECT mrn FROM p)
	UNION SELECT 'in_key', CONCAT('[', parent, ']') FROM in_key WHERE parent NOT IN (SELECT id FROM p)
	UNION SELECT 'nested', CONCAT('[', id, ']') FROM nested WHERE parent IS NOT NULL AND parent NOT IN (SELECT parent FROM in_key) ORDER BY 1, 2`

// serialStatements has a ? for each random number.
var serialStatements = []string{
	"INSERT INTO p VALUES (?, ?, ?)", "REPLACE INTO p VALUES (?, ?, ?)", "DELETE FROM p WHERE id = ?",
	"UPDATE p SET id = ? WHERE id = ?", "UPDATE p SET mrn = ? WHERE id = ?", "UPDATE p SET note = ?",
	"UPDATE p SET mrn = mrn + 10; UPDATE p SET mrn = 12 - mrn", "UPDATE p SET id = id + 10; UPDATE p SET id = 12 - id",
	"REPLACE INTO by_id VALUES (?, ?)", "UPDATE by_id SET parent = ? WHERE id = ?", "UPDATE by_id SET id = ? WHERE id = ?", "DELETE FROM by_id WHERE id = ?",
	"REPLACE INTO by_mrn VALUES (?, ?)", "UPDATE by_mrn SET parent = ? WHERE id = ?", "UPDATE by_mrn SET id = ? WHERE id = ?",
	"REPLACE INTO in_key VALUES (?)", "UPDATE in_key SET parent = ? WHERE parent = ?", "REPLACE INTO nested VALUES (?, ?)",
}

var serialSchemaChanges = map[string]string{
	"drop keys": "ALTER TABLE by_id DROP FOREIGN KEY has_id; ALTER TABLE by_mrn DROP FOREIGN KEY has_mrn",
	"add keys": `ALTER TABLE by_id ADD CONSTRAINT has_id FOREIGN KEY (parent) REFERENCES p (id) ON DELETE SET NULL ON UPDATE CASCADE;
		ALTER TABLE by_mrn ADD CONSTRAINT has_mrn FOREIGN KEY (parent) REFERENCES p (mrn) ON DELETE CASCADE ON UPDATE CASCADE`,
}

// generateSerialHistory returns steps for runSerialHistory.
func generateSerialHistory(random *rand.Rand) (steps []string) {
	for range 60 {
		step := serialStatements[random.IntN(len(serialStatements))]
		if random.IntN(2) == 0 {
			controls := []string{"commit", "commit", "commit", "revert", "revert three", "unwind", "branch", "merge", "leave", "drop keys", "add keys", "add keys", "SET foreign_key_checks = ? > 0"}
			step = controls[random.IntN(len(controls))]
		}
		for strings.Contains(step, "?") {
			step = strings.Replace(step, "?", fmt.Sprint(random.IntN(3)), 1)
		}
		steps = append(steps, step)
	}
	return steps
}

// runSerialHistory returns an error if a commit is refused, or the conflicts differ from the rows that lack a parent.
func runSerialHistory(t *testing.T, steps []string) error {
	session := newTestNode(t).root
	session.execute(serialSetup + ";" + serialSchemaChanges["add keys"] + "; BEGIN")
	var commits []string // of the current database, newest first
	var orphans []string
	hasKeys := true
	branchName, lastCommit := "", session.execute("SELECT mesh_last_commit()")[0]
	commitAndCheck := func(script string) error {
		if _, err := session.run(script); err != nil {
			return err
		}
		if id := session.execute("SELECT mesh_last_commit()")[0]; id != lastCommit && id != "NULL" {
			commits, lastCommit = slices.Insert(commits, 0, id), id
		}
		if len(orphans) > 0 { // a revert does not delete the parent of a shown child, so it could not return to that state
			commits = nil
		}
		hasKeys = strings.Contains(session.execute("SHOW CREATE TABLE by_id")[0], "FOREIGN KEY")
		conflicts := session.execute("SELECT table_name, row_key FROM mesh_conflicts ORDER BY 1, CAST(row_key AS CHAR)")
		if orphans = session.execute(listOrphans); hasKeys && !slices.Equal(conflicts, orphans) {
			return fmt.Errorf("conflicts are %v, expected %v", session.execute("SELECT kind, table_name, row_key FROM mesh_conflicts"), orphans)
		}
		return nil
	}
	for index, step := range append(slices.Clone(steps), "leave") {
		if step != strings.ToLower(step) {
			_, _ = session.run(step) // a random statement can break a constraint
			continue
		}
		err := commitAndCheck("COMMIT")
		latest := slices.Clone(commits[:min(3, len(commits))])
		switch {
		case err != nil:
		case step == "revert" && len(latest) > 0:
			err = commitAndCheck("CALL mesh_revert('" + latest[0] + "')")
		case step == "revert three" && len(latest) > 0:
			err = commitAndCheck("CALL mesh_revert('" + strings.Join(latest, "', '") + "')")
		case step == "unwind":
			for ; len(latest) > 0 && err == nil; latest = latest[1:] {
				err = commitAndCheck("CALL mesh_revert('" + latest[0] + "')")
			}
			commits = nil
		case step == "drop keys" && hasKeys, step == "add keys" && !hasKeys && len(orphans) == 0:
			err = commitAndCheck(serialSchemaChanges[step])
			commits = nil
		case step == "branch" && branchName == "":
			branchName, commits = fmt.Sprint("b", index), nil
			session.execute("CALL mesh_branch('" + branchName + "'); USE `main@" + branchName + "`")
		case (step == "merge" || step == "leave") && branchName != "" && len(orphans) == 0:
			commits = nil
			if err = errors.Join(commitAndCheck("USE main"), commitAndCheck("CALL mesh_merge('"+branchName+"')")); step == "merge" {
				commits = nil
				session.execute("USE `main@" + branchName + "`")
			} else {
				branchName = ""
			}
		}
		if strings.HasPrefix(step, "revert") {
			commits = commits[:min(1, len(commits))]
		}
		if err != nil {
			return err
		}
		session.execute("BEGIN")
	}
	session.execute("ROLLBACK")
	return nil
}

func TestRevertsAndMergesKeepEveryParent(t *testing.T) {
	t.Parallel()
	const swapKeys, disableChecks = "UPDATE p SET id = id + 10; UPDATE p SET id = 12 - id", "SET foreign_key_checks = 0"
	const replaceParent = "REPLACE INTO p VALUES (1, 1, 2)"
	for name, steps := range map[string][]string{
		"merge of an equal reference to a new parent": {"branch", replaceParent, "commit", "UPDATE by_id SET parent = 1 WHERE id = 1"},
		"merge of a parent that returned to its key":  {"branch", swapKeys, "commit", swapKeys},
		"merge that skips a generation":               {"branch", disableChecks, "REPLACE INTO in_key VALUES (1)", "commit", "REPLACE INTO in_key VALUES (1)"},
		"merge of a reverted adoption":                {"branch", disableChecks, replaceParent, "COMMIT; SET @id = mesh_last_commit()", "merge", "COMMIT; CALL mesh_revert(@id)"},
		"adoption of a child that changes its key":    {disableChecks, replaceParent, "UPDATE by_mrn SET id = 2 WHERE id = 1"},
		"revert of an adopted child's deletion":       {disableChecks, replaceParent, "commit", "DELETE FROM by_id", "revert"},
		"revert of an adoption with a deletion":       {disableChecks, replaceParent, "commit", "DELETE FROM nested; DELETE FROM in_key", "revert three"},
		"revert of an adoption after a replacement":   {disableChecks, replaceParent, "commit", "REPLACE INTO by_id VALUES (1, 0)", "unwind"},
		"revert of an insert after a key swap":        {"INSERT INTO p VALUES (2, 2, 2)", "commit", swapKeys, "unwind"},
	} {
		t.Run(name, func(t *testing.T) { require.NoError(t, runSerialHistory(t, steps)) })
	}
}

// Without concurrency, every author has seen every row. So a child is in a conflict only while its parent is missing.
func TestSerialHistoriesKeepEveryParent(t *testing.T) {
	for seed := range *serialHistoryCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			steps := generateSerialHistory(rand.New(rand.NewPCG(uint64(seed), 0)))
			err := runSerialHistory(t, steps)
			for _, length := range []int{16, 4, 1, 1} {
				for start := len(steps) - length; start >= 0 && err != nil; start -= length {
					shorter := slices.Delete(slices.Clone(steps), start, start+length)
					if shorterErr := runSerialHistory(t, shorter); shorterErr != nil {
						steps, err = shorter, shorterErr
					}
				}
			}
			require.NoError(t, err, strings.Join(steps, " | "))
		})
	}
}
