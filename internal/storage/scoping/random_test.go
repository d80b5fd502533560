package scoping_test

import (
	"flag"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"meshdb/internal/storage/derive"
	"meshdb/internal/storage/kv"
	"meshdb/internal/storage/scoping"
	"meshdb/internal/storage/store"
	"meshdb/internal/sync/scopesync/scopetest"
)

var (
	firstSeed    = flag.Uint64("seed", 1, "the first seed of TestRandomPasses")
	historyCount = flag.Uint64("histories", 6, "the number of its histories")
)

// In a statement, # is a small number, and {a|b} is a choice.
var (
	rowStatements = []string{
		"INSERT INTO patients (id, clinic, phone) VALUES (#, {0|1|2}, #)",
		"{INSERT|REPLACE} INTO visits (id, patient) VALUES (#, #)",
		"{INSERT|REPLACE} INTO results (id, visit) VALUES (#, #)",
		"INSERT INTO tags VALUES (#, #)",
		"REPLACE INTO drugs VALUES (#, #)",
		"UPDATE patients SET {clinic = 0|clinic = 1|clinic = 2|phone = #|id = #} WHERE id = #",
		"UPDATE visits SET {patient|weight|id} = # WHERE id {=|<} #",
		"UPDATE results SET {visit|dose|dose|id} = # WHERE id {=|<} #",
		"UPDATE tags SET {tag|patient} = # WHERE tag = #",
		"DELETE FROM {patients|visits|visits|results|drugs} WHERE id = #",
	}
	administrationStatements = []string{
		"CALL mesh_set_scope('{0|1}', '{[0]|[1]|[0, 2]|[1, 2]}')",
		"CALL {mesh_pin_row|mesh_pin_row|mesh_unpin_row}('{0|1}', 'patients', 'id', '#')",
		"CALL mesh_set_scope_table('visits', '{shared|visit_patient|visit_patient}')",
		"CALL mesh_set_scope_table('drugs', '{shared|full_only}')",
		"CALL mesh_set_policy('{patients', 'clinic|visits', 'patient}', '{latest|conflict}')",
		"ALTER TABLE patients {DROP KEY by_clinic|ADD KEY by_clinic (clinic)|ADD UNIQUE KEY by_phone (phone)|DROP KEY by_phone|MODIFY clinic BIGINT}",
		"ALTER TABLE visits {DROP FOREIGN KEY visit_patient|ADD CONSTRAINT visit_patient FOREIGN KEY (patient) REFERENCES patients (id) ON UPDATE CASCADE}",
		"RENAME TABLE patients TO old_patients;\nCREATE TABLE patients (id INT PRIMARY KEY, clinic INT, phone INT);\n" +
			"INSERT INTO patients SELECT * FROM old_patients;\nSET foreign_key_checks = 0;\nDROP TABLE old_patients;\nSET foreign_key_checks = 1",
		"ALTER TABLE {visits|results} {ADD COLUMN extra# INT NOT NULL DEFAULT 1|ADD CHECK (id < 5)}",
	}
	ownerKeyLossPattern = regexp.MustCompile(`DROP FOREIGN KEY|DROP TABLE|'visits', 'shared'`)
	choicePattern       = regexp.MustCompile(`#|\{[^}]*\}`)
)

// passHistory interleaves the passes of a server with its writes, and with those of another server and its laptops.
type passHistory struct {
	*indexedServer
	random  *rand.Rand
	other   *scopetest.Node
	laptops []*scopetest.Node
	// running has the result of StartPass for each scope with an unfinished pass.
	running map[string]func(bool) error
	// records has the fingerprints that a node would hold after each scope's listed changes.
	records map[string]map[derive.RowID]uint64
	steps   []string
}

func (h *passHistory) runStatement(node *scopetest.Node, statements ...string) {
	var expand func(string) string
	expand = func(choice string) string {
		if choice == "#" {
			return fmt.Sprint(h.random.IntN(6))
		}
		options := strings.Split(strings.Trim(choice, "{}"), "|")
		return choicePattern.ReplaceAllStringFunc(options[h.random.IntN(len(options))], expand)
	}
	statement := choicePattern.ReplaceAllStringFunc(statements[h.random.IntN(len(statements))], expand)
	if _, err := node.TryRun(statement); err == nil {
		h.steps = append(h.steps, node.GetOptions().Node+": "+statement)
	}
}

func (h *passHistory) finishPasses(names ...string) {
	for _, name := range names {
		if runPass := h.running[name]; runPass != nil {
			fails := h.random.IntN(4) == 0
			h.steps = append(h.steps, fmt.Sprintf("end of the pass of %s, fails=%t", name, fails))
			delete(h.running, name)
			require.NoError(h.t, runPass(fails))
		}
	}
}

// checkChanges requires that the listed changes lead to the records that a scan selects.
func (h *passHistory) checkChanges(name string) {
	h.finishPasses(name)
	h.steps = append(h.steps, "request of "+name)
	delta, err := h.indexer.ListChanges(h.t.Context(), name, h.cursors[name])
	require.NoError(h.t, err)
	defer delta.View.Release()
	changes, err := delta.CollectChanges()
	require.NoError(h.t, err)
	require.NoError(h.t, delta.VerifyIndex())
	expected, selector, unaltered := map[derive.RowID]uint64{}, delta.NewSelector(), map[derive.RowID]bool{}
	for table := range delta.Rules.ByTable {
		require.NoError(h.t, delta.View.GetState().ScanPrefix(kv.GetRowSpace(table), nil, func(key, stored []byte) error {
			selection, err := selector.SelectRecord(table, key, stored)
			if id := (derive.RowID{Table: table, Key: string(key)}); selection.Record != nil {
				expected[id], unaltered[id] = scoping.GetFingerprint(table, selection.Record), selection.Record.Verdicts == nil
			}
			return err
		}))
	}
	if h.cursors[name] = delta.Cursor; delta.IsWhole {
		h.records[name] = map[derive.RowID]uint64{}
	}
	for _, change := range changes {
		require.True(h.t, !change.IsUnaltered || unaltered[change.RowID], "change %+v", change)
		if delete(h.records[name], change.RowID); expected[change.RowID] != 0 {
			h.records[name][change.RowID] = expected[change.RowID]
		}
		if stored, err := delta.View.GetState().Get(kv.GetRowSpace(change.Table), []byte(change.Key)); change.Stored != nil {
			require.NoError(h.t, err)
			require.Equal(h.t, stored, change.Stored)
		}
	}
	require.Equal(h.t, expected, h.records[name])
}

func (h *passHistory) syncServers() {
	h.steps = append(h.steps, "sync")
	for _, laptop := range h.laptops {
		require.NoError(h.t, laptop.Upload(h.other))
	}
	h.CatchUp(h.other.Node)
	h.other.CatchUp(h.Node.Node)
	laptop := h.laptops[h.random.IntN(len(h.laptops))]
	request := laptop.NewRequest()
	request.NeedsWholeCopy = true
	download, err := h.other.Export(request)
	require.NoError(h.t, err)
	_, err = laptop.Install(download)
	require.NoError(h.t, err)
}

func (h *passHistory) runStep() {
	name, nodes := fmt.Sprint(h.random.IntN(3)), append([]*scopetest.Node{h.Node, h.Node, h.other}, h.laptops...)
	node := nodes[h.random.IntN(len(nodes))]
	switch draw := h.random.IntN(100); {
	case draw < 60:
		h.runStatement(node, rowStatements...)
	case draw < 63:
		h.runStatement(h.Node, administrationStatements...)
	case draw < 66:
		if ids, _ := node.TryRun("SELECT id FROM mesh_conflicts ORDER BY id"); len(ids) > 0 {
			h.runStatement(node, "CALL mesh_resolve('{"+strings.Join(ids, "|")+"}', '{keep|restore|delete}')")
		}
	case draw < 68:
		if ids := h.Run("SELECT id FROM mesh_commits WHERE kind = 'write' ORDER BY time DESC, id LIMIT 5"); len(ids) > 0 {
			h.runStatement(h.Node, "CALL mesh_revert('{"+strings.Join(ids, "|")+"}')")
		}
	case draw < 76:
		h.syncServers()
	case draw < 87:
		h.checkChanges(name)
	case draw < 94 && h.running[name] == nil:
		h.steps = append(h.steps, "start of a pass of "+name)
		runPass, err := h.indexer.StartPass(name)
		require.NoError(h.t, err)
		h.running[name] = runPass
	case draw < 95:
		h.finishPasses(name)
	case draw < 97:
		h.finishPasses("0", "1", "2")
		h.steps = append(h.steps, "refresh")
		require.NoError(h.t, h.indexer.RefreshIndexes())
	case draw < 98:
		// A collection can change the decision of a row whose table has lacked its owner key; see journal/scope-router.md.
		if !slices.ContainsFunc(h.steps, ownerKeyLossPattern.MatchString) {
			h.steps = append(h.steps, "collection")
			h.CollectAll()
		}
	default:
		h.finishPasses("0", "1", "2")
		h.steps = append(h.steps, "power loss")
		h.cutPower()
	}
}

// A StepBytes of 256 limits the queue to 32 keys, and the history to 64.
func TestRandomPasses(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*historyCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			h := &passHistory{random: rand.New(rand.NewPCG(seed, 0)), running: map[string]func(bool) error{}, records: map[string]map[derive.RowID]uint64{}}
			configure := func(options *store.Options) {
				options.Logger, options.Now = slog.New(slog.DiscardHandler), func() time.Time { return time.Date(2027, 1, 1, 0, 0, len(h.steps), 0, time.UTC) }
			}
			server := scopetest.NewServer(t, "server", configure, func(options *store.Options) { options.StepBytes = []int{0, 256}[seed%2] })
			h.indexedServer, h.other = openIndexer(t, server), scopetest.NewServer(t, "other", configure)
			h.other.Run(emptySchema + ";\nCALL mesh_set_scope('0', '[0]');\nCALL mesh_set_scope('1', '[1]');\nCALL mesh_set_scope('2', '[1, 2]')")
			h.laptops = []*scopetest.Node{scopetest.NewLaptop(h.other, "laptop0", "0", configure), scopetest.NewLaptop(h.other, "laptop1", "1", configure)}
			defer func() {
				if h.finishPasses(slices.Sorted(maps.Keys(h.running))...); t.Failed() {
					t.Logf("steps:\n%s\nthe server has:\n%s", strings.Join(h.steps, "\n"), strings.Join(h.DescribeStoredRecords(), "\n"))
				}
			}()
			h.syncServers()
			for range 500 {
				h.runStep()
			}
		})
	}
}
