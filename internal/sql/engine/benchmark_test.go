package engine

import (
	"context"
	gosql "database/sql"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"meshdb/internal/storage/store"
	"meshdb/internal/storage/store/storetest"
)

const (
	benchmarkPatientCount = 20_000
	benchmarkVisitCount   = 200_000
)

func getUUID(number int) string {
	return fmt.Sprintf("%08x-0000-4000-8000-%012x", uint32(number)*2654435761, number)
}

func loadGenerated(b *testing.B, session testSession, table string, rowCount int, generate func(number int) []string, columns ...string) {
	_, err := session.LoadRows(context.Background(), table, columns, func(yield func(Record, error) bool) {
		for number := range rowCount {
			record := Record{Number: number}
			for _, text := range generate(number) {
				record.Fields = append(record.Fields, Field{Text: text})
			}
			if !yield(record, nil) {
				return
			}
		}
	})
	require.NoError(b, err)
}

// newBenchmarkNode returns a node on the real disk, with patients and their visits.
func newBenchmarkNode(b *testing.B) *testNode {
	directory := b.TempDir()
	b.Chdir(directory)
	node := startEngine(b, storetest.NewNode(b, "clinic", func(options *store.Options) {
		*options = store.Options{Directory: "store", Node: "clinic", FileSystem: vfs.Default}
	}))
	node.root.execute(`CREATE DATABASE main; USE main;
		CREATE TABLE patients (id CHAR(36) PRIMARY KEY, number INT NOT NULL UNIQUE, name VARCHAR(80), born DATE, state VARCHAR(9) DEFAULT 'active') COLLATE=utf8mb4_0900_bin;
		CREATE TABLE visits (id BIGINT AUTO_INCREMENT PRIMARY KEY, patient_id CHAR(36) NOT NULL, pulse INT CHECK (pulse >= 0), note TEXT, state VARCHAR(9) DEFAULT 'open',
			started DATETIME DEFAULT CURRENT_TIMESTAMP, FOREIGN KEY (patient_id) REFERENCES patients (id)) COLLATE=utf8mb4_0900_bin`)
	loadGenerated(b, node.root, "patients", benchmarkPatientCount, func(number int) []string {
		return []string{getUUID(number), strconv.Itoa(number), "Patient " + strconv.Itoa(number), "1980-05-17"}
	}, "id", "number", "name", "born")
	loadVisits(b, node.root, 0)
	return node
}

func loadVisits(b *testing.B, session testSession, firstID int) {
	loadGenerated(b, session, "visits", benchmarkVisitCount, func(number int) []string {
		return []string{
			strconv.Itoa(firstID + number + 1), getUUID(number % benchmarkPatientCount),
			strconv.Itoa(number % 90), "routine check", "2024-03-01 10:00:00",
		}
	}, "id", "patient_id", "pulse", "note", "started")
}

func BenchmarkLoad(b *testing.B) {
	node := newBenchmarkNode(b)
	for firstID := benchmarkVisitCount; b.Loop(); firstID += benchmarkVisitCount {
		loadVisits(b, node.root, firstID)
	}
	b.ReportMetric(float64(b.N*benchmarkVisitCount)/b.Elapsed().Seconds(), "rows/s")
}

// BenchmarkLoadChildrenOfTaggedRows imports references to parents whose inserts have tags, as explicit integer keys do in a cluster.
func BenchmarkLoadChildrenOfTaggedRows(b *testing.B) {
	node, other := newBenchmarkNode(b), storetest.NewNode(b, "laptop")
	other.ChangeSchema("")
	node.node.Pull(other)
	node.root.execute(`CREATE TABLE wards (id INT PRIMARY KEY, name VARCHAR(80));
		CREATE TABLE beds (id INT PRIMARY KEY, ward_id INT, label VARCHAR(80), FOREIGN KEY (ward_id) REFERENCES wards (id));
		CREATE TABLE stays (id INT PRIMARY KEY, bed_id INT, FOREIGN KEY (bed_id) REFERENCES beds (id))`)
	loadGenerated(b, node.root, "wards", benchmarkPatientCount, func(number int) []string { return []string{strconv.Itoa(number), "North"} }, "id", "name")
	for firstID := 0; b.Loop(); firstID += benchmarkVisitCount {
		loadGenerated(b, node.root, "beds", benchmarkVisitCount, func(number int) []string {
			return []string{strconv.Itoa(firstID + number), strconv.Itoa(number * 7919 % benchmarkPatientCount), "by the window"}
		}, "id", "ward_id", "label")
	}
	b.ReportMetric(float64(b.N*benchmarkVisitCount)/b.Elapsed().Seconds(), "rows/s")
}

// BenchmarkStatement measures statements over loopback, client included.
func BenchmarkStatement(b *testing.B) {
	node := newBenchmarkNode(b)
	pool := node.connect(node.listen(), RootAccount, testPassword, "interpolateParams=true")
	pool.SetMaxIdleConns(32)
	pickPatient := func() []any { return []any{getUUID(rand.IntN(benchmarkPatientCount))} }
	for _, test := range []struct {
		name, statement string
		generate        func() []any
		clientCounts    []int
	}{
		{"select", "SELECT * FROM patients WHERE id = ?", pickPatient, []int{1, 32}},
		{"join", "SELECT name, note FROM patients p JOIN visits v ON v.patient_id = p.id WHERE p.id = ?", pickPatient, []int{1}},
		{"insert", "INSERT INTO visits (patient_id, pulse, note) VALUES (?, 60, 'new')", pickPatient, []int{1, 32}},
		{"update", "UPDATE visits SET pulse = pulse + 1 WHERE id = ?", func() []any {
			return []any{1 + rand.IntN(benchmarkVisitCount)}
		}, []int{1, 32}},
		{"scan", "SELECT pulse, COUNT(*) FROM visits WHERE id <= 200000 GROUP BY pulse", func() []any { return nil }, []int{1}},
		{"update_many", "UPDATE visits SET pulse = pulse + 1 WHERE id <= 100000", func() []any { return nil }, []int{1}},
	} {
		for _, clientCount := range test.clientCounts {
			b.Run(fmt.Sprintf("%s/clients=%d", test.name, clientCount), func(b *testing.B) {
				runClients(b, pool, clientCount, test.statement, test.generate)
			})
		}
	}
}

func runClients(b *testing.B, pool *gosql.DB, clientCount int, statement string, generate func() []any) {
	var started atomic.Int64
	var clients sync.WaitGroup
	for range clientCount {
		clients.Go(func() {
			for started.Add(1) <= int64(b.N) {
				_, err := pool.Exec(statement, generate()...)
				assert.NoError(b, err)
			}
		})
	}
	clients.Wait()
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "statements/s")
}

// BenchmarkSelectivePlan measures queries that need few rows of a large table, and others of their form that need all.
func BenchmarkSelectivePlan(b *testing.B) {
	session := newBenchmarkNode(b).root
	session.execute("CREATE INDEX by_pulse ON visits (pulse)")
	for _, test := range []struct{ name, query string }{
		{"distinct_few", "SELECT DISTINCT pulse FROM visits"},
		{"distinct_sorted", "SELECT DISTINCT pulse FROM visits ORDER BY pulse DESC"},
		{"distinct_many", "SELECT COUNT(*) FROM (SELECT DISTINCT patient_id FROM visits) d"},
		{"or_narrow", "SELECT MAX(note) FROM visits WHERE id < 10 OR patient_id = '" + getUUID(7) + "'"},
		{"or_wide", "SELECT MAX(note) FROM visits WHERE pulse > 10 OR patient_id = '" + getUUID(7) + "'"},
		{"or_wide_limit", "SELECT note FROM visits WHERE pulse > 10 OR patient_id = '" + getUUID(7) + "' LIMIT 10"},
	} {
		b.Run(test.name, func(b *testing.B) {
			for b.Loop() {
				session.execute(test.query)
			}
		})
	}
}

// BenchmarkConflictsOfOneTable selects the details of one conflict beside 20,000 of another table.
func BenchmarkConflictsOfOneTable(b *testing.B) {
	session := newBenchmarkNode(b).root
	session.execute(`SET foreign_key_checks = 0; CREATE TABLE notes (patient_id CHAR(36) PRIMARY KEY, FOREIGN KEY (patient_id) REFERENCES patients (id)) COLLATE=utf8mb4_0900_bin;
		INSERT INTO notes VALUES ('absent'); UPDATE visits SET patient_id = id WHERE id <= 20000`)
	for b.Loop() {
		require.Len(b, session.execute("SELECT detail FROM mesh_conflicts WHERE table_name = 'notes'"), 1)
	}
}

// BenchmarkTrigger measures an INSERT of 20,000 rows, without its commit.
func BenchmarkTrigger(b *testing.B) {
	for _, test := range []struct{ name, body string }{
		{"assignment", "SET NEW.n = NEW.n + 1"},
		{"condition", "BEGIN IF NEW.n < 0 THEN SIGNAL SQLSTATE '45000'; END IF; END"},
		{"insert", "INSERT INTO log (n, at) VALUES (NEW.n, NOW())"},
		{"update", "UPDATE totals SET n = n + NEW.n WHERE id = NEW.id"},
		{"read_variable", "INSERT INTO log (n) VALUES (@total)"},
		{"set_variable", "SET @total = @total + NEW.n"},
	} {
		b.Run(test.name, func(b *testing.B) {
			session := newTestNode(b).root
			session.execute(`CREATE TABLE source (id INT PRIMARY KEY, n INT); CREATE TABLE t LIKE source; CREATE TABLE totals LIKE source;
				CREATE TABLE log (id BIGINT AUTO_INCREMENT PRIMARY KEY, n INT, at DATETIME); SET @total = 0;
				INSERT INTO source SELECT id, id FROM JSON_TABLE(CONCAT('[', REPEAT('1,', 19999), '1]'), '$[*]' COLUMNS (id FOR ORDINALITY)) j;
				INSERT INTO totals SELECT * FROM source`)
			session.execute("DELIMITER //\nCREATE TRIGGER measured BEFORE INSERT ON t FOR EACH ROW " + test.body)
			for b.Loop() {
				session.execute("BEGIN; INSERT INTO t SELECT * FROM source; ROLLBACK")
			}
		})
	}
}
