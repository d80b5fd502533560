package engine

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/storage/store/storetest"
)

var migrationSeedCount = flag.Uint64("migration-seeds", 6, "histories of each migration in TestRandomMigrations")

// migration replaces patients.note, or the whole table, in steps. Clients use the old object until their node has dropped it.
type migration struct {
	name  string
	steps []string
	// table and column are the new ones. keyOffset is added to each key.
	table, column string
	keyOffset     int
}

const (
	createPeople   = "CREATE TABLE people (id INT PRIMARY KEY, name VARCHAR(20), note VARCHAR(40))"
	dropForeignKey = "ALTER TABLE visits DROP FOREIGN KEY owner"
	addForeignKey  = "ALTER TABLE visits ADD CONSTRAINT owner FOREIGN KEY (patient) REFERENCES people (id)"
	dropPatients   = "DROP TABLE patients"
	addRemark      = "ALTER TABLE patients ADD remark VARCHAR(40)"
	dropNote       = "ALTER TABLE patients DROP note"
	// A step with this prefix runs its query, and then each statement that the query returns, as an application would.
	applicationStep = "RUN "
)

var migrations = []migration{
	{"table", []string{createPeople, "INSERT INTO people SELECT * FROM patients", dropForeignKey, addForeignKey, dropPatients}, "people", "note", 0},
	{"table in batches", []string{
		createPeople, "INSERT INTO people SELECT * FROM patients WHERE id <= 3", "INSERT INTO people SELECT * FROM patients WHERE id > 3", dropForeignKey, addForeignKey, dropPatients,
	}, "people", "note", 0},
	{"table with another key", []string{
		"CREATE TABLE people (clinic INT, id INT UNIQUE, name VARCHAR(20), note VARCHAR(40), PRIMARY KEY (clinic, id))",
		"INSERT INTO people SELECT 1, id, name, note FROM patients", dropForeignKey, addForeignKey, dropPatients,
	}, "people", "note", 0},
	{"renumbered table", []string{
		createPeople, "INSERT INTO people SELECT id + 1, name, note FROM patients", dropForeignKey + "; UPDATE visits SET patient = patient + 1", addForeignKey, dropPatients,
	}, "people", "note", 1},
	{"table by an application", []string{
		createPeople, applicationStep + `SELECT CONCAT('INSERT INTO people VALUES (', id, ',"', name, '","', note, '")') FROM patients`, dropForeignKey, addForeignKey, dropPatients,
	}, "people", "note", 0},
	{"truncated table", []string{
		createPeople, "INSERT INTO people SELECT * FROM patients", dropForeignKey, addForeignKey, "TRUNCATE patients", dropPatients,
	}, "people", "note", 0},
	{"table through a temporary one", []string{
		"CREATE TEMPORARY TABLE staging AS SELECT * FROM patients", createPeople, "INSERT INTO people SELECT * FROM staging", dropForeignKey, addForeignKey, dropPatients,
	}, "people", "note", 0},
	{"converted table by an application", []string{
		"CREATE TABLE people (remark VARCHAR(40), id INT PRIMARY KEY, name VARCHAR(20), source INT)",
		applicationStep + `SELECT CONCAT('INSERT INTO people VALUES ("', note, '!",', id, ',"', name, '", 1)') FROM patients`, dropForeignKey, addForeignKey, dropPatients,
	}, "people", "remark", 0},
	{"cleared column", []string{addRemark, "UPDATE patients SET remark = note", "UPDATE patients SET note = NULL", dropNote}, "patients", "remark", 0},
	{"column through a temporary table", []string{
		"CREATE TEMPORARY TABLE staging AS SELECT id, CONCAT(note, '!') AS text FROM patients", addRemark, "UPDATE patients JOIN staging USING (id) SET remark = text", dropNote,
	}, "patients", "remark", 0},
	{"converted column by an application", []string{
		addRemark, applicationStep + `SELECT CONCAT('UPDATE patients SET remark = "', note, '!" WHERE id = ', id) FROM patients`, dropNote,
	}, "patients", "remark", 0},
	{"column", []string{addRemark, "UPDATE patients SET remark = note", dropNote}, "patients", "remark", 0},
	{"converted column in batches", []string{
		addRemark, "UPDATE patients SET remark = CONCAT(note, '!') WHERE id <= 3", "UPDATE patients SET remark = CONCAT(note, '!') WHERE id > 3", dropNote,
	}, "patients", "remark", 0},
	{"column by an application", []string{addRemark, applicationStep + `SELECT CONCAT('UPDATE patients SET remark = "', note, '" WHERE id = ', id) FROM patients`, dropNote}, "patients", "remark", 0},
}

// migrationHistory records what the clients of three nodes were told while the first runs a migration.
type migrationHistory struct {
	migration
	t        *testing.T
	random   *rand.Rand
	nodes    []*testNode
	migrator testSession
	// notes lists the written values. No two are of one row, and none is of a row that can be deleted.
	notes, deletedNames []string
	writeCount          int
}

// The patients with the first editableCount keys get notes. The next as many are deleted, replaced and visited. So are freeKeyCount more, which
// several nodes can insert.
const editableCount, freeKeyCount = 6, 2

// TestRandomMigrations puts writes and syncs between the steps of a migration. Each write must be in the new table or in a conflict, and
// each visit with its patient or in a conflict. A migration that no write overlaps must open none.
func TestRandomMigrations(t *testing.T) {
	for _, tested := range migrations {
		for seed := range *migrationSeedCount {
			t.Run(fmt.Sprint(tested.name, ",seed=", seed), func(t *testing.T) {
				t.Parallel()
				h := migrationHistory{migration: tested, t: t, random: rand.New(rand.NewPCG(seed, 0))}
				h.runHistory(seed > 0)
				h.checkWrites()
			})
		}
	}
}

func (h *migrationHistory) runHistory(isBusy bool) {
	server := newTestNode(h.t)
	server.root.execute(`CREATE TABLE patients (id INT PRIMARY KEY, name VARCHAR(20), note VARCHAR(20));
		CREATE TABLE visits (id INT PRIMARY KEY, patient INT, name VARCHAR(20), CONSTRAINT owner FOREIGN KEY (patient) REFERENCES patients (id))`)
	for id := 1; id <= 2*editableCount; id++ {
		server.root.execute(fmt.Sprintf("INSERT INTO patients VALUES (%d, 'first-%[1]d.', 'none-%[1]d')", id))
	}
	tablet := startEngine(h.t, storetest.NewNode(h.t, "tablet"))
	server.syncWith(tablet)
	tablet.root.execute("USE main")
	h.nodes = []*testNode{server, server.newPeer(), tablet}
	h.runClients()
	h.syncNodes()
	server.root.execute("CALL mesh_resolve_all('delete', '--kind=foreign_key'); CALL mesh_resolve_all('keep')")
	h.syncNodes()
	h.deletedNames = nil
	h.migrator = server.openSession("root", "main")
	h.migrator.execute(setCutoff + "SELECT 1")
	for _, step := range h.steps {
		if isBusy {
			h.runClients()
		}
		h.runStep(step)
	}
	if h.syncNodes(); !isBusy {
		server.root.requireRows(listConflicts)
	}
}

func (h *migrationHistory) runStep(step string) {
	server := h.migrator
	h.t.Log("migration:", step)
	if query, isApplication := strings.CutPrefix(step, applicationStep); isApplication {
		step = strings.Join(server.execute(query), ";")
	}
	// The visit of a patient whom the copy lacks refuses the foreign key.
	if _, err := server.run(step); err != nil {
		require.ErrorContains(h.t, err, "1452")
		server.execute("SET foreign_key_checks = 0;" + step + "; SET foreign_key_checks = 1")
	}
}

func (h *migrationHistory) syncNodes() {
	for _, index := range []int{1, 2, 1} {
		h.nodes[0].syncWith(h.nodes[index])
	}
}

func (h *migrationHistory) runClients() {
	for range h.random.IntN(7) {
		if index := h.random.IntN(len(h.nodes)); index > 0 && h.random.IntN(3) == 0 {
			h.t.Log("sync", index)
			h.nodes[0].syncWith(h.nodes[index])
		} else {
			h.runWrite(index)
		}
	}
}

func (h *migrationHistory) runWrite(index int) {
	session := h.nodes[index].root
	tryStatement := func(format string, arguments ...any) bool {
		_, err := session.run(fmt.Sprintf(format, arguments...))
		h.t.Logf("node %d: %s: %v", index, fmt.Sprintf(format, arguments...), err)
		return err == nil
	}
	h.writeCount++
	note, id := fmt.Sprintf("note-%d.", h.writeCount), editableCount+1+h.random.IntN(editableCount+freeKeyCount)
	names := session.execute(fmt.Sprint("SELECT name FROM patients WHERE id = ", id))
	// Without a foreign key nothing says which table a reference means.
	hasForeignKey := strings.Contains(session.execute("SHOW CREATE TABLE visits")[0], "REFERENCES `patients`")
	switch choice := h.random.IntN(6); {
	case choice == 0 && len(h.notes) < editableCount:
		if tryStatement("UPDATE patients SET note = '%s' WHERE id = %d", note, []int{1, 4, 2, 5, 3, 6}[len(h.notes)]) && session.execute("SELECT ROW_COUNT()")[0] == "1" {
			h.notes = append(h.notes, note)
		}
	case choice <= 1:
		if tryStatement("INSERT INTO patients (id, name, note) VALUES (%d, 'new-%[1]d.', '%s')", 100+2*h.writeCount, note) {
			h.notes = append(h.notes, note)
		}
	case !hasForeignKey:
	case len(names) == 0:
		tryStatement("INSERT INTO patients (id, name, note) VALUES (%d, 'next-%d.', 'none')", id, h.writeCount)
	case choice <= 3:
		if tryStatement("DELETE FROM patients WHERE id = %d", id) {
			h.deletedNames = append(h.deletedNames, names[0])
		}
	default:
		tryStatement("INSERT INTO visits VALUES (%d, %d, '%s')", h.writeCount, id, names[0])
	}
}

func (h *migrationHistory) checkWrites() {
	const listDetails = "SELECT id, table_name, row_key, detail FROM mesh_conflicts ORDER BY id"
	session := h.nodes[0].root
	conflicts, rows := session.execute(listDetails), session.execute(fmt.Sprintf("SELECT name, %s FROM %s", h.column, h.table))
	for _, node := range h.nodes[1:] {
		node.root.requireRows(listDetails, conflicts...)
	}
	for _, note := range h.notes {
		require.Contains(h.t, fmt.Sprint(rows, conflicts), note)
	}
	for _, name := range h.deletedNames {
		for _, id := range session.execute(fmt.Sprintf("SELECT id - %d FROM %s WHERE name = '%s'", h.keyOffset, h.table, name)) {
			require.Contains(h.t, fmt.Sprint(conflicts), " patients ["+id+"]", "%s was deleted", name)
		}
	}
	for _, id := range session.execute(fmt.Sprintf("SELECT v.id FROM visits v LEFT JOIN %s p ON p.id = v.patient WHERE NOT p.name <=> v.name", h.table)) {
		require.True(h.t, slices.ContainsFunc(conflicts, func(conflict string) bool { return strings.Contains(conflict, " visits ["+id+"]") }), "visit %s has another patient", id)
	}
}
