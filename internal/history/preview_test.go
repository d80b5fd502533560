package history_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/history"
	ht "meshdb/internal/history/historytest"
	"meshdb/internal/model/causal"
	"meshdb/internal/storage/store/storetest"
)

func previewRevert(t *testing.T, node *storetest.Node, target causal.Dot) (preview *history.Preview, tables []string) {
	result, err := history.Revert(ctx, node.Store, []string{target.String()}, history.CommitOptions{DryRun: true})
	require.NoError(t, err)
	for _, table := range result.Preview.Tables {
		tables = append(tables, fmt.Sprintf("%s: updates %d, deletes %s, restores %s", table.Table, table.UpdatedCount, table.DeletedRows, table.RestoredRows))
	}
	return result.Preview, tables
}

func TestPreviewTokenRefusesChangedEffect(t *testing.T) {
	clinic, laptop := ht.NewClinic(t)
	deletion := clinic.Write(ht.DeletePatient)
	revertWithToken := func(preview *history.Preview) error {
		_, err := history.Revert(ctx, clinic.Store, []string{deletion.String()}, history.CommitOptions{PreviewToken: preview.Token})
		return err
	}
	stale, tables := previewRevert(t, clinic, deletion)
	require.Equal(t, []string{
		"patients: updates 0, deletes [], restores [[1]]", "prescriptions: updates 0, deletes [], restores [[100]]",
		"referrals: updates 1, deletes [], restores []", `tags: updates 0, deletes [], restores [[1,"Asthma"]]`,
		"visits: updates 0, deletes [], restores [[10]]",
	}, tables)

	ht.Insert(laptop, "visits", 30, 1, "offline")
	ht.Sync(t, clinic, laptop)
	require.ErrorIs(t, revertWithToken(stale), history.ErrRefused)
	current, _ := previewRevert(t, clinic, deletion)
	open := ht.ListConflicts(t, clinic)[0]
	open.RowName.ID = "27-0"
	require.Equal(t, []history.ConflictName{{ID: open.ID, Kind: "foreign_key", RowName: open.RowName}}, current.ClosedConflicts)
	ht.Update(clinic, "patients", 2, "phone", "unrelated")
	require.NoError(t, revertWithToken(current))
	require.Len(t, clinic.ListRows("patients"), 2)
}

func TestPreviewCountsRowsOfDroppedTable(t *testing.T) {
	clinic, _ := ht.NewClinic(t)
	drop := clinic.ChangeSchema("DROP TABLE prescriptions")
	_, tables := previewRevert(t, clinic, drop)
	require.Equal(t, []string{"prescriptions: updates 0, deletes [], restores [[100]]"}, tables)
	preview, tables := previewRevert(t, clinic, ht.Revert(t, clinic, drop).Commit)
	require.Equal(t, []string{"prescriptions: updates 0, deletes [[100]], restores []"}, tables)
	require.Equal(t, []string{"DROP TABLE `prescriptions`"}, preview.SchemaChanges)
}
