package sim

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/dolthub/vitess/go/sqltypes"
	"github.com/stretchr/testify/require"

	"meshdb/internal/history"
	"meshdb/internal/history/conflict"
	"meshdb/internal/history/historytest"
	"meshdb/internal/sql/engine"
	"meshdb/internal/storage/store/storetest"
)

// TestScenarios runs the scripts in testdata; docs/internals/testing.md lists their commands. After each command, every
// node is also checked against the reference. Scripts run one at a time, because creating an engine writes
// global variables of go-mysql-server.
func TestScenarios(t *testing.T) {
	t.Parallel()
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		t.Parallel()
		var current *scenario
		datadriven.RunTest(t, path, func(_ *testing.T, command *datadriven.TestData) string {
			if command.Cmd == "init" {
				current = newScenario(t, command)
			}
			return current.runCommand(command)
		})
	})
}

var commitIDPattern = regexp.MustCompile(`[0-9a-f]{16}-\d+`)

type scenario struct {
	*cluster
	command *datadriven.TestData
	output  strings.Builder
	// commitIDs maps the names that a script gives with as= to commit IDs.
	commitIDs map[string]string
}

func newScenario(t *testing.T, command *datadriven.TestData) *scenario {
	s := &scenario{cluster: newEmptyCluster(t, 1), command: command, commitIDs: map[string]string{}}
	for _, name := range s.getArguments("nodes") {
		s.addNode(name, vfs.NewCrashableMem())
	}
	s.nodes[0].ChangeSchema("")
	return s
}

func (s *scenario) getArguments(key string) []string {
	argument, _ := s.command.Arg(key)
	return argument.Vals
}

func (s *scenario) getArgument(key string) string { return strings.Join(s.getArguments(key), ",") }

// getNodes returns the nodes that the command names, or else all.
func (s *scenario) getNodes() []*node {
	var nodes []*node
	for _, name := range append(s.getArguments("node"), s.getArguments("nodes")...) {
		index := slices.IndexFunc(s.nodes, func(n *node) bool { return n.label == name })
		require.NotEqual(s.t, -1, index, "%s: unknown node %s", s.command.Pos, name)
		nodes = append(nodes, s.nodes[index])
	}
	if nodes == nil {
		return s.nodes
	}
	return nodes
}

// runCommand takes one simulated second, so that of two concurrent writes the later in the script is higher.
func (s *scenario) runCommand(command *datadriven.TestData) string {
	s.command, s.now = command, s.now+time.Second
	s.output.Reset()
	nodes, commitCount := s.getNodes(), len(s.commits)
	if err := s.dispatch(nodes[0], nodes); err != nil {
		fmt.Fprintln(&s.output, "error:", err)
	}
	for _, n := range s.nodes {
		n.checkState()
		verifyStore(s.t, n.Store)
	}
	if name := s.getArgument("as"); name != "" {
		require.Greater(s.t, len(s.commits), commitCount, "%s made no commit: %s", command.Pos, s.output.String())
		s.commitIDs[name] = s.commits[len(s.commits)-1].Dot.String()
	}
	return commitIDPattern.ReplaceAllStringFunc(s.output.String(), s.getCommitName)
}

func (s *scenario) getCommitName(id string) string {
	for name, named := range s.commitIDs {
		if named == id {
			return name
		}
	}
	return "?"
}

func (s *scenario) dispatch(n *node, nodes []*node) (err error) {
	ctx := context.Background()
	switch s.command.Cmd {
	case "init":
		s.runSQL(n, s.command.Input)
		syncNodes(nodes)
	case "sql":
		s.runSQL(n, s.command.Input)
	case "sync":
		if syncNodes(nodes); !s.command.HasArg("quiet") {
			s.showAgreedState(nodes)
		}
	case "show":
		s.showAgreedState(nodes)
	case "revert":
		return s.revertCommits(n)
	case "resolve":
		return s.resolveConflict(n)
	case "diff":
		return s.showDiff(n)
	case "history":
		return s.showRowHistory(n)
	case "branch":
		_, err = n.getBranches().Create(ctx, branchName)
	case "merge":
		return s.mergeBranch(n)
	case "refresh":
		_, err = n.getBranches().Refresh(ctx, branchName)
	case "collect":
		return s.collectGarbage(n)
	case "backup", "restore":
		require.Equal(s.t, s.command.Cmd == "restore", n.backup != nil, "%s: backup and restore must alternate", s.command.Pos)
		n.advanceBackup()
	case "clone":
		n.cloneDisk()
	case "replace-disk":
		n.replaceDisk()
	case "power-loss":
		n.cutPower()
	case "clock":
		n.clockOffset, err = time.ParseDuration(s.getArgument("offset"))
	case "status":
		fmt.Fprintf(&s.output, "%d commits, %d version vector entries\n", len(n.selectCommits(n.durable)), len(n.GetGraph().GetVector()))
	default:
		s.t.Fatalf("%s: unknown command %s", s.command.Pos, s.command.Cmd)
	}
	return err
}

func syncNodes(nodes []*node) {
	nodes[0].checkState()
	for _, other := range nodes[1:] {
		nodes[0].pullAll(other)
	}
	for _, other := range nodes[1:] {
		other.pullAll(nodes[0])
	}
}

// runSQL runs a script in one session, or with the argument pooled in one for each statement, and prints its rows, warnings and errors.
func (s *scenario) runSQL(n *node, script string) {
	sqlEngine, err := engine.New(engine.Options{Store: n.Store, Accounts: storetest.UnsignedAccounts{Store: n.Store}, RootPassword: "unused", Branches: n.getBranches()})
	require.NoError(s.t, err)
	defer sqlEngine.Close()
	database := "main"
	if s.command.HasArg("branch") {
		database += "@" + branchName
	}
	session, err := sqlEngine.NewSession(engine.RootAccount, database)
	require.NoError(s.t, err)
	defer func() { session.Close() }()
	if name := s.getArgument("cutoff"); name != "" {
		script = "SET mesh_drop_cutoff = '" + s.commitIDs[name] + "';" + script
	}
	for statement, err := range engine.SplitScript(strings.NewReader(script)) {
		if s.command.HasArg("pooled") && err == nil {
			session.Close()
			session, err = sqlEngine.NewSession(engine.RootAccount, database)
		}
		require.NoError(s.t, err)
		result, err := session.Execute(context.Background(), statement.Text, engine.RowHandler{HandleRow: s.printRow})
		if err != nil {
			fmt.Fprintln(&s.output, "error:", err)
		}
		for _, warning := range result.Warnings {
			fmt.Fprintln(&s.output, "warning:", warning)
		}
	}
}

func (s *scenario) printRow(row []sqltypes.Value) error {
	fields := make([]string, len(row))
	for position, field := range row {
		if fields[position] = field.ToString(); field.IsNull() {
			fields[position] = "NULL"
		}
	}
	_, err := fmt.Fprintln(&s.output, " ", strings.Join(fields, " | "))
	return err
}

func (s *scenario) collectGarbage(n *node) error {
	olderThan, err := time.ParseDuration(cmp.Or(s.getArgument("older-than"), "0s"))
	require.NoError(s.t, err)
	result, err := n.CollectGarbage(context.Background(), olderThan)
	fmt.Fprintf(&s.output, "%d commits pruned, %d tombstones collected\n", result.CommitsPruned, result.TombstonesCollected)
	return err
}

func (s *scenario) revertCommits(n *node) error {
	var ids []string
	for _, name := range s.getArguments("commit") {
		ids = append(ids, s.commitIDs[name])
	}
	if s.command.HasArg("branch") {
		return s.revertOnBranch(n, ids)
	}
	result, err := history.Revert(context.Background(), n.Store, ids, history.CommitOptions{DryRun: s.command.HasArg("dry-run")})
	for _, dependent := range result.DependentRows {
		fmt.Fprintf(&s.output, "to review: %s %s refers to %s %s\n", dependent.Table, dependent.Key, dependent.Parent.Table, dependent.Parent.Key)
	}
	return err
}

// revertOnBranch reverts the commits with ids, or the branch's last commit if ids is empty.
func (s *scenario) revertOnBranch(n *node, ids []string) error {
	handle, err := n.getBranches().Acquire(branchName)
	require.NoError(s.t, err)
	defer handle.Release()
	if len(ids) == 0 {
		view := handle.GetStore().AcquireView()
		ids = []string{view.GetHeads()[0].String()}
		view.Release()
	}
	_, err = history.Revert(context.Background(), handle.GetStore(), ids, history.CommitOptions{})
	return err
}

// mergeBranch prints the counts of a dry run's preview.
func (s *scenario) mergeBranch(n *node) error {
	result, err := n.getBranches().Merge(context.Background(), branchName, history.CommitOptions{DryRun: s.command.HasArg("dry-run")})
	if result.DryRun {
		for _, table := range result.Preview.Tables {
			fmt.Fprintf(&s.output, "%s: %d inserted, %d deleted\n", table.Table, table.InsertedCount, table.DeletedCount)
		}
	}
	return err
}

func (s *scenario) showDiff(n *node) error {
	view := n.AcquireView()
	defer view.Release()
	filter := history.ChangeFilter{Table: s.getArgument("table"), Page: history.Page{Limit: 100}}
	changes, err := history.DiffCommits(context.Background(), view, s.commitIDs[s.getArgument("from")], s.commitIDs[s.getArgument("to")], filter)
	for _, row := range changes.Rows {
		fmt.Fprintf(&s.output, "%s %s %s\n", row.Action, row.Table, row.Key)
	}
	return err
}

func (s *scenario) showRowHistory(n *node) error {
	view := n.AcquireView()
	defer view.Release()
	row, err := historytest.GetRowHistory(view, s.getArgument("table"), s.getArgument("key"))
	for _, event := range row.Events {
		fmt.Fprint(&s.output, event.Action)
		for _, cell := range event.Columns {
			fmt.Fprintf(&s.output, " %s=%s>%s", cell.Column, cell.Before, cell.After)
		}
		fmt.Fprintln(&s.output)
	}
	return err
}

// resolveConflict resolves the first, or last, conflict of the given kind and, if one is given, row key. With all, it resolves each of that kind.
func (s *scenario) resolveConflict(n *node) error {
	open := n.listConflicts()
	if s.command.HasArg("last") {
		slices.Reverse(open)
	}
	index := slices.IndexFunc(open, func(candidate conflict.Conflict) bool {
		return candidate.Kind == s.getArgument("kind") && (!s.command.HasArg("key") || string(candidate.Key) == "["+s.getArgument("key")+"]")
	})
	require.NotEqual(s.t, -1, index, "%s: no such conflict", s.command.Pos)
	request := conflict.Request{Action: conflict.Action(s.getArgument("action")), Version: s.commitIDs[s.getArgument("version")]}
	if s.command.HasArg("new_key") {
		request.Key = json.RawMessage("[" + s.getArgument("new_key") + "]")
	}
	if s.command.HasArg("all") {
		_, err := conflict.ResolveAll(context.Background(), n.Store, conflict.Filter{Kind: open[index].Kind}, request)
		return err
	}
	_, err := conflict.Resolve(context.Background(), n.Store, open[index].ID, request)
	return err
}

// showAgreedState prints the tables and conflicts of nodes, which must hold the same commits.
func (s *scenario) showAgreedState(nodes []*node) {
	for _, other := range nodes[1:] {
		require.Equal(s.t, nodes[0].durable, other.durable, "%s: the nodes hold different commits", s.command.Pos)
	}
	for _, table := range nodes[0].getCurrentState().Catalog.GetDatabase("main").Tables {
		var names []string
		for _, column := range table.Columns {
			if !column.Hidden {
				names = append(names, column.Name)
			}
		}
		fmt.Fprintf(&s.output, "%s (%s)\n", table.Name, strings.Join(names, ", "))
		s.runSQL(nodes[0], fmt.Sprintf("SELECT * FROM `%s` ORDER BY 1", table.Name))
	}
	var lines []string
	for _, open := range nodes[0].listConflicts() {
		lines = append(lines, s.describeConflict(open))
	}
	slices.Sort(lines)
	s.output.WriteString(strings.Join(lines, ""))
}

// describeConflict returns a line with a conflict's versions, as "column=value (node, priority unless direct)".
func (s *scenario) describeConflict(open conflict.Conflict) string {
	detail := s.decodeDetail(open)
	parts := []string{detail.Constraint, detail.Statement, detail.Reason}
	for _, version := range detail.Versions {
		parts = append(parts,
			fmt.Sprintf("%s=%s (%s)", version.Column, version.Value, strings.TrimSuffix(version.Node+", "+version.Priority, ", direct")))
	}
	var deletions []string
	for _, deletion := range detail.Deletions {
		if deletion.Pending {
			deletion.Node += ", pending"
		}
		deletions = append(deletions, "deleted ("+deletion.Node+")")
	}
	parts = slices.DeleteFunc(append(parts, slices.Sorted(slices.Values(deletions))...), func(part string) bool { return part == "" })
	return fmt.Sprintf("%s conflict, %s %s: %s\n", open.Kind, open.Table, open.Key, strings.Join(parts, "; "))
}
