package store_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/storage/commitlog"
	"meshdb/internal/storage/derive"
	"meshdb/internal/storage/store"
	"meshdb/internal/storage/store/storetest"
)

const wardSchema = `
	CREATE TABLE patients (id INT PRIMARY KEY, name VARCHAR(200), number INT, UNIQUE KEY (number));
	CREATE TABLE visits (id INT PRIMARY KEY, patient_id INT, note VARCHAR(200),
		FOREIGN KEY (patient_id) REFERENCES patients (id) ON DELETE CASCADE);
	CREATE TABLE orders (code VARCHAR(20) COLLATE utf8mb4_0900_ai_ci PRIMARY KEY, visit_id INT, dose INT,
		FOREIGN KEY (visit_id) REFERENCES visits (id) ON DELETE CASCADE)`

// retentionFleet runs a random history on nodes that collect and state-sync. Each commit is archived when
// it is made, so a reference store can apply any node's commit set from the commits alone.
type retentionFleet struct {
	t             *testing.T
	random        *rand.Rand
	nodes         []*storetest.Node
	longTextBytes int
	uptime        time.Duration
	archive       []commit.Commit // in causal order
	// transfers holds, for each node, a snapshot that was exported for it earlier and is not joined yet.
	transfers map[*storetest.Node][][]byte
	// writeDuringInstall, if set, is called by the next merge job before it installs.
	writeDuringInstall func()
}

// getSeedCount returns MESHDB_SEED_COUNT, 12 by default.
func getSeedCount() int {
	if seedCount, err := strconv.Atoi(os.Getenv("MESHDB_SEED_COUNT")); err == nil {
		return seedCount
	}
	return 12
}

// firstLargeValueSeed and the seeds above it write values that are stored apart from their rows.
const firstLargeValueSeed = 1_000_000

func listFleetSeeds() (seeds []int) {
	for seed := range getSeedCount() {
		if seeds = append(seeds, seed); seed%6 == 0 {
			seeds = append(seeds, firstLargeValueSeed+seed)
		}
	}
	return seeds
}

func TestCollectionAndStateSyncNeverChangeTheResult(t *testing.T) {
	t.Parallel()
	for _, seed := range listFleetSeeds() {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			fleet := newRetentionFleet(t, uint64(seed))
			for range 150 {
				fleet.runStep()
			}
			for _, node := range fleet.nodes {
				fleet.requireMatchesReference(node)
			}
			for range 2 {
				for _, node := range fleet.nodes[1:] {
					fleet.nodes[0].CatchUp(node)
					node.CatchUp(fleet.nodes[0])
				}
			}
			storetest.RequireConverged(fleet.nodes...)
			fleet.requireMatchesReference(fleet.nodes[0])
		})
	}
}

func newRetentionFleet(t *testing.T, seed uint64) *retentionFleet {
	f := &retentionFleet{
		t: t, random: rand.New(rand.NewPCG(seed, 1)), transfers: map[*storetest.Node][][]byte{},
	}
	for index := range 4 {
		f.nodes = append(f.nodes, storetest.NewNode(t, fmt.Sprint("node", index), func(options *store.Options) {
			options.GetUptime = func() time.Duration { return f.uptime }
			options.Now = func() time.Time { return time.Unix(1_800_000_000, 0).Add(f.uptime) }
			options.MaxBatchEntryCount = 1 + 100*(index%2)
			options.StepBytes = 64 * (index / 2)
			deferEveryLog(options)
			options.BeforeInstall = func() {
				if write := f.writeDuringInstall; write != nil {
					f.writeDuringInstall = nil
					write()
				}
			}
		}))
	}
	definition := wardSchema
	if f.longTextBytes = 100; seed >= firstLargeValueSeed {
		f.longTextBytes, definition = 16<<10, strings.ReplaceAll(wardSchema, "VARCHAR(200)", "TEXT")
	}
	f.archiveCommit(f.nodes[0], f.nodes[0].ChangeSchema(definition))
	for _, node := range f.nodes[1:] {
		node.CatchUp(f.nodes[0])
	}
	return f
}

func (f *retentionFleet) archiveCommit(node *storetest.Node, dot causal.Dot) {
	if dot.IsZero() {
		return
	}
	view := node.AcquireView()
	defer view.Release()
	written, err := view.GetCommit(dot)
	require.NoError(f.t, err)
	f.archive = append(f.archive, *written)
}

func (f *retentionFleet) runStep() {
	f.uptime += time.Minute
	order := f.random.Perm(len(f.nodes))
	node, other := f.nodes[order[0]], f.nodes[order[1]]
	defer func() { f.writeDuringInstall = nil }()
	switch choice := f.random.IntN(100); {
	case choice < 55:
		f.writeRows(node)
	case choice < 57:
		f.changeSchema(node)
	case choice < 69:
		node.CatchUp(other)
	case choice < 75:
		f.writeDuringInstall = func() { f.writeRows(node) }
		node.PullSnapshot(other)
	case choice < 83:
		if chunks := f.transfers[node]; chunks != nil {
			_, err := node.ApplySnapshot(context.Background(), node.StageSnapshot(chunks))
			require.NoError(f.t, err)
		}
		f.transfers[node] = other.ExportSnapshot(node.GetCoverage())
	case choice < 94:
		if f.random.IntN(2) == 0 {
			f.writeDuringInstall = func() { f.writeRows(node) }
		}
		_, err := node.CollectGarbage(context.Background(), time.Duration(f.random.IntN(3))*15*time.Minute)
		require.NoError(f.t, err)
	case choice < 97:
		node.CutPower()
	default:
		f.requireMatchesReference(node)
	}
}

func (f *retentionFleet) writeRows(node *storetest.Node) causal.Dot {
	writer, random := node.BeginWriter(), f.random
	defer writer.Rollback()
	for range 1 + random.IntN(3) {
		id, text := random.IntN(8), strings.Repeat(string(rune('a'+random.IntN(3))), 1+f.longTextBytes*random.IntN(2))
		code := fmt.Sprint([]string{"rx", "RX"}[random.IntN(2)], id)
		switch random.IntN(10) {
		case 0, 1:
			writer.Insert("patients", []any{id, text, random.IntN(12), nil}[:len(writer.GetTable("patients").Columns)]...)
		case 2:
			writer.Insert("visits", []any{id, random.IntN(8), text}[:len(writer.GetTable("visits").Columns)]...)
		case 3:
			writer.Insert("orders", code, random.IntN(8), random.IntN(3))
		case 4, 5, 6:
			writer.Update("patients", id/3, "name", text)
		case 7:
			writer.Remove("patients", id)
		case 8:
			writer.Remove("visits", id)
		default:
			writer.Remove("orders", code)
		}
	}
	options := store.CommitOptions{AllowedConflicts: store.AllConstraintConflicts}
	if random.IntN(8) == 0 {
		options.Settings = []commit.Setting{{Key: fmt.Sprint("setting", random.IntN(2)), Value: []byte(strings.Repeat("x", random.IntN(3)))}}
	}
	result, err := writer.Commit(context.Background(), options)
	require.NoError(f.t, err)
	f.archiveCommit(node, result.Commit)
	return result.Commit
}

func (f *retentionFleet) changeSchema(node *storetest.Node) {
	statements := []string{
		"ALTER TABLE patients ADD COLUMN ward INT", "CREATE INDEX by_name ON patients (name)",
		"CREATE UNIQUE INDEX by_dose ON orders (dose)", "ALTER TABLE visits DROP COLUMN note",
	}
	// A statement is refused if the node has run it before, or if its rows break the index.
	if dot, err := node.TryChangeSchema(statements[f.random.IntN(len(statements))]); err == nil {
		f.archiveCommit(node, dot)
	}
}

// requireMatchesReference compares node with a store that applied the same commits and collected nothing.
func (f *retentionFleet) requireMatchesReference(node *storetest.Node) {
	coverage := node.GetCoverage()
	var batch commit.Batch
	for _, archived := range f.archive {
		if coverage.Covers(archived.Dot) {
			batch.Commits = append(batch.Commits, archived)
		}
	}
	reference := storetest.NewNode(f.t, "reference")
	_, err := reference.Apply(context.Background(), []commit.Batch{batch})
	require.NoError(f.t, err)
	storetest.RequireConverged(reference, node)
	require.Equal(f.t, describeVersions(f.t, reference), describeVersions(f.t, node))
	f.requireInvertible(reference, node, batch.Commits)
}

// describeVersions lists every setting and version. It omits the clocks of presence versions, which markers lose.
func describeVersions(t *testing.T, node *storetest.Node) []string {
	view := node.AcquireView()
	defer view.Release()
	settings, err := view.ListSettings("")
	require.NoError(t, err)
	lines := []string{fmt.Sprint(settings)}
	for _, table := range derive.ListTables(view.GetCatalog()) {
		require.NoError(t, view.ScanRows(table.ID, func(key []byte, row *merge.Record) error {
			for index := range row.GetPresence() {
				row.Versions[index].Clock = 0
				row.Versions[index].SetLastParents(nil)
			}
			lines = append(lines, fmt.Sprintf("%s %x %x %v", table.Name, key, row.GetFingerprint(), row.Versions))
			return nil
		}))
	}
	return lines
}

// requireInvertible requires that node knows the prior values of each of its unconfirmed commits, and that
// for no retained commit it reports other prior values than reference does.
func (f *retentionFleet) requireInvertible(reference, node *storetest.Node, commits []commit.Commit) {
	t, confirmed := f.t, node.GetCoverage()
	for _, unconfirmed := range node.ListUnconfirmed() {
		confirmed[unconfirmed.Epoch] = unconfirmed.First - 1
	}
	for _, applied := range commits {
		mustBeComplete := !confirmed.Covers(applied.Dot)
		if errors.Is(getCommitError(node, applied.Dot), commitlog.ErrPruned) {
			require.True(t, confirmed.Covers(applied.Dot), "unconfirmed commit %s is pruned", applied.Dot)
			continue
		}
		for operation, err := range commit.ReadOperations(applied.Body) {
			require.NoError(t, err)
			expected, err := loadPriorValues(reference, &applied.Header, operation)
			require.NoError(t, err)
			if actual, err := loadPriorValues(node, &applied.Header, operation); !errors.Is(err, merge.ErrContentCollected) || mustBeComplete {
				require.NoError(t, err, "commit %s", applied.Dot)
				require.Equal(t, expected, actual, "commit %s", applied.Dot)
			}
		}
	}
}

func loadPriorValues(node *storetest.Node, header *commit.Header, operation *commit.Operation) (priorValues []string, err error) {
	view := node.AcquireView()
	defer view.Release()
	rows := view.NewRowReader(operation.Table)
	defer rows.Close()
	row, rowErr := rows.GetRow(operation.Key)
	history, historyErr := rows.GetHistory(operation.Key, row)
	var effect merge.Effect
	timeline := merge.NewTimeline(row, history)
	err = timeline.LoadEffect(&effect, operation, merge.GetStamp(header))
	for _, version := range effect.Superseded.Versions {
		priorValues = append(priorValues, fmt.Sprint(version.GetReference(), version.Value))
	}
	return priorValues, errors.Join(rowErr, historyErr, err)
}
