package repair_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/damage/damagetest"
	"meshdb/internal/store"
	"meshdb/internal/store/storetest"
)

func TestSalvagedCommitKeepsTheParentsThatItsAuthorSaw(t *testing.T) {
	replaceParent := func(writer *storetest.Writer) {
		writer.Remove("patients", 1)
		writer.Insert("patients", 1, 7, "Bob")
	}
	insertChildren := func(writer *storetest.Writer) {
		writer.Insert("visits", 1, 1, nil)
		writer.Insert("visits", 2, nil, 7)
	}
	for name, writes := range map[string]struct{ salvaged, concurrent func(*storetest.Writer) }{
		"parent": {replaceParent, insertChildren}, "children": {insertChildren, replaceParent},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.server.ChangeSchema("CREATE TABLE patients (id INT PRIMARY KEY, number INT UNIQUE, name TEXT)")
			f.server.ChangeSchema(`CREATE TABLE visits (id INT PRIMARY KEY, patient INT, number INT,
				FOREIGN KEY (patient) REFERENCES patients (id), FOREIGN KEY (number) REFERENCES patients (number))`)
			f.server.Write(func(writer *storetest.Writer) { writer.Insert("patients", 1, 7, "Ann") })
			f.laptop.Pull(f.server)
			f.laptop.Write(writes.salvaged)
			f.server.Write(writes.concurrent)
			disk := damagetest.CloneDisk(f.laptop.Disk)
			damagetest.DamageText(t, disk, "store", damagetest.ZeroSector, "logged-update-11-")

			_, err := repairDisk(t, disk, f.server)
			require.NoError(t, err)
			repaired, err := store.Open(getStoreOptions(disk))
			require.NoError(t, err)
			defer repaired.Close()
			require.Equal(t, []string{"foreign_key visits 1", "foreign_key visits 2"}, storetest.WrapStore(t, repaired).DescribeConflicts())
		})
	}
}
