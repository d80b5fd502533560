package engine

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// The peer holds the values of row 74 only.
func TestViewNeedsNoLazyValueOfAnExcludedRow(t *testing.T) {
	writer, peer := newPhotoNodes(t)
	writer.root.execute(`UPDATE photos SET notes = 'short' WHERE id = 74; INSERT INTO visits VALUES (3); UPDATE photos SET visit_id = 3 WHERE id = 74;
		CREATE VIEW filtered AS SELECT * FROM photos WHERE caption = 'w'; CREATE VIEW nested AS SELECT id, notes, caption FROM filtered f;
		CREATE VIEW renamed (id, notes) AS SELECT p.id, p.notes AS body FROM photos p WHERE CONCAT(caption) = 'w';
		CREATE VIEW joined AS SELECT p.id, notes FROM photos p JOIN visits v ON v.id + 0 = p.visit_id + 0 WHERE v.id + 0 = 3;
		CREATE VIEW searched AS SELECT id, notes FROM photos WHERE notes <> '' AND caption = 'w';
		CREATE VIEW selected AS SELECT id, notes FROM photos WHERE visit_id + 0 IN (SELECT id FROM visits WHERE id > 2);
		CREATE VIEW unfiltered AS SELECT id, notes FROM photos; CREATE USER clerk`)
	views := []string{"filtered", "nested", "renamed", "joined", "searched", "selected"}
	for _, view := range append(views, "unfiltered") {
		writer.root.execute("GRANT ALL ON main." + view + " TO clerk")
	}
	writer.syncWith(peer)
	clerk := peer.openSession("clerk", "main")
	for _, condition := range []string{"notes LIKE '%hor%'", "notes = 'short'", "notes IN ('short', 'long')", "LENGTH(notes) = 5", "notes > '' AND id > 0"} {
		for _, view := range views {
			clerk.requireRows("SELECT id FROM "+view+" WHERE "+condition, "74")
			clerk.requireRows("SELECT COUNT(*) FROM (SELECT 1) one, "+view+" WHERE "+condition, "1")
		}
		for _, view := range views[:3] {
			clerk.requireRows("BEGIN; UPDATE "+view+" SET notes = 'new' WHERE "+condition+"; SELECT notes FROM "+view, "new")
			clerk.requireRows("ROLLBACK; BEGIN; DELETE FROM " + view + " WHERE " + condition + "; SELECT notes FROM " + view)
			clerk.execute("ROLLBACK")
		}
	}
	const query = "SELECT id FROM unfiltered WHERE notes = 'short'"
	_, err := clerk.run(query)
	require.ErrorContains(t, err, "lazy value")
	require.NotRegexp(t, "71|18000|photos", err.Error())
	_, err = peer.root.run(query)
	require.ErrorContains(t, err, "row [71] of table photos")
}
