package engine

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRunningCommandStopsCommittingWhenTheNodeIsNotReady(t *testing.T) {
	for _, body := range []string{
		"INSERT INTO notes VALUES (1); INSERT INTO notes VALUES (2);",
		"INSERT INTO notes VALUES (1); START TRANSACTION; INSERT INTO notes VALUES (2); COMMIT;",
	} {
		node := newTestNode(t)
		node.root.execute("CREATE TABLE notes (id INT PRIMARY KEY)")
		node.root.execute("DELIMITER //\nCREATE PROCEDURE add_notes() BEGIN " + body + " END//")
		node.options.CheckReady = func() error {
			if len(node.node.ListRows("notes")) > 0 {
				return errors.New("it has lost commits")
			}
			return nil
		}
		_, err := node.root.run("CALL add_notes()")
		require.ErrorContains(t, err, "it has lost commits", body)
		node.options.CheckReady = nil
		node.root.execute("ROLLBACK")
		require.Equal(t, []string{"1"}, node.node.ListRows("notes"), body)
	}
}
