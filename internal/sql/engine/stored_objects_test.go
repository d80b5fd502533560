package engine

import (
	"strings"
	"testing"

	"github.com/dolthub/vitess/go/mysql"
	"github.com/stretchr/testify/require"

	"meshdb/internal/model/schema"
	"meshdb/internal/storage/store/storetest"
)

func TestObjectOfBranchWorksAfterMerge(t *testing.T) {
	node := newTestNode(t)
	node.root.execute("CREATE TABLE t (id INT PRIMARY KEY, phone TEXT); CREATE TABLE log (id INT); CREATE DATABASE other; CREATE TABLE other.u (id INT); " +
		"CALL mesh_branch('trial'); " +
		"CREATE TRIGGER a BEFORE INSERT ON `main@trial`.t FOR EACH ROW SET NEW.phone = TRIM(NEW.phone); " +
		"CREATE TRIGGER `main@trial`.b AFTER INSERT ON t FOR EACH ROW INSERT INTO `main@trial`.log VALUES (NEW.id); " +
		"CREATE VIEW `main@trial`.v AS SELECT `main@trial`.t.phone FROM `main@trial`.t; " +
		"CREATE PROCEDURE `main@trial`.p() SELECT id FROM `main@trial`.log")
	node.root.requireRows("SHOW TRIGGERS")
	node.root.requireError("CREATE VIEW `main@trial`.w AS SELECT id FROM `other@trial`.u", mysql.ERNotSupportedYet)
	node.root.requireError("CREATE VIEW other.w AS SELECT id FROM t", mysql.ERNotSupportedYet)
	node.root.requireError("CREATE TRIGGER other.c BEFORE INSERT ON main.t FOR EACH ROW SET NEW.id = 1", 1435)
	node.root.execute("CALL mesh_merge('trial')")
	peer := node.newPeer().root
	peer.requireRows("INSERT INTO t VALUES (1, ' 7 '); SELECT * FROM v", "7")
	peer.requireRows("CALL p()", "1")
	require.Len(t, peer.execute("DELETE FROM log; DROP TABLE log; SHOW TRIGGERS"), 2)
}

func TestViewKeepsTheColumnsOfItsStars(t *testing.T) {
	for query, expected := range map[string]string{
		"SELECT * FROM a UNION ALL SELECT * FROM b":                                      "1 5 80",
		"SELECT DISTINCT x.* FROM b AS x WHERE EXISTS (SELECT * FROM b WHERE id = x.id)": "1 5 80",
		"WITH c AS (SELECT * FROM b) SELECT *, id * 2 AS twice FROM c":                   "1 5 80 2",
		"SELECT * FROM (SELECT main.b.*, COUNT(*) AS n FROM b GROUP BY id) AS d":         "1 5 80 1",
		"SELECT * FROM b JOIN (SELECT 1 AS id, 2 AS Other) AS d USING (id)":              "1 5 80 2",
	} {
		session := newTestNode(t).root
		session.requireRows("CREATE TABLE a (id INT PRIMARY KEY, dose INT, Weight INT); CREATE TABLE b LIKE a; INSERT INTO b VALUES (1, 5, 80); "+
			"CREATE VIEW v AS "+query+"; ALTER TABLE b MODIFY weight INT AFTER id, ADD note TEXT FIRST; SELECT * FROM v", expected)
	}
}

func TestShownViewCreatesTheSameView(t *testing.T) {
	session := newBinaryTestNode(t).root
	session.execute("CREATE TABLE t (name TEXT, doctor TEXT); INSERT INTO t VALUES ('North', 'Berg')")
	for _, definition := range []string{
		"CREATE VIEW v (clinic, name) AS SELECT name, doctor FROM t",
		"CREATE VIEW main.v AS SELECT doctor AS name FROM t WITH CHECK OPTION",
		"CREATE VIEW v AS SELECT doctor AS name FROM t WITH CASCADED CHECK OPTION -- comment\n",
		"CREATE VIEW v AS SELECT doctor AS name FROM t # comment\n",
		"CREATE VIEW v AS SELECT doctor/* two\nlines */AS name FROM t",
		`SET sql_mode = 'ANSI_QUOTES'; CREATE VIEW "v" AS SELECT "doctor" AS "name" FROM t`,
		"PREPARE s FROM 'CREATE VIEW v AS SELECT doctor AS name FROM t WHERE name NOT LIKE ''\\\\%'''; EXECUTE s",
	} {
		for _, show := range []string{"SHOW CREATE VIEW v", "SHOW CREATE TABLE v"} {
			shown := session.execute("DROP VIEW IF EXISTS v; " + definition + "; SET sql_mode = DEFAULT; " + show)[0]
			shown = strings.TrimSuffix(strings.TrimPrefix(shown, "v "), " utf8mb4 utf8mb4_0900_bin")
			session.requireRows("DROP VIEW v; /*!50001 "+shown+" */; SELECT name FROM v", "Berg")
		}
	}
	session.requireError("SET sql_mode = 'PIPES_AS_CONCAT'; CREATE VIEW w AS SELECT 1 || 2", mysql.ERNotSupportedYet)
}

func TestShownRoutineHasItsMode(t *testing.T) {
	session := newTestNode(t).root
	session.execute("CREATE TABLE t (n INT); SET sql_mode = 'PIPES_AS_CONCAT'; CREATE PROCEDURE p() SELECT 4 || 2; " +
		"/*!50003 CREATE*/ /*!50003 TRIGGER g BEFORE INSERT ON t FOR EACH ROW SET NEW.n = 4 || /* c */ 2 */; SET sql_mode = DEFAULT")
	require.Contains(t, session.execute("SHOW CREATE PROCEDURE p")[0], "p PIPES_AS_CONCAT CREATE")
	require.Regexp(t, `^g PIPES_AS_CONCAT CREATE +TRIGGER .* -- c\n 2 utf8`, session.execute("SHOW CREATE TRIGGER g")[0])
	session.requireRows("INSERT INTO t VALUES (0); SELECT n FROM t", "42")
}

func TestDefinitionCanPrecedeOtherStatements(t *testing.T) {
	node := newTestNode(t)
	_, err := node.connect(node.listen(), RootAccount, testPassword, "multiStatements=true").Exec("CREATE TABLE t (n INT); " +
		"CREATE TRIGGER g BEFORE INSERT ON t FOR EACH ROW BEGIN SET NEW.n = 7; END; CREATE VIEW v AS SELECT n FROM t; " +
		"CREATE PROCEDURE p() INSERT INTO t VALUES (1); CALL p(); -- comment")
	require.NoError(t, err)
	node.root.requireRows("SELECT * FROM v", "7")
}

func TestExecuteRunsInDatabaseOfPrepare(t *testing.T) {
	session := newTestNode(t).root
	session.requireRows("CREATE TABLE t (n INT); INSERT INTO t VALUES (1), (2); CREATE DATABASE other; CREATE TABLE other.t AS SELECT * FROM t; "+
		"PREPARE s FROM 'DELETE FROM t WHERE n = ?'; USE other; SET @n = 1; EXECUTE s USING @n; "+
		"SELECT DATABASE(), (SELECT COUNT(*) FROM main.t), COUNT(*) FROM t", "other 1 2")
}

func TestSetNamesAppliesCollation(t *testing.T) {
	session := newTestNode(t).root
	session.requireRows("SET NAMES 'utf8mb4' COLLATE 'utf8mb4_general_ci', @n = 1; SELECT @@collation_connection, 'Mg' = 'mg'", "utf8mb4_general_ci 1")
	session.requireRows("SET NAMES utf8mb4 COLLATE utf8mb4_bin; SELECT @@collation_connection, 'Mg' = 'mg'", "utf8mb4_bin 0")
}

func TestColumnExpressionCanBeCondition(t *testing.T) {
	newTestNode(t).root.requireRows("CREATE TABLE t (n INT, a INT GENERATED ALWAYS AS (n > 0) STORED, b INT DEFAULT (n IS NULL), at DATETIME DEFAULT (NOW())); "+
		"ALTER TABLE t ADD c INT AS (n = 1 OR (n = 2)); INSERT INTO t (n) VALUES (2); SELECT a, b, c FROM t", "1 0 1")
}

// Format 2 stored a statement as it was written.
func TestObjectStoredAsWrittenWorks(t *testing.T) {
	node := newTestNode(t)
	node.root.execute("CREATE TABLE t (name TEXT)")
	for kind, statement := range map[schema.ObjectKind]string{
		schema.ObjectView:    "/*!50001 CREATE VIEW `main@gone`.x AS SELECT name FROM t WHERE name LIKE '%\\%\\%' */ -- comment",
		schema.ObjectTrigger: "/*!50003 CREATE*/ TRIGGER x BEFORE INSERT ON `main@gone`.t FOR EACH ROW SET NEW.name = CONCAT(NEW.name, '\\_\\_', 1--1)",
	} {
		node.node.Write(func(writer *storetest.Writer) {
			object := schema.StoredObject{Kind: kind, Name: "x", Statement: statement}
			require.NoError(t, writer.ChangeSchema(schema.CreateObject(writer.GetTable("t").DatabaseID, object)))
		})
	}
	node.root.requireRows("INSERT INTO t VALUES ('a'); SELECT * FROM t", `a\_\_2`)
	node.root.requireRows("SELECT * FROM x")
	require.Len(t, node.root.execute("SHOW TRIGGERS"), 1)
	require.NotContains(t, node.root.execute("SHOW CREATE TRIGGER x")[0], "/*!")
}

func TestSlashCommentsOfFormat2StayComments(t *testing.T) {
	node := newTestNode(t)
	node.root.execute("CREATE TABLE t (name TEXT); CREATE TABLE other (n INT)")
	for kind, statement := range map[schema.ObjectKind]string{
		schema.ObjectView:      "CREATE VIEW x AS SELECT name // the patient's\n FROM t // all",
		schema.ObjectTrigger:   "CREATE TRIGGER x BEFORE INSERT ON t FOR EACH ROW //* don't */ 1\n SET NEW.name = CONCAT(NEW.name, '//') // `suffix",
		schema.ObjectProcedure: "CREATE PROCEDURE x() BEGIN // one; two\n INSERT INTO other VALUES (6 /* // */ / 2); END",
	} {
		node.node.Write(func(writer *storetest.Writer) {
			object := schema.StoredObject{Kind: kind, Name: "x", Statement: statement}
			require.NoError(t, writer.ChangeSchema(schema.CreateObject(writer.GetTable("t").DatabaseID, object)))
		})
	}
	node.root.requireRows("INSERT INTO other VALUES (1); DELETE FROM other; CALL x(); SELECT * FROM other", "3")
	node.root.requireRows("INSERT INTO t VALUES ('a'); SELECT * FROM x", "a//")
	require.Len(t, node.root.execute("SHOW TRIGGERS"), 1)
	node.root.requireRows("DROP TRIGGER x; CREATE VIEW quotient AS SELECT 6 //* comment */ 2 = 3 AS n; SELECT * FROM quotient", "1")
}

func TestShownTriggersCanBeCreatedInTheirOrder(t *testing.T) {
	session := newTestNode(t).root
	session.execute("CREATE TABLE t (s TEXT)")
	for _, trigger := range [][2]string{{"b", ""}, {"a", "PRECEDES b"}, {"c", "FOLLOWS `a`"}} {
		session.execute("CREATE TRIGGER " + trigger[0] + " BEFORE INSERT ON t FOR EACH ROW " + trigger[1] + " SET NEW.s = CONCAT(NEW.s, '" + trigger[0] + "')")
	}
	session.requireRows("INSERT INTO t VALUES (''); SELECT s FROM t", "acb")
	dump := "DROP TABLE t; CREATE TABLE t (s TEXT);"
	for _, name := range session.execute("SELECT trigger_name FROM information_schema.triggers ORDER BY action_order") {
		statement, _, _ := strings.Cut(strings.TrimPrefix(session.execute("SHOW CREATE TRIGGER " + name)[0], name), " utf8mb4")
		dump += statement + ";"
	}
	session.requireRows(dump+"INSERT INTO t VALUES (''); SELECT s FROM t", "acb")
}

func TestViewDefinitionIsShownAfterItsSourceIsDropped(t *testing.T) {
	session := newTestNode(t).root
	session.execute("CREATE TABLE t (id INT PRIMARY KEY); CREATE VIEW v AS SELECT * FROM t; CREATE VIEW w AS SELECT id FROM v UNION SELECT 1")
	inner, outer := session.execute("SHOW CREATE VIEW v"), session.execute("SHOW CREATE VIEW w")
	require.Equal(t, inner, session.execute("DROP TABLE t; SHOW CREATE VIEW v"))
	require.Equal(t, outer, session.execute("DROP VIEW v; SHOW CREATE VIEW w"))
}

func TestHandlerAndIgnoreInTriggerCoverConversion(t *testing.T) {
	const insertion = "INTO doses VALUES (CAST(NEW.dose AS SIGNED))"
	for body, expected := range map[string]string{
		"INSERT IGNORE " + insertion: "12",
		"BEGIN DECLARE CONTINUE HANDLER FOR SQLEXCEPTION INSERT INTO doses VALUES (0); INSERT " + insertion + "; END":              "0",
		"BEGIN DECLARE CONTINUE HANDLER FOR SQLEXCEPTION INSERT INTO doses VALUES (0); SET NEW.id = CAST(NEW.dose AS SIGNED); END": "0",
	} {
		session := newTestNode(t).root
		session.execute("CREATE TABLE t (id INT PRIMARY KEY, dose TEXT); CREATE TABLE doses (amount INT)")
		session.execute("DELIMITER //\nCREATE TRIGGER a BEFORE INSERT ON t FOR EACH ROW " + body + "//")
		session.requireRows("INSERT INTO t VALUES (1, '12 mg'); SELECT amount FROM doses", expected)
		session.requireError("INSERT INTO t VALUES (CAST('2x' AS SIGNED), '3')", mysql.ERTruncatedWrongValue)
		session.execute("CREATE TRIGGER b AFTER INSERT ON t FOR EACH ROW INSERT " + insertion)
		session.requireError("INSERT INTO t VALUES (4, '5 mg')", mysql.ERTruncatedWrongValue)
		session.requireRows("INSERT IGNORE INTO t VALUES (4, '5 mg'); SELECT COUNT(*) FROM t", "2")
	}
}

func TestProcedureIsListedWhateverTheSessionSettings(t *testing.T) {
	node := newTestNode(t)
	node.root.execute(`CREATE TABLE t (n INT); SET sql_mode = 'ANSI_QUOTES'; CREATE PROCEDURE quoted() SELECT "n" FROM "t"; SET sql_mode = DEFAULT;
		CREATE PROCEDURE plain() SIGNAL SQLSTATE "45000"; CREATE USER backup, pharmacist; GRANT SELECT ON *.* TO backup;
		CREATE DATABASE pharmacy; GRANT ALL ON pharmacy.* TO pharmacist`)
	query := "SELECT routine_name, sql_mode LIKE '%ANSI_QUOTES%' FROM information_schema.routines WHERE routine_schema = 'main' ORDER BY 1"
	for _, session := range []testSession{node.root, node.openSession(RootAccount, ""), node.openSession("backup", "main")} {
		session.requireRows(query, "plain 0", "quoted 1")
		session.requireRows("SET sql_mode = 'ANSI_QUOTES'; "+query, "plain 0", "quoted 1")
		session.requireRows("SELECT @@sql_mode", "ANSI_QUOTES")
	}
	node.openSession("pharmacist", "pharmacy").requireRows(query)
	node.openSession("backup", "main").requireError(query+"; CALL plain()", 1142)
}

func TestViewWithoutDefinerKeepsAnIllegalCollationMix(t *testing.T) {
	session := newTestNode(t).root
	session.execute(`CREATE TABLE t (a TEXT COLLATE utf8mb4_general_ci, b TEXT COLLATE utf8mb4_0900_as_cs); INSERT INTO t VALUES ('a', 'A');
		SET foreign_key_checks = 0, sql_mode = 'NO_AUTO_VALUE_ON_ZERO';
		CREATE SQL SECURITY INVOKER VIEW names AS SELECT a FROM t WHERE a = b UNION SELECT b FROM t;
		CREATE VIEW loaded AS SELECT a FROM t UNION SELECT b FROM t; SET foreign_key_checks = 1, sql_mode = DEFAULT`)
	session.requireRows("SELECT * FROM names", "a")
	session.execute("SHOW CREATE TABLE loaded; SHOW COLUMNS FROM loaded")
	session.requireError("SELECT a FROM t UNION SELECT b FROM t", 1267)
}
