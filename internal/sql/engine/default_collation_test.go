package engine

import (
	"strings"
	"testing"

	"meshdb/internal/storage/store/storetest"
)

const surnameTable = `CREATE TABLE t (id INT PRIMARY KEY, surname VARCHAR(9), details JSON, KEY (surname)); INSERT INTO t VALUES (1, 'Smith', '{"a": "X"}')`

func TestNewDatabaseIgnoresCaseAndAccents(t *testing.T) {
	session := newTestNode(t).root
	session.execute(surnameTable + "; SET @surname = 'SMÍTH'")
	for _, condition := range []string{
		"surname LIKE 'smi%'", "surname = @surname", "surname = CAST('smith' AS CHAR)", "'a' = 'A'", "details->>'$.a' <> 'x'",
		"JSON_UNQUOTE(JSON_EXTRACT(details, '$.a')) NOT LIKE 'x'", "details NOT LIKE '%x%'",
	} {
		session.requireRows("SELECT id FROM t WHERE "+condition, "1")
	}
	session.requireRows("SHOW COLUMNS FROM t LIKE 'surname'", "surname varchar(9) YES MUL NULL ")
	session.requireRows("SELECT column_type, collation_name FROM information_schema.columns WHERE column_name = 'surname'", "varchar(9) utf8mb4_0900_ai_ci")
}

func TestEarlierDatabaseKeepsBinaryCollation(t *testing.T) {
	node := startEngine(t, storetest.NewNode(t, founderName))
	node.node.ChangeSchema("CREATE TABLE earlier (id INT PRIMARY KEY)") // in a database without a named collation, like format 3
	session := node.openSession(RootAccount, "main")
	session.requireRows(surnameTable+"; SELECT surname LIKE 'smi%', 'a' = 'A', @@collation_database FROM t", "0 0 utf8mb4_0900_bin")
	session.requireRows("CREATE DATABASE later; USE later; "+surnameTable+"; SELECT surname LIKE 'smi%' FROM t", "1")
}

func TestLongListComparesByCollation(t *testing.T) {
	root := newTestNode(t).root
	list := "(" + strings.Repeat("'other', ", 20) + "'STRASSE', 'a')"
	for collation, expected := range map[string][]string{
		"utf8mb4_0900_ai_ci": {"1", "0", "0", "NULL"}, "utf8mb4_general_ci": {"0", "1", "0", "NULL"}, "utf8mb4_unicode_ci": {"1", "1", "0", "NULL"},
	} {
		root.execute("DROP TABLE IF EXISTS t; CREATE TABLE t (id INT PRIMARY KEY, name VARCHAR(9), KEY (name)) COLLATE " + collation)
		root.requireRows("INSERT INTO t VALUES (1, 'Straße'), (2, 'Á '), (3, 'b'), (4, NULL); SELECT name IN "+list+" FROM t ORDER BY id", expected...)
		root.requireRows("SELECT id FROM t WHERE id > 2 AND name NOT IN "+list, "3")
	}
}
