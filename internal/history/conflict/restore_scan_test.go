package conflict_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	ht "meshdb/internal/history/historytest"
	"meshdb/internal/model/cascade"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/storage/store"
	"meshdb/internal/storage/store/storetest"
)

// countedRestoration is the source and the visitor of a restoration.
type countedRestoration struct {
	*store.RowReaders
	cascade.Visitor
	scanCount int
	reached   []string
}

func (c *countedRestoration) ScanRows(table commit.TableID, visit func([]byte, *merge.Record) error) error {
	c.scanCount++
	return c.RowReaders.ScanRows(table, visit)
}

func (c *countedRestoration) ScanKeysWithRemovals(table commit.TableID, visit func([]byte, *merge.Record) error) error {
	c.scanCount++
	return c.RowReaders.ScanKeysWithRemovals(table, visit)
}

func (c *countedRestoration) RestoreRow(row *cascade.DeletedRow) ([]*merge.Row, error) {
	c.reached = append(c.reached, row.Table.Name)
	return []*merge.Row{row.Preview(true)}, nil
}

func (c *countedRestoration) AttachChild(key *schema.ForeignKey, _ merge.RowID, _ []causal.Dot, _ *cascade.Parent) error {
	c.reached = append(c.reached, key.Child.Name)
	return nil
}

func TestRestoreScansTablesOnlyIfTheLogLacksTheDeletion(t *testing.T) {
	clinic, laptop := ht.NewClinic(t)
	clinic.Write(ht.DeletePatient)
	ht.Update(laptop, "patients", 1, "phone", "laptop")
	ht.Sync(t, clinic, laptop)
	countScans := func(node *storetest.Node) int {
		view := ht.AcquireView(t, node)
		counted := &countedRestoration{RowReaders: view.NewRowReaders()}
		defer counted.Close()
		restoration := cascade.NewRestoration(counted, counted)
		restoration.AddRow(node.GetTable("patients"), node.ListConflicts()[0].GetRowID())
		require.NoError(t, restoration.Run())
		assert.ElementsMatch(t, []string{"patients", "visits", "prescriptions", "referrals", "tags"}, counted.reached)
		return counted.scanCount
	}
	assert.Zero(t, countScans(clinic))
	require.NotZero(t, laptop.CollectAll().CommitsPruned)
	joined := storetest.NewNode(t, "joined")
	joined.PullSnapshot(laptop)
	assert.NotZero(t, countScans(joined))
}
