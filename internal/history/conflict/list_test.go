package conflict_test

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/history"
	"meshdb/internal/history/conflict"
	ht "meshdb/internal/history/historytest"
	"meshdb/internal/storage/store/storetest"
)

var ctx = context.Background()

// getConflict returns the only open conflict of a kind and table.
func getConflict(t *testing.T, node *storetest.Node, kind, table string) conflict.Conflict {
	t.Helper()
	view := node.AcquireView()
	defer view.Release()
	listing, err := conflict.List(ctx, view, conflict.Filter{Kind: kind, Table: table}, history.Page{})
	require.NoError(t, err)
	require.Len(t, listing.Conflicts, 1, "%s", ht.DescribeConflicts(t, node))
	return listing.Conflicts[0]
}

func TestUpdateDetailHoldsEveryValueAndWriter(t *testing.T) {
	clinic, laptop := ht.NewClinic(t)
	first := ht.Update(clinic, "prescriptions", 100, "drug", "<b>ibuprofen</b>")
	laptop.Pull(clinic)
	ht.Revert(t, clinic, first)
	second := ht.Update(laptop, "prescriptions", 100, "drug", "codeine")
	ht.Sync(t, clinic, laptop)

	open := getConflict(t, clinic, "update", "prescriptions")
	require.Equal(t, history.RowName{Database: "main", Table: "prescriptions", Key: []byte("[100]")}, open.RowName)
	require.Equal(t, "drug", open.Column)
	insertion, revert := open.Commits[1].ID, open.Commits[2].ID
	require.JSONEq(t, fmt.Sprintf(`{"group": "dosage", "versions": [
		{"id": "%[1]s", "column": "drug", "value": "codeine", "commit": "%[1]s", "node": "laptop", "priority": "direct", "shown": true,
			"group_values": {"drug": "codeine", "dose": 500}},
		{"id": "%[2]s", "column": "drug", "value": "aspirin", "commit": "%[3]s", "rewritten_by": "%[2]s", "node": "clinic", "priority": "derived", "shown": false,
			"group_values": {"drug": "aspirin", "dose": 500}}]}`, second, revert, insertion), string(open.Detail))
	require.Equal(t, []string{"laptop", "write", "write", "revert"}, []string{open.Commits[0].Author, open.Commits[0].Kind, open.Commits[1].Kind, open.Commits[2].Kind})

	found, err := conflict.Get(ht.AcquireView(t, laptop), open.ID)
	require.NoError(t, err)
	require.Equal(t, open, found)
}

func TestDetailKeepsTextAndMySQLFormats(t *testing.T) {
	clinic, laptop := ht.NewClinic(t)
	clinic.ChangeSchema("CREATE TABLE labs (day DATE PRIMARY KEY, result DECIMAL(6,2), taken DATETIME(3), note TEXT)")
	ht.Sync(t, clinic, laptop)
	ht.Insert(clinic, "labs", "2027-01-02", "1.5", "2027-01-02 03:04:05", "a<b")
	ht.Insert(laptop, "labs", "2027-01-02", "2", "2027-01-02 03:04:05.25", nil)
	ht.Sync(t, clinic, laptop)
	var details string
	for _, open := range ht.ListConflicts(t, clinic) {
		require.Equal(t, `["2027-01-02"]`, string(open.Key))
		details += string(open.Detail)
	}
	for _, expected := range []string{`"1.50"`, `"2.00"`, `"2027-01-02 03:04:05.000"`, `"2027-01-02 03:04:05.250"`, `"a<b"`, `null`} {
		require.Contains(t, details, `"value":`+expected)
	}
}

// openEveryKind opens a conflict of each kind, and returns the deletion behind two of them.
func openEveryKind(t *testing.T, clinic, laptop *storetest.Node) (deletion string) {
	ht.Insert(clinic, "invoices", 1, "B", 100, 0)
	ht.Sync(t, clinic, laptop)
	deletion = clinic.Write(ht.DeletePatient).String()
	clinic.Write(func(w *storetest.Writer) {
		w.Update("patients", 2, "phone", "clinic")
		w.Update("invoices", 1, "amount", 50)
		w.Insert("patients", 3, "Cy", "333", "C")
	})
	clinic.ChangeSchema("ALTER TABLE visits DROP COLUMN note")
	laptop.Write(func(w *storetest.Writer) {
		w.Update("patients", 1, "phone", "late")
		w.Insert("prescriptions", 101, 10, "codeine", 30)
		w.Update("patients", 2, "phone", "laptop")
		w.Update("invoices", 1, "paid", 80)
		w.Insert("patients", 4, "Cyrus", "444", "C")
		w.Update("visits", 20, "note", "unseen")
	})
	ht.Sync(t, clinic, laptop)
	return deletion
}

func TestConflictsAreEqualBeforeAndAfterCollection(t *testing.T) {
	clinic, laptop := ht.NewClinic(t)
	deletion := openEveryKind(t, clinic, laptop)
	expected := ht.ListConflicts(t, clinic)
	require.Len(t, expected, 7)
	require.Contains(t, string(getConflict(t, clinic, "check", "").Detail), `"constraint":"not_overpaid"`)
	require.Contains(t, string(getConflict(t, clinic, "check", "").Detail), `"columns":["amount","paid"],"values":[50,80]`)
	require.Contains(t, string(getConflict(t, clinic, "foreign_key", "").Detail), `"parent_table":"visits"`)
	require.Contains(t, string(getConflict(t, clinic, "foreign_key", "").Detail), `"deletions":[{"commit":"`+deletion+`","node":"clinic"}]`)
	require.Contains(t, string(getConflict(t, clinic, "delete", "").Detail), `"column":"phone","value":"late"`)
	require.Contains(t, string(getConflict(t, clinic, "schema", "").Detail), `"column":"note","value":"unseen"`)

	require.NotZero(t, clinic.CollectAll().CommitsPruned)
	require.Equal(t, expected, ht.ListConflicts(t, clinic))
	require.True(t, getConflict(t, clinic, "delete", "").Commits[0].IsPruned)
	before, err := conflict.ComputeDigest(ctx, ht.AcquireView(t, laptop))
	require.NoError(t, err)
	after, err := conflict.ComputeDigest(ctx, ht.AcquireView(t, clinic))
	require.NoError(t, err)
	require.Equal(t, before, after)

	ht.Update(clinic, "invoices", 1, "paid", 50)
	changed, err := conflict.ComputeDigest(ctx, ht.AcquireView(t, clinic))
	require.NoError(t, err)
	require.NotEqual(t, before, changed)
}

func TestListFiltersAndPages(t *testing.T) {
	clinic, laptop := ht.NewClinic(t)
	deletion := openEveryKind(t, clinic, laptop)
	view := ht.AcquireView(t, clinic)
	for filter, expectedCount := range map[conflict.Filter]int{
		{Table: "patients"}: 4, {Table: "main.PATIENTS", Kind: "unique"}: 2, {Commit: deletion}: 2, {Table: "tags"}: 0,
	} {
		listing, err := conflict.List(ctx, view, filter, history.Page{})
		require.NoError(t, err)
		require.Len(t, listing.Conflicts, expectedCount, "%+v", filter)
	}
	all, err := conflict.List(ctx, view, conflict.Filter{}, history.Page{})
	require.NoError(t, err)
	page, err := conflict.List(ctx, view, conflict.Filter{}, history.Page{Offset: 2, Limit: 3})
	require.NoError(t, err)
	require.Equal(t, all.Conflicts[2:5], page.Conflicts)
	require.Equal(t, 7, page.ConflictCount)

	for filter, expected := range map[conflict.Filter]error{
		{Table: "absent"}: history.ErrNotFound, {Kind: "other"}: history.ErrInvalidInput, {Commit: "x"}: history.ErrNotFound,
	} {
		_, err := conflict.List(ctx, view, filter, history.Page{})
		require.ErrorIs(t, err, expected)
	}
	_, err = conflict.List(ctx, view, conflict.Filter{}, history.Page{Limit: -1})
	require.ErrorIs(t, err, history.ErrInvalidInput)
	_, err = conflict.Get(view, "no such conflict")
	require.ErrorIs(t, err, history.ErrNotFound)
}

func TestManyConflictsKeepTheirOrderAndHeadings(t *testing.T) {
	const rowCount = 3000
	view := ht.AcquireView(t, newConflictedNode(t, rowCount, 2))
	var headings []conflict.Conflict
	for described, err := range conflict.Read(ctx, view, conflict.Filter{}) {
		require.NoError(t, err)
		require.JSONEq(t, fmt.Sprintf("[%d]", len(headings)), string(described.Key))
		described.Key, described.Detail = nil, nil
		headings = append(headings, described)
	}
	require.Len(t, headings, rowCount)
	for heading, err := range conflict.ReadHeadings(ctx, view, conflict.Filter{}) {
		require.NoError(t, err)
		require.Equal(t, headings[0], heading)
		headings = headings[1:]
	}
	require.Empty(t, headings)
}
