package mysql_test

import (
	"crypto/sha256"
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// registerFile returns the name under which the driver sends content.
func registerFile(t *testing.T, content string) (name string) {
	name = fmt.Sprintf("%s %x", t.Name(), sha256.Sum256([]byte(content)))
	mysql.RegisterReaderHandler(name, func() io.Reader { return strings.NewReader(content) })
	t.Cleanup(func() { mysql.DeregisterReaderHandler(name) })
	return "Reader::" + name
}

func TestLoadDataMatchesMariaDB(t *testing.T) {
	f := newFixture(t)
	reference, tested := f.connect(f.startMariaDB(), "main"), f.connect(f.clinic, "main")
	for _, side := range []*session{reference, tested} {
		side.execute("CREATE TABLE t (id INT PRIMARY KEY, name VARCHAR(9), born DATE, fee INT)", "INSERT INTO t VALUES (1, 'old', NULL, 1)",
			"CREATE VIEW names AS SELECT name, id AS code FROM t",
			"CREATE FUNCTION get_next_fee() RETURNS INT READS SQL DATA RETURN (SELECT MAX(fee) + 1 FROM t)")
	}
	for _, test := range []struct{ content, clauses string }{
		{"", "INTO TABLE t"},
		{"1\tnew\t\\N\t2\n2\ta\\tb\\\nc\\\\\t2024-02-29\t3\n3\tNULL\t\\N\t4", "INTO TABLE t"},
		{"1\tnew\n2\tb\n", "REPLACE INTO TABLE t (id, name)"},
		{"2\n3\ttoo long for it\t5x\textra\n4\t\t\n", "IGNORE INTO TABLE t (id, name, fee)"},
		{
			"id,name\r\n2,\"a,\"\"b\"\"\"\r\n3,NULL\r\n4,\"NULL\"\r\n5,\"a\r\nb\"\r\n6,a\"b\r\n7,\"a\"b\"\r\n8,\"\"",
			`INTO TABLE t FIELDS TERMINATED BY ',' OPTIONALLY ENCLOSED BY '"' LINES TERMINATED BY '\r\n' IGNORE 1 LINES (id, name)`,
		},
		{"2;;\"a\"\"\\n\"\n", `INTO TABLE t FIELDS ESCAPED BY '"' ENCLOSED BY '"' TERMINATED BY ';;' (id, name)`},
		{"x>2,a\\b\nskipped\n>3,c\n", `INTO TABLE main.t COLUMNS TERMINATED BY ',' ESCAPED BY '' LINES STARTING BY '>' (id, name)`},
		{
			"2\t29.02.2024\tx\t\tb\n",
			"INTO TABLE t (id, @born, @unused, @fee, name) SET born = STR_TO_DATE(@born, '%d.%m.%Y'), fee = IFNULL(NULLIF(@fee, ''), id + 1), name = UPPER(name)",
		},
		{"2\t100\t2024/1/2\r\n", "INTO TABLE t (id, fee, born) SET name = CONCAT(fee > id, GREATEST(fee, id), born > '2024-01-01')"},
		{"2\t9.6x\n", "INTO TABLE t (id, fee) SET fee = fee * 10, name = CONCAT(fee, born IS NULL), born = '2024-01-01' + INTERVAL LENGTH(name) DAY"},
		{"2\n3\n", "INTO TABLE t (id) SET fee = get_next_fee(), name = fee"},
		{"10\t9\n", "INTO TABLE names (code, @other) SET name = CONCAT(code > 9.5, code > @other)"},
		{"2\tcaf\xe9\n", "INTO TABLE t CHARACTER SET latin1 (id, name)"},
		{"é\t2\n", "INTO TABLE names"},
		{"2\n", "INTO TABLE missing"},
		{"2\n", "INTO TABLE t (missing)"},
	} {
		load := statement{text: "LOAD DATA LOW_PRIORITY LOCAL INFILE '" + registerFile(t, test.content) + "' " + test.clauses, isWrite: true, changedTable: "t"}
		assert.Empty(t, describeDifference(reference.getOutcome(load), tested.getOutcome(load)), test.clauses)
	}
}

func TestLoadDataSetReadsDefaults(t *testing.T) {
	f := newFixture(t)
	clinic := f.connect(f.clinic, "main")
	clinic.execute("CREATE TABLE t (id INT PRIMARY KEY, dose INT DEFAULT 10, unit VARCHAR(9) DEFAULT 'mg', label TEXT)",
		"CREATE VIEW renamed AS SELECT id, dose AS amount, label FROM t")
	for content, clauses := range map[string]string{
		"1\n2\t20\n": "t (id, dose) SET label = CONCAT(dose > 9, dose, unit)",
		"3\t5\n":     "t (id, dose) SET dose = DEFAULT, label = dose",
		"4\n":        "renamed (id) SET label = amount + 1",
	} {
		clinic.execute("LOAD DATA LOCAL INFILE '" + registerFile(t, content) + "' INTO TABLE " + clauses)
	}
	require.Equal(t, "110mg; 120mg; 10; 11", clinic.queryText("SELECT label FROM t ORDER BY id"))
}

func TestLoadDataIsOneCommit(t *testing.T) {
	const rowCount = 5000 // several batches, and more than 256 packets
	f := newFixture(t)
	clinic := f.connect(f.clinic, "main")
	clinic.execute("CREATE TABLE t (id INT AUTO_INCREMENT PRIMARY KEY, body TEXT)",
		"CREATE TRIGGER refusal BEFORE INSERT ON t FOR EACH ROW BEGIN IF NEW.body = 'bad' THEN SIGNAL SQLSTATE '45000'; END IF; END")
	content := strings.Repeat(strings.Repeat("\x16", 1000)+"\n", rowCount) // the code of COM_STMT_PREPARE
	clinic.requireError("LOAD DATA LOCAL INFILE '"+registerFile(t, content+"bad")+"' INTO TABLE t (body)", 1644, "exception")
	clinic = f.connect(f.clinic, "main") // the driver closes its connection after that error
	clinic.execute("LOAD DATA LOCAL INFILE '" + registerFile(t, content) + "' INTO TABLE t (body)")
	require.Equal(t, "5000|5000000|5000", clinic.queryText("SELECT COUNT(*), SUM(LENGTH(body)), (SELECT MAX(row_count) FROM mesh_commits) FROM t"))
	clinic.requireError("LOAD DATA INFILE '"+f.clinic.Directory+"/absent' INTO TABLE t", 1235, "file of the server")
}
