package e2e

import (
	"archive/zip"
	"cmp"
	"errors"
	"flag"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/test/harness"
)

var format3Binary = flag.String("format3-binary", "", "a meshdb of format 3, with which TestConsoleCardsOfFormat3KeyUpdates writes its data directories again")

// Only an upgraded data directory can have these conflicts.
func TestConsoleCardsOfFormat3KeyUpdates(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]cardCase{
		"edit of a moved row": {
			clinicScript: moveBed, laptopScript: editBed, expectedCard: "key was changed to beds #9 while somebody else edited it",
			action: "Restore it as a separate row", expectedDialog: "with the edit, as a separate row. #9 will stay as it is",
			expectedRows: "1|one|500; 2|two|2; 9|one|1",
		},
		"child of a moved row": {
			clinicScript: moveBed, laptopScript: "INSERT INTO stays VALUES (1, 1)", expectedCard: "beds #1 (one), whose key was changed to #9",
			action: "Restore beds #1", expectedDialog: "will return as a separate row", expectedRows: "1|one|1; 2|two|2; 9|one|1",
		},
		"edit of a previous row": {
			clinicScript: replaceBed + ";" + deleteBed, laptopScript: editBed, expectedCard: "edited an earlier row with its key",
			action: "Restore the row", expectedDialog: "beds #1 (other) will return without the edit", expectedRows: "1|other|7; 2|two|2",
		},
		"replacement of a moved row": {
			clinicScript: moveBed, laptopScript: replaceBed, expectedCard: "Values under the new key #9 label one",
			action: "Restore both rows", expectedDialog: "a separate row will be shown under #1", expectedRows: "1|other|7; 2|two|2; 9|one|1",
		},
		"deletion in a shift of keys": {
			clinicScript: "UPDATE beds SET id = id + 1 ORDER BY id DESC", laptopScript: "DELETE FROM beds WHERE id = 2",
			expectedCard: "another row has this key", action: "Discard the key change", expectedDialog: "beds #2 (one) will stay as it is", expectedRows: "2|one|1",
		},
		"discarded replacement of a moved row": {
			clinicScript: moveBed, laptopScript: replaceBed, expectedCard: "Other values were written under #1",
			action: "Discard both rows", expectedDialog: "those written under #1 will be discarded", expectedRows: "2|two|2",
		},
		"new row under the key of two key updates": {
			clinicScript: moveBed + ";" + replaceBed, laptopScript: "UPDATE beds SET id = 8 WHERE id = 1", expectedCard: "values written under #1 are hidden",
			action: "Restore #1 too", expectedDialog: "A separate row will be shown under #1", expectedRows: "1|other|7; 2|two|2; 8|one|1; 9|one|1",
		},
		"discarded row under the key of two key updates": {
			clinicScript: moveBed + ";" + replaceBed, laptopScript: "UPDATE beds SET id = 8 WHERE id = 1", expectedCard: "label other",
			action: "Keep it under the new key", expectedDialog: "values written under #1 will be discarded", expectedRows: "2|two|2; 8|one|1; 9|one|1",
		},
		"shown row under the key of two key updates": {
			clinicScript: moveBed + ";" + replaceBed, laptopScript: "UPDATE beds SET id = 8 WHERE id = 1;" + replaceBed,
			expectedCard: "A row is shown under #1 too", action: "Delete beds #1", expectedDialog: "beds #1 (other) will be deleted",
			expectedRows: "2|two|2; 8|one|1; 9|one|1",
		},
		"merged key update of an edited row": {
			clinicScript: "CALL mesh_branch('work'); UPDATE `main@work`.beds SET id = 9 WHERE id = 1;" + editBed + "; CALL mesh_merge('work')",
			expectedCard: "copied this row to beds #9", action: "Keep the row", expectedDialog: "will stay as it is", expectedRows: "1|one|500; 2|two|2; 9|one|1",
		},
	} {
		t.Run(name, func(t *testing.T) {
			path, clinic := filepath.Join("testdata", "format3", strings.ReplaceAll(name, " ", "_")+".zip"), newCluster(t).addNode("clinic")
			if *format3Binary != "" {
				test.saveFormat3Directory(t, path)
			}
			archive, err := zip.OpenReader(path)
			require.NoError(t, err)
			require.NoError(t, errors.Join(os.CopyFS(clinic.Directory, archive), archive.Close()))
			test.requireCard(clinic.start())
		})
	}
}

func (test cardCase) saveFormat3Directory(t *testing.T, path string) {
	ctx, started := harness.NewCluster(t, *format3Binary, testTimeout)
	nodes := &testCluster{Cluster: started, t: t, ctx: ctx}
	clinic := nodes.initNode("clinic").start()
	clinic.runSQL(bedSchema)
	laptop := nodes.joinNode("laptop", clinic).start()
	clinic.runSQL(test.clinicScript)
	laptop.runSQL(cmp.Or(test.laptopScript, "SELECT 1"))
	laptop.syncWith(clinic)
	clinic.stop()
	file, err := os.Create(path)
	require.NoError(t, err)
	archive := zip.NewWriter(file)
	require.NoError(t, errors.Join(archive.AddFS(os.DirFS(clinic.Directory)), archive.Close(), file.Close()))
}
