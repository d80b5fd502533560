package e2e

import (
	"cmp"
	"testing"

	"github.com/stretchr/testify/require"
)

const bedSchema = `CREATE TABLE beds (id INT PRIMARY KEY, label VARCHAR(20), size INT); INSERT INTO beds VALUES (1, 'one', 1), (2, 'two', 2);
	CREATE TABLE stays (id INT PRIMARY KEY, bed_id INT, FOREIGN KEY (bed_id) REFERENCES beds (id))`

const (
	moveBed, editBed      = "UPDATE beds SET id = 9 WHERE id = 1", "UPDATE beds SET size = 500 WHERE id = 1"
	deleteBed, replaceBed = "DELETE FROM beds WHERE id = 1", "REPLACE INTO beds VALUES (1, 'other', 7)"
	copyBeds              = "CREATE TABLE cots (id INT PRIMARY KEY, label VARCHAR(20), size INT); INSERT INTO cots SELECT * FROM beds; DROP TABLE beds"
	collatedKey           = "CREATE TABLE towns (name VARCHAR(20) COLLATE utf8mb4_0900_ai_ci PRIMARY KEY); INSERT INTO towns VALUES ('san jose')"
)

// cardCase compares what a card and its dialog state with what the action does.
type cardCase struct {
	setup, clinicScript, laptopScript    string
	expectedCard, action, expectedDialog string
	query, expectedRows                  string
}

func (test cardCase) requireCard(clinic testNode) {
	b := clinic.openConsoleAsRoot()
	b.requireText(".conflict", test.expectedCard)
	b.clickElement(".conflict button", test.action)
	b.confirmDialog(test.expectedDialog)
	require.Equal(clinic.t, test.expectedRows, clinic.runSQL(cmp.Or(test.query, "SELECT * FROM beds ORDER BY id")))
}

func TestConsoleCardsStateTheEffectOfEachAction(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]cardCase{
		"child of a moved row": {
			clinicScript: moveBed, laptopScript: "INSERT INTO stays VALUES (1, 1)", expectedCard: "before that was changed to #9",
			action: "Follow the new key", expectedDialog: "will refer to #9", query: "SELECT * FROM stays", expectedRows: "1|9",
		},
		"child of a losing unique value": {
			setup:        "CREATE TABLE people (id INT PRIMARY KEY, chart INT UNIQUE); CREATE TABLE labs (id INT PRIMARY KEY, chart INT, FOREIGN KEY (chart) REFERENCES people (chart))",
			clinicScript: "INSERT INTO people VALUES (77, 70); INSERT INTO labs VALUES (1, 70)", laptopScript: "INSERT INTO people VALUES (77, 71)",
			expectedCard: "which is missing", action: "Restore", expectedDialog: "this row will get that value instead", query: "SELECT * FROM labs", expectedRows: "1|71",
		},
		"edit of a replaced row": {
			clinicScript: replaceBed + ";" + deleteBed, laptopScript: editBed, expectedCard: "deleted while somebody else edited it",
			action: "Restore the row", expectedDialog: "will return with the edit", expectedRows: "1|one|500; 2|two|2",
		},
		"two key updates": {
			clinicScript: moveBed, laptopScript: "UPDATE beds SET id = 8 WHERE id = 1", expectedCard: "gave id different values",
			action: "Use this value", expectedDialog: "will hold: id 9", expectedRows: "2|two|2; 9|one|1",
		},
		"deletion of a moved row": {
			clinicScript: moveBed, laptopScript: deleteBed, expectedCard: "deleted while somebody else edited it",
			action: "Restore the row", expectedDialog: "beds #9 (one) will return", expectedRows: "2|two|2; 9|one|1",
		},
		"replacement of a deleted row": {
			clinicScript: replaceBed, laptopScript: deleteBed, expectedCard: "wrote a row with its key",
			action: "Restore the row", expectedDialog: "The row that was written under #1 will be shown", expectedRows: "1|other|7; 2|two|2",
		},
		"spelling of a deleted key": {
			setup: collatedKey, clinicScript: "UPDATE towns SET name = 'San José'", laptopScript: "DELETE FROM towns", expectedCard: "somebody else edited it",
			action: "Restore the row", expectedDialog: "Restores 1 row of towns towns #San José", query: "SELECT * FROM towns", expectedRows: "San José",
		},
		"white space": {
			clinicScript: "UPDATE beds SET label = 'a b ' WHERE id = 1", laptopScript: "UPDATE beds SET label = 'a\u00a0b' WHERE id = 1",
			expectedCard: `With its invisible characters: "a\u{a0}b"`, action: "Keep this value", expectedDialog: "Closes 1 conflict",
			query: "SELECT COUNT(*) FROM mesh_conflicts", expectedRows: "0",
		},
		"renamed and replaced columns of a deleted row": {
			clinicScript: deleteBed + "; ALTER TABLE beds DROP COLUMN label; ALTER TABLE beds ADD label TEXT; ALTER TABLE beds RENAME COLUMN size TO width",
			laptopScript: editBed, expectedCard: "beds #1 Deleted and edited width 1 This row", action: "Restore the row", expectedDialog: "beds #1 will return with the edit",
			expectedRows: "1|500|NULL; 2|2|NULL",
		},
		"recreated table": {
			setup: "DROP TABLE stays", clinicScript: "DROP TABLE beds; CREATE TABLE beds (id INT PRIMARY KEY, label TEXT); INSERT INTO beds VALUES (1, 'new')",
			laptopScript: editBed, expectedCard: "beds #1 of the dropped table Schema change A schema change", action: "Accept the change",
			expectedDialog: "The table will stay dropped", expectedRows: "1|new",
		},
		"deletion from a dropped table": {
			setup: "DROP TABLE stays", clinicScript: "DROP TABLE beds", laptopScript: deleteBed, expectedCard: "Deletion Row deleted",
			action: "Undo the drop", expectedDialog: "The dropped table will return", expectedRows: "2|two|2",
		},
		"deletion from a copied table": {
			setup: "DROP TABLE stays", clinicScript: deleteBed + ";" + copyBeds, laptopScript: copyBeds, expectedCard: "A migration copied this row",
			action: "Accept the change", expectedDialog: "copy of this deleted row is hidden, it will be deleted",
			query: "SELECT id, (SELECT COUNT(*) FROM mesh_conflicts) FROM cots", expectedRows: "2|0",
		},
		"undone drop of a copied table": {
			setup: "DROP TABLE stays", clinicScript: deleteBed + ";" + copyBeds, laptopScript: copyBeds, expectedCard: "A migration copied this row",
			action: "Undo the drop", expectedDialog: "The dropped table will return",
			query: "SELECT id FROM cots UNION ALL SELECT id FROM beds", expectedRows: "2; 2",
		},
		"unfit value": {
			clinicScript: "ALTER TABLE beds MODIFY size TINYINT", laptopScript: editBed, expectedCard: "does not fit the type tinyint",
			action: "Accept the change", expectedDialog: "the row will hold: size no value", expectedRows: "1|one|NULL; 2|two|2",
		},
		"column added under another name": {
			clinicScript: "ALTER TABLE beds ADD ward INT", laptopScript: "ALTER TABLE beds RENAME COLUMN size TO ward",
			expectedCard: "could not be applied as it was written", action: "Dismiss", expectedDialog: "The schema will stay as it is now.",
			expectedRows: "1|one|1|NULL; 2|two|2|NULL",
		},
		"generated value": {
			clinicScript: "ALTER TABLE beds ADD doubled TINYINT AS (size * 2)", laptopScript: editBed, expectedCard: "doubled is calculated as",
			action: "Delete beds #1", expectedDialog: "Deletes 1 row of beds", expectedRows: "2|two|2|4",
		},
	} {
		t.Run(name, func(t *testing.T) {
			clinic, laptop := startDisconnectedPair(t, bedSchema+";"+test.setup)
			clinic.runSQL(setDropCutoff + test.clinicScript)
			laptop.runSQL(setDropCutoff + cmp.Or(test.laptopScript, "SELECT 1"))
			laptop.syncWith(clinic)
			test.requireCard(clinic)
		})
	}
}

func TestConsoleOffersCorrectionOnlyWithUpdatePrivilege(t *testing.T) {
	clinic, laptop := startDisconnectedPair(t, `CREATE TABLE beds (id INT PRIMARY KEY, code INT UNIQUE, low INT, high INT, CHECK (low < high));
		INSERT INTO beds VALUES (1, 1, 1, 9); CREATE USER nurse IDENTIFIED BY 'secret'; GRANT SELECT ON main.* TO nurse`)
	clinic.runSQL("UPDATE beds SET low = 6, code = 2")
	laptop.runSQL("UPDATE beds SET high = 4; INSERT INTO beds (id, code) VALUES (2, 2)")
	laptop.syncWith(clinic)
	b := clinic.openConsole()
	b.logIn("nurse", "secret")
	b.clickElement("main a", "Everybody’s")
	b.requireCount(".conflict", 2)
	b.requireCount(".conflict button", 0)
	clinic.runSQL("GRANT UPDATE ON main.beds TO nurse")
	b.openSection("Tables")
	b.openSection("Conflicts")
	b.clickElement("main a", "Everybody’s")
	b.requireCount(".conflict button", 3)
}

func TestConsolePreviewCountsOnlyChangedRows(t *testing.T) {
	clinic, laptop := startDisconnectedPair(t, patientSchema)
	clinic.runSQL("SET mesh_message = 'Set every phone'; UPDATE patients SET phone = '111'")
	laptop.runSQL("UPDATE patients SET phone = '222' WHERE id < 3")
	clinic.runSQL("UPDATE patients SET phone = '333' WHERE id = 1")
	laptop.syncWith(clinic)
	b := clinic.openConsoleAsRoot()
	b.clickElement(".selection-toolbar label", "Select all")
	b.clickElement("button", "Keep what is shown")
	b.requireText("dialog", "The tables will stay as they are", "Closes 2 conflicts")
	require.NotContains(t, pollPage[string](b, "() => document.querySelector('dialog').innerText"), "Updates")
	b.clickElement("dialog button", "Cancel")

	b.openSection("History")
	b.clickElement(".commit-row a", "Set every phone")
	b.clickElement("button", "Revert")
	b.confirmDialog("Updates 1 row of patients")
	require.Equal(t, "333; 222; NULL", clinic.runSQL("SELECT phone FROM patients ORDER BY id"))
}

func TestScopedConsoleOffersNoSeparation(t *testing.T) {
	c, east, west := newScopedCluster(t)
	laptop := c.joinScoped("laptop", "east", east).start()
	laptop.syncWith(east)
	east.stop()
	west.stop()
	laptop.runSQL("INSERT INTO visits VALUES (77, 1, 'laptop')")
	laptop.stop()
	east.start().runSQL("INSERT INTO visits VALUES (77, 1, 'server')")
	laptop.start().syncWith(east)
	b := laptop.openConsoleAsRoot()
	b.requireText(".conflict", "separate them on a server")
	b.requireCount(".conflict .side button", 2)
	b = east.openConsoleAsRoot()
	b.requireText(".conflict", "Make it a separate row")
	b.requireCount(".conflict .side button", 4)
}
