package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"meshdb/internal/app/api"
)

// This follows the steps in docs/operations/deployment.md.
func TestLostLaptopStepsUndoItsBackdatedCommits(t *testing.T) {
	group := startDisconnectedNodes(t, "CREATE TABLE doses (id INT PRIMARY KEY, dose INT); CREATE VIEW total AS SELECT SUM(dose) FROM doses", "clinic", "laptop")
	clinic, laptop := group[0], group[1]
	laptop.runSQL("INSERT INTO doses VALUES (1, 10)")
	laptop.syncWith(clinic)
	clinic.restartWith() // records the arrival without a wait
	laptop.restartWith("--clock-offset=-720h")
	lossTime := time.Now().Format(time.RFC3339Nano)

	laptop.requireFailure("not an administrator", "sql", "CREATE USER support")
	laptop.runSQL(`UPDATE doses SET dose = 99;
		CREATE TRIGGER scale BEFORE INSERT ON doses FOR EACH ROW SET NEW.dose = 0;
		CREATE OR REPLACE VIEW total AS SELECT 0;
		CREATE PROCEDURE erase() DELETE FROM doses`)
	laptop.syncWith(clinic)

	listCommitIDs := func(flags ...string) (ids []string) {
		for _, listed := range runJSON[api.CommitList](clinic, append([]string{"log", "--since", lossTime, "--limit", "0"}, flags...)...).Commits {
			ids = append(ids, listed.ID.String())
		}
		return ids
	}
	ids := listCommitIDs("--node", "laptop")
	require.Len(t, ids, 4)
	require.Equal(t, ids, listCommitIDs("--arrived"))
	require.Equal(t, ids[3:], listCommitIDs("--node", "laptop", "--table", "doses", "--row", "1"))
	require.Empty(t, listCommitIDs())
	clinic.runCommand(append([]string{"revert"}, ids...)...)
	clinic.runSQL("INSERT INTO doses VALUES (2, 5)")
	group[:1].requireRows("SELECT * FROM total", "15")
	clinic.requireFailure("does not exist", "sql", "CALL erase()")
}
