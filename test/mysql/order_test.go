package mysql_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
)

// An index can replace a sort only if it is on the sorted column, and not on another with its name.
func TestOrderOfRenamedColumnsMatchesMariaDB(t *testing.T) {
	f := newFixture(t)
	pair := sessionPair{reference: f.connect(f.startMariaDB(), "main"), tested: f.connect(f.clinic, "main")}
	for _, side := range []*session{pair.reference, pair.tested} {
		side.execute("CREATE TABLE a (id INT PRIMARY KEY, k INT, n INT, KEY (k))", "CREATE TABLE c LIKE a",
			"INSERT INTO a WITH RECURSIVE r (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM r WHERE i < 306) SELECT i, i * 7 % 307, i * 11 % 307 FROM r",
			"INSERT INTO c SELECT id, n, k FROM a")
	}
	for _, derived := range []string{
		"SELECT k AS id, id AS k FROM a", "SELECT k AS id, 1 AS k FROM a", "SELECT -id AS id, k FROM a", "SELECT * FROM a WHERE k > 3",
		"SELECT id, k FROM a ORDER BY id LIMIT 3", "SELECT n AS id, k FROM a ORDER BY a.id", "SELECT DISTINCT n AS id, k FROM a",
		"SELECT a.n AS id, c.k FROM a JOIN c ON a.id = c.id", "SELECT c.n AS id, a.k FROM a c JOIN c a ON a.id = c.k",
		"SELECT id, k FROM (SELECT n AS id, id AS k FROM a ORDER BY k LIMIT 4) a", "SELECT k AS id, MAX(id) AS k FROM a GROUP BY a.k",
	} {
		for _, template := range []string{
			"SELECT id FROM (%s) a ORDER BY %s", "SELECT id FROM (%s) y ORDER BY %s LIMIT 2", "SELECT id FROM (%s) a JOIN (SELECT 1) z ORDER BY %s",
			"SELECT (SELECT id FROM (%s) y ORDER BY %s LIMIT 1) FROM a y LIMIT 1",
			"SELECT id FROM (%s) x JOIN (SELECT k AS j FROM a) z ON k = j AND (SELECT 1 FROM c WHERE k <> x.id LIMIT 1) ORDER BY %s LIMIT 2",
		} {
			for _, order := range []string{"id", "id DESC", "k, id"} {
				query := statement{text: fmt.Sprintf(template, derived, order), isOrdered: true}
				assert.Empty(t, pair.findDifference(query), query)
			}
		}
	}
}
