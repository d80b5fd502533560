package mysql_test

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"meshdb/internal/testing/bench/mariadb"
)

// clinicQueries read everything that testdata/clinic.sql creates.
var clinicQueries = []string{
	"SELECT * FROM wards", "SELECT * FROM patients", "SELECT * FROM appointments", "SELECT * FROM audit",
	"SELECT * FROM ward_load", "SELECT * FROM busy_wards", "CALL count_appointments(1)",
	"SELECT id FROM patients WHERE name = 'ZOE O''NEIL 😀'", "SELECT id FROM wards WHERE name = 'MATERNITY'",
}

// clinicWrites exercise its trigger and constraints.
var clinicWrites = []string{
	"INSERT INTO appointments (patient_id, starts_at) VALUES (3, '2025-01-01')",
	"INSERT INTO appointments (patient_id, starts_at) VALUES (4, '2025-01-01')",
	"INSERT INTO appointments VALUES (3, '2025-01-02', '00:00:00')",
	"INSERT INTO wards VALUES (3, 'maternity')",
	"UPDATE patients SET weight = 0",
	"UPDATE patients SET name = NULL",
	"DELETE FROM patients WHERE id = 2",
	"DELETE FROM wards WHERE id = 1",
}

func requireSameOutcomes(reference, tested *session, texts []string, isWrite bool) {
	for _, text := range texts {
		compared := statement{text: text, isWrite: isWrite}
		assert.Empty(tested.t, describeDifference(reference.getOutcome(compared), tested.getOutcome(compared)), text)
	}
}

func (f *fixture) loadClinic(server sqlServer) {
	script, err := os.ReadFile("testdata/clinic.sql")
	require.NoError(f.t, err)
	f.runClient(server, "mariadb", string(script), "main")
}

func (f *fixture) dumpDatabase(server sqlServer) string {
	return f.runClient(server, "mariadb-dump", "", "--single-transaction", "--routines", "main")
}

func TestMariaDBDumpLoadsWithOneCommand(t *testing.T) {
	f := newFixture(t)
	server, laptop := f.startMariaDB(), f.startLaptop()
	f.loadClinic(server)
	dump := f.dumpDatabase(server)
	require.Less(t, strings.Index(dump, "CREATE TABLE `appointments`"), strings.Index(dump, "CREATE TABLE `patients`"))

	_, err := f.nodes.RunCommand(f.ctx, strings.NewReader(dump), "sql", "--data", f.clinic.Directory)
	require.NoError(t, err)
	f.syncLaptop(laptop)
	reference, tested := f.connect(server, "main"), f.connect(laptop, "main")
	require.Equal(t, "0", tested.queryText("SELECT COUNT(*) FROM mesh_conflicts"))
	requireSameOutcomes(reference, tested, clinicQueries, false)
	requireSameOutcomes(reference, tested, clinicWrites, true)
	requireSameOutcomes(reference, tested, clinicQueries, false)

	throughClient := f.connect(f.clinic, "copied")
	f.runClient(f.clinic, "mariadb", dump, "copied")
	requireSameOutcomes(f.connect(f.clinic, "main"), throughClient, clinicQueries, false)
}

func TestDumpRoundTrip(t *testing.T) {
	f := newFixture(t)
	f.loadClinic(f.clinic)
	dump := f.dumpDatabase(f.clinic)
	original, restored := f.connect(f.clinic, "main"), f.connect(f.clinic, "restored")
	f.runClient(f.clinic, "mariadb", dump, "restored")
	requireSameOutcomes(original, restored, []string{
		"SHOW CREATE TABLE patients", "SHOW CREATE TABLE appointments", "SHOW CREATE TABLE audit",
	}, false)
	requireSameOutcomes(original, restored, clinicQueries, false)
	requireSameOutcomes(original, restored, clinicWrites, true)
	requireSameOutcomes(original, restored, clinicQueries, false)
}

func TestDumpOfAllDatabasesLoads(t *testing.T) {
	f := newFixture(t)
	f.connect(f.clinic, "pharmacy").execute(
		"CREATE TABLE stock (id INT PRIMARY KEY, amount INT)",
		"CREATE VIEW low_stock AS SELECT id FROM stock /* below one box */ WHERE amount < 10",
		"CREATE TRIGGER set_amount BEFORE INSERT ON stock FOR EACH ROW BEGIN /* it's the default */ SET NEW.amount = 5; END",
		"SET sql_mode = 'ANSI_QUOTES'",
		`CREATE PROCEDURE count_stock() SELECT COUNT(*) FROM "low_stock"`,
	)
	dump := f.runClient(f.clinic, "mariadb-dump", "", "--all-databases", "--routines", "--events")
	f.runClient(f.clinic, "mariadb", "DROP DATABASE pharmacy;\n"+dump)
	require.Equal(t, "1\n", f.runClient(f.clinic, "mariadb", "INSERT INTO stock VALUES (1, 99); CALL count_stock()", "-N", "pharmacy"))
}

func TestDumpKeepsFunctionsCheckOptionsAndFulltextIndexes(t *testing.T) {
	f := newFixture(t)
	for database, source := range map[string]sqlServer{"from_mariadb": f.startMariaDB(), "from_meshdb": f.clinic} {
		f.connect(source, "main").execute("CREATE TABLE notes (id INT PRIMARY KEY, body TEXT, FULLTEXT (body)) COLLATE utf8mb4_general_ci",
			"CREATE FUNCTION find_note(words TEXT CHARSET utf8mb4) RETURNS CHAR(9) CHARSET latin1 BEGIN RETURN (SELECT id FROM notes WHERE MATCH (body) AGAINST (words)); END",
			"CREATE VIEW early AS SELECT * FROM notes WHERE id < 9 WITH CHECK OPTION")
		restored := f.connect(f.clinic, database)
		f.runClient(f.clinic, "mariadb", strings.ReplaceAll(f.dumpDatabase(source), mariadb.BinaryCollation, binaryCollation), database)
		restored.execute("INSERT INTO early VALUES (1, 'dressing')")
		restored.requireError("INSERT INTO early VALUES (9, '')", 1369, "early")
		require.Equal(t, "1", restored.queryText("SELECT find_note('Dressing')"))
	}
}

func TestDumpWithoutCreateOptionsLoads(t *testing.T) {
	f := newFixture(t)
	f.loadClinic(f.clinic)
	copied := f.connect(f.clinic, "copied")
	f.runClient(f.clinic, "mariadb", f.runClient(f.clinic, "mariadb-dump", "", "--skip-opt", "--routines", "main"), "copied")
	requireSameOutcomes(f.connect(f.clinic, "main"), copied, clinicQueries, false)
}
