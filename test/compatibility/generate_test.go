package compatibility

import (
	"bytes"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/app/node"
	"meshdb/internal/sync/membership"
)

var outputDirectory = flag.String("generate", "", "write fixtures in this build's formats to this new `directory`")

const initialScript = `
	CREATE TABLE patients (
		id INT PRIMARY KEY, name VARCHAR(40) NOT NULL, email VARCHAR(40) COLLATE utf8mb4_0900_ai_ci UNIQUE, phone TEXT,
		fax TEXT, min_dose INT DEFAULT 1, max_dose INT DEFAULT 9, CONSTRAINT dose_range CHECK (min_dose <= max_dose));
	CREATE TABLE visits (id CHAR(36) PRIMARY KEY, patient_id INT, note TEXT, FOREIGN KEY (patient_id) REFERENCES patients (id));
	CREATE TABLE samples (
		name VARCHAR(20) COLLATE utf8mb4_0900_ai_ci PRIMARY KEY, small TINYINT, large BIGINT UNSIGNED, amount DECIMAL(12, 3), ratio DOUBLE,
		day DATE, moment DATETIME(6), duration TIME, content BLOB, document JSON, color ENUM('red', 'green'), location POINT,
		INDEX (amount, ratio, moment));
	CREATE TABLE readings (id INT PRIMARY KEY, pulse INT, taken_at DATETIME, remark TEXT);
	CREATE TABLE counters (id INT PRIMARY KEY, total INT);
	CREATE TABLE stock (id INT PRIMARY KEY, quantity INT, leaflet TEXT);
	CREATE VIEW visit_counts AS SELECT patient_id, COUNT(*) AS visit_count FROM visits GROUP BY patient_id;
	INSERT INTO patients (id, name) VALUES
		(1, 'Ada'), (2, 'Ben'), (3, 'Chloé'), (4, 'Dev'), (5, 'Eve'), (6, 'Femi'), (7, 'Gus'), (8, 'Hana'), (9, 'Ivo');
	INSERT INTO visits VALUES ('3f2b8c1e-7a4d-4e9b-8c55-0d1e2f3a4b5c', 1, 'first visit');
	INSERT INTO stock (id, quantity) VALUES (1, 10), (2, 20), (3, 30);
	INSERT INTO counters VALUES (1, 0);`

const samplesScript = `
	INSERT INTO samples VALUES ('Zoë', -7, 18446744073709551615, -12345.678, 0.25, '1999-12-31', '2026-02-03 04:05:06.789012',
		'-12:34:56', x'00ff10', '{"doses": [1, 2.5]}', 'green', POINT(1, 2));
	INSERT INTO samples (name) VALUES ('all null');`

// The two scripts run concurrently. Their lines open an update, delete, foreign_key, unique, check and schema conflict.
const (
	clinicOverlapScript = `
		UPDATE patients SET phone = '555 0101' WHERE id = 1;
		DELETE FROM patients WHERE id = 2;
		DELETE FROM patients WHERE id = 3;
		UPDATE patients SET email = 'shared@example.org' WHERE id = 4;
		UPDATE patients SET min_dose = 8 WHERE id = 6;
		SET mesh_drop_cutoff = 'now'; ALTER TABLE patients DROP COLUMN fax;`
	laptopOverlapScript = `
		UPDATE patients SET phone = '555 0199' WHERE id = 1;
		UPDATE patients SET phone = '555 0102' WHERE id = 2;
		INSERT INTO visits VALUES ('9d7e6f50-1b2c-4d3e-9f40-a1b2c3d4e5f6', 3, 'no parent');
		UPDATE patients SET email = 'Shared@example.org' WHERE id = 5;
		UPDATE patients SET max_dose = 2 WHERE id = 6;
		UPDATE patients SET fax = '555 0107' WHERE id = 7;`
)

// These also run concurrently, and write what format 2 added: computed values, a reused key, a key update, and a value
// that is stored apart from its row.
const (
	clinicStockScript = `
		UPDATE stock SET quantity = quantity - 1 WHERE id = 1;
		REPLACE INTO stock VALUES (2, 5, REPEAT('Take with water. ', 1000));
		UPDATE stock SET id = 4 WHERE id = 3;`
	laptopStockScript = `
		UPDATE stock SET quantity = quantity - 1 WHERE id = 1;
		UPDATE stock SET quantity = 25 WHERE id = 2;`
)

// The second and third scripts run concurrently, and write reference marks. Bed 1 is adopted by the ward that takes its ward's code.
// Beds 2 and 3 mean the previous rows of a UNIQUE value and of a primary key. Bed 4 accepts its new parent.
const (
	wardsScript = `
		CREATE TABLE wards (id CHAR(36) PRIMARY KEY, code CHAR(1) UNIQUE);
		CREATE TABLE beds (id INT PRIMARY KEY, ward_id CHAR(36), ward_code CHAR(1),
			FOREIGN KEY (ward_id) REFERENCES wards (id), FOREIGN KEY (ward_code) REFERENCES wards (code));
		INSERT INTO wards VALUES ('1c0e5a77-52d3-4b8f-a6e1-7f9b3d2c4e01', 'A'), ('b84d9e20-c6f1-47a5-93d8-25e0a1f6c702', 'B');
		INSERT INTO beds VALUES (1, NULL, 'A');`
	clinicWardsScript = `
		SET foreign_key_checks = 0;
		SET mesh_message = 'Replace the wards';
		REPLACE INTO wards VALUES ('6a31f8d4-09be-4c72-8e5f-d4c7b0a91303', 'A'), ('b84d9e20-c6f1-47a5-93d8-25e0a1f6c702', 'C');`
	laptopWardsScript = `
		INSERT INTO beds VALUES (2, NULL, 'A'), (3, 'b84d9e20-c6f1-47a5-93d8-25e0a1f6c702', NULL), (4, NULL, 'A');`
)

// The second and third scripts run concurrently, and write what format 3 added: a deletion that hides a key update, a detached
// child, and copy marks.
const (
	roomsScript = `
		CREATE TABLE rooms (id INT PRIMARY KEY, name TEXT);
		CREATE TABLE devices (id INT PRIMARY KEY, room_id INT, FOREIGN KEY (room_id) REFERENCES rooms (id) ON DELETE SET NULL);
		INSERT INTO rooms VALUES (1, 'X-ray'), (2, 'Surgery');`
	clinicRoomsScript = `
		INSERT INTO devices VALUES (1, 1);
		DELETE FROM rooms WHERE id = 1;
		CREATE TABLE room_copies LIKE rooms;
		INSERT INTO room_copies SELECT id + 10, name FROM rooms;`
	laptopRoomsScript = `
		UPDATE rooms SET id = 3 WHERE id = 1;`
)

const finalScript = `
	ALTER TABLE patients ADD COLUMN language VARCHAR(8) DEFAULT 'en';
	CREATE USER nurse IDENTIFIED BY 'test-password';
	GRANT SELECT ON main.patients TO nurse;
	UPDATE patients SET name = 'mistake' WHERE id = 1;
	CALL mesh_revert(mesh_last_commit());
	SET mesh_message = 'Remove a duplicate';
	DELETE FROM patients WHERE id = 8;
	CALL mesh_branch('trial');` +
	"UPDATE `main@trial`.patients SET language = 'fr' WHERE id = 7;"

func TestGenerateFixtures(t *testing.T) {
	fixtures := *outputDirectory
	if fixtures == "" {
		t.Skip("runs only with -generate")
	}
	require.NoError(t, os.Mkdir(fixtures, 0o755))
	generateDirectories(t, fixtures)
	writeFile := func(name, content string) {
		require.NoError(t, os.WriteFile(filepath.Join(fixtures, name), []byte(content), 0o644))
	}
	clinic := openCopy(t, fixtures, "clinic")
	writeFile("clinic.txt", clinic.describeReplicatedState()+clinic.describeLocalState())
	for _, name := range []string{"laptop", "tablet"} {
		var bundle bytes.Buffer
		_, err := clinic.Network.WriteBundle(t.Context(), &bundle, name)
		require.NoError(t, err)
		writeFile(name+".bundle", bundle.String())

		member := openCopy(t, fixtures, name)
		writeMessages(t, filepath.Join(fixtures, name+".messages"), recordExchange(member, openCopy(t, fixtures, "clinic")))
		writeFile(name+"-synced.txt", member.describeReplicatedState())
	}
}

func generateDirectories(t *testing.T, fixtures string) {
	clinic := startNode(t, filepath.Join(fixtures, "clinic"), func(options node.Options) (*node.Node, error) {
		return node.Init(t.Context(), options, "clinic")
	})
	clinic.execute(initialScript + wardsScript + roomsScript)
	laptop, tablet := joinMember(clinic, fixtures, "laptop"), joinMember(clinic, fixtures, "tablet")
	tablet.execute("UPDATE patients SET phone = '555 0109' WHERE id = 9; INSERT INTO patients (id, name) VALUES (10, 'Jo')")

	clinic.execute("DELETE FROM patients WHERE id = 9")
	laptop.syncWith(clinic)
	collected, err := clinic.Store.CollectGarbage(t.Context(), 0)
	require.NoError(t, err)
	require.EqualValues(t, 1, collected.TombstonesCollected)

	clinic.execute(clinicOverlapScript + clinicStockScript + clinicRoomsScript + clinicWardsScript)
	laptop.execute(laptopOverlapScript + laptopStockScript + laptopWardsScript + laptopRoomsScript)
	laptop.syncWith(clinic)
	clinic.execute("CALL mesh_resolve('" + clinic.execute("SELECT id FROM mesh_conflicts WHERE table_name = 'beds' AND row_key = JSON_ARRAY(4)") + "', 'keep')")
	laptop.execute("INSERT INTO patients (id, name) VALUES (11, 'Kai')")

	// These are enough rows for a segment's column encoding, and enough updates to move history out of a row.
	readings := make([]string, 300)
	for id := range readings {
		readings[id] = fmt.Sprintf("(%d, %d, '2026-03-%02d 08:%02d:00', 'reading %d')", id, 55+id*7%40, 1+id%28, id%60, id%11)
	}
	clinic.execute(samplesScript + "INSERT INTO readings VALUES " + strings.Join(readings, ", "))
	clinic.execute(strings.Repeat("UPDATE counters SET total = total + 1;", 40))
	require.NoError(t, clinic.Store.SealLog(t.Context(), 0))
	clinic.execute(finalScript)
	for _, member := range []*testNode{tablet, laptop, clinic} {
		require.NoError(t, member.closeOnce())
	}
}

func joinMember(clinic *testNode, fixtures, name string) *testNode {
	t := clinic.t
	invitation, err := clinic.Network.GetMembers().Invite(membership.InviteOptions{Name: name})
	require.NoError(t, err)
	member := startNode(t, filepath.Join(fixtures, name), func(options node.Options) (*node.Node, error) {
		return node.Join(t.Context(), options, invitation, clinic.address)
	})
	member.syncWith(clinic)
	return member
}
