package e2e

import (
	"testing"
)

const chartSchema = `
CREATE TABLE charts (id INT PRIMARY KEY, name VARCHAR(40), weight VARCHAR(10), fax VARCHAR(20), number INT);
INSERT INTO charts VALUES (1, 'Ann', '60', NULL, 101), (2, 'Bo', '70', 'old fax', 102), (3, 'Cy', '80', NULL, 103)`

// setDropCutoff lets the rest of a script drop rows in a cluster.
const setDropCutoff = "SET mesh_drop_cutoff = 'now';"

const chartMigration = setDropCutoff + `
ALTER TABLE charts ADD COLUMN ward INT NOT NULL DEFAULT 7;
ALTER TABLE charts RENAME COLUMN name TO full_name;
ALTER TABLE charts MODIFY weight INT;
ALTER TABLE charts DROP COLUMN fax;
CREATE UNIQUE INDEX by_number ON charts (number)`

func TestLaptopReturnsAfterAMigration(t *testing.T) {
	t.Parallel()
	for name, isCollected := range map[string]bool{"retained": false, "collected": true} {
		t.Run(name, func(t *testing.T) {
			group := startDisconnectedNodes(t, chartSchema, "clinic", "district", "laptop")
			clinic, laptop := group[0], group[2]
			clinic.runSQL(chartMigration + "; UPDATE charts SET ward = 8 WHERE id = 1")
			group[:2].syncAll()
			if isCollected {
				clinic.collectAll()
			}
			// Clearing the dropped column of row 2 is an edit. Omitting it from row 4 is not.
			laptop.runSQL(`UPDATE charts SET name = 'Ann Lee', weight = '61' WHERE id = 1; UPDATE charts SET weight = 'heavy', fax = NULL WHERE id = 2;
				UPDATE charts SET fax = 'new fax' WHERE id = 3; INSERT INTO charts (id, name, number) VALUES (4, 'Di', 101)`)
			group.syncAll()
			group.requireRows("SELECT * FROM charts", "1|Ann Lee|61|101|8", "2|Bo||102|7", "3|Cy|80|103|7", "4|Di||101|7")
			group.requireRows("SELECT id FROM charts WHERE number = 101", "1", "4")
			group.requireRows("SELECT JSON_UNQUOTE(JSON_EXTRACT(detail, '$.versions[0].value')) FROM mesh_conflicts WHERE kind = 'schema'",
				"heavy", "new fax", "null")
			group.requireConflicts("schema charts [2]", "schema charts [2]", "schema charts [3]", "unique charts [1]", "unique charts [4]")

			clinic.runCommand("resolve", clinic.findConflict("CAST(row_key AS CHAR) = '[3]'"), "restore")
			laptop.runSQL("UPDATE charts SET weight = 95 WHERE id = 2; UPDATE charts SET number = 104 WHERE id = 4")
			group.syncAll()
			group.requireRows("SELECT id, weight, fax FROM charts", "1|61|", "2|95|", "3|80|new fax", "4||")
			// The UPDATE saw NULL, so only a resolution discards the value that does not fit.
			group.requireConflicts("update charts [2] weight")
			group.requireRows("SELECT detail LIKE '%heavy%' FROM mesh_conflicts", "1")
			laptop.runCommand("resolve", laptop.findConflict("kind = 'update'"), "keep")
			group.syncAll()
			group.requireRows("SELECT weight FROM charts WHERE id = 2", "95")
			group.requireConflicts()
		})
	}
}

func TestOneMigrationOnTwoNodesCountsOnce(t *testing.T) {
	group := startDisconnectedNodes(t, chartSchema, "north", "south")
	for index, id := range []string{"4", "5"} {
		group[index].runSQL(chartMigration + "; CREATE TABLE wards (id INT PRIMARY KEY); INSERT INTO wards VALUES (7), (" + id + ");" +
			"INSERT INTO charts VALUES (" + id + ", 'New', 50, 10" + id + ", " + id + ")")
	}
	group.syncAll()
	group.requireRows("SELECT * FROM charts", "1|Ann|60|101|7", "2|Bo|70|102|7", "3|Cy|80|103|7", "4|New|50|104|4", "5|New|50|105|5")
	group.requireRows("SELECT * FROM wards", "4", "5", "7")
	group.requireConflicts()
}

func TestContradictoryMigrationsKeepAllData(t *testing.T) {
	group := startDisconnectedNodes(t, chartSchema+"; CREATE TABLE drafts (id INT PRIMARY KEY)", "north", "south")
	north, south := group[0], group[1]
	north.runSQL(setDropCutoff + "ALTER TABLE charts RENAME COLUMN name TO full_name; UPDATE charts SET full_name = 'north' WHERE id = 1; DROP TABLE drafts; RENAME TABLE charts TO records")
	south.runSQL("ALTER TABLE charts RENAME COLUMN name TO legal_name; UPDATE charts SET legal_name = 'south' WHERE id = 2; INSERT INTO drafts VALUES (9)")
	group.syncAll()
	group.requireRows("SELECT id, full_name FROM records", "1|north", "2|south", "3|Cy")
	group.requireConflicts("schema records []", "schema drafts [9]")

	south.runCommand("resolve", south.findConflict("table_name = 'records'"), "keep")
	north.runCommand("resolve", north.findConflict("table_name = 'drafts'"), "restore")
	group.syncAll()
	group.requireRows("SELECT * FROM drafts", "9")
	group.requireConflicts()
}

func TestViewsAndTriggersReplicateWhileNodesAreApart(t *testing.T) {
	group := startDisconnectedNodes(t, chartSchema+"; CREATE TABLE audit (id INT AUTO_INCREMENT PRIMARY KEY, chart_id INT)", "north", "south")
	north, south := group[0], group[1]
	north.runSQL(`CREATE VIEW heavy AS SELECT id FROM charts WHERE number > 102;
		CREATE TRIGGER log_chart AFTER INSERT ON charts FOR EACH ROW INSERT INTO audit (chart_id) VALUES (NEW.id);
		INSERT INTO charts (id, number) VALUES (4, 104)`)
	south.runSQL(`CREATE VIEW heavy AS SELECT id FROM charts WHERE number > 0; CREATE VIEW light AS SELECT id FROM charts WHERE number < 102;
		INSERT INTO charts (id, number) VALUES (5, 105)`)
	group.syncAll()
	south.killAndStart()
	south.runSQL("INSERT INTO charts (id, number) VALUES (6, 106)")
	group.syncAll()
	// A trigger runs once, on the node that had it when the row was written.
	group.requireRows("SELECT chart_id FROM audit", "4", "6")
	group.requireRows("SELECT * FROM heavy", "3", "4", "5", "6")
	group.requireRows("SELECT * FROM light", "1")
	group.requireRows("SELECT kind, CAST(detail AS CHAR) LIKE '%`charts`.`number` > 0%' FROM mesh_conflicts", "schema|1")

	south.runSQL("DROP TRIGGER log_chart; DROP VIEW light")
	south.runCommand("resolve", "--kind", "schema", "keep")
	group.syncAll()
	north.runSQL("INSERT INTO charts (id, number) VALUES (7, 107)")
	group.syncAll()
	group.requireRows("SELECT chart_id FROM audit", "4", "6")
	north.requireFailure("light", "sql", "SELECT * FROM light")
	group.requireConflicts()
}
