package scopesync_test

import (
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"meshdb/internal/model/scope"
	"meshdb/internal/storage/store"
	"meshdb/internal/sync/scopesync"
	"meshdb/internal/sync/scopesync/scopetest"
)

var (
	firstSeed    = flag.Uint64("seed", 1, "the first seed of TestRandomHistories")
	historyCount = flag.Uint64("histories", 12, "the number of its histories")
)

// randomSchema has owner keys of each shape: a cell, a prefix of the primary key, another part of it, and two columns. referrals also refers
// to rows that do not own it.
const randomSchema = `CREATE DATABASE main;
CREATE TABLE drugs (id INT PRIMARY KEY, note VARCHAR(40));
CREATE TABLE patients (id INT PRIMARY KEY, clinic INT, chart INT, note VARCHAR(40), UNIQUE KEY by_chart (chart));
CREATE TABLE visits (id INT PRIMARY KEY, patient INT, note VARCHAR(40),
	CONSTRAINT visit_patient FOREIGN KEY (patient) REFERENCES patients (id) ON DELETE CASCADE ON UPDATE CASCADE);
CREATE TABLE allergies (patient INT, id INT, note VARCHAR(40), PRIMARY KEY (patient, id),
	FOREIGN KEY (patient) REFERENCES patients (id) ON DELETE CASCADE ON UPDATE CASCADE);
CREATE TABLE doses (id INT, visit INT, note VARCHAR(40), PRIMARY KEY (id, visit), FOREIGN KEY (id) REFERENCES drugs (id),
	FOREIGN KEY (visit) REFERENCES visits (id) ON DELETE CASCADE ON UPDATE CASCADE);
CREATE TABLE reactions (id INT PRIMARY KEY, patient INT, allergy INT, note VARCHAR(40),
	FOREIGN KEY (patient, allergy) REFERENCES allergies (patient, id) ON DELETE SET NULL ON UPDATE CASCADE);
CREATE TABLE referrals (id INT PRIMARY KEY, visit INT, patient INT, chart INT, note VARCHAR(40),
	CONSTRAINT referral_visit FOREIGN KEY (visit) REFERENCES visits (id) ON DELETE CASCADE,
	CONSTRAINT referral_patient FOREIGN KEY (patient) REFERENCES patients (id) ON DELETE SET NULL ON UPDATE CASCADE,
	FOREIGN KEY (chart) REFERENCES patients (chart) ON DELETE SET NULL ON UPDATE CASCADE);
CALL mesh_set_scope_root('patients', 'clinic');
CALL mesh_set_scope_table('drugs', 'shared_writable');
CALL mesh_set_scope_table('referrals', 'referral_visit');
CALL mesh_set_scope('north', '[0]');
CALL mesh_set_scope('south', '[1]');
INSERT INTO drugs VALUES (0, ''), (1, ''), (2, '');
INSERT INTO patients VALUES (0, 0, 0, ''), (1, 1, 1, '');
INSERT INTO visits VALUES (0, 0, ''), (1, 1, '');
INSERT INTO referrals (id, visit) VALUES (0, 0), (1, 1);
ALTER TABLE patients ADD COLUMN extra INT DEFAULT 1`

// In a template, # is a key, $clinic and $note are values, and {a|b} is a choice.
var (
	writeTemplates = []string{
		"{INSERT|INSERT|REPLACE} INTO patients (id, clinic, chart, note) VALUES (#, $clinic, {#|#|NULL}, $note)",
		"INSERT INTO patients (id, clinic, note) VALUES (#, $clinic, $note)",
		"{INSERT|REPLACE} INTO visits (id, patient, note) VALUES (#, #, $note)",
		"INSERT INTO visits (id, patient) SELECT #, id FROM patients ORDER BY id {ASC|DESC} LIMIT 1",
		"INSERT INTO allergies SELECT id, #, $note FROM patients ORDER BY id {ASC|DESC} LIMIT 1",
		"INSERT INTO doses SELECT #, id, $note FROM visits ORDER BY id {ASC|DESC} LIMIT 1",
		"INSERT INTO reactions SELECT #, patient, id, $note FROM allergies ORDER BY patient {ASC|DESC}, id LIMIT 1",
		"INSERT INTO referrals SELECT #, id, {#|NULL}, {#|NULL|NULL}, $note FROM visits ORDER BY id {ASC|DESC} LIMIT 1",
		"INSERT INTO drugs VALUES (#, $note)",
		"UPDATE {patients|patients|visits|allergies|doses|reactions|referrals|drugs} SET note = $note WHERE id {=|<=} #",
		"UPDATE {patients|visits|allergies} SET note = $note WHERE id = #",
		"UPDATE {patients|visits} SET extra = extra + 1 WHERE id <= #",
		"UPDATE patients SET clinic = {0|1|2} WHERE id = #",
		"UPDATE {patients|referrals} SET chart = # WHERE id = #",
		"UPDATE {visits|allergies|referrals} SET patient = # WHERE id = #",
		"UPDATE {patients|visits|allergies|doses|reactions|drugs} SET id = # WHERE id = #",
		"DELETE FROM {patients|visits|allergies|doses|reactions|referrals|drugs} WHERE id = #",
	}
	administrationTemplates = []string{
		"CALL mesh_set_scope('{north|south}', '{[0]|[1]|[0, 2]|[1, 2]|[]}')",
		"CALL mesh_pin_row('{north|south}', 'patients', '{id|chart}', '#')",
		"CALL mesh_pin_row('{north|south}', 'patients', 'id', '#')",
		"CALL mesh_assign_scope('laptop{0|1|2}', '{north|south}')",
		"CALL mesh_set_scope_table('referrals', '{referral_visit|referral_patient|shared|full_only}')",
		"ALTER TABLE {patients|visits} {ADD COLUMN extra INT DEFAULT 1|DROP COLUMN extra|DROP COLUMN note}",
		"ALTER TABLE patients {ADD KEY by_clinic (clinic)|DROP KEY by_clinic|MODIFY clinic BIGINT|ADD UNIQUE KEY by_note (note)}",
		"ALTER TABLE visits {DROP FOREIGN KEY visit_patient|ADD CONSTRAINT visit_patient FOREIGN KEY (patient) REFERENCES patients (id)}",
		"DROP TABLE {reactions|doses}",
		"CALL mesh_set_policy({'patients', 'clinic', 'latest'|'patients', 'clinic', 'max'|'visits', 'extra', 'sum'|'visits', 'note', 'latest'})",
		`CREATE TABLE copied (id INT PRIMARY KEY, visit INT, note VARCHAR(40), FOREIGN KEY (visit) REFERENCES visits (id) ON DELETE CASCADE);
INSERT INTO copied SELECT id, visit, note FROM referrals WHERE visit IN (SELECT id FROM visits);
DROP TABLE referrals`,
		"CALL mesh_branch('work');\nUPDATE `main@work`.patients SET clinic = # WHERE id = #;\nDELETE FROM `main@work`.visits WHERE id = #",
		"CALL mesh_merge('work')",
	}
	placeholderPattern = regexp.MustCompile(`#|\$[a-z]+|\{[^}]*\}`)
)

// randomHistory is two servers and three laptops that write, sync and fail in a random order.
type randomHistory struct {
	t        *testing.T
	random   *rand.Rand
	keyCount int
	// serverStepBytes, unless zero, gives small downloads several parts.
	serverStepBytes  int
	servers, laptops []*scopetest.Node
	// pending has the downloads that were exported for each laptop, and not installed yet.
	pending map[*scopetest.Node][][]byte
	steps   []string
	// hasPrunedLog is true once a server can lack the commits that tell which rows a laptop wrote.
	hasPrunedLog bool
	// beforeInstall runs once, inside the next merge job of any node.
	beforeInstall func()
	count         func(event string)
}

func choose[T any](h *randomHistory, items ...T) T { return items[h.random.IntN(len(items))] }

func (h *randomHistory) logStep(node *scopetest.Node, format string, arguments ...any) {
	h.steps = append(h.steps, node.GetOptions().Node+": "+fmt.Sprintf(format, arguments...))
}

func (h *randomHistory) runTemplate(node *scopetest.Node, template string) []string {
	var expand func(string) string
	expand = func(placeholder string) string {
		switch placeholder {
		case "#":
			return fmt.Sprint(h.random.IntN(h.keyCount))
		case "$clinic":
			return choose(h, "0", "0", "1", "1", "2")
		case "$note":
			return fmt.Sprintf("'step %d'", len(h.steps))
		}
		return placeholderPattern.ReplaceAllStringFunc(choose(h, strings.Split(placeholder[1:len(placeholder)-1], "|")...), expand)
	}
	statement := placeholderPattern.ReplaceAllStringFunc(template, expand)
	rows, err := node.TryRun(statement)
	if err != nil {
		require.NotRegexp(h.t, "internal error|unknown to this node|corrupt|malformed|does not match the table", err.Error(), statement)
	} else if !strings.HasPrefix(statement, "SELECT") {
		h.logStep(node, "%s", statement)
		h.count(fmt.Sprint(strings.FieldsFunc(strings.TrimPrefix(statement, "CALL "), func(r rune) bool { return r == ' ' || r == '(' })[0], " scoped=", node.GetOptions().IsScoped))
	}
	return rows
}

// runOnce is runTemplate inside a merge job, for which the retry of an autocommitted statement would wait.
func (h *randomHistory) runOnce(node *scopetest.Node, template string) {
	for _, part := range []string{"BEGIN", template, "COMMIT"} {
		h.runTemplate(node, part)
	}
}

func (h *randomHistory) syncServers() {
	h.logStep(h.servers[0], "sync of the servers")
	for range 2 {
		h.servers[0].CatchUp(h.servers[1].Node)
		h.servers[1].CatchUp(h.servers[0].Node)
	}
}

// export returns nil if source cannot serve the laptop yet.
func (h *randomHistory) export(source *scopetest.Node, request scopesync.Request) []byte {
	request.CanRetry, request.AcceptsParts = true, true
	download, err := source.Export(request)
	h.logStep(source, "export for %s: %v", request.Member, err)
	if !errors.Is(err, scopesync.ErrBaseMissing) && !errors.Is(err, scope.ErrUnknownScope) {
		require.NoError(h.t, err)
	}
	return download
}

func (h *randomHistory) install(laptop *scopetest.Node, download []byte) error {
	if download == nil {
		return scopesync.ErrBaseMissing
	}
	h.count(fmt.Sprint("download of format ", download[4]))
	result, err := laptop.Install(download)
	h.logStep(laptop, "install of %s, whole=%t: %v", result.Base.Name, result.IsWhole, err)
	for _, expected := range []error{scopesync.ErrStaleDownload, store.ErrTailRemains, scopesync.ErrNeedsWholeCopy} {
		if errors.Is(err, expected) {
			h.count(expected.Error())
			return err
		}
	}
	require.NoError(h.t, err)
	h.count(fmt.Sprint("install whole=", result.IsWhole, " tail=", len(laptop.NewRequest().TailTips) > 0))
	laptop.GetDigest() // verifies the store
	laptop.Run("SELECT * FROM mesh_conflicts")
	return nil
}

// syncLaptop leaves the laptop without a tail, and compares it with a scan of the server.
func (h *randomHistory) syncLaptop(laptop, server *scopetest.Node) {
	h.logStep(laptop, "upload to %s", server.GetOptions().Node)
	var download []byte
	if laptop.Upload(server) == nil {
		download = h.export(server, laptop.NewRequest())
	}
	if download == nil {
		h.syncServers()
		h.resolveAssignment(laptop, server)
		require.NoError(h.t, laptop.Upload(server))
		download = h.export(server, laptop.NewRequest())
	}
	err := h.install(laptop, download)
	if errors.Is(err, scopesync.ErrNeedsWholeCopy) {
		download, err = server.Export(laptop.NewRequest()) // without CanRetry
		require.NoError(h.t, err)
		err = h.install(laptop, download)
	}
	if errors.Is(err, scopesync.ErrNeedsWholeCopy) && h.hasPrunedLog {
		request := laptop.NewRequest()
		request.NeedsWholeCopy = true
		require.NoError(h.t, h.install(laptop, h.export(server, request)))
	} else {
		require.NoError(h.t, err)
	}
	laptop.RequireScopeOf(server)
	for _, open := range laptop.ListConflicts() {
		h.count(open.Kind.String() + " conflict")
	}
	for _, match := range verdictPattern.FindAllStringSubmatch(strings.Join(laptop.DescribeStoredRecords(), "\n"), -1) {
		h.count("verdict of kind " + match[1])
	}
}

// resolveAssignment acts as the administrator if concurrent assignments have left laptop without a scope.
func (h *randomHistory) resolveAssignment(laptop, server *scopetest.Node) {
	definitions, err := server.GetScopeDefinitions()
	require.NoError(h.t, err)
	if member := laptop.GetOptions().Node; definitions.Assignments[member] == "" {
		_, dispute := definitions.FindAssignment(member, scope.Credential{})
		require.Contains(h.t, dispute, "set concurrently")
		server.Run("CALL mesh_assign_scope('" + member + "', 'north')")
	}
}

var verdictPattern = regexp.MustCompile(`\{\d+ (\d) \{`)

func (h *randomHistory) syncLaptops(receiver, sender *scopetest.Node) {
	from, to := sender.NewRequest(), receiver.NewRequest()
	if from.Base.Name != to.Base.Name || receiver == sender || from.NeedsWholeCopy || to.NeedsWholeCopy { // a link refuses a tail of a former scope
		return
	}
	if from.Base.Cursor != to.Base.Cursor && h.install(receiver, h.export(sender, to)) == nil {
		h.count("copy from a laptop")
	}
	if receiver.NewRequest().Base.Cursor.Includes(from.Base.Cursor) {
		h.logStep(sender, "upload to %s", to.Member)
		require.NoError(h.t, sender.Upload(receiver))
		receiver.GetDigest()
	}
}

func (h *randomHistory) runStep() {
	laptop, server := choose(h, h.laptops...), choose(h, h.servers[0], h.servers[0], h.servers[0], h.servers[1])
	node := choose(h, laptop, choose(h, h.servers...))
	switch draw := h.random.IntN(100); {
	case draw < 56:
		h.runTemplate(node, choose(h, writeTemplates...))
	case draw < 66:
		h.syncLaptop(laptop, server)
	case draw < 70:
		h.logStep(laptop, "upload to %s: %v", server.GetOptions().Node, laptop.Upload(server))
	case draw < 73:
		h.pending[laptop] = append(h.pending[laptop], h.export(server, laptop.NewRequest()))
	case draw < 76 && len(h.pending[laptop]) > 0:
		_ = h.install(laptop, choose(h, h.pending[laptop][max(0, len(h.pending[laptop])-2):]...))
	case draw < 80:
		download := h.export(server, laptop.NewRequest())
		h.beforeInstall = func() { h.runOnce(laptop, choose(h, writeTemplates...)) }
		_ = h.install(laptop, download)
	case draw < 83:
		h.syncLaptops(laptop, choose(h, h.laptops...))
	case draw < 87:
		// The merge has tested its rows against the filter before this export adds keys to that.
		h.beforeInstall = func() {
			h.runOnce(h.servers[0], "UPDATE patients SET clinic = {0|1} WHERE id = #")
			h.pending[laptop] = append(h.pending[laptop], h.export(h.servers[0], laptop.NewRequest()))
		}
		h.syncServers()
	case draw < 91:
		if ids := h.runTemplate(node, "SELECT id FROM mesh_conflicts ORDER BY id"); len(ids) > 0 {
			h.resolveConflict(node, choose(h, ids...))
		}
	case draw < 94:
		if ids := h.runTemplate(node, "SELECT id FROM mesh_commits WHERE kind <> 'membership' ORDER BY time DESC, id LIMIT 4"); len(ids) > 0 && len(h.steps) > 20 {
			h.runTemplate(node, fmt.Sprintf("CALL mesh_revert('%s')", choose(h, ids...)))
		}
	case draw < 97:
		for template := range strings.SplitSeq(choose(h, administrationTemplates...), ";\n") {
			h.runTemplate(server, template)
		}
	case draw < 98:
		h.logStep(node, "collect")
		node.CollectAll()
		h.hasPrunedLog = h.hasPrunedLog || node != laptop
	default:
		h.logStep(node, "power loss")
		node.CutPower()
	}
	h.beforeInstall = nil
}

func (h *randomHistory) resolveConflict(node *scopetest.Node, id string) {
	versions := h.runTemplate(node, fmt.Sprintf("SELECT detail->>'$.versions[{0|1}].id' FROM mesh_conflicts WHERE id = '%s'", id))
	h.runTemplate(node, fmt.Sprintf("CALL mesh_resolve('%s', {'keep'|'combine'|'restore'|'delete'|'choose', '%[2]s'|'separate', '%[2]s', '[1#]'})", id, strings.Join(versions, "")))
}

func (h *randomHistory) run() {
	now := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	stepBytes := choose(h, 0, 0, 2048)
	configure := func(options *store.Options) {
		options.Now = func() time.Time { return now.Add(time.Duration(len(h.steps)) * time.Second) }
		options.Logger, options.StepBytes = slog.New(slog.DiscardHandler), h.serverStepBytes
		options.BeforeInstall = func() {
			if run := h.beforeInstall; run != nil {
				h.beforeInstall = nil
				run()
			}
		}
	}
	h.servers = []*scopetest.Node{scopetest.NewServer(h.t, "server0", configure), scopetest.NewServer(h.t, "server1", configure)}
	h.servers[0].Run(randomSchema)
	for index, name := range []string{"north", "north", "south"} {
		h.laptops = append(h.laptops, scopetest.NewLaptop(h.servers[0], fmt.Sprint("laptop", index), name, configure, func(options *store.Options) { options.StepBytes = stepBytes }))
	}
	h.syncServers()
	for range 300 {
		h.runStep()
	}
	for range 2 {
		for _, laptop := range h.laptops {
			h.syncServers()
			h.syncLaptop(laptop, h.servers[0])
		}
	}
}

// The downloads of the index must give each laptop what a scan of the server selects.
func TestRandomHistories(t *testing.T) {
	var mutex sync.Mutex
	eventCounts := map[string]int{}
	t.Cleanup(func() {
		for _, event := range slices.Sorted(maps.Keys(eventCounts)) {
			t.Logf("%6d %s", eventCounts[event], event)
		}
		for _, event := range []string{"install whole=false tail=true", "download of format 2", "copy from a laptop", "foreign_key conflict", "verdict of kind 2", "mesh_revert scoped=false", "mesh_resolve scoped=true"} {
			assert.True(t, eventCounts[event] > 0 || *historyCount < 12, "no history has reached: %s", event)
		}
	})
	for seed := *firstSeed; seed < *firstSeed+*historyCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			h := &randomHistory{t: t, random: rand.New(rand.NewPCG(seed, 0)), pending: map[*scopetest.Node][][]byte{}, count: func(event string) {
				mutex.Lock()
				defer mutex.Unlock()
				eventCounts[event]++
			}}
			h.keyCount, h.serverStepBytes = choose(h, 3, 4, 6), []int{0, 2048, 8192}[seed%3]
			defer func() {
				if t.Failed() {
					t.Logf("steps:\n%s", strings.Join(h.steps, "\n"))
				}
			}()
			h.run()
		})
	}
}
