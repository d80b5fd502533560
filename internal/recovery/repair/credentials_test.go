package repair_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
	"meshdb/internal/storage/damage/damagetest"
	"meshdb/internal/storage/store"
	"meshdb/internal/storage/store/storetest"
)

func TestPasswordWithoutItsRecordClosesNoConflict(t *testing.T) {
	f := newFixture(t)
	setCredentials := func(node *storetest.Node, record string) {
		transaction, err := node.BeginSerial(t.Context())
		require.NoError(t, err)
		require.NoError(t, transaction.ChangeSchema(schema.SetCredentials("ada")))
		_, err = transaction.Commit(t.Context(), store.CommitOptions{Kind: commit.KindAccount, Settings: []commit.Setting{{Key: "record", Value: []byte(record)}}})
		require.NoError(t, err)
	}
	setCredentials(f.server, "first")
	setCredentials(f.laptop, "second")
	storetest.Sync(f.server, f.laptop)
	record := string(generateImage(100_000)) // fills a block of its own
	setCredentials(f.laptop, record)
	f.laptop.Restart()
	disk := damagetest.CloneDisk(f.laptop.Disk)
	for _, path := range damagetest.ListFiles(t, disk, "store") {
		// The first copy is that of the log. The setting shares its block with the schema records.
		if offset := strings.Index(string(damagetest.ReadFile(t, disk, path)), record[50_000:50_016]); offset >= 0 {
			damagetest.DamageAt(t, disk, path, damagetest.ZeroSector, offset)
		}
	}

	report, err := repairDisk(t, disk, f.server)
	require.NoError(t, err)
	require.Len(t, report.Lost, 1)
	view := storetest.OpenNode(t, "repaired", disk).AcquireView()
	defer view.Release()
	require.Len(t, view.GetCatalog().Conflicts, 1)
}
