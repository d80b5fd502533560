package e2e

import (
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/app/api"
)

func TestImportCountsNodeLocalRows(t *testing.T) {
	clinic := newCluster(t).initNode("clinic")
	clinic.runSQL("CREATE TABLE outbox (id INT AUTO_INCREMENT PRIMARY KEY, message TEXT); CALL mesh_set_local('outbox')")
	require.Contains(t, clinic.runCommand("import", "outbox", clinic.writeFile("two.csv", "message\na\nb\n")), "Imported 2 rows into the node-local table")
	require.Contains(t, clinic.runCommand("import", "outbox", clinic.writeFile("none.csv", "message\n")), "no rows")
}

// callbackReader runs its function when it is read, and has no bytes.
type callbackReader func()

func (c callbackReader) Read([]byte) (int, error) {
	c()
	return 0, io.EOF
}

func TestImportFailsIfATypeChangesDuringTheUpload(t *testing.T) {
	clinic := newCluster(t).initNode("clinic").start()
	clinic.runSQL("CREATE TABLE doses (id INT PRIMARY KEY, milligrams DECIMAL(9,3))")
	retype := callbackReader(func() { clinic.runSQL("ALTER TABLE doses MODIFY milligrams DECIMAL(9,1)") })
	body := io.MultiReader(strings.NewReader("id,milligrams\n1,0.125\n"), retype, strings.NewReader("2,12.375\n"))
	_, err := clinic.GetClient().ImportCSV(clinic.ctx, api.ImportRequest{Table: "doses"}, body)
	require.ErrorContains(t, err, "milligrams") // whether the handler read the table before or after the change
	require.Equal(t, "0", clinic.runSQL("SELECT COUNT(*) FROM doses"))
}
