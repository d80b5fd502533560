package engine

import "testing"

func TestNullLimitIsZeroAndNegativeLimitFails(t *testing.T) {
	session := newTestNode(t).root
	session.execute("CREATE TABLE t (id INT PRIMARY KEY, n INT); INSERT INTO t VALUES (1, 1), (2, 2); SET @negative = -1")
	for statement, expected := range map[string][]string{
		"SELECT id FROM t LIMIT ?":                                  nil,
		"SELECT id FROM t ORDER BY n LIMIT ?":                       nil,
		"SELECT COUNT(*) FROM t GROUP BY n LIMIT ?":                 nil,
		"SELECT id FROM t LIMIT 1 OFFSET ?":                         {"1"},
		"SELECT id FROM t UNION SELECT 9 LIMIT ?":                   nil,
		"SELECT 1 UNION SELECT 9 LIMIT ?, 18446744073709551615":     {"1", "9"},
		"(SELECT id FROM t LIMIT ?) UNION SELECT 9":                 {"9"},
		"SELECT COALESCE((SELECT id FROM t LIMIT ?), 9)":            {"9"},
		"SELECT COUNT(*) FROM (SELECT id FROM t LIMIT ?) d":         {"0"},
		"SELECT id FROM t WHERE EXISTS (SELECT 1 FROM t u LIMIT ?)": nil,
		"INSERT INTO t SELECT id + 2, n FROM t LIMIT ?":             nil,
		"UPDATE t SET n = 9 LIMIT ?":                                nil,
		"DELETE FROM t ORDER BY id LIMIT ?":                         nil,

		"WITH RECURSIVE c (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM c WHERE n < 3 LIMIT ?) SELECT n FROM c": nil,
	} {
		session.requireError("PREPARE s FROM '"+statement+"'; EXECUTE s USING @negative", 1690)
		session.requireRows("PREPARE s FROM '"+statement+"'; EXECUTE s USING @unset", expected...)
	}
	session.requireRows("CREATE PROCEDURE p(row_limit INT) SELECT id FROM t LIMIT row_limit; CALL p(NULL)")
	session.requireRows("SELECT * FROM t", "1 1", "2 2")
}
