package sqlengine

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDumpWithGeneratedValuesLoads(t *testing.T) {
	session, _ := newSessionPair(t,
		"CREATE TABLE t (id INT PRIMARY KEY, twice INT AS (id * 2), n INT); CREATE TABLE keyless (n INT, twice INT AS (n * 2))")
	_, err := session.run("INSERT INTO t VALUES (1, 9, 1)")
	require.ErrorContains(t, err, "generated column")
	session.execute(`SET sql_mode = 'NO_AUTO_VALUE_ON_ZERO'; INSERT INTO t VALUES (1, 9, 1), (2, 9, 2);
		INSERT INTO main.t (twice, id) VALUES (9, 3); INSERT INTO keyless VALUES (4, 9)`)
	session.requireRows("SELECT * FROM t", "1 2 1", "2 4 2", "3 6 NULL")
	session.requireRows("SELECT * FROM keyless", "4 8")
}
