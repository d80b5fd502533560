// Package historytest sets up a small clinic for the tests of reverts, branches and resolutions.
package historytest

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"meshdb/internal/history"
	"meshdb/internal/history/conflict"
	"meshdb/internal/model/causal"
	"meshdb/internal/storage/store"
	"meshdb/internal/storage/store/storetest"
)

// Schema has a foreign key for each referential action, one to a UNIQUE column, a column group, a check,
// and a table that has only key columns.
const Schema = `
CREATE TABLE patients (id INT PRIMARY KEY, name VARCHAR(40), phone VARCHAR(40), record VARCHAR(40), UNIQUE KEY one_record (record));
CREATE TABLE visits (id INT PRIMARY KEY, patient INT, note VARCHAR(40),
	CONSTRAINT visit_patient FOREIGN KEY (patient) REFERENCES patients (id) ON DELETE CASCADE);
CREATE TABLE prescriptions (id INT PRIMARY KEY, visit INT, drug VARCHAR(40) COMMENT 'mesh:group=dosage', dose INT COMMENT 'mesh:group=dosage',
	CONSTRAINT prescription_visit FOREIGN KEY (visit) REFERENCES visits (id) ON DELETE CASCADE);
CREATE TABLE referrals (id INT PRIMARY KEY, patient INT, FOREIGN KEY (patient) REFERENCES patients (id) ON DELETE SET NULL);
CREATE TABLE invoices (id INT PRIMARY KEY, record VARCHAR(40), amount INT, paid INT, CONSTRAINT not_overpaid CHECK (paid <= amount),
	CONSTRAINT invoice_record FOREIGN KEY (record) REFERENCES patients (record));
CREATE TABLE tags (patient INT, tag VARCHAR(40) COLLATE utf8mb4_0900_ai_ci, PRIMARY KEY (patient, tag),
	FOREIGN KEY (patient) REFERENCES patients (id) ON DELETE CASCADE)`

// TableNames lists the tables of Schema, parents first.
var TableNames = []string{"patients", "visits", "prescriptions", "referrals", "invoices", "tags"}

// NewClinic returns two synced nodes that hold patient 1 with a visit, a prescription, a referral and a
// tag, and patient 2 with a visit. configure applies to the clinic.
func NewClinic(t testing.TB, configure ...func(*store.Options)) (clinic, laptop *storetest.Node) {
	clinic, laptop = storetest.NewNode(t, "clinic", configure...), storetest.NewNode(t, "laptop")
	clinic.ChangeSchema(Schema)
	clinic.Write(func(w *storetest.Writer) {
		w.Insert("patients", 1, "Ada", "111", "A")
		w.Insert("patients", 2, "Ben", "222", "B")
		w.Insert("visits", 10, 1, "cough")
		w.Insert("visits", 20, 2, "fever")
		w.Insert("prescriptions", 100, 10, "aspirin", 500)
		w.Insert("referrals", 1, 1)
		w.Insert("tags", 1, "Asthma")
	})
	Sync(t, clinic, laptop)
	return clinic, laptop
}

// DeletePatient deletes patient 1 of NewClinic with the cascades that SQL would run.
func DeletePatient(w *storetest.Writer) {
	w.Remove("patients", 1)
	w.Remove("visits", 10)
	w.Remove("prescriptions", 100)
	w.Remove("tags", []any{1, "Asthma"})
	w.Update("referrals", 1, "patient", nil)
}

// Update commits a change of one cell.
func Update(node *storetest.Node, table string, key any, column string, sqlValue any) causal.Dot {
	return node.Write(func(w *storetest.Writer) { w.Update(table, key, column, sqlValue) })
}

// Insert commits one row.
func Insert(node *storetest.Node, table string, sqlValues ...any) causal.Dot {
	return node.Write(func(w *storetest.Writer) { w.Insert(table, sqlValues...) })
}

// Replace commits the deletion of a row and the insertion of another under its key, which is the first value.
func Replace(node *storetest.Node, table string, sqlValues ...any) causal.Dot {
	return node.Write(func(w *storetest.Writer) {
		w.Remove(table, sqlValues[0])
		w.Insert(table, sqlValues...)
	})
}

// OpenUpdateConflicts opens conflicts in the note of visit 20 and in the dosage of prescription 100.
func OpenUpdateConflicts(t testing.TB, clinic, laptop *storetest.Node) {
	Update(clinic, "visits", 20, "note", "clinic")
	Update(laptop, "visits", 20, "note", "laptop")
	Update(clinic, "prescriptions", 100, "dose", 5)
	Update(laptop, "prescriptions", 100, "dose", 50)
	Sync(t, clinic, laptop)
}

// ListAllRows returns the rows of each table of Schema.
func ListAllRows(node *storetest.Node) map[string][]string {
	rows := map[string][]string{}
	for _, name := range TableNames {
		rows[name] = node.ListRows(name)
	}
	return rows
}

// AcquireView returns the latest view, which is released when the test ends. The node cannot restart.
func AcquireView(t testing.TB, node *storetest.Node) *store.View {
	view := node.AcquireView()
	t.Cleanup(view.Release)
	return view
}

// ListConflicts returns the node's open conflicts without their commits.
func ListConflicts(t testing.TB, node *storetest.Node) (conflicts []conflict.Conflict) {
	t.Helper()
	view := node.AcquireView()
	defer view.Release()
	for open, err := range conflict.Read(context.Background(), view, conflict.Filter{}) {
		require.NoError(t, err)
		conflicts = append(conflicts, open)
	}
	return conflicts
}

// Version is an element of a conflict's detail.versions.
type Version struct {
	ID, Column string
	Value      any
}

// ListVersions returns a conflict's detail.versions.
func ListVersions(t testing.TB, open conflict.Conflict) []Version {
	var detail struct{ Versions []Version }
	require.NoError(t, json.Unmarshal(open.Detail, &detail))
	return detail.Versions
}

// DescribeConflicts returns the open conflicts as sorted strings like "update patients [1]: name=Ada name=Eve".
func DescribeConflicts(t testing.TB, node *storetest.Node) (descriptions []string) {
	t.Helper()
	for _, open := range ListConflicts(t, node) {
		var cells []string
		for _, version := range ListVersions(t, open) {
			cells = append(cells, fmt.Sprintf("%s=%v", version.Column, version.Value))
		}
		descriptions = append(descriptions, strings.TrimSpace(fmt.Sprintf("%s %s: %s", open.Kind, open.RowName, strings.Join(cells, " "))))
	}
	slices.Sort(descriptions)
	return descriptions
}

// Sync is storetest.Sync, and also requires equal conflict details.
func Sync(t testing.TB, nodes ...*storetest.Node) {
	t.Helper()
	storetest.Sync(nodes...)
	expected := ListConflicts(t, nodes[0])
	for _, other := range nodes[1:] {
		require.Equal(t, expected, ListConflicts(t, other))
	}
}

// TryRevert reverts commits.
func TryRevert(node *storetest.Node, targets ...causal.Dot) (history.RevertResult, error) {
	var ids []string
	for _, dot := range targets {
		ids = append(ids, dot.String())
	}
	return history.Revert(context.Background(), node.Store, ids, history.CommitOptions{})
}

// Revert is TryRevert for a revert that must succeed.
func Revert(t testing.TB, node *storetest.Node, targets ...causal.Dot) history.RevertResult {
	t.Helper()
	result, err := TryRevert(node, targets...)
	require.NoError(t, err)
	return result
}

// CrashRecorder copies a node's disk as a power loss before each write to it would leave it.
type CrashRecorder struct {
	mutex       sync.Mutex
	isRecording bool
	disks       []*vfs.MemFS
}

// Configure is an option of storetest.NewNode.
func (r *CrashRecorder) Configure(options *store.Options) {
	disk := options.FileSystem.(*vfs.MemFS)
	random := rand.New(rand.NewPCG(1, 1))
	options.FileSystem = storetest.WatchWrites(disk, func(errorfs.Op) {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		if r.isRecording {
			// Alternate between losing all unsynced data and none of it.
			r.disks = append(r.disks, disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: len(r.disks) % 2 * 100, RNG: random}))
		}
	})
}

// Record returns the disks for every crash during action, and last for one just after it.
func (r *CrashRecorder) Record(node *storetest.Node, action func()) []*vfs.MemFS {
	setRecording := func(isRecording bool) (disks []*vfs.MemFS) {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.isRecording, r.disks, disks = isRecording, nil, r.disks
		return disks
	}
	setRecording(true)
	action()
	return append(setRecording(false), node.CopyDisk())
}
