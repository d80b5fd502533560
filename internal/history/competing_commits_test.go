package history_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/history"
	ht "meshdb/internal/history/historytest"
	"meshdb/internal/storage/store/storetest"
)

func TestDiffBeforeStateSyncIsExactOrRefused(t *testing.T) {
	updateCell := func(key int, column string) func(*storetest.Node) {
		return func(node *storetest.Node) { ht.Update(node, "patients", key, column, "pruned") }
	}
	deletePatient := func(node *storetest.Node) { node.Write(ht.DeletePatient) }
	for _, test := range []struct {
		name                    string
		writePruned             func(*storetest.Node)
		isConcurrent, isRefused bool
	}{
		{name: "later update of the cell", writePruned: updateCell(1, "phone"), isRefused: true},
		{name: "concurrent update of the cell", writePruned: updateCell(1, "phone"), isConcurrent: true, isRefused: true},
		{name: "later deletion", writePruned: deletePatient, isRefused: true},
		{name: "concurrent deletion", writePruned: deletePatient, isConcurrent: true, isRefused: true},
		{name: "update of another column", writePruned: updateCell(1, "name")},
		{name: "update of another row", writePruned: updateCell(2, "phone"), isConcurrent: true},
	} {
		t.Run(test.name, func(t *testing.T) {
			clinic, laptop := ht.NewClinic(t)
			from, to := ht.Insert(laptop, "visits", 30, 2, "new"), ht.Update(laptop, "patients", 1, "phone", "retained")
			if !test.isConcurrent {
				clinic.Pull(laptop)
			}
			test.writePruned(clinic)
			require.NoError(t, clinic.Confirm(clinic.GetCoverage()))
			clinic.CollectAll()
			laptop.PullSnapshot(clinic)

			changes, err := history.DiffCommits(ctx, ht.AcquireView(t, laptop), from.String(), to.String(), history.ChangeFilter{})
			if test.isRefused {
				require.ErrorIs(t, err, history.ErrRefused)
				return
			}
			require.NoError(t, err)
			require.Len(t, changes.Rows, 1)
			require.Equal(t, `phone:"111">"retained"`, formatColumns(changes.Rows[0].Columns))
		})
	}
}
