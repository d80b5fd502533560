package sim

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/history"
	"meshdb/internal/history/branch"
	"meshdb/internal/history/conflict"
	"meshdb/internal/model/causal"
	"meshdb/internal/sql/engine"
	"meshdb/internal/storage/store"
	"meshdb/internal/storage/store/storetest"
)

// actionSeparate is requested only where a conflict offers it.
const actionSeparate conflict.Action = "separate"

// user works on one node and its branch.
type user struct {
	*intentHistory
	node   *node
	client *sqlClient
	shown  *listing
	// branchWork holds the requests made on the branch, and is nil if there is no branch.
	branchWork []eventID
	// backup is the content of node.backup.
	backup diskContent
	// lastCommit is the last that the user made.
	lastCommit causal.Dot
}

// diskContent is what the stores of one disk show. Branch and BranchWork are nil if it has no branch.
type diskContent struct {
	Node, Branch *listing
	BranchWork   []eventID
}

// sqlClient is an engine with a session for writes and one for reads.
type sqlClient struct {
	engine         *engine.Engine
	writer, reader *engine.Session
}

func openClient(t testing.TB, source *store.Store, branches *branch.Manager) *sqlClient {
	opened, err := engine.New(engine.Options{Store: source, Accounts: storetest.UnsignedAccounts{Store: source}, RootPassword: "unused", Branches: branches})
	require.NoError(t, err)
	writer, writerErr := opened.NewSession(engine.RootAccount, "main")
	reader, readerErr := opened.NewSession(engine.RootAccount, "main")
	require.NoError(t, errors.Join(writerErr, readerErr))
	return &sqlClient{opened, writer, reader}
}

func (c *sqlClient) close() {
	c.writer.Close()
	c.reader.Close()
	c.engine.Close()
}

func (u *user) openSession() {
	u.client = openClient(u.t, u.node.Store, u.node.getBranches())
	u.shown = u.listNode()
}

func (u *user) closeSession() {
	if u.client != nil {
		u.client.close()
		u.client = nil
	}
}

func (u *user) listNode() *listing {
	listed := readListing(u.t, u.client.reader, u.node.Store)
	if u.skipsReference {
		listed.sortConflicts()
	}
	return listed
}

func (u *user) listDisk() diskContent {
	content := diskContent{Node: u.shown, BranchWork: slices.Clone(u.branchWork)}
	if u.branchWork != nil {
		content.Branch = u.listBranch()
	}
	return content
}

// runScript reports whether every statement succeeded. Random statements often break a constraint.
func (u *user) runScript(script string) bool {
	for statement := range strings.SplitSeq(script, ";") {
		if _, err := u.client.writer.Execute(context.Background(), statement, engine.RowHandler{}); err != nil {
			require.NotContains(u.t, err.Error(), "internal error", statement)
			u.runScript("ROLLBACK; USE main")
			return false
		}
	}
	return true
}

// findCommit returns the last commit of request that the node holds, or the zero Dot.
func (u *user) findCommit(request eventID) causal.Dot {
	for _, id := range slices.Backward(u.events[request].CommitIDs) {
		if u.node.GetGraph().Covers(id) {
			return id
		}
	}
	return causal.Dot{}
}

func (u *user) listKnownRequests() []eventID {
	return slices.DeleteFunc(slices.Clone(u.requests), func(request eventID) bool { return u.findCommit(request).IsZero() })
}

func (h *intentHistory) addEvent(next *event) eventID {
	h.events = append(h.events, next)
	return eventID(len(h.events) - 1)
}

func (h *intentHistory) addCommit(request eventID, id causal.Dot) {
	if len(h.events[request].CommitIDs) == 0 {
		h.requests = append(h.requests, request)
	}
	h.events[request].CommitIDs = append(h.events[request].CommitIDs, id)
}

// requireNoLoss ends the history if the oracle finds a loss in the last event.
func (u *user) requireNoLoss(last *event) {
	losses := u.judgeEvent(last)
	if len(losses) == 0 || u.ignoresLosses {
		return
	}
	message := fmt.Sprintf("node %s loses:\n", u.node.label)
	for _, loss := range losses {
		message += fmt.Sprintf("  %s\n", loss)
	}
	if last.Before != nil {
		message += "Before the last step it showed:\n" + u.describeListing(last.Before)
	}
	reportFailure(u.t, string(losses[0].Kind), message+"It shows:\n"+u.describeListing(last.After))
	u.t.FailNow()
}

// checkNode compares the node with the reference and with the oracle.
func (u *user) checkNode() {
	u.node.checkState()
	listed := &event{Kind: eventListing, After: u.shown, Known: u.listKnownRequests()}
	u.addEvent(listed)
	u.requireNoLoss(listed)
}

// runRequest completes and judges request, and returns true, if run makes a commit.
func (u *user) runRequest(path, description string, request *event, run func()) bool {
	held := getCoverage(u.node.Store)
	run()
	made := getCoverage(u.node.Store).ListMissing(held)
	if len(made) == 0 {
		return false
	}
	id := u.addEvent(request)
	u.paths[path]++
	u.node.logStep("#%d %s: %s", id, path, description)
	u.lastCommit = causal.Dot{Epoch: made[0].Epoch, Sequence: made[0].Last}
	u.addCommit(id, u.lastCommit)
	for _, work := range u.branchWork {
		if request.Kind == eventMerge && u.findCommit(work).IsZero() {
			u.addCommit(work, u.lastCommit)
		}
	}
	request.Before, u.shown = u.shown, u.listNode()
	request.After, request.Known = u.shown, u.listKnownRequests()
	u.node.checkState()
	u.requireNoLoss(request)
	return true
}

// runScriptRequest is runRequest for request.Script.
func (u *user) runScriptRequest(path string, request *event) bool {
	return u.runRequest(path, request.Script, request, func() { u.runScript(request.Script) })
}

func (u *user) writeRows() { u.runWrite(u.workload.generateWrite()) }

func (u *user) runWrite(script, computedColumn string) bool {
	return u.runScriptRequest("write", &event{Kind: eventWrite, Script: script, ComputedColumn: computedColumn})
}

// pullFromPeer often syncs both ways, so that two nodes can resolve one conflict.
func (u *user) pullFromPeer() {
	if peer := chooseItem(u.random, u.users...); peer != u {
		if u.pull(peer); u.drawChance(60) {
			peer.pull(u)
		}
	}
}

func (u *user) pull(peer *user) {
	u.node.pullAll(peer.node)
	u.shown = u.listNode()
	u.checkNode()
}

func (u *user) collectGarbage() { u.node.collectGarbage() }

func (u *user) dropOrErase() {
	table := chooseItem(u.random, "patients", u.workload.getLeafTable())
	if !slices.Contains(u.shown.findTable(table).Columns, "note") {
		u.runScriptRequest("erasure", &event{Kind: eventErasure, Script: "CALL mesh_erase_dropped('" + table + "')", ErasedTable: table})
		return
	}
	u.changeSchema("drop", cmp.Or(map[string]string{"patients": "ALTER TABLE patients DROP note"}[table], "DROP TABLE "+table))
}

func (u *user) changeSchema(path, script string) {
	u.runScriptRequest(path, &event{Kind: eventSchema, Script: script})
}

// resolveConflicts resolves one conflict, or all of its kind.
func (u *user) resolveConflicts() {
	if len(u.shown.Conflicts) == 0 {
		return
	}
	sample := chooseItem(u.random, u.shown.Conflicts...)
	request := conflict.Request{Action: chooseItem(u.random, sample.Actions...)}
	switch request.Action {
	case actionSeparate:
		u.separateInsert(sample)
		return
	case conflict.ActionChoose:
		request.Version = chooseItem(u.random, sample.decodeDetail(u.t).Versions...).ID
	}
	var resolved []int
	isBulk := u.drawChance(20)
	for index, open := range u.shown.Conflicts {
		if open.ID == sample.ID || isBulk && open.Kind == sample.Kind {
			resolved = append(resolved, index)
		}
	}
	u.runResolution(request, &event{Kind: eventResolution, Resolved: resolved})
}

// separateInsert gives one of the inserts that collide in the row of sample a key that no statement uses. It names the insert by its tag.
func (u *user) separateInsert(sample listedConflict) {
	index := slices.IndexFunc(u.shown.Conflicts, func(open listedConflict) bool {
		return open.Table == sample.Table && slices.Equal(open.Key, sample.Key) && open.Column == "tag" && slices.Contains(open.Actions, actionSeparate)
	})
	if index < 0 {
		return
	}
	var key []int
	require.NoError(u.t, json.Unmarshal(sample.Key, &key))
	key[len(key)-1] = 5 + u.random.IntN(5)
	version := chooseItem(u.random, u.shown.Conflicts[index].decodeDetail(u.t).Versions...)
	// The request is the API's JSON, so that this compiles in a build without the action.
	body, err := json.Marshal(map[string]any{"action": actionSeparate, "version": version.ID, "key": key})
	require.NoError(u.t, err)
	var request conflict.Request
	require.NoError(u.t, json.Unmarshal(body, &request))
	u.runResolution(request, &event{
		Kind: eventSeparation, Resolved: []int{index}, SeparatedTag: parseDigits(string(version.Value)), SeparatedKey: parseDigits(fmt.Sprint(key)),
	})
}

func (u *user) runResolution(request conflict.Request, resolution *event) bool {
	var ids, descriptions []string
	for _, index := range resolution.Resolved {
		ids, descriptions = append(ids, u.shown.Conflicts[index].ID), append(descriptions, u.describeConflict(u.shown.Conflicts[index]))
		for _, version := range u.shown.Conflicts[index].decodeDetail(u.t).Versions {
			if version.ID == request.Version {
				descriptions = append(descriptions, fmt.Sprintf("version %s", version.Value))
			}
		}
	}
	resolution.Action, resolution.BranchWork = request.Action, slices.Clone(u.branchWork)
	path := u.shown.Conflicts[resolution.Resolved[0]].Kind + " by " + string(request.Action)
	return u.runRequest(path, strings.Join(descriptions, ", "), resolution, func() {
		u.runAgainstFullHistory(request.Action == conflict.ActionRestore, func(target *store.Store) error {
			_, err := conflict.ResolveListed(context.Background(), target, ids, request)
			return err
		})
	})
}

func (u *user) revertCommit() {
	known := u.listKnownRequests()
	u.revertRequests(chooseItem(u.random, known[max(0, len(known)-chooseItem(u.random, 1, 4, 12)):]...))
}

// revertRequests reverts the commits of requests, and reports whether that made a commit.
func (u *user) revertRequests(requests ...eventID) bool {
	var ids []string
	revert := &event{Kind: eventRevert}
	for _, request := range requests {
		id := u.findCommit(request)
		ids = append(ids, id.String())
		for other, made := range u.events {
			if slices.Contains(made.CommitIDs, id) {
				revert.Targets = append(revert.Targets, eventID(other))
			}
		}
	}
	view := u.node.AcquireView()
	revert.IsUndo = slices.Equal(ids, []string{u.lastCommit.String()}) && slices.Equal(view.GetHeads(), []causal.Dot{u.lastCommit})
	view.Release()
	isCommitted := u.runRequest("revert", fmt.Sprint("requests ", revert.Targets), revert, func() {
		u.runAgainstFullHistory(false, func(target *store.Store) error {
			_, err := history.Revert(context.Background(), target, ids, history.CommitOptions{})
			return err
		})
	})
	if isCommitted && revert.IsUndo {
		u.paths["immediate revert"]++
	}
	return isCommitted
}
