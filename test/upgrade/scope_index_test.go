package upgrade

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/app/api"
)

// A whole copy of the scope's 20,000 visits and drugs needs 2 bytes for each, even if the laptop has them all.
func TestScopeCursorOutlastsUpgradeOfServer(t *testing.T) {
	t.Parallel()
	for _, isKilled := range []bool{false, true} {
		t.Run(fmt.Sprint("killed=", isKilled), func(t *testing.T) {
			f := newFleet(t)
			server := f.createFounder("server", f.oldBinary)
			server.runSQL(`INSERT INTO drugs WITH RECURSIVE n (id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM n WHERE id < 100) SELECT 100 * a.id + b.id, '' FROM n a, n b;
				INSERT INTO visits (id, patient_id) SELECT id, 1 FROM drugs WHERE id > 100`)
			laptop := server.enrolMember("laptop", f.oldBinary, "--scope", "east")
			server.runSQL("UPDATE drugs SET name = 'listed' WHERE id = 101; UPDATE visits SET note = 'listed' WHERE id = 101")
			server.enrolMember("colleague", f.oldBinary, "--scope", "east")
			server.runSQL("UPDATE drugs SET name = 'marked' WHERE id = 102; INSERT INTO drugs VALUES (3, 'new'); UPDATE patients SET clinic = 3 - clinic WHERE id IN (2, 3)")
			if isKilled {
				require.NoError(t, server.Kill())
				server.Binary = newBinary
				require.NoError(t, server.Restart(f.ctx))
			} else {
				server.upgradeBinary()
			}
			server.runSQL("UPDATE drugs SET name = 'later' WHERE id = 103")
			laptop.runSQL("UPDATE visits SET note = 'own' WHERE id = 102")
			require.Less(t, runJSON[api.SyncResult](laptop, "sync", server.SyncAddress).BytesReceived, int64(20_000))
			laptop.requireDigestOf(server)

			server.runSQL("UPDATE drugs SET name = 'last' WHERE id = 104; DELETE FROM patients WHERE id = 3")
			laptop.syncWith(server)
			laptop.requireDigestOf(server)
		})
	}
}
