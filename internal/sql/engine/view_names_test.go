package engine

import (
	"errors"
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/dolthub/go-mysql-server/enginetest/queries"
	"github.com/dolthub/go-mysql-server/enginetest/scriptgen/setup"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"meshdb/internal/model/schema"
	"meshdb/internal/storage/store/storetest"
)

const errorInvalidView = 1356

const viewTables = "CREATE TABLE patients (id INT PRIMARY KEY, name VARCHAR(9), clinic VARCHAR(9), date DATE, 年齢 INT, `2` INT, notes JSON); " +
	"CREATE TABLE doses (dose_id INT PRIMARY KEY, id INT, drug VARCHAR(9), count INT, FULLTEXT (drug)); CREATE TABLE staff (account VARCHAR(9) PRIMARY KEY, home VARCHAR(9)); " +
	"INSERT INTO patients VALUES (1, 'Ada', 'north', '2020-01-02', 30, 7, '[1, 2]'), (2, 'Bo', 'south', '2021-03-04', 40, 8, '[3]'), (3, 'Cy', 'north', NULL, 50, 9, NULL); " +
	"INSERT INTO doses VALUES (1, 1, 'warfarin', 2), (2, 2, 'warfarin', 3), (3, 2, 'insulin', 4), (4, 9, 'aspirin', 1); INSERT INTO staff VALUES ('nurse', 'north'); " +
	"CREATE DATABASE archive; CREATE TABLE archive.patients (id INT PRIMARY KEY, former_name VARCHAR(9)); INSERT INTO archive.patients VALUES (2, 'Bo'); " +
	"CREATE VIEW names AS SELECT id, name, UPPER(clinic) FROM patients"

// capturingChanges gives each table the names of the others' columns and of the queries' aliases.
const capturingChanges = "ALTER TABLE patients ADD drug INT DEFAULT 77 FIRST, ADD count INT DEFAULT 77, ADD home INT DEFAULT 77, ADD kind INT DEFAULT 77, ADD total INT DEFAULT 77; " +
	"ALTER TABLE doses ADD name INT DEFAULT 77 FIRST, ADD clinic INT DEFAULT 77, ADD kind INT, ADD total INT DEFAULT 77; UPDATE doses SET kind = dose_id; " +
	"ALTER TABLE staff ADD clinic VARCHAR(9) DEFAULT 'north', ADD id INT DEFAULT 77, ADD kind INT DEFAULT 77; " +
	"ALTER TABLE archive.patients ADD name VARCHAR(9) DEFAULT 'Bo'; CREATE OR REPLACE VIEW names AS SELECT date, UPPER(clinic), name, id FROM patients"

var viewQueries = []string{
	"SELECT * FROM names",
	"SELECT * FROM names WHERE id > 1",
	"SELECT name, drug FROM patients NATURAL JOIN doses",
	"SELECT * FROM patients NATURAL LEFT JOIN doses WHERE id > 1",
	"SELECT * FROM patients p NATURAL RIGHT OUTER JOIN doses AS d",
	"SELECT * FROM staff NATURAL JOIN doses NATURAL JOIN (SELECT 2 AS id, 5 AS extra) e",
	"SELECT id, d.dose_id FROM patients RIGHT JOIN doses d USING (id) ORDER BY id, dose_id",
	"SELECT patients.*, drug FROM staff JOIN patients ON home = clinic LEFT JOIN doses d USING (`id`)",
	"SELECT doses.* FROM patients JOIN doses USING (id)",
	"SELECT * FROM doses JOIN patients USING (ID)",
	"SELECT * FROM doses JOIN patients USING (id) JOIN (SELECT home AS clinic FROM staff) s USING (clinic)",
	"SELECT * FROM (SELECT d.* FROM patients NATURAL JOIN doses d) e (a, id, c, d) JOIN names USING (id)",
	"WITH c AS (SELECT doses.* FROM doses JOIN patients USING (id)) SELECT c.* FROM patients RIGHT JOIN c USING (id) UNION SELECT * FROM doses",
	"SELECT j.*, l.* FROM patients JOIN JSON_TABLE(notes, '$[*]' COLUMNS (n FOR ORDINALITY, id INT PATH '$')) j USING (id), LATERAL (SELECT name AS label) l",
	"SELECT name FROM patients p WHERE (2, 2, 'warfarin', 3) IN (SELECT d.* FROM doses d JOIN (SELECT p.id) e USING (id))",
	"WITH RECURSIVE c AS (SELECT 1 AS dose_id, 0 AS id UNION ALL SELECT d.* FROM c JOIN (SELECT dose_id, dose_id - 1 AS id FROM doses WHERE dose_id > 1) d USING (id)) SELECT * FROM c",
	"SELECT d.*, COUNT(*) AS total FROM patients JOIN doses d USING (id) GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 1",
	"SELECT drug, name FROM doses JOIN LATERAL (SELECT name, id FROM patients WHERE 年齢 > count * 10) l USING (id)",
	"SELECT drug, name FROM doses NATURAL JOIN LATERAL (SELECT name, id FROM patients WHERE 年齢 > count * 10) l",
	"SELECT id, SUM(count) FROM patients JOIN doses USING (id) GROUP BY id HAVING id > 1 AND MAX(count) > 0",
	"SELECT d.id, COUNT(*) FROM patients LEFT JOIN (SELECT * FROM doses WHERE id = 0) d USING (id) GROUP BY id",
	"SELECT name, drug FROM patients p JOIN doses d ON d.id = p.id",
	"SELECT name FROM patients WHERE EXISTS (SELECT * FROM staff WHERE account = 'nurse' AND home = clinic)",
	"SELECT name, (SELECT COUNT(*) FROM staff WHERE home = clinic), NOT id, id IS NOT NULL, (clinic), -id /* sign */ + 1, 'a', 1 + 1 FROM patients",
	"SELECT UPPER(drug) AS kind, COUNT(*) AS total FROM doses GROUP BY kind HAVING total > 0 ORDER BY total, kind",
	"SELECT UPPER(drug) kind, SUM(count) 'total' FROM doses GROUP BY (kind) WITH ROLLUP",
	"SELECT drug, SUM(count) total FROM doses GROUP BY drug ORDER BY -total LIMIT 1",
	"SELECT MAX(count) AS count, drug FROM doses GROUP BY drug HAVING count > 1 AND MIN(count) < 3",
	"SELECT LEFT(drug, 1) AS drug, COUNT(*) FROM doses GROUP BY drug HAVING drug = 'insulin'",
	"SELECT LOWER(clinic) AS kind, clinic FROM patients HAVING EXISTS (SELECT 1 FROM staff WHERE home = kind)",
	"SELECT count * 2 AS total, dose_id FROM doses ORDER BY total % 3, dose_id LIMIT 2",
	"SELECT id AS name, name AS id FROM patients ORDER BY name DESC LIMIT 1",
	"SELECT drug, SUM(count) OVER w, ROW_NUMBER() OVER (PARTITION BY drug ORDER BY count) FROM doses JOIN patients USING (id) WINDOW w AS (PARTITION BY clinic)",
	"SELECT date, CAST(date AS date), DATE '2020-01-02' = date, date + INTERVAL `2` DAY, date(date), 年齢 + 2, `2` FROM patients WHERE 年齢 > 2 ORDER BY `2` LIMIT 2",
	"SELECT count(count), GROUP_CONCAT(DISTINCT drug ORDER BY drug SEPARATOR 'drug'), count(*) * 2 FROM doses, patients WHERE name = 'Ada'",
	"SELECT SUBSTRING(name, 1, 2), SUBSTRING(name FROM 2 FOR 1), TRIM(LEADING 'A' FROM name), notes->>'$[0]', CONVERT(name USING utf8mb4), CASE name WHEN 'Bo' THEN clinic END FROM patients, doses",
	"SELECT name FROM patients WHERE id > ALL (SELECT id FROM doses WHERE name = 'Bo' AND count < 3)",
	"SELECT name, item FROM doses d, patients p, JSON_TABLE(notes, '$[*]' COLUMNS (item INT PATH '$')) j WHERE d.id = p.id",
	"SELECT name, n FROM patients, LATERAL (SELECT COUNT(*) AS n FROM staff WHERE home = clinic) l",
	"SELECT * FROM (SELECT name, LENGTH(drug), count + 1 FROM patients JOIN doses USING (id)) d WHERE `LENGTH(drug)` > 7",
	"SELECT `count + 1` FROM (SELECT count + 1 FROM doses UNION SELECT id FROM patients) d",
	"SELECT * FROM (SELECT id, name FROM patients) d (dose_id, label) JOIN doses USING (dose_id)",
	"WITH doses AS (SELECT id, drug AS kind FROM doses), c (a, b) AS (SELECT * FROM doses) SELECT name, b FROM c JOIN patients ON a = id",
	"WITH c AS (SELECT id, count + 1 FROM doses) SELECT * FROM c",
	"WITH RECURSIVE c AS (SELECT id AS total FROM patients WHERE name = 'Ada' UNION ALL SELECT total + 1 FROM c JOIN patients ON id = total) SELECT * FROM c",
	"SELECT name FROM patients UNION SELECT drug FROM doses, patients ORDER BY name LIMIT 4",
	"(SELECT name, id + 1 FROM patients ORDER BY id LIMIT 1) UNION ALL (SELECT drug, count FROM doses, staff WHERE home = 'north')",
	"SELECT DISTINCT*FROM staff",
	"SELECT column_0, name FROM (VALUES ROW(1), ROW(2)) r JOIN patients ON id = column_0",
	"SELECT drug FROM doses WHERE MATCH (drug) AGAINST ('insulin')",
	"SELECT main.patients.*, @@port > 0 AS has_port FROM main.patients",
	"SELECT name FROM patients WHERE EXISTS (SELECT 1 FROM information_schema.tables WHERE table_name = 'staff' AND patients.id = 1)",
	"SELECT id,id+1,NOT(id>1) AS kind,NOT NOT id,name LIKE 'A%' ESCAPE '!',(id)total FROM patients ORDER BY kind + total DESC LIMIT 1",
	"SELECT * FROM patients JOIN archive.patients USING (id)",
	"SELECT id FROM patients WHERE EXISTS (SELECT 1 FROM archive.patients WHERE former_name = name)",
	"SELECT CONCAT(name, 'a') , CONCAT(name, 'b' 'c'), 'x' , name = 'Ada' , id IS NULL\n, id + 2 -- two\nFROM patients",
	"SELECT 1 AS one FROM dual",
	"TABLE doses",
	"SELECT 'table' AS `table`, name FROM patients",
}

// createLegacyView stores query as it is written, as formats 1 to 4 did.
func (n *testNode) createLegacyView(name, query string) {
	n.node.Write(func(writer *storetest.Writer) {
		view := schema.StoredObject{Kind: schema.ObjectView, Name: name, Statement: "CREATE VIEW " + name + " AS " + query, Body: query, CreatedUnixMicros: 1}
		require.NoError(n.root.t, writer.ChangeSchema(schema.CreateObject(writer.GetTable("patients").DatabaseID, view)))
	})
}

func TestViewKeepsItsResultAfterSchemaChanges(t *testing.T) {
	for _, format := range []string{"present", "legacy"} {
		t.Run(format, func(t *testing.T) {
			node := newTestNode(t)
			node.root.execute(viewTables)
			peer := node.newPeer()
			var expectedRows, expectedColumns [][]string
			listColumns := func(name string) (names []string) {
				return node.root.execute("SELECT column_name FROM information_schema.columns WHERE table_schema = 'main' AND table_name = '" + name + "' ORDER BY ordinal_position")
			}
			for index, query := range viewQueries {
				name := fmt.Sprint("v", index)
				if expectedRows = append(expectedRows, node.root.execute(query)); format == "legacy" {
					node.createLegacyView(name, query)
				} else {
					node.root.execute("CREATE VIEW " + name + " AS " + query)
				}
				expectedColumns = append(expectedColumns, listColumns(name))
				require.ElementsMatch(t, expectedRows[index], node.root.execute("SELECT * FROM "+name), query)
			}
			if format == "legacy" { // its meaning is that of the schema before it in replay
				peer.syncWith(node)
			}
			peer.root.execute(capturingChanges)
			node.syncWith(peer)
			for index, query := range viewQueries {
				name := fmt.Sprint("v", index)
				require.Equal(t, expectedColumns[index], listColumns(name), query)
				shown := strings.TrimSuffix(strings.TrimPrefix(peer.root.execute("SHOW CREATE VIEW " + name)[0], name+" "), " utf8mb4 "+schema.NewDatabaseCollation)
				require.ElementsMatch(t, expectedRows[index], peer.root.execute("SELECT * FROM "+name), shown)
				require.ElementsMatch(t, expectedRows[index], peer.root.execute("DROP VIEW "+name+"; "+shown+"; SELECT * FROM "+name), shown)
			}
		})
	}
}

func TestViewNamesItsColumnsAsItsQuery(t *testing.T) {
	node := newTestNode(t)
	node.root.execute(viewTables)
	pool := node.connect(node.listen(), RootAccount, testPassword, "")
	listColumns := func(query string) []string {
		rows, err := pool.Query(query)
		require.NoError(t, err, query)
		defer rows.Close()
		names, err := rows.Columns()
		require.NoError(t, err)
		return names
	}
	for _, query := range viewQueries {
		node.root.execute("CREATE OR REPLACE VIEW v AS " + query)
		require.Equal(t, listColumns(query), listColumns("SELECT * FROM v"), query)
	}
}

func TestViewFailsWithoutItsColumn(t *testing.T) {
	const query = "SELECT id, name FROM patients WHERE clinic IN (SELECT clinic FROM sites)"
	for name, change := range map[string]func(node *testNode, createView func()){
		"rename": func(node *testNode, createView func()) {
			createView()
			node.root.execute("ALTER TABLE sites RENAME COLUMN clinic TO home")
		},
		"drop": func(node *testNode, createView func()) {
			createView()
			node.root.execute("ALTER TABLE sites DROP clinic, ADD home VARCHAR(9) DEFAULT 'north'")
		},
		"concurrent rename": func(node *testNode, createView func()) {
			peer := node.newPeer()
			peer.root.execute("ALTER TABLE sites RENAME COLUMN clinic TO home")
			createView()
			node.syncWith(peer)
		},
		"merge": func(node *testNode, createView func()) {
			node.root.execute("CALL mesh_branch('trial'); ALTER TABLE `main@trial`.sites RENAME COLUMN clinic TO home")
			createView()
			node.root.execute("CALL mesh_merge('trial')")
		},
	} {
		for _, isLegacy := range []bool{false, true} {
			t.Run(fmt.Sprint(name, " ", isLegacy), func(t *testing.T) {
				node := newTestNode(t)
				node.root.execute(viewTables + "; CREATE TABLE sites (site_id INT PRIMARY KEY, clinic VARCHAR(9)); INSERT INTO sites VALUES (1, 'north')")
				change(node, func() {
					if isLegacy {
						node.createLegacyView("v", query)
					} else {
						node.root.execute("CREATE VIEW v AS " + query)
					}
					node.root.execute("CREATE VIEW w AS SELECT * FROM v")
				})
				for _, statement := range []string{"SELECT * FROM v", "SELECT id FROM w", "UPDATE v SET name = 'x'", "DELETE FROM w", "PREPARE s FROM 'SELECT * FROM v'; EXECUTE s"} {
					node.root.requireError(statement, errorInvalidView)
				}
				require.Contains(t, node.root.execute("SHOW CREATE VIEW v")[0], "`sites`.`clinic`")
				node.root.requireError("SELECT n.missing FROM names n", mysql.ERBadFieldError)
				node.root.requireRows("ALTER TABLE sites RENAME COLUMN home TO clinic; SELECT name FROM w ORDER BY id", "Ada", "Cy")
			})
		}
	}
}

func TestViewWithCapturableNameIsRefused(t *testing.T) {
	session := newTestNode(t).root
	session.execute(viewTables)
	for query, remedy := range map[string]string{
		"SELECT id, SUM(count) AS total FROM doses GROUP BY id HAVING EXISTS (SELECT 1 FROM patients WHERE `2` = total)": "SELECT * FROM (SELECT id, SUM(count) AS total FROM doses GROUP BY id) d " +
			"WHERE EXISTS (SELECT 1 FROM patients WHERE `2` = total)",
		"SELECT id AS a, (SELECT MAX(id) FROM patients WHERE id < a) FROM patients":              "SELECT id AS a, (SELECT MAX(id) FROM patients p WHERE id < a) FROM patients",
		"SELECT id FROM patients t WHERE EXISTS (SELECT 1 FROM staff t WHERE home = clinic)":     "SELECT id FROM patients t WHERE EXISTS (SELECT 1 FROM staff s WHERE home = clinic)",
		"SELECT id FROM patients t WHERE EXISTS (SELECT 1 FROM staff t WHERE t.home = t.clinic)": "SELECT id FROM patients t WHERE EXISTS (SELECT 1 FROM (SELECT home FROM staff) t WHERE t.home = t.clinic)",
	} {
		require.Contains(t, session.requireError("CREATE VIEW refused AS "+query, mysql.ERNotSupportedYet).Message, "derived table")
		expected := session.execute(query)
		require.NotEmpty(t, expected)
		session.requireRows("CREATE OR REPLACE VIEW v AS "+remedy+"; SELECT * FROM v", expected...)
		session.requireRows("SET foreign_key_checks = 0, sql_mode = 'NO_AUTO_VALUE_ON_ZERO'; CREATE OR REPLACE VIEW dumped AS "+query+
			"; SET foreign_key_checks = 1, sql_mode = DEFAULT; SELECT * FROM dumped", expected...)
		session.requireRows("SET @saved_col_connection = @@collation_connection; CREATE OR REPLACE VIEW dumped AS "+query+
			"; SET @saved_col_connection = NULL; SELECT * FROM dumped", expected...)
	}
	for _, selected := range []string{"clinic AS clinic", "patients.clinic AS Clinic"} {
		query := "SELECT " + selected + " FROM patients GROUP BY clinic HAVING (SELECT COUNT(*) FROM staff WHERE home = clinic) > 0"
		expected := session.execute(query)
		require.NotEmpty(t, expected)
		session.requireRows("CREATE OR REPLACE VIEW v AS "+query+"; ALTER TABLE staff ADD clinic TEXT; SELECT * FROM v", expected...)
		session.execute("ALTER TABLE staff DROP clinic")
	}
	session.execute("CREATE VIEW same_table AS SELECT id FROM patients t WHERE id = (SELECT MAX(t.id) FROM patients t WHERE clinic = 'north')")
}

func TestViewWithNaturalJoinIsUpdatable(t *testing.T) {
	session := newTestNode(t).root
	session.execute(viewTables + "; CREATE VIEW v AS SELECT * FROM patients NATURAL JOIN doses; " + capturingChanges)
	session.requireRows("UPDATE v SET count = 0 WHERE name = 'Bo'; SELECT dose_id FROM doses WHERE count = 0", "2", "3")
}

func TestLegacyViewOfUnknownMeaningFails(t *testing.T) {
	node := newTestNode(t)
	node.root.execute(viewTables)
	node.createLegacyView("v", "SELECT name FROM patients WHERE clinic IN (SELECT clinic FROM sites)")
	node.root.execute("CREATE TABLE sites (site_id INT PRIMARY KEY); INSERT INTO sites VALUES (1)")
	require.Contains(t, node.root.requireError("SELECT * FROM v", errorInvalidView).Message, "create it again")
	node.root.requireError("SELECT * FROM v AS OF NOW(6)", errorInvalidView)
	require.Contains(t, node.root.execute("SHOW CREATE VIEW v")[0], "(SELECT clinic FROM sites)")
	node.root.execute("DROP VIEW v")
}

func TestInvalidViewIsRefusedWithTheErrorOfItsQuery(t *testing.T) {
	session := newTestNode(t).root
	session.execute(viewTables)
	for _, query := range []string{
		"SELECT missing FROM patients", "SELECT id FROM patients, doses", "SELECT * FROM missing", "SELECT x.* FROM patients",
		"SELECT * FROM patients JOIN missing USING (id)", "SELECT 1 FROM patients JOIN doses USING (name)", "SELECT 1 FROM (patients, doses) JOIN names USING (id)", "SELECT *",
	} {
		_, err := session.run(query)
		expected, _ := errors.AsType[*mysql.SQLError](err)
		session.requireError("CREATE VIEW v AS "+query, expected.Num)
	}
}

// The reference is the same view with its text as written. The library lets one query name a WITH outside its parentheses, which MySQL refuses.
func TestResolvedNamesChangeNoConformanceQuery(t *testing.T) {
	t.Parallel()
	node := newConformanceNode(t, append(setupData{setup.MydbData}, setup.SimpleSetup...))
	for index, test := range slices.Concat(queries.QueryTests, queries.JoinQueryTests) {
		lowercase := strings.ToLower(test.Query)
		if _, err := node.root.run("SELECT 1 FROM (" + strings.TrimRight(test.Query, "; \n\t") + "\n) d LIMIT 0"); err != nil || index%*viewQueryStride != 0 ||
			!strings.Contains(lowercase, "from") || slices.ContainsFunc([]string{"rand", "uuid", "now(", "information_schema", "for update", "as of", "union select k from c", capturableQuery}, func(word string) bool {
			return strings.Contains(lowercase, word)
		}) {
			continue
		}
		node.node.Write(func(writer *storetest.Writer) {
			view := schema.StoredObject{Kind: schema.ObjectView, Name: "written", Statement: "CREATE VIEW written AS " + test.Query, HasResolvedNames: true}
			require.NoError(t, writer.ChangeSchema(schema.CreateObject(writer.GetCatalog().GetDatabase("mydb").ID, view)))
		})
		describeView := func(name string) ([]string, error) {
			rows, err := node.root.run("SELECT * FROM " + name)
			columns, _ := node.root.run("SHOW COLUMNS FROM " + name)
			return append(rows, strings.Join(columns, ", ")), err
		}
		if expected, err := describeView("written"); err == nil {
			_, err := node.root.run("CREATE OR REPLACE VIEW resolved AS " + test.Query)
			actual, _ := describeView("resolved")
			_ = assert.NoError(t, err) && assert.ElementsMatch(t, expected, actual, "%s\n%s", test.Query, node.root.execute("SHOW CREATE VIEW resolved"))
		}
		node.root.execute("DROP VIEW written")
	}
}

// capturableQuery is part of one that TestViewWithCapturableNameIsRefused covers.
const capturableQuery = "select pk as a, (select max(pk) from one_pk where pk <= a) from one_pk order"

var viewQueryStride = flag.Int("view-query-stride", 4, "the interval of the conformance queries that run as views")
