package compatibility

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUpgradedMembersGenerateIntKeys(t *testing.T) {
	runOnFormats1To3(t, func(t *testing.T, fixtures string) {
		clinic, laptop := openCopy(t, fixtures, "clinic"), openCopy(t, fixtures, "laptop")
		for _, member := range []*testNode{clinic, laptop} {
			member.execute("CREATE TABLE tickets (id INT AUTO_INCREMENT PRIMARY KEY)")
			require.Equal(t, "1", member.execute("SELECT COUNT(*) FROM mesh_commits WHERE message LIKE 'Claim %'"))
			member.execute("INSERT INTO tickets VALUES ()")
		}
		laptop.syncWith(clinic)
		require.Equal(t, "2 | 1", clinic.execute("SELECT COUNT(*), MIN(id) >= 1 << 26 FROM tickets"))
	})
}

func TestCopiesFromBeforeTheUpgradeGenerateDistinctKeys(t *testing.T) {
	runOnFormats1To3(t, func(t *testing.T, fixtures string) {
		generateKey := func() string {
			founder := openCopy(t, fixtures, "clinic")
			founder.execute("CREATE TABLE tickets (id INT AUTO_INCREMENT PRIMARY KEY)")
			founder.execute("INSERT INTO tickets VALUES ()")
			return founder.execute("SELECT id FROM tickets")
		}
		originalKey := generateKey()
		require.NotEqual(t, originalKey, generateKey())
	})
}
