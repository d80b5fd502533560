package repair_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/commit"
	"meshdb/internal/damage/damagetest"
	"meshdb/internal/schema"
	"meshdb/internal/store"
	"meshdb/internal/store/storetest"
)

func TestPasswordWithoutItsRecordClosesNoConflict(t *testing.T) {
	f := newFixture(t)
	setCredentials := func(node *storetest.Node, record string) {
		transaction, err := node.BeginSerial(t.Context())
		require.NoError(t, err)
		require.NoError(t, transaction.ChangeSchema(schema.SetCredentials("ada")))
		_, err = transaction.Commit(t.Context(), store.CommitOptions{Kind: commit.KindAccount, Message: record})
		require.NoError(t, err)
	}
	setCredentials(f.server, "first")
	setCredentials(f.laptop, "second")
	storetest.Sync(f.server, f.laptop)
	const record = "q7Zx2LwK9vB4nT6y"
	setCredentials(f.laptop, record)
	f.laptop.Restart()
	disk := damagetest.CloneDisk(f.laptop.Disk)
	damagetest.DamageText(t, disk, "store", damagetest.MimicFlip, record)

	report, err := repairDisk(t, disk, f.server)
	require.NoError(t, err)
	require.Len(t, report.Lost, 1)
	view := storetest.OpenNode(t, "repaired", disk).AcquireView()
	defer view.Release()
	require.Len(t, view.GetCatalog().Conflicts, 1)
}
