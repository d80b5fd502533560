package scopesync_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
)

// The server has not seen the laptop's replacement of the parent, so its download has no verdict on the child.
func TestChildOfAParentThatTheTailReplacedDoesNotFollowTheNewRow(t *testing.T) {
	const replacement = "REPLACE INTO beds VALUES (1, 1, 'next')"
	for _, column := range []string{"id", "label"} {
		for _, action := range []string{"CASCADE", "SET NULL", "RESTRICT"} {
			for _, statement := range []string{replacement, "DELETE FROM beds", "UPDATE beds SET id = 2, label = 2"} {
				t.Run(column+"/"+action+"/"+statement, func(t *testing.T) {
					t.Parallel()
					server, laptop := newClinic(t)
					server.Run(fmt.Sprintf(`CREATE TABLE beds (id INT PRIMARY KEY, label INT UNIQUE, occupant TEXT);
CREATE TABLE meals (id INT PRIMARY KEY, bed INT, FOREIGN KEY (bed) REFERENCES beds (%s) ON DELETE %s ON UPDATE %[2]s);
CALL mesh_set_scope_table('beds', 'shared_writable');
CALL mesh_set_scope_table('meals', 'shared_writable');
INSERT INTO beds VALUES (1, 1, 'first')`, column, action))
					laptop.Sync(server)
					laptop.Run(replacement)
					server.Run("INSERT INTO meals VALUES (1, 1)")
					laptop.Download(server)
					laptop.Run(statement)
					laptop.Sync(server)
					laptop.RequireScopeOf(server)
					assert.Equal(t, []string{"1"}, server.Run("SELECT bed FROM meals"))
					assert.Equal(t, []string{"foreign_key"}, server.Run("SELECT kind FROM mesh_conflicts"))
				})
			}
		}
	}
}
