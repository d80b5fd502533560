package engine

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

// newViewSession has views that each show only Ann's row, and a function that appends its argument to @seen.
func newViewSession(t *testing.T) (_ testSession, views []string) {
	session := newTestNode(t).root
	session.execute(`CREATE TABLE patients (id INT PRIMARY KEY, clinic INT, name VARCHAR(20), born DATE, n INT, KEY (name), KEY (born));
		INSERT INTO patients (id, clinic, name) VALUES (1, 1, 'Ann'), (2, 2, 'Bob'), (3, NULL, 'Bob');
		CREATE TABLE staff (clinic INT PRIMARY KEY); INSERT INTO staff VALUES (1), (7), (8), (9);
		CREATE TABLE guesses (guess VARCHAR(20) PRIMARY KEY, number INT); INSERT INTO guesses VALUES ('Ann', 1), ('Bob', 2);
		CREATE VIEW filtered AS SELECT id, name, born, n FROM patients WHERE clinic = 1;
		CREATE VIEW renamed AS SELECT p.id AS id, p.name AS name, born, n FROM patients p WHERE clinic + 0 = 1;
		CREATE VIEW joined AS SELECT id, name, n FROM patients p JOIN staff s ON s.clinic = p.clinic;
		CREATE VIEW listed AS SELECT id, name, n FROM patients WHERE clinic IN (SELECT clinic FROM staff);
		CREATE VIEW correlated AS SELECT id, name, n FROM patients p WHERE EXISTS (SELECT 1 FROM staff s WHERE s.clinic = p.clinic);
		CREATE VIEW nested AS SELECT * FROM listed WHERE id > 0`)
	session.execute("DELIMITER //\nCREATE FUNCTION observe(seen TEXT) RETURNS INT BEGIN SET @seen = CONCAT(@seen, seen); RETURN 1; END//")
	session.execute("CREATE VIEW observing AS SELECT * FROM listed WHERE observe(name)")
	return session, []string{"filtered", "renamed", "joined", "listed", "correlated", "nested", "observing"}
}

func TestNoConditionSeesRowsThatAViewExcludes(t *testing.T) {
	session, views := newViewSession(t)
	statements := []string{
		"SELECT id FROM $view WHERE $condition", "SELECT id FROM $view WHERE id > 0 AND $condition ORDER BY id DESC LIMIT 1",
		"SELECT name FROM $view GROUP BY name, id HAVING $condition", "SELECT id FROM (SELECT * FROM $view) d WHERE $condition",
		"WITH d AS (SELECT * FROM $view) SELECT id FROM d WHERE $condition", "SELECT id FROM $view WHERE $condition UNION SELECT 0",
		"SELECT id FROM guesses JOIN $view ON guess = name AND $condition", "SELECT id FROM guesses LEFT JOIN $view ON $condition",
		"SELECT id FROM guesses, $view WHERE number = id AND $condition", "SELECT (SELECT MAX(id) FROM $view WHERE id = number AND $condition) FROM guesses",
		"SELECT number FROM guesses WHERE number IN (SELECT id FROM $view WHERE $condition)",
		"SELECT number FROM guesses WHERE EXISTS (SELECT 1 FROM $view WHERE name = guess AND $condition)",
		"INSERT INTO staff SELECT id + 10 FROM $view WHERE $condition", "UPDATE guesses JOIN $view ON number = id SET number = 5 WHERE $condition",
		"UPDATE $view SET n = 1 WHERE $condition", "UPDATE $view SET n = 1 WHERE id > 0 AND $condition", "DELETE FROM $view WHERE $condition",
		"UPDATE guesses JOIN $view ON guess = name AND $condition SET n = 1", "UPDATE $view LEFT JOIN guesses ON guess = name AND $condition SET n = 1",
		"DELETE v FROM $view v JOIN guesses ON guess = name WHERE $condition",
	}
	for _, view := range views {
		for _, statement := range statements {
			if view == "joined" && strings.HasPrefix(statement, "DELETE") {
				continue
			}
			for _, condition := range []string{
				"observe(name)", "name = 1", "name IN (1, 2)", "name < DATE '2020-01-01'", "name = 'Bob' AND observe(CONCAT('Bob', id))",
				"EXISTS (SELECT 1 FROM staff WHERE observe(name))",
			} {
				text := strings.NewReplacer("$view", view, "$condition", condition).Replace(statement)
				session.execute("BEGIN; SET @seen = ''")
				warnings, err := session.run(text + "; SHOW WARNINGS")
				seen := session.execute("ROLLBACK; SELECT @seen")[0]
				if condition == "observe(name)" {
					assert.NoError(t, err, text)
					assert.Contains(t, seen, "Ann", text)
				} else if err != nil { // strict mode
					seen += err.Error()
				}
				assert.NotContains(t, seen+strings.Join(warnings, " "), "Bob", text)
			}
		}
	}
}

func TestViewComputesNoColumnOfAnExcludedRow(t *testing.T) {
	session, _ := newViewSession(t)
	session.execute("CREATE VIEW computed AS SELECT observe(name) AS result FROM patients WHERE clinic = 1; CREATE VIEW copied AS SELECT result FROM computed")
	for _, source := range []string{"computed", "copied", "(SELECT observe(name) AS result FROM filtered) d"} {
		assert.NotContains(t, session.execute("SET @seen = ''; SELECT * FROM " + source + " WHERE result = 1; SELECT @seen")[0], "Bob", source)
	}
}

func TestUpsertChangesNoRowThatAViewExcludes(t *testing.T) {
	session, views := newViewSession(t)
	session.execute("SET @seen = ''")
	for _, view := range views {
		session.requireError("INSERT INTO "+view+" (id) VALUES (2) ON DUPLICATE KEY UPDATE n = observe(name)", 1062)
		session.execute("INSERT INTO " + view + " (id) VALUES (1) ON DUPLICATE KEY UPDATE n = IFNULL(n, 0) + 1")
	}
	assert.NotContains(t, session.execute("SELECT @seen")[0], "Bob")
	session.requireError("REPLACE INTO filtered (id) VALUES (3)", 1062)
	session.requireRows("SELECT name, n FROM patients ORDER BY id", "Ann 7", "Bob NULL", "Bob NULL")
	session.requireRows("REPLACE INTO filtered (id, name) VALUES (1, 'Ada'); SELECT name FROM patients WHERE id = 1", "Ada")
}

func TestViewWriteRefusesJoinsThatCannotBeGuarded(t *testing.T) {
	session, _ := newViewSession(t)
	for _, from := range []string{
		"listed v, LATERAL (SELECT observe(v.name)) d", "listed v, JSON_TABLE(v.name, '$' COLUMNS (a INT PATH '$')) d",
		"guesses JOIN staff ON observe(guess) JOIN listed ON name = guess",
	} {
		session.requireError("UPDATE "+from+" SET n = 1", 1235)
	}
	session.requireError("UPDATE listed v JOIN filtered o ON o.id = v.id SET v.n = 1", 1235)
	session.execute("UPDATE filtered v JOIN listed o ON o.id = v.id SET v.n = 1; UPDATE listed SET n = n + 1 WHERE id IN (SELECT number FROM (SELECT * FROM guesses) d)")
	session.requireRows("SELECT n FROM patients ORDER BY id", "2", "NULL", "NULL")
}

func TestLeakproofConditionUsesIndexThroughView(t *testing.T) {
	session, _ := newViewSession(t)
	session.execute("SET @id = 1; INSERT INTO patients (id) WITH RECURSIVE n (i) AS (SELECT 4 UNION ALL SELECT i + 1 FROM n WHERE i < 500) SELECT i FROM n")
	for _, statement := range []string{"SELECT * FROM filtered", "SELECT * FROM renamed", "UPDATE filtered SET n = 1", "DELETE FROM renamed"} {
		for _, condition := range []string{
			"id = 1", "id = '1'", "id = @id", "id IN (1, 2) AND observe(name)", "id BETWEEN 1 AND 2", "name = 'Ann'", "name LIKE 'An%'",
			"name IN ('a'" + strings.Repeat(", 'b'", 20) + ")", "born = '2020-01-01'", "born > NOW() - INTERVAL 1 DAY",
		} {
			text := "EXPLAIN PLAN " + statement + " WHERE " + condition
			assert.Contains(t, strings.Join(session.execute(text), "\n"), "IndexedTableAccess", text)
		}
	}
}

// The second view calls observe or warns, so a join that reaches it through an excluded row of the first reveals that row.
func TestJoinedViewRunsForNoExcludedRow(t *testing.T) {
	t.Parallel()
	session, _ := newViewSession(t)
	session.execute("DELIMITER //\nCREATE FUNCTION is_listed(c INT) RETURNS INT RETURN c = 1//")
	session.execute(`INSERT INTO guesses WITH RECURSIVE n (i) AS (SELECT 4 UNION ALL SELECT i + 1 FROM n WHERE i < 400) SELECT i, 0 FROM n;
		INSERT INTO staff SELECT guess + 10 FROM guesses WHERE number = 0;
		CREATE VIEW called AS SELECT id, name, n FROM patients WHERE is_listed(clinic);
		CREATE VIEW gated AS SELECT id, name, n FROM patients WHERE clinic > 0 AND is_listed(@clinic);
		CREATE VIEW observer AS SELECT * FROM guesses WHERE observe(guess);
		CREATE VIEW warning AS SELECT guess, SUM(guess + 0) AS number FROM guesses GROUP BY guess`)
	for _, view := range []string{"renamed", "called", "gated", "joined", "nested"} {
		for _, other := range []string{"observer", "warning"} {
			for _, join := range []string{"$view v JOIN $other o ON guess = name", "$view v, $other o", "$other o JOIN $view v ON guess = name"} {
				join = strings.NewReplacer("$view", view, "$other", other).Replace(join)
				session.execute("CREATE OR REPLACE VIEW pair AS SELECT v.*, o.* FROM " + join)
				var outcomes [2][]string
				for index, excludedName := range []string{"Bob", "Cyd"} {
					session.execute("UPDATE patients SET name = '" + excludedName + "' WHERE id > 1")
					for _, statement := range []string{
						"UPDATE $join SET n = 1", "UPDATE $join SET n = 1, number = 1", "UPDATE $join SET number = 1", "DELETE v FROM $join", "DELETE v, o FROM $join",
						"UPDATE pair SET n = 1", "UPDATE pair SET number = 1", "INSERT INTO staff SELECT 1000 FROM $join",
					} {
						text := strings.ReplaceAll(statement, "$join", join) + " WHERE id = 2 AND name = 'Bob'"
						warnings, err := session.run("SET @seen = ''; " + text + "; SHOW WARNINGS")
						outcomes[index] = append(outcomes[index], fmt.Sprint(text, warnings, err, session.execute("SELECT @seen")))
					}
				}
				assert.Equal(t, outcomes[0], outcomes[1], join)
			}
		}
	}
}

func TestCheckOptionOfAJoinSeesNoExcludedRow(t *testing.T) {
	session, views := newViewSession(t)
	for _, view := range views {
		for _, option := range []string{"LOCAL", "CASCADED"} {
			session.execute("CREATE OR REPLACE VIEW pair AS SELECT guess, number FROM guesses JOIN " + view + " ON observe(name) AND number = id WITH " + option + " CHECK OPTION")
			session.execute("BEGIN; SET @seen = ''; INSERT INTO pair (guess, number) VALUES ('Ada', 1)")
			session.requireError("INSERT INTO pair (guess, number) VALUES ('Cyd', 2)", 1369)
			session.requireError("UPDATE pair SET number = 2", 1369)
			assert.NotContains(t, session.execute("ROLLBACK; SELECT @seen")[0], "Bob", "view=%s, option=%s", view, option)
		}
	}
}
