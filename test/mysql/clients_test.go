package mysql_test

import (
	"bytes"
	"database/sql"
	"net"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/require"

	"meshdb/test/harness"
)

// systemPython is the interpreter that sees the distribution's packages.
const systemPython = "/usr/bin/python3"

// runProgram runs a program with the address and password of server in its environment, and returns its output.
func (f *fixture) runProgram(server sqlServer, input string, arguments ...string) string {
	f.t.Helper()
	config := server.GetSQLConfig("")
	_, port, _ := net.SplitHostPort(config.Addr)
	var diagnostics bytes.Buffer
	command := exec.CommandContext(f.ctx, harness.RequireProgram(f.t, arguments[0]), arguments[1:]...)
	command.Stdin, command.Stderr = strings.NewReader(input), &diagnostics
	command.Env = append(os.Environ(), "MYSQL_TCP_PORT="+port, "MYSQL_PWD="+config.Passwd, "PYTHONDONTWRITEBYTECODE=1")
	output, err := command.Output()
	require.NoError(f.t, err, "%v: %s", arguments, &diagnostics)
	return string(output)
}

// runClient runs one of MariaDB's client programs.
func (f *fixture) runClient(server sqlServer, program, input string, arguments ...string) string {
	f.t.Helper()
	return f.runProgram(server, input,
		append([]string{program, "--no-defaults", "--host=127.0.0.1", "--user=root", "--default-character-set=utf8mb4"}, arguments...)...)
}

// newTLSFixture returns a fixture whose node offers TLS.
func newTLSFixture(t *testing.T) (*fixture, harness.Certificate) {
	certificate := harness.CreateCertificate(t, "localhost", net.IPv4(127, 0, 0, 1))
	return newFixture(t, certificate.ServeFlags...), certificate
}

// requireReplicated requires that a new member has the expected result of query.
func (f *fixture) requireReplicated(query, expected string) {
	require.Equal(f.t, expected, f.connect(f.startLaptop(), "main").queryText(query))
}

func TestMariaDBClientOverTLS(t *testing.T) {
	f, certificate := newTLSFixture(t)
	output := f.runClient(f.clinic, "mariadb", "CREATE TABLE t (id INT PRIMARY KEY, name TEXT); INSERT INTO t VALUES (1, 'Zoë 😀');\nSELECT * FROM t; SHOW TABLES;\nstatus\n",
		"--ssl-ca="+certificate.Path, "--ssl-verify-server-cert", "--skip-column-names", "main")
	require.Contains(t, output, "1\tZoë 😀\nt\n")
	require.Contains(t, output, "Cipher in use is TLS_")
	f.requireReplicated("SELECT name FROM t", "Zoë 😀")
}

func TestGoDriverOverTLS(t *testing.T) {
	f, certificate := newTLSFixture(t)
	config := f.clinic.GetSQLConfig("main")
	config.TLS, config.ParseTime = certificate.ClientConfig, true
	pool := f.openPool(config)
	_, err := pool.Exec(`CREATE TABLE t (id INT AUTO_INCREMENT PRIMARY KEY, name VARCHAR(20) UNIQUE, photo BLOB, fee DECIMAL(20,2), total BIGINT UNSIGNED,
		ratio DOUBLE, seen DATETIME(6), is_active BOOL, remarks TEXT)`)
	require.NoError(t, err)
	type row struct {
		name     string
		photo    []byte
		fee      string
		total    uint64
		ratio    float64
		seen     time.Time
		isActive bool
		remarks  sql.NullString
	}
	expected := row{
		"Zoë'); -- 😀", []byte{0, 0xff, '\''}, "123456789012345678.90", 1<<64 - 1, 0.1,
		time.Date(2024, 2, 29, 1, 2, 3, 456789000, time.UTC), true, sql.NullString{},
	}
	const insert = "INSERT INTO t VALUES (NULL, ?, ?, ?, ?, ?, ?, ?, ?)"
	arguments := []any{
		expected.name, expected.photo, expected.fee, expected.total, expected.ratio, expected.seen, expected.isActive, expected.remarks,
	}
	result, err := pool.Exec(insert, arguments...)
	require.NoError(t, err)
	id, err := result.LastInsertId()
	require.NoError(t, err)

	var actual row
	require.NoError(t, pool.QueryRow("SELECT name, photo, fee, total, ratio, seen, is_active, remarks FROM t WHERE id = ?", id).Scan(
		&actual.name, &actual.photo, &actual.fee, &actual.total, &actual.ratio, &actual.seen, &actual.isActive, &actual.remarks))
	require.Equal(t, expected, actual)
	var sum string
	require.NoError(t, pool.QueryRow("SELECT SUM(fee) FROM t WHERE ratio = ?", 0.1).Scan(&sum))
	require.Equal(t, expected.fee, sum)
	_, err = pool.Exec(insert, arguments...)
	require.ErrorIs(t, err, &mysql.MySQLError{Number: 1062})
	f.requireReplicated("SELECT name FROM t", expected.name)
}

func TestNodeMySQL2OverTLS(t *testing.T) {
	_, err := os.Stat("testdata/node/node_modules/mysql2")
	harness.RequireInstalled(t, "mysql2 (npm ci in testdata/node)", err)
	f, certificate := newTLSFixture(t)
	f.runProgram(f.clinic, "", "node", "testdata/node/client.js", certificate.Path)
	f.requireReplicated("SELECT name FROM patients ORDER BY name", "Bo; Zoë'); -- 😀")
}

func requirePythonModule(t *testing.T, name string) {
	harness.RequireInstalled(t, "the Python module "+name, exec.Command(systemPython, "-c", "import "+name).Run())
}

func TestPyMySQLOverTLS(t *testing.T) {
	requirePythonModule(t, "pymysql")
	f, certificate := newTLSFixture(t)
	f.runProgram(f.clinic, "", systemPython, "testdata/python/pymysql_client.py", certificate.Path)
	f.requireReplicated("SELECT name FROM patients ORDER BY name", "Bo; Zoë'); -- 😀")
}

func TestDjangoMigratesAndQueriesOverTLS(t *testing.T) {
	requirePythonModule(t, "django")
	requirePythonModule(t, "MySQLdb")
	f, certificate := newTLSFixture(t)
	f.runProgram(f.clinic, "", systemPython, "testdata/python/django_client.py", certificate.Path)
	f.requireReplicated("SELECT full_name, (SELECT COUNT(*) FROM clinic_visit) FROM clinic_patient", "Zoë 😀|2")
}

func TestMariaDBClientReadsTheSummaryOfAnOK(t *testing.T) {
	f := newFixture(t)
	require.Equal(t, "7\n", f.runClient(f.clinic, "mariadb", "PREPARE s FROM 'SELECT 7'; EXECUTE s", "-N", "main"))
}
