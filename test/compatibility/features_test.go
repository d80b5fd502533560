package compatibility

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/app/node"
	"meshdb/internal/storage/keyring"
)

func TestFeaturesOfFormat4KeepTheirData(t *testing.T) {
	runOnEachDirectory(t, "testdata/features*", func(t *testing.T, fixtures string) {
		clinic := startNode(t, copyDirectory(t, fixtures, "clinic"), func(options node.Options) (*node.Node, error) {
			options.AdvertisedAddress = options.SyncListener.Addr().String() // only a server collects lazy values
			return node.Open(options)
		})
		photoCommit := clinic.execute("SELECT id FROM mesh_commits WHERE user = 'nurse' AND message = 'Add a photo'")
		for query, expected := range map[string]string{
			"SELECT id, name FROM patients ORDER BY id":                       "1 | Ada Smith\n3 | Chloé Brown\n4 | Dev Patel\n5 | Ben Jones",
			"SELECT id FROM patients AS OF '" + photoCommit + "' ORDER BY id": "1\n2",
			"SELECT id FROM patients WHERE MATCH (name) AGAINST ('smith')":    "1",
			"SELECT double_number(id) FROM sessions":                          "14",
			"SELECT quantity FROM stock":                                      "92",
		} {
			require.Equal(t, expected, clinic.execute(query), query)
		}

		scoped := openCopy(t, fixtures, "scoped")
		encrypted := startNode(t, copyDirectory(t, fixtures, "encrypted"), func(options node.Options) (*node.Node, error) {
			options.Credentials = &keyring.Credentials{KeyFile: filepath.Join(fixtures, "encrypted.key")}
			return node.Open(options)
		})
		for _, member := range []*testNode{encrypted, scoped, encrypted} {
			member.syncWith(clinic)
		}
		for _, member := range []*testNode{clinic, scoped, encrypted} {
			require.Equal(t, "89 | encrypted", member.execute("SELECT quantity, counted_by FROM stock"))
			require.Empty(t, member.execute("SELECT id FROM mesh_conflicts"))
			member.requireVerified()
		}
		require.Equal(t, "clinic | 120000\nscoped | 120000", clinic.execute("SELECT RIGHT(image, 6), LENGTH(image) FROM photos ORDER BY id"))
		require.Equal(t, "1\n3\n4", scoped.execute("SELECT id FROM patients ORDER BY id"))
		require.Empty(t, encrypted.execute("SELECT * FROM sessions"))
	})
}
