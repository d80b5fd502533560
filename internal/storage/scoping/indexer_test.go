package scoping_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"meshdb/internal/model/scope"
	"meshdb/internal/storage/kv"
	"meshdb/internal/storage/scoping"
	"meshdb/internal/storage/store"
	"meshdb/internal/sync/scopesync/scopetest"
)

const (
	clinicCount  = 8
	patientCount = 20 * clinicCount
)

const emptySchema = `CREATE DATABASE main;
CREATE TABLE drugs (id INT PRIMARY KEY, price INT);
CREATE TABLE patients (id INT PRIMARY KEY, clinic INT, phone INT, KEY by_clinic (clinic));
CREATE TABLE visits (id INT PRIMARY KEY, patient INT, weight INT, CONSTRAINT visit_patient FOREIGN KEY (patient) REFERENCES patients (id) ON DELETE CASCADE);
CREATE TABLE results (id INT PRIMARY KEY, visit INT, dose INT, FOREIGN KEY (visit) REFERENCES visits (id) ON DELETE CASCADE);
CREATE TABLE tags (tag INT, patient INT, PRIMARY KEY (tag, patient), FOREIGN KEY (patient) REFERENCES patients (id) ON DELETE CASCADE);
CALL mesh_set_scope_root('patients', 'clinic');
CALL mesh_set_scope_table('drugs', 'shared')`

// Each row of patients, visits and results is in the clinic id % clinicCount. A patient has two visits, each with one result, and two tags.
const clinicRows = `INSERT INTO drugs WITH RECURSIVE n (id) AS (SELECT 0 UNION ALL SELECT id + 1 FROM n WHERE id < 159) SELECT id, 0 FROM n;
INSERT INTO patients SELECT id, id % 8, 0 FROM drugs;
INSERT INTO visits SELECT id, id, 0 FROM patients UNION SELECT id + 160, id, 0 FROM patients;
INSERT INTO results SELECT id, id, 0 FROM visits;
INSERT INTO tags SELECT 1, id FROM patients UNION SELECT 2, id FROM patients`

const rowsPerPatient = 7

// indexedServer is a server whose only indexer in use is its own. The scope "N" has the clinic N.
type indexedServer struct {
	*scopetest.Node
	t       *testing.T
	indexer *scoping.Indexer
	cursors map[string]scope.Cursor
}

func openIndexer(t *testing.T, server *scopetest.Node) *indexedServer {
	server.Exporter.Close() // its indexer would adopt the stored indexes
	s := &indexedServer{server, t, scoping.OpenIndexer(server.Store, server.GetScopeDefinitions), map[string]scope.Cursor{}}
	t.Cleanup(func() { s.indexer.Close() })
	return s
}

func newIndexedServer(t *testing.T, configure ...func(*store.Options)) *indexedServer {
	s := openIndexer(t, scopetest.NewServer(t, "server", configure...))
	s.Run(emptySchema + ";\n" + clinicRows)
	for clinic := range clinicCount {
		s.Run(fmt.Sprintf("CALL mesh_set_scope('%d', '[%[1]d]')", clinic))
		require.Len(t, s.listChanges(fmt.Sprint(clinic)), patientCount/clinicCount*rowsPerPatient+patientCount)
	}
	return s
}

func (s *indexedServer) cutPower() {
	s.indexer.Close()
	s.CutPower()
	s.indexer = scoping.OpenIndexer(s.Store, s.GetScopeDefinitions)
}

// listChanges returns the changes of the named scope since its last call, and verifies the index. Only the first call may give a whole copy.
func (s *indexedServer) listChanges(name string) []scoping.Change {
	s.t.Helper()
	delta, err := s.indexer.ListChanges(s.t.Context(), name, s.cursors[name])
	require.NoError(s.t, err)
	defer delta.View.Release()
	changes, err := delta.CollectChanges()
	require.NoError(s.t, err)
	require.NoError(s.t, delta.VerifyIndex())
	previous, isKnown := s.cursors[name]
	require.Equal(s.t, !isKnown, delta.IsWhole)
	s.cursors[name] = delta.Cursor
	var later []scoping.Change
	for _, change := range changes {
		if change.Stored != nil {
			stored, err := delta.View.GetState().Get(kv.GetRowSpace(change.Table), []byte(change.Key))
			require.NoError(s.t, err)
			require.Equal(s.t, stored, change.Stored)
		}
		if delta.IsWhole || change.LastSequence > previous.Sequence {
			later = append(later, change)
		}
	}
	return later
}

// countWork returns the work of the indexer during run.
func (s *indexedServer) countWork(run func()) scoping.Statistics {
	before := s.indexer.GetStatistics()
	run()
	after := s.indexer.GetStatistics()
	return scoping.Statistics{
		RoutedCount: after.RoutedCount - before.RoutedCount, DecidedCount: after.DecidedCount - before.DecidedCount, ScannedCount: after.ScannedCount - before.ScannedCount,
	}
}

// countRefresh returns the work of statements for all scopes.
func (s *indexedServer) countRefresh(statements string) scoping.Statistics {
	return s.countWork(func() {
		if statements != "" {
			s.Run(statements)
		}
		require.NoError(s.t, s.indexer.RefreshIndexes())
	})
}

// mergeConcurrently runs own on the server, and merges the concurrent other from a second one.
func (s *indexedServer) mergeConcurrently(own, other string) {
	editor := scopetest.NewServer(s.t, "editor")
	editor.Pull(s.Node.Node)
	editor.Run(other)
	s.Run(own)
	s.Pull(editor.Node)
}

func (s *indexedServer) verifyIndexes() {
	for clinic := range clinicCount {
		s.listChanges(fmt.Sprint(clinic))
	}
}

func TestTransferCostsItsRowsBesideConflictsAndMarkersElsewhere(t *testing.T) {
	s := newIndexedServer(t)
	s.mergeConcurrently("DELETE FROM patients WHERE clinic >= 2", "UPDATE results SET dose = 1 WHERE id % 8 >= 2")
	require.Equal(t, []string{"240"}, s.Run("SELECT COUNT(*) FROM mesh_conflicts"))
	s.countRefresh("")
	work := s.countRefresh("UPDATE patients SET clinic = 1 WHERE id = 0")
	assert.Equal(t, scoping.Statistics{RoutedCount: 1, DecidedCount: 2 * rowsPerPatient, ScannedCount: 2 * (rowsPerPatient - 1)}, work)
	assert.Len(t, s.listChanges("0"), rowsPerPatient)
	s.verifyIndexes()
}

// The deleted visit has no entry in the scope that gains the patient, and its hidden result is in no index of the table.
func TestTransferMovesHiddenRowsBelowDeletedParent(t *testing.T) {
	s := newIndexedServer(t)
	s.mergeConcurrently("DELETE FROM visits WHERE id = 0;\nDELETE FROM tags WHERE tag = 1 AND patient = 0", "UPDATE results SET dose = 1 WHERE id = 0")
	s.verifyIndexes()
	s.Run("UPDATE patients SET clinic = 1 WHERE id = 0")
	assert.Len(t, s.listChanges("1"), rowsPerPatient-1)
	s.verifyIndexes()
}

func TestNewConflictsAreDecidedOnlyInTheirScopes(t *testing.T) {
	s := newIndexedServer(t)
	s.mergeConcurrently("DELETE FROM results WHERE id % 8 < 2", "UPDATE results SET dose = 1 WHERE id % 8 < 2")
	assert.Equal(t, scoping.Statistics{RoutedCount: 80, DecidedCount: 80}, s.countRefresh(""))
	s.verifyIndexes()
}

func TestSharedRowsAreDecidedOnceForAllScopes(t *testing.T) {
	s := newIndexedServer(t)
	assert.Equal(t, scoping.Statistics{RoutedCount: 100, DecidedCount: 100}, s.countRefresh("UPDATE drugs SET price = 1 WHERE id < 100"))
	assert.Len(t, s.listChanges("0"), 100)
	s.Run("UPDATE drugs SET price = 2 WHERE id >= 90")
	assert.Len(t, s.listChanges("0"), 70)
	assert.Len(t, s.listChanges("1"), 160)
}

func TestSchemaChangeDecidesOnlyTablesWithAnotherSignature(t *testing.T) {
	s := newIndexedServer(t)
	for _, statement := range []string{
		"CREATE VIEW report AS SELECT 1", "CREATE TABLE unrelated (id INT PRIMARY KEY)", "ALTER TABLE visits ADD COLUMN extra INT", "ALTER TABLE visits ADD KEY (weight)",
		"ALTER TABLE visits RENAME COLUMN weight TO mass", "ALTER TABLE results ADD CHECK (dose >= 0)", "CALL mesh_set_scope('other', '[9]')",
		"CREATE TABLE notes (id INT PRIMARY KEY, visit INT, FOREIGN KEY (visit) REFERENCES visits (id))",
	} {
		assert.Zero(t, s.countRefresh(statement), statement)
	}
	assert.EqualValues(t, 2*patientCount, s.countRefresh("ALTER TABLE visits MODIFY mass BIGINT").DecidedCount)
	assert.Empty(t, s.listChanges("0"))
}

func TestNewValueOrPinCostsItsRows(t *testing.T) {
	s := newIndexedServer(t)
	s.Run("CALL mesh_pin_row('0', 'patients', 'id', '1')")
	assert.EqualValues(t, rowsPerPatient, s.countWork(func() { s.listChanges("0") }).DecidedCount)
	assert.Zero(t, s.countWork(func() { s.listChanges("0") }))
	s.Run("CALL mesh_set_scope('0', '[0, 2]')")
	assert.EqualValues(t, 20*rowsPerPatient, s.countWork(func() { s.listChanges("0") }).DecidedCount)
}

func TestBulkWriteCostsOtherScopesNothing(t *testing.T) {
	s := newIndexedServer(t)
	s.Run("UPDATE results SET dose = 1 WHERE id % 8 > 0")
	assert.Equal(t, scoping.Statistics{RoutedCount: 280}, s.countWork(func() { assert.Empty(t, s.listChanges("0")) }))
	assert.Equal(t, scoping.Statistics{DecidedCount: 40}, s.countWork(func() { assert.Len(t, s.listChanges("1"), 40) }))
}

// A StepBytes of 2,048 limits the queue to 256 keys.
func TestWriteBeyondTheQueueDecidesOnlyItsTable(t *testing.T) {
	s := newIndexedServer(t, func(options *store.Options) { options.StepBytes = 2048 })
	assert.EqualValues(t, 2*patientCount, s.countRefresh("UPDATE results SET dose = 1").DecidedCount)
	assert.Len(t, s.listChanges("0"), 40)
}

func TestNewRowsNeedNoSearchForChildren(t *testing.T) {
	s := newIndexedServer(t)
	work := s.countRefresh("INSERT INTO patients VALUES (1000, 0, 0);\nINSERT INTO visits VALUES (1000, 1000, 0);\nINSERT INTO results VALUES (1000, 1000, 0)")
	assert.Equal(t, scoping.Statistics{RoutedCount: 3, DecidedCount: 3}, work)
	assert.Len(t, s.listChanges("0"), 3)
}

func TestNewParentFindsEarlierChildren(t *testing.T) {
	for name, statements := range map[string][]string{
		"orphan":             {"SET foreign_key_checks = 0;\nINSERT INTO visits VALUES (1000, 1000, 0)", "INSERT INTO patients VALUES (1000, 0, 0)"},
		"dropped constraint": {"ALTER TABLE visits DROP FOREIGN KEY visit_patient", "INSERT INTO visits VALUES (1000, 1000, 0)", "INSERT INTO patients VALUES (1000, 0, 0)"},
		"created outside":    {"INSERT INTO patients VALUES (1000, 99, 0)", "INSERT INTO visits VALUES (1000, 1000, 0)", "UPDATE patients SET clinic = 0 WHERE id = 1000"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newIndexedServer(t)
			for _, statement := range statements {
				s.Run(statement)
				s.listChanges("1") // routes the write without a pass of scope 0
			}
			assert.Len(t, s.listChanges("0"), 2)
		})
	}
}

func TestOwnerKeyWithoutIndexIsNotScanned(t *testing.T) {
	s := newIndexedServer(t)
	s.countRefresh("ALTER TABLE visits DROP FOREIGN KEY visit_patient;\nALTER TABLE patients DROP KEY by_clinic")
	require.NotContains(t, strings.Join(s.Run("SHOW CREATE TABLE patients"), ""), "by_clinic")
	assert.EqualValues(t, 2*(rowsPerPatient-1), s.countRefresh("UPDATE patients SET clinic = 1 WHERE id = 0").ScannedCount)
	s.verifyIndexes()
}

func TestRestartDecidesOnlyTheWritesAfterTheCheckpoint(t *testing.T) {
	s := newIndexedServer(t)
	s.countRefresh("UPDATE visits SET weight = 1")
	s.Run("UPDATE visits SET weight = 2 WHERE id = 0")
	s.cutPower()
	assert.EqualValues(t, 1, s.countRefresh("").DecidedCount)
	assert.Len(t, s.listChanges("0"), 40)
	s.verifyIndexes()
}

func TestIndexThatIsLoadedLateGetsTheEarlierWrites(t *testing.T) {
	s := newIndexedServer(t)
	s.cutPower()
	s.Run("UPDATE visits SET weight = 1 WHERE id < 8")
	assert.Len(t, s.listChanges("0"), 1)
	s.Run("UPDATE visits SET weight = 2 WHERE id < 16")
	assert.Len(t, s.listChanges("0"), 2)
	assert.Len(t, s.listChanges("1"), 2)
}

// A collection rewrites records without a commit.
func TestChangeHasStoredRecordUntilCollection(t *testing.T) {
	s := newIndexedServer(t)
	s.mergeConcurrently("SELECT 1", "UPDATE visits SET weight = 1 WHERE id < 2")
	assert.NotNil(t, s.listChanges("0")[0].Stored)
	require.NotZero(t, s.CollectAll().CommitsPruned)
	assert.Nil(t, s.listChanges("1")[0].Stored)
}

// The result is routed before the filter has its visit. The router then adds that visit by itself.
func TestWriteDuringPassReachesRowThatThePassAdds(t *testing.T) {
	s := newIndexedServer(t)
	s.Run("INSERT INTO patients VALUES (1000, 99, 0);\nINSERT INTO visits VALUES (1000, 1000, 0)")
	s.listChanges("0")
	s.Run("UPDATE patients SET clinic = 0 WHERE id = 1000")
	runPass, err := s.indexer.StartPass("0")
	require.NoError(t, err)
	for _, statement := range []string{"INSERT INTO results VALUES (1000, 1000, 0)", "UPDATE visits SET weight = 1 WHERE id = 1000"} {
		s.Run(statement)
		s.listChanges("1")
	}
	require.NoError(t, runPass(false))
	assert.Len(t, s.listChanges("0"), 3)
}

// A StepBytes of 65,536 streams a pass from 32 marks on.
func TestStreamedPassHasTheCursorThatItAnnounced(t *testing.T) {
	s := newIndexedServer(t, func(options *store.Options) { options.StepBytes, options.DisableBackgroundWork = 1<<16, false })
	for round := range 5 {
		s.Run(fmt.Sprintf("UPDATE results SET dose = %d + 1;\nUPDATE patients SET phone = %[1]d + 1;\nUPDATE drugs SET price = %[1]d + 1 WHERE id = 0", round))
		assert.Len(t, s.listChanges("0"), 61)
		assert.Empty(t, s.listChanges("0"))
	}
}

// The copy has the key and the tag of the pinned row, in a table that the router has never seen with another rule.
func TestPinFollowsCopyOfRootTable(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		s := openIndexer(t, scopetest.NewServer(t, "server"))
		s.Run(`CREATE DATABASE main;
CREATE TABLE patients (id INT PRIMARY KEY, clinic INT);
INSERT INTO patients VALUES (1, 1);
CALL mesh_set_scope_root('patients', 'clinic');
CALL mesh_set_scope('0', '[0]');
CALL mesh_pin_row('0', 'patients', 'id', '1')`)
		require.Len(t, s.listChanges("0"), 1)
		if restarts {
			s.cutPower()
		}
		s.Run(`RENAME TABLE patients TO old_patients;
CREATE TABLE patients (id INT PRIMARY KEY, clinic INT);
INSERT INTO patients SELECT * FROM old_patients;
DROP TABLE old_patients`)
		assert.Len(t, s.listChanges("0"), 2, "the eviction and the copy")
	}
}

// The scope has never held either record, so only the separated row's own reference leads to it.
func TestSeparatedRowReturnsWhenItsLateTransferIsSuperseded(t *testing.T) {
	s, other := openIndexer(t, scopetest.NewServer(t, "server")), scopetest.NewServer(t, "other")
	s.Run(emptySchema + ";\nCALL mesh_set_scope('1', '[1]')")
	other.Pull(s.Node.Node)
	other.Run("INSERT INTO patients VALUES (7, 1, 1)")
	inserted := other.Run("SELECT mesh_last_commit()")[0]
	s.Run("INSERT INTO patients VALUES (7, 3, 3)")
	s.Pull(other.Node)
	other.Run("UPDATE patients SET clinic = 2 WHERE id = 7")
	other.Pull(s.Node.Node)
	s.Run(fmt.Sprintf("CALL mesh_resolve('%s', 'separate', '%s', '[8]')", s.Run("SELECT id FROM mesh_conflicts")[0], inserted))
	s.Pull(other.Node)
	require.Empty(t, s.listChanges("1"))
	other.Run("DELETE FROM patients WHERE id = 7")
	s.Pull(other.Node)
	assert.NotEmpty(t, s.listChanges("1"))
}
