package upgrade

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// The rules of drops, computed values and shared tables act when a commit is made, so release 5 shows their results too.
func TestOldLaptopShowsTheResultsOfTheNewServersRules(t *testing.T) {
	f := newFleet(t)
	server := f.createFounder("server", f.oldBinary)
	laptop := server.enrolMember("laptop", f.oldBinary, "--scope", "east")
	server.upgradeBinary()
	server.runSQL("CALL mesh_set_scope_table('drugs', 'shared_writable'); ALTER TABLE patients ADD ward INT NOT NULL DEFAULT 0, ADD bed INT NOT NULL DEFAULT 0")
	laptop.syncWith(server)
	laptop.runSQL("UPDATE patients SET ward = 7, bed = 3 WHERE id = 1; UPDATE drugs SET name = 'iron'")
	server.runSQL("SET GLOBAL mesh_drop_cutoff = 'now'; UPDATE patients SET ward = 0, bed = 3 WHERE id = 1; UPDATE visits SET note = 'missed' WHERE id = 1")
	server.runSQL("UPDATE visits SET note = NULL; ALTER TABLE visits DROP note")
	laptop.syncWith(server)
	laptop.requireDigestOf(server)
	require.Equal(t, "7 3 iron", laptop.runSQL("SELECT ward, bed, name FROM patients JOIN drugs WHERE patients.id = 1"))
	require.Equal(t, "patients bed; patients ward; visits schema", laptop.runSQL("SELECT table_name, IFNULL(column_name, kind) FROM mesh_conflicts ORDER BY 1, 2"))
}
