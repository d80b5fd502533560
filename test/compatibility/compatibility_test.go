package compatibility

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/history"
	"meshdb/internal/history/conflict"
	"meshdb/internal/model/merge"
	"meshdb/internal/sync/replication"
)

const formats1To3Pattern = "testdata/version[1-3]*"

// runOnEachVersion runs test with each directory of fixtures.
func runOnEachVersion(t *testing.T, test func(t *testing.T, fixtures string)) {
	runOnEachDirectory(t, "testdata/version*", test)
}

// runOnFormats1To3 is runOnEachVersion for the fixtures that the migration to format 4 changes.
func runOnFormats1To3(t *testing.T, test func(t *testing.T, fixtures string)) {
	runOnEachDirectory(t, formats1To3Pattern, test)
}

func runOnEachDirectory(t *testing.T, pattern string, test func(t *testing.T, fixtures string)) {
	directories, err := filepath.Glob(pattern)
	require.NoError(t, err)
	require.NotEmpty(t, directories)
	t.Parallel()
	for _, fixtures := range directories {
		t.Run(filepath.Base(fixtures), func(t *testing.T) { test(t, fixtures) })
	}
}

func readFile(t *testing.T, pathElements ...string) string {
	content, err := os.ReadFile(filepath.Join(pathElements...))
	require.NoError(t, err)
	return string(content)
}

func TestDataDirectoryHasItsContent(t *testing.T) {
	runOnEachVersion(t, func(t *testing.T, fixtures string) {
		clinic := openCopy(t, fixtures, "clinic")
		require.Equal(t, readFile(t, fixtures, "clinic.txt"), clinic.describeAsWritten(fixtures)+clinic.describeLocalState())

		// The generator wrote clinic.txt. These expectations do not depend on it.
		require.Equal(t, "check [6]\ndelete [2]\nforeign_key [\"9d7e6f50-1b2c-4d3e-9f40-a1b2c3d4e5f6\"]\nschema [7]\nunique [4]\nunique [5]\nupdate [1]",
			clinic.execute("SELECT CONCAT(kind, ' ', row_key) AS name FROM mesh_conflicts WHERE table_name NOT IN ('stock', 'beds', 'rooms') ORDER BY name"))
		_, err := clinic.Engine.Authenticate("nurse", "test-password")
		require.NoError(t, err)

		view := clinic.Store.AcquireView()
		defer view.Release()
		patients, err := history.FindTable(view.GetCatalog(), "patients")
		require.NoError(t, err)
		var isTombstone []bool
		require.NoError(t, view.ScanDeletedRows(patients.ID, func(_ []byte, row *merge.Record) error {
			isTombstone = append(isTombstone, row.History.GetSize() > 0)
			return nil
		}))
		require.Equal(t, []bool{true, true, true, false}, isTombstone, "patients 2, 3 and 8 have tombstones, and 9 a deletion marker")
	})
}

func TestReferenceMarksOfFormat2IdentifyTheirParents(t *testing.T) {
	t.Parallel()
	clinic := openCopy(t, "testdata/version2", "clinic")
	const conflictsQuery = "SELECT kind, row_key FROM mesh_conflicts WHERE table_name = 'beds' ORDER BY row_key"
	require.Equal(t, "foreign_key | [2]\nforeign_key | [3]", clinic.execute(conflictsQuery))

	clinic.execute("CALL mesh_revert('" + clinic.execute("SELECT id FROM mesh_commits WHERE message = 'Replace the wards'") + "')")
	require.Empty(t, clinic.execute(conflictsQuery), "the wards of beds 2 and 3 have returned")
	require.Equal(t, `["6a31f8d4-09be-4c72-8e5f-d4c7b0a91303"]`, clinic.execute("SELECT row_key FROM mesh_conflicts WHERE table_name = 'wards' AND kind = 'delete'"),
		"bed 4 has accepted the new ward, so its deletion is pending")
}

func TestSuppressedRowOfFormat3ReturnsWithItsChild(t *testing.T) {
	t.Parallel()
	clinic := openCopy(t, "testdata/version3", "clinic")
	require.Equal(t, "2 | Surgery", clinic.execute("SELECT * FROM rooms"))

	clinic.execute("CALL mesh_resolve('" + clinic.execute("SELECT id FROM mesh_conflicts WHERE table_name = 'rooms' AND row_key = JSON_ARRAY(3)") + "', 'restore')")
	require.Equal(t, "2 | Surgery\n3 | X-ray", clinic.execute("SELECT * FROM rooms"))
	require.Equal(t, "1 | 3", clinic.execute("SELECT * FROM devices"))
}

func TestDataDirectoriesAcceptWritesAndSync(t *testing.T) {
	runOnEachVersion(t, func(t *testing.T, fixtures string) {
		clinic, laptop, tablet := openCopy(t, fixtures, "clinic"), openCopy(t, fixtures, "laptop"), openCopy(t, fixtures, "tablet")
		deletion := clinic.execute("SELECT id FROM mesh_commits WHERE message = 'Remove a duplicate'")
		clinic.execute("CALL mesh_revert('" + deletion + "'); CALL mesh_merge('trial')")
		for _, filter := range []conflict.Filter{{Kind: "delete"}, {Kind: "foreign_key", Table: "visits"}} {
			_, err := conflict.ResolveAll(t.Context(), clinic.Store, filter, conflict.Request{Action: conflict.ActionRestore})
			require.NoError(t, err)
		}
		laptop.execute("UPDATE patients SET name = 'Kay' WHERE id = 11")
		tablet.syncWith(clinic)
		laptop.syncWith(clinic)
		tablet.syncWith(laptop)
		_, err := clinic.Store.CollectGarbage(t.Context(), 0)
		require.NoError(t, err)

		require.Equal(t, "Ada en,Ben en,Chloé en,Dev en,Eve en,Femi en,Gus fr,Hana en,Jo en,Kay en",
			clinic.execute("SELECT GROUP_CONCAT(CONCAT(name, ' ', language) ORDER BY id) FROM patients"))
		require.Equal(t, "[9]", clinic.execute("SELECT row_key FROM mesh_conflicts WHERE kind = 'delete'"))
		for _, member := range []*testNode{laptop, tablet, joinMember(clinic, t.TempDir(), "new-member")} {
			clinic.syncWith(member)
			require.Equal(t, clinic.describeReplicatedState(), member.describeReplicatedState())
		}
	})
}

func TestRecordedExchangesOfThisProtocolAreAcceptedAndOthersRefused(t *testing.T) {
	runOnEachVersion(t, func(t *testing.T, fixtures string) {
		for member, requestType := range map[string]string{"laptop": "LogRequest", "tablet": "SnapshotRequest"} {
			messages := readMessages(t, filepath.Join(fixtures, member+".messages"))
			if messages[0].decode(t).(*replication.Hello).Version < replication.ProtocolVersion {
				end := openEndpoint(openCopy(t, fixtures, "clinic"), member)
				end.replay(messages[:1])
				require.ErrorIs(t, end.link.GetError(), replication.ErrVersionMismatch)
				continue
			}
			require.True(t, slices.ContainsFunc(messages, func(recorded recordedMessage) bool {
				return recorded.sender == member && getTypeName(recorded.decode(t)) == requestType
			}))
			for localName, peerName := range map[string]string{member: "clinic", "clinic": member} {
				local := openCopy(t, fixtures, localName)
				end := openEndpoint(local, peerName)
				end.replay(messages)
				end.requireCompleted()
				require.Equal(t, readFile(t, fixtures, member+"-synced.txt"), local.describeAsWritten(fixtures))
			}
		}
	})
}

func TestBundlesAreAccepted(t *testing.T) {
	runOnEachVersion(t, func(t *testing.T, fixtures string) {
		for member, isSnapshot := range map[string]bool{"laptop": false, "tablet": true} {
			recipient := openCopy(t, fixtures, member)
			report, err := recipient.Network.ApplyBundle(t.Context(), strings.NewReader(readFile(t, fixtures, member+".bundle")))
			require.NoError(t, err)
			require.Equal(t, isSnapshot, report.IsSnapshot)
			require.Equal(t, readFile(t, fixtures, member+"-synced.txt"), recipient.describeAsWritten(fixtures))
		}
	})
}
