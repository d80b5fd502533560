package scopesync_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"meshdb/internal/history/historytest"
	"meshdb/internal/model/causal"
	"meshdb/internal/storage/store"
	"meshdb/internal/storage/store/storetest"
	"meshdb/internal/sync/scopesync"
	"meshdb/internal/sync/scopesync/scopetest"
)

func export(t testing.TB, source *scopetest.Node, request scopesync.Request) []byte {
	t.Helper()
	download, err := source.Export(request)
	require.NoError(t, err)
	return download
}

func TestTailIsReplayedOnDownloadedRows(t *testing.T) {
	server, laptop := newClinic(t)
	for index := range 40 { // enough for an archived history
		laptop.Run(fmt.Sprintf("UPDATE patients SET name = 'a long name, number %d' WHERE id = 1", index))
	}
	server.Run("UPDATE patients SET name = 'Eve', chart = 'N9' WHERE id = 1")
	laptop.Download(server)
	assert.Equal(t, []string{"N9"}, laptop.Run("SELECT chart FROM patients"))
	require.NoError(t, laptop.Upload(server))
	assert.Equal(t, server.Run("SELECT * FROM mesh_conflicts"), laptop.Run("SELECT * FROM mesh_conflicts"))
	expected, actual := server.GetDigest(), laptop.GetDigest()
	assert.Equal(t, []any{expected.CommitSet, expected.Heads}, []any{actual.CommitSet, actual.Heads}, "of the base with the tail")
	laptop.Sync(server)
	assert.Empty(t, laptop.ListUnconfirmed())
}

func TestDownloadOmitsRowsThatOnlyTheLaptopChanged(t *testing.T) {
	server, laptop := newClinic(t)
	laptop.Run("UPDATE visits SET note = 'own';\nINSERT INTO patients VALUES (3, 1, NULL, 'Cem'), (4, 2, NULL, 'leaves');\nDELETE FROM allergies")
	server.Run("UPDATE patients SET name = 'changed'")
	require.NoError(t, laptop.Upload(server))
	laptop.Run("UPDATE visits SET note = 'not uploaded'")
	result, _ := laptop.Download(server)
	assert.Equal(t, []int{1, 1}, []int{result.RecordCount, result.EvictedKeyCount})
	assert.Equal(t, []string{"changed", "Cem", "not uploaded"}, laptop.Run(listNotes))
	assert.Zero(t, laptop.Sync(server).RecordCount)
}

func TestCursorSurvivesRestartButNotRestore(t *testing.T) {
	server, laptop := newClinic(t)
	other, backup := scopetest.NewServer(t, "other"), server.CopyDisk()
	server.Run("UPDATE patients SET name = 'changed'")
	server.CutPower()
	result := laptop.Sync(server)
	assert.Equal(t, []any{false, 1}, []any{result.IsWhole, result.RecordCount})

	other.Pull(server.Node)
	server.Restore(backup)
	_, err := server.Export(laptop.NewRequest())
	require.ErrorIs(t, err, scopesync.ErrBaseMissing)
	server.Run("UPDATE visits SET note = 'after the restore'")
	scopetest.NewLaptop(server, "second", "north") // takes the sequence that the laptop's cursor has
	server.Pull(other.Node)
	assert.True(t, laptop.Sync(server).IsWhole)
}

func TestReassignmentKeepsTailOfFormerScope(t *testing.T) {
	server, laptop := newClinic(t)
	laptop.Run("UPDATE patients SET name = 'Eve';\nINSERT INTO patients VALUES (3, 1, NULL, 'Ben');\nUPDATE visits SET patient = 3;\nDELETE FROM allergies")
	laptop.Run("INSERT INTO visits VALUES (11, 1, 1, 'new');\nINSERT INTO drugs VALUES (9, 'shared')")
	server.Run("CALL mesh_assign_scope('laptop', 'south')")
	hasTailOfFormerScope := func() bool {
		view := laptop.AcquireView()
		defer view.Release()
		return view.HasTailOfFormerScope()
	}
	result, _ := laptop.Download(server)
	assert.Equal(t, "south", result.Base.Name)
	laptop.CutPower()
	laptop.GetDigest() // verifies the store
	assert.True(t, hasTailOfFormerScope())
	assert.Equal(t, []string{"2", "20", "9"}, laptop.Run("SELECT id FROM patients UNION ALL SELECT id FROM visits UNION ALL SELECT id FROM drugs WHERE id = 9"))
	assert.Empty(t, laptop.Run("SELECT id FROM mesh_conflicts"))
	_, err := laptop.TryRun("INSERT INTO visits SELECT MAX(id) + 1, 2, 1, '' FROM visits WHERE patient = 2")
	assert.ErrorContains(t, err, "needs a full node")
	require.NoError(t, laptop.Upload(server))
	laptop.Run("UPDATE patients SET name = 'Sam' WHERE id = 2")
	laptop.Download(server)
	assert.False(t, hasTailOfFormerScope())
	laptop.Sync(server)
	assert.Equal(t, []string{"Eve", "Sam", "Ben"}, server.Run("SELECT name FROM patients ORDER BY id"))
}

func TestTransactionAcrossReassignmentFails(t *testing.T) {
	server, laptop := newClinic(t)
	laptop.Run("BEGIN;\nINSERT INTO patients VALUES (3, 1, NULL, 'Ben')")
	server.Run("CALL mesh_assign_scope('laptop', 'south')")
	laptop.Download(server)
	_, err := laptop.TryRun("COMMIT")
	require.ErrorContains(t, err, "1213")
	laptop.Sync(server)
	assert.Empty(t, server.Run("SELECT id FROM patients WHERE id = 3"))
}

func TestEvictedDeletionReturnsNoRowOfTheTail(t *testing.T) {
	server, laptop := newClinic(t)
	laptop.Run("INSERT INTO allergies VALUES (1, 'nuts')")
	server.Run("INSERT INTO allergies VALUES (1, 'nuts');\nDELETE FROM allergies WHERE patient = 1")
	laptop.Download(server)
	for _, values := range []string{"[3]", "[1]", "[3]"} {
		server.Run("CALL mesh_set_scope('north', '" + values + "')")
		laptop.Download(server)
		assert.Empty(t, laptop.Run("SELECT * FROM allergies"), values)
	}
	laptop.Sync(server)
}

func TestLaterDownloadForOneRequestInstalls(t *testing.T) {
	server, laptop := newClinic(t)
	request := laptop.NewRequest()
	server.Run("UPDATE patients SET name = 'first'")
	first := export(t, server, request)
	server.CutPower()
	server.Run("UPDATE visits SET note = 'second'")
	second := export(t, server, request)
	for _, download := range [][]byte{first, second} {
		_, err := laptop.Install(download)
		require.NoError(t, err)
	}
	_, err := laptop.Install(second)
	require.ErrorIs(t, err, scopesync.ErrAlreadyInstalled)
	_, err = laptop.Install(first)
	require.ErrorIs(t, err, scopesync.ErrStaleDownload)
	laptop.RequireScopeOf(server)
}

func TestLaptopCopiesItsBaseToAnother(t *testing.T) {
	server, laptop := newClinic(t)
	newer := scopetest.NewLaptop(server, "second", "north")
	server.Run("UPDATE visits SET note = 'from the server'")
	newer.Sync(server)
	newer.Run("DELETE FROM patients")
	laptop.Download(newer)
	laptop.RequireScopeOf(server)
	require.NoError(t, newer.Upload(laptop))
	assert.Equal(t, newer.GetDigest(), laptop.GetDigest())
}

func TestPowerLossInstallsAllOrNothing(t *testing.T) {
	server := scopetest.NewServer(t, "server")
	server.Run(clinicSchema)
	var recorder historytest.CrashRecorder
	laptop := scopetest.NewLaptop(server, "laptop", "north", recorder.Configure)
	laptop.Run("INSERT INTO drugs VALUES (2, 'tail')")
	server.Run("UPDATE patients SET clinic = 3 - clinic")
	request, before := laptop.NewRequest(), laptop.GetDigest()
	request.NeedsWholeCopy = true
	download := export(t, server, request)
	disks := recorder.Record(laptop.Node, func() {
		_, err := scopesync.Install(t.Context(), laptop.Store, bytes.NewReader(download), scopesync.InstallOptions{
			PrepareLocalValues: func(*store.View, []causal.Range) (map[string][]byte, error) {
				return map[string][]byte{"sealed": {1}}, nil
			},
		})
		require.NoError(t, err)
	})
	after, installedCount := laptop.GetDigest(), 0
	for _, disk := range disks {
		laptop.Restore(disk)
		sealed, err := laptop.GetLocal("sealed")
		require.NoError(t, err)
		installedCount += len(sealed)
		require.Equal(t, []storetest.Digest{before, after}[len(sealed)], laptop.GetDigest())
	}
	assert.True(t, 0 < installedCount && installedCount < len(disks))
	laptop.Sync(server)
}

func TestDamagedDownloadInstallsNothing(t *testing.T) {
	server, laptop := newClinic(t)
	server.Run("UPDATE patients SET clinic = 3 - clinic")
	download, before := export(t, server, laptop.NewRequest()), laptop.GetDigest()
	for index := range download {
		flipped := slices.Clone(download)
		flipped[index] ^= 0x10
		for _, damaged := range [][]byte{flipped, download[:index]} {
			_, err := laptop.Install(damaged)
			require.ErrorIs(t, err, scopesync.ErrInvalidDownload)
		}
	}
	_, err := server.Install(download)
	require.ErrorContains(t, err, "this node is a full node")
	assert.Equal(t, before, laptop.GetDigest())
}

func TestCollectionSparesTheTail(t *testing.T) {
	server, laptop := newClinic(t)
	laptop.Run("UPDATE patients SET name = 'covered'")
	laptop.Sync(server)
	laptop.Run("DELETE FROM visits")
	require.NoError(t, laptop.Confirm(laptop.GetCoverage()))
	assert.Equal(t, store.CollectionResult{CommitsPruned: 1}, laptop.CollectAll())
	laptop.Sync(server)
	assert.Equal(t, []string{"20"}, server.Run("SELECT id FROM visits"))
}

func TestLocalTablesStayOnTheirNode(t *testing.T) {
	server, laptop := newClinic(t)
	server.Run("CREATE TABLE drafts (id INT PRIMARY KEY, text TEXT) COMMENT 'mesh:local';\nINSERT INTO drafts VALUES (1, 'secret')")
	laptop.Sync(server)
	second := scopetest.NewLaptop(server, "second", "north")
	second.Run("INSERT INTO drafts VALUES (2, 'secret of the second')")
	laptop.Run("INSERT INTO drafts VALUES (3, 'own');\nUPDATE drafts SET id = 4")
	result, _ := laptop.Download(second)
	require.True(t, result.IsWhole)
	laptop.RequireScopeOf(server)
	assert.Equal(t, []string{"4|own"}, laptop.Run("SELECT * FROM drafts"))
}

func TestAnotherServerOmitsKnownRecords(t *testing.T) {
	server, laptop := newClinic(t)
	for id := 100; id < 400; id++ {
		server.Run(fmt.Sprintf("INSERT INTO visits VALUES (%[1]d, 1, 1, MD5(%[1]d))", id))
	}
	server.Run("INSERT INTO patients VALUES (3, 1, 'N3', 'Leaves'), (4, 2, 'S4', 'Arrives'), (5, 3, 'E5', 'Third clinic');\nINSERT INTO visits VALUES (30, 3, 1, ''), (40, 4, 1, ''), (50, 5, 1, '')")
	exportAfter := func(statements string) []byte {
		require.NoError(t, laptop.Upload(server))
		disk := server.CopyDisk()
		laptop.Sync(server)
		server.Restore(disk) // its index lacks the laptop's cursor
		server.Run(statements)
		request := laptop.NewRequest()
		request.CanRetry = true
		return export(t, server, request)
	}
	download := exportAfter("UPDATE patients SET clinic = 3 - clinic WHERE id IN (3, 4);\nUPDATE visits SET note = 'edited' WHERE id = 200;\nDELETE FROM visits WHERE id = 300")
	assert.Less(t, len(download), len(export(t, server, laptop.NewRequest()))/3)
	laptop.Run("DELETE FROM visits WHERE id = 150;\nINSERT INTO visits VALUES (60, 1, 1, 'tail')")
	result, err := laptop.Install(download)
	require.NoError(t, err)
	assert.True(t, result.IsWhole)
	assert.Equal(t, []string{"10", "40", "60"}, laptop.Run("SELECT id FROM visits WHERE id < 100 OR id IN (150, 300) ORDER BY id"))

	_, err = laptop.Install(exportAfter("CALL mesh_set_scope('north', '[1, 3]')"))
	require.ErrorIs(t, err, scopesync.ErrNeedsWholeCopy)
	laptop.Sync(server)
}
