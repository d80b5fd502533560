package scopesync_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"meshdb/internal/sync/scopesync/scopetest"
)

func TestChildOfACollidingInsertDoesNotFollowTheCopyOfAnother(t *testing.T) {
	server, laptop := newClinic(t)
	server.Run(createSamples + ";\nINSERT INTO samples VALUES (1, 10, 1, 'older')")
	other := scopetest.NewServer(t, "other")
	other.Pull(server.Node)
	other.Run("INSERT INTO visits VALUES (30, 2, 1, 'secret visit');\nINSERT INTO samples VALUES (3, 30, 2, 'secret sample'), (4, 10, 1, 'late')")
	server.Run(`INSERT INTO visits VALUES (30, 1, 1, 'own visit');
INSERT INTO samples VALUES (2, 30, 1, 'own');
RENAME TABLE visits TO old_visits;
CREATE TABLE visits LIKE old_visits;
ALTER TABLE visits ADD FOREIGN KEY (patient) REFERENCES patients (id);
INSERT INTO visits SELECT * FROM old_visits;
ALTER TABLE samples DROP FOREIGN KEY by_visit;
DROP TABLE results;
DROP TABLE old_visits;
` + addVisitKey)
	laptop.Sync(server)
	server.Pull(other.Node)
	laptop.Sync(server)
	requireNoSecretSample(t, laptop, "the late sample")
	assert.Equal(t, []string{"older", "own", "late"}, laptop.Run("SELECT note FROM samples ORDER BY id"))
}
