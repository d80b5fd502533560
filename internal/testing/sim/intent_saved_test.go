package sim

import (
	"cmp"
	"compress/gzip"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"path"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"meshdb/internal/storage/kv"
	"meshdb/internal/testing/sim/intent"
)

const sampleDirectory = "../../../test/compatibility/testdata/histories3"

var (
	savingDirectory = flag.String("save-stores", "", "the `directory` to which TestSaveStores writes")
	savedDirectory  = flag.String("saved-stores", sampleDirectory, "the `directory` that TestSavedStores reads")
)

// The kinds of failure of an upgrade.
const (
	kindChangedTables    = "upgrade changed tables"
	kindLostHeldValue    = "upgrade lost a value of a conflict"
	kindChangedConflicts = "upgrade changed the conflict list"
)

const continuedStepCount = 25

// savedHistory is an unfinished history of the mixed workload.
type savedHistory struct {
	FormatVersion uint64
	Now           time.Duration
	LastValue     int
	Events        []*event
	Requests      []eventID
	Nodes         []savedNode
	Trace         []string
}

type savedNode struct {
	Disk savedDisk
	// Backup is nil if the node has none.
	Backup *savedDisk
}

type savedDisk struct {
	Content diskContent
	Files   map[string][]byte
}

func getSavedPath(directory string, seed uint64) string {
	return filepath.Join(directory, fmt.Sprint(seed, ".json.gz"))
}

// TestSaveStores writes the disks of unfinished histories, for a later build's TestSavedStores.
func TestSaveStores(t *testing.T) {
	if *savingDirectory == "" {
		t.Skip("runs only with -save-stores")
	}
	require.NoError(t, os.MkdirAll(*savingDirectory, 0o755))
	runSurvey(t, cmp.Or(*seedCount, 2000), func(seed uint64, _ []int) historyResult { return recordHistory(t, seed, saveHistory) })
}

func saveHistory(h *intentHistory) {
	h.ignoresLosses = true
	surveyed := newSurveyedHistory(h, "mixed", nil)
	surveyed.steps = append(surveyed.steps, (*user).advanceBranch, (*user).advanceBranch, (*user).advanceBranch, (*user).advanceBackup)
	surveyed.runFromStart()
	saved := savedHistory{FormatVersion: kv.FormatVersion, Now: h.now, LastValue: *h.workload.getLastValue(), Events: h.events, Requests: h.requests, Trace: h.trace}
	for _, u := range h.users {
		added := savedNode{Disk: savedDisk{u.listDisk(), readFiles(h.t, u.node.CopyDisk(), "")}}
		if u.node.backup != nil {
			added.Backup = &savedDisk{u.backup, readFiles(h.t, u.node.backup.disk, "")}
		}
		saved.Nodes = append(saved.Nodes, added)
	}
	file, err := os.Create(getSavedPath(*savingDirectory, h.seed))
	require.NoError(h.t, err)
	compressor := gzip.NewWriter(file)
	require.NoError(h.t, errors.Join(json.NewEncoder(compressor).Encode(saved), compressor.Close(), file.Close()))
}

// TestSavedStores upgrades the disks that TestSaveStores wrote. Each store must show what it showed before, and the
// continued history must lose nothing and converge.
func TestSavedStores(t *testing.T) {
	t.Parallel()
	names, err := filepath.Glob(filepath.Join(*savedDirectory, "*.json.gz"))
	require.NoError(t, err)
	require.NotEmpty(t, names, "-saved-stores %s holds no history", *savedDirectory)
	runSurvey(t, cmp.Or(*seedCount, len(names)), func(seed uint64, omittedSteps []int) historyResult {
		return continueSavedHistory(t, *savedDirectory, seed, omittedSteps)
	})
}

// TestSavedStoreRegressions continues the histories that showed a bug in a reader of format 3.
func TestSavedStoreRegressions(t *testing.T) {
	t.Parallel()
	for name, seed := range map[string]uint64{
		"pending deletion of a moved row outlasts the key's next row":       227,
		"undoing one deletion of a replaced row leaves the replacement":     269,
		"pending deletion hides no earlier moved row":                       329,
		"merged key swap competes with a concurrent deletion":               703,
		"kept parent keeps the children of its deleted copy":                777,
		"restore shows the values of a row without an insert":               1114,
		"revert of a key update keeps its restored row":                     1448,
		"revert of a resolution hides the moved row again":                  1463,
		"record without a conflict hides no row":                            864,
		"revert of a key update conflicts with the replacement of its copy": 4255,
		"second revert of a restore leaves a deleted child hidden":          4266,
		"revert of a merge removes the inserts that two refreshes carried":  4432,
		"deleting the next row of a key leaves a moved row hidden":          5233,
		"revert of a key swap shows the returned row":                       4839,
		"refreshed key update competes with the node's deletion":            5713,
		"undoing the revert of a replacement hides the moved row again":     3298,
		"children of a discarded insert do not pass to the returned row":    3563,
		"merged deletion of a copied row leaves its child attached":         5443,
		"edit that reveals competing key updates hides the moved row":       12222,
		"merge applies a deletion that a refresh displaced":                 5263,
		"deletion suppresses the copy of a withheld move":                   10170,
		"deletion suppresses the copy of a refreshed move":                  30591,
		"deletion suppresses the copy of a competing move":                  32805,
		"merged deletion of a swapped row names its copy":                   31983,
		"repeated deletion of a swapped row names its copy":                 31614,
		"revert of a move puts a further copy into a conflict":              11213,
		"merged deletion of a private row hides no moved row":               31166,
		"merged replacement hides no moved row":                             32170,
		"revert of a merged insert hides no moved row":                      31136,
		"revert of a restore suppresses the moved row again":                31767,
		"revert of a move keeps a copy that format 3 restored":              32878,
		"merged move and deletion hides a concurrent copy":                  31601,
		"withheld move and deletion keeps the children":                     32885,
		"deleting the next row leaves a displaced deletion pending":         31404,
		"insert leaves a moved row suppressed":                              30994,
		"row that replaces a contested move is shown":                       31549,
		"merged child of a restored concurrent insert is a conflict":        10702,
		"merged deletion meets the concurrent revert of a move":             35785,
		"merge delivers the losing values of a private row":                 35520,
		"restore attaches a child that a branch detached":                   34173,
		"deletion of a twice moved row keeps its children":                  35982,
		"merged deletion reaches a row that lost a collision":               34108,
		"merged edit reaches a row that a deletion hid":                     33681,
		"revert of a deletion suppresses the moved row again":               34083,
		"repeated move of a replaced row is suppressed again":               35045,
		"restore shows no moved parent twice":                               35568,
		"replacement of a row that moved back keeps its children":           35203,
		"revert of a move hides no later row":                               30744,
		"repeated key swap hides neither row":                               37897,
		"revert of a move meets a pending deletion of its copy":             37913,
		"late deletion of a copy reopens its conflict":                      38425,
		"merged insert leaves the deletion of a moved row pending":          36742,
		"restored original with a key update is in a conflict":              39577,
		"revert of a move leaves the restored values of its copy":           40104,
		"restore of a returned row restores its children":                   50124,
		"merged key update competes with an unseen key swap":                50201,
		"key update competes with an unseen merged move":                    50355,
		"key update competes with an unseen equal move":                     51193,
		"insert under the destination of a move is no arrival":              51647,
		"revert of a move conflicts with the replacement of its copy":       52505,
		"merged insert under the destination of a move is no arrival":       52589,
		"row beside competing moves claims its key":                         52966,
		"merged deletion of a reverted copy keeps the children":             53730,
		"merged insert leaves a displaced deletion pending":                 54401,
		"restored copy of a reverted move is in a conflict":                 55141,
		"withheld deletion of a collided arrival keeps its children":        55761,
		"restore of an original holds the children of its deleted copy":     56485,
		"deleting the next row, and its revert, leave competing moves":      57877,
		"withheld revert of a move meets the deletion of its copy":          58087,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			requireNoFailure(t, continueSavedHistory(t, filepath.Join(sampleDirectory, "regressions"), seed, nil))
		})
	}
}

// TestConcurrentCommitsKeepEarlierRowsInConflict continues a history in which two commits each supersede one of the versions of format 3 that hide
// the earlier rows of a key. Its upgrade opens a foreign_key conflict that format 3 had missed.
func TestConcurrentCommitsKeepEarlierRowsInConflict(t *testing.T) {
	t.Parallel()
	require.Equal(t, []string{kindChangedConflicts}, continueSavedHistory(t, filepath.Join(sampleDirectory, "regressions"), 51645, nil).FailureKinds)
}

// TestSavedStoresOfFormat4 upgrades stores in which the child of a collision is rebuilt before its parent, and ones in which a resolution hides a concurrent insert.
// In 63184 a revert returns a row beside a value of another commit, and in 68461 a withheld deletion is concurrent with a separation.
func TestSavedStoresOfFormat4(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{20007, 20075, 63222, 64310, 63184, 68461} {
		requireNoFailure(t, continueSavedHistory(t, filepath.Join(sampleDirectory, "../histories4"), seed, nil))
	}
}

// TestOpenSavedStoresStillFail continues the histories of the README's known issue, each of which is expected to fail.
func TestOpenSavedStoresStillFail(t *testing.T) {
	t.Parallel()
	for seed, kind := range map[uint64]intent.LossKind{
		30527: intent.LostKeyUpdate, 33589: intent.LostDecision, 34572: intent.LostKeyUpdate, 35760: intent.WrongParent, 35789: intent.InexactUndo,
		39352: intent.LostWrite, 39471: intent.WrongParent, 50074: intent.UndoneDeletion, 51322: intent.MissingChild, 52918: intent.LostDecision,
		54778: intent.UndoneDeletion, 55208: intent.LostWrite, 55918: intent.MissingChild, 71105: intent.WrongParent,
		61000867: intent.UndoneDeletion, 61000907: intent.UndoneDeletion, 61001265: intent.UndoneDeletion, 61002572: intent.MissingChild,
		61002607: intent.MissingChild,
	} {
		require.Equal(t, []string{string(kind)}, continueSavedHistory(t, filepath.Join(sampleDirectory, "open"), seed, nil).FailureKinds, "seed %d", seed)
	}
}

func continueSavedHistory(t testing.TB, directory string, seed uint64, omittedSteps []int) historyResult {
	return recordHistory(t, seed, func(h *intentHistory) {
		continued := newSurveyedHistory(h, "mixed", omittedSteps)
		h.loadHistory(getSavedPath(directory, seed))
		continued.continueHistory()
	})
}

func (h *intentHistory) loadHistory(savedPath string) {
	file, err := os.Open(savedPath)
	require.NoError(h.t, err)
	defer file.Close()
	decompressor, err := gzip.NewReader(file)
	require.NoError(h.t, err)
	var saved savedHistory
	require.NoError(h.t, json.NewDecoder(decompressor).Decode(&saved))

	h.now, *h.workload.getLastValue(), h.events, h.requests = saved.Now, saved.LastValue, saved.Events, saved.Requests
	h.trace = append(saved.Trace, fmt.Sprintf("upgrade from format %d", saved.FormatVersion))
	for _, replayed := range h.events {
		// The oracle cannot tell a new loss from the consequences of an earlier one.
		h.ignoresLosses = len(h.judgeEvent(replayed)) > 0 || h.ignoresLosses
	}
	if h.ignoresLosses {
		h.paths["loss before the upgrade, so no oracle after it"]++
	}
	h.selectStream(streamUpgradedNodes)
	for index, loaded := range saved.Nodes {
		name := fmt.Sprint("n", index)
		u := h.addUser(h.addNode(name, writeFiles(h.t, loaded.Disk.Files)))
		u.checkUpgrade(loaded.Disk.Content)
		require.Equal(h.t, saved.FormatVersion, u.node.GetInitialFormatVersion())
		if loaded.Backup != nil {
			h.paths["saved backup"]++
			u.backup, u.node.backup = loaded.Backup.Content, &diskImage{disk: writeFiles(h.t, loaded.Backup.Files)}
			h.addUser(h.addNode(name, writeFiles(h.t, loaded.Backup.Files))).checkUpgrade(u.backup)
			h.users, h.nodes = h.users[:index+1], h.nodes[:index+1]
		}
		if !maps.Equal(getCoverage(u.node.Store), getCoverage(h.nodes[0].Store)) {
			h.paths["saved unsent commits"]++
		}
	}
}

// checkUpgrade compares the node and its branch with what they showed before the upgrade.
func (u *user) checkUpgrade(expected diskContent) {
	u.node.checkState()
	u.branchWork = slices.Clone(expected.BranchWork)
	actual := u.listDisk()
	u.compareListings(u.node.label, expected.Node, actual.Node)
	if expected.Branch != nil {
		u.paths["saved branch"]++
		u.compareListings("the branch of "+u.node.label, expected.Branch, actual.Branch)
	}
}

func (h *intentHistory) compareListings(label string, before, after *listing) {
	held, kind := after.listHeldValues(h.t), ""
	switch {
	case fmt.Sprintf("%q", before.Tables) != fmt.Sprintf("%q", after.Tables):
		kind = kindChangedTables
	case slices.ContainsFunc(before.listHeldValues(h.t), func(expected string) bool { return !slices.Contains(held, expected) }):
		kind = kindLostHeldValue
	case !slices.Equal(before.listConflictNames(), after.listConflictNames()):
		kind = kindChangedConflicts
	default:
		return
	}
	reportFailure(h.t, kind, fmt.Sprintf("%s: %s showed:\n%sIt shows:\n%s", kind, label, h.describeListing(before), h.describeListing(after)))
}

// listHeldValues returns the text of every value in a conflict, including keys, references and NULLs.
func (l *listing) listHeldValues(t testing.TB) (values []string) {
	for _, open := range l.Conflicts {
		for _, version := range open.decodeDetail(t).Versions {
			values = append(values, fmt.Sprintf("%s %s %s=%s", open.Table, open.Key, version.Column, version.Value))
		}
	}
	return values
}

func (l *listing) listConflictNames() (names []string) {
	for _, open := range l.Conflicts {
		names = append(names, fmt.Sprintf("%s %s %s %s %s", open.ID, open.Kind, open.Table, open.Key, open.Column))
	}
	slices.Sort(names)
	return names
}

// continueHistory uses the old backups and branches, does more random work, and ends with all branches merged and all nodes synced.
func (h surveyedHistory) continueHistory() {
	index := intentStepCount
	runOnUsers := func(percent int, run func(*user)) {
		for _, u := range h.users {
			h.runStep(index, func() {
				if h.drawChance(percent) {
					run(u)
				}
			})
			index++
		}
	}
	runOnUsers(40, (*user).advanceBackup)
	runOnUsers(50, (*user).pullFromPeer)
	runOnUsers(30, (*user).refreshBranch)
	runOnUsers(70, (*user).mergeBranch)
	h.runRandomSteps(index, continuedStepCount)
	index += continuedStepCount
	runOnUsers(100, (*user).mergeBranch)
	h.requireConvergence()
}

// readFiles returns the content of each file below directory, by path.
func readFiles(t testing.TB, disk *vfs.MemFS, directory string) map[string][]byte {
	names, err := disk.List(directory)
	require.NoError(t, err)
	files := map[string][]byte{}
	for _, name := range names {
		filePath := path.Join(directory, name)
		file, err := disk.Open(filePath)
		require.NoError(t, err)
		status, err := file.Stat()
		if require.NoError(t, err); status.IsDir() {
			maps.Copy(files, readFiles(t, disk, filePath))
		} else {
			files[filePath], err = io.ReadAll(file)
		}
		require.NoError(t, errors.Join(err, file.Close()))
	}
	return files
}

// writeFiles returns a disk on which files are synced.
func writeFiles(t testing.TB, files map[string][]byte) *vfs.MemFS {
	disk := vfs.NewCrashableMem()
	for filePath, content := range files {
		require.NoError(t, disk.MkdirAll(path.Dir(filePath), 0o755))
		file, err := disk.Create(filePath, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.Write(slices.Clone(content))
		require.NoError(t, errors.Join(err, file.Close()))
	}
	return disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))})
}
