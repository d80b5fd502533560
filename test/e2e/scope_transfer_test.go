package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestImportOnScopedNodeRefusesAbsentParent(t *testing.T) {
	c, east, _ := newScopedCluster(t)
	laptop, path := c.joinScoped("laptop", "east", east), filepath.Join(t.TempDir(), "visits.csv")
	for _, parent := range []string{"3", "77"} {
		require.NoError(t, os.WriteFile(path, []byte("id,patient_id\n11,1\n12,"+parent+"\n"), 0o600))
		laptop.requireFailure("line 3", "import", "visits", path)
	}
	require.NoError(t, os.WriteFile(path, []byte("id,patient_id\n11,1\n"), 0o600))
	laptop.runCommand("import", "visits", path)
	require.Equal(t, "10; 11; 20", laptop.runSQL("SELECT id FROM visits ORDER BY id"))
}

func TestBundleReplacesSettingsThatALinkHasChanged(t *testing.T) {
	c, east, _ := newScopedCluster(t)
	laptop, path := c.joinScoped("laptop", "east", east), filepath.Join(t.TempDir(), "bundle")
	laptop.syncWith(east)
	c.joinScoped("reassigned", "east", east)
	laptop.syncWith(east)
	require.Contains(t, laptop.runCommand("scope", "list"), "reassigned")
	east.runSQL("CALL mesh_assign_scope('reassigned', 'west')")
	east.runCommand("bundle", "write", "laptop", path)
	laptop.runCommand("bundle", "apply", path)
	require.NotContains(t, laptop.runCommand("scope", "list"), "reassigned")
}
