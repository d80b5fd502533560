package mysql_test

import (
	"fmt"
	"strings"
	"testing"
)

// assignedTexts has, for each type, texts that MariaDB and MySQL read alike.
var assignedTexts = []struct{ sqlType, texts string }{
	{"INT", "7|-3|17.0|1.5|1e2|99999999999|"},
	{"INT AUTO_INCREMENT UNIQUE", "7|17.0|1.5|1e2"},
	{"DECIMAL(6,2)", "1.5|-0.005|5|1e2|99999|"},
	{"DOUBLE", "1.5|-2|1e2|"},
	{"DATE", "2024-01-02|2024/1/2|24.1.2|2024-02-30"},
	{"DATETIME", "2024-01-02 09:05:00|2024/01/02 09:05:00|2024-1-2 9:05|2024-01-02T09:05:00|2024-01-02 25:00:00"},
	{"TIME", "9:05|09:05:00|1 02:03|-1:00:00"},
	{"YEAR", "2024|24"},
}

// assignmentTemplates assign the expression {value} to the column v of the row 2. The table has the row 1, and the view w is all of it.
var assignmentTemplates = []string{
	"INSERT IGNORE INTO t VALUES (2, {value})", "INSERT IGNORE INTO w (v, id) VALUES ({value}, 2)", "INSERT IGNORE INTO t SELECT 2, {value}",
	"UPDATE IGNORE t SET id = 2, v = {value}", "UPDATE IGNORE w SET id = 2, v = {value}",
	"INSERT IGNORE INTO t (id) VALUES (1) ON DUPLICATE KEY UPDATE id = 2, v = {value}",
	"LOAD DATA LOCAL INFILE '{file}' INTO TABLE t", "LOAD DATA LOCAL INFILE '{file}' INTO TABLE w (id, @field) SET v = @field",
}

// forEachCollation connects to a database of MariaDB and of meshdb, under the default and the binary collation.
func (f *fixture) forEachCollation(run func(pair sessionPair, g *generator)) {
	server, results := f.startMariaDB(), newComparison(f.t)
	f.forEachSeed(func(f *fixture, seed uint64, database string) {
		for testedName, referenceName := range map[string]string{defaultCollation: mariaDBDefaultCollation, binaryCollation: "utf8mb4_nopad_bin"} {
			pair := sessionPair{results, seed, f.connect(server, database+testedName), f.connect(f.clinic, database+testedName)}
			for side, name := range map[*session]string{pair.reference: referenceName, pair.tested: testedName} {
				side.execute("ALTER DATABASE "+database+testedName+" COLLATE "+name, "USE "+database+testedName, "SET NAMES utf8mb4 COLLATE "+name)
			}
			run(pair, newGenerator(seed))
		}
	})
}

func TestRandomAssignmentsMatchMariaDB(t *testing.T) {
	newFixture(t).forEachCollation(func(pair sessionPair, g *generator) {
		for _, column := range assignedTexts {
			for _, side := range []*session{pair.reference, pair.tested} {
				side.execute("DROP TABLE IF EXISTS t", "CREATE TABLE t (id INT PRIMARY KEY, v "+column.sqlType+")", "INSERT INTO t (id) VALUES (1)",
					"CREATE OR REPLACE VIEW w AS SELECT id, v FROM t")
			}
			for range queriesPerForm / 2 {
				text := g.pickText("", " ") + pickElement(g, strings.Split(column.texts, "|")) + g.pickText("", " ", "\r", " mg")
				pair.reference.execute("SET @text = '" + text + "'")
				pair.tested.execute("SET @text = '" + text + "'")
				write := statement{isWrite: true, changedTable: "t", text: strings.NewReplacer(
					"{value}", g.pickText("'"+text+"'", "@text", "CONCAT(@text)", "(SELECT '"+text+"')"), "{file}", registerFile(pair.tested.t, "2\t"+text+"\n"),
				).Replace(pickElement(g, assignmentTemplates))}
				pair.record(fmt.Sprintf("%q as %s", text, column.sqlType), pair.seed, write, pair.findDifference(write))
			}
		}
	})
}

// textSources return the text {text}. Each has the collation of the connection or of the database.
var textSources = []string{
	"'{text}'", "@{text}_text", "CONCAT(@{text}_text)", "(SELECT v FROM t WHERE HEX(v) = HEX('{text}'))", "(SELECT MAX(v) FROM w WHERE HEX(v) = HEX('{text}'))",
	"(SELECT literal FROM w WHERE HEX(v) = HEX('{text}'))", "copy_text('{text}')", "CAST('{text}' AS CHAR)",
	"(WITH RECURSIVE r (n, s) AS (SELECT 1, CAST('{text}' AS CHAR(9)) UNION ALL SELECT 2, s FROM r WHERE n = 1) SELECT MAX(s) FROM r)",
}

func TestRandomTextSourcesMatchMariaDB(t *testing.T) {
	newFixture(t).forEachCollation(func(pair sessionPair, g *generator) {
		for _, side := range []*session{pair.reference, pair.tested} {
			side.execute("CREATE TABLE t (v VARCHAR(9), KEY (v))", "INSERT INTO t VALUES ('a'), ('B'), ('c')", "SET @a_text = 'a', @b_text = 'B', @c_text = 'c'",
				"CREATE VIEW w AS SELECT v, IF(v = 'a', 'A', 'b') AS literal FROM t",
				"CREATE FUNCTION copy_text(copied VARCHAR(9)) RETURNS VARCHAR(9) DETERMINISTIC RETURN UPPER(copied)")
		}
		generateText := func() string {
			return strings.ReplaceAll(pickElement(g, textSources), "{text}", g.pickText("a", "A", "b", "B", "c"))
		}
		for range 2 * queriesPerForm {
			left := g.pickText("v", generateText(), generateText())
			condition := fmt.Sprintf(g.pickText("%s = %s", "%s < %s", "%s LIKE %s", "%s IN (%s, 'z')", "%s BETWEEN 'A' AND %s"), left, generateText())
			query := statement{text: fmt.Sprintf(g.pickText("SELECT v FROM t WHERE %s", "SELECT v, %s FROM t"), condition)}
			pair.record("text sources", pair.seed, query, pair.findDifference(query))
		}
	})
}
