package history_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"meshdb/internal/history"
	ht "meshdb/internal/history/historytest"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/storage/store"
	"meshdb/internal/storage/store/storetest"
)

func listCommitIDs(t *testing.T, view *store.View, filter history.LogFilter) (dots []causal.Dot) {
	t.Helper()
	commits, err := history.ListCommits(ctx, view, filter)
	require.NoError(t, err)
	for _, listed := range commits {
		dots = append(dots, listed.ID)
	}
	return dots
}

func TestLogFilters(t *testing.T) {
	now := time.Date(2020, 1, 1, 0, 0, 0, 0, time.UTC)
	start := now.Add(time.Hour)
	clinic, laptop := ht.NewClinic(t, func(options *store.Options) { options.Now = func() time.Time { return now } })
	now = start
	phone := ht.Update(clinic, "patients", 2, "phone", "new")
	now = now.Add(time.Minute)
	note := ht.Update(clinic, "visits", 10, "note", "new")
	remote := ht.Update(laptop, "patients", 1, "phone", "new")
	clinic.Pull(laptop)
	revert := ht.Revert(t, clinic, phone).Commit
	view := ht.AcquireView(t, clinic)
	all := listCommitIDs(t, view, history.LogFilter{})
	require.Equal(t, []causal.Dot{revert, remote, note, phone}, all[:4])
	insertion, creation := all[4], all[5]

	for filter, expected := range map[history.LogFilter][]causal.Dot{
		{Limit: 2}:                                    {revert, remote},
		{Before: remote.String(), Limit: 2}:           {note, phone},
		{Node: "laptop"}:                              {remote},
		{Author: "clinic", Since: start}:              {note, phone},
		{Since: start, Until: start.Add(time.Minute)}: {phone},
		{Kind: "schema"}:                              {creation},
		{Message: "REVERT"}:                           {revert},
		{Table: "visits"}:                             {note, insertion, creation},
		{Table: "patients", RowKey: "2"}:              {revert, phone, insertion},
		{Table: "patients", RowKey: "[2]", Kind: "write", Before: phone.String()}: {insertion},
		{Table: "patients", RowKey: "9"}:                                          nil,
	} {
		require.Equal(t, expected, listCommitIDs(t, view, filter), "%+v", filter)
	}
	for filter, expected := range map[history.LogFilter]error{
		{Kind: "other"}: history.ErrInvalidInput, {RowKey: "1"}: history.ErrInvalidInput, {Limit: -1}: history.ErrInvalidInput,
		{Table: "absent"}: history.ErrNotFound, {Before: "1-1"}: history.ErrNotFound, {Table: "patients", RowKey: "x"}: history.ErrInvalidInput,
	} {
		_, err := history.ListCommits(ctx, view, filter)
		require.ErrorIs(t, err, expected, "%+v", filter)
	}
	described, err := history.GetCommit(view, note.String())
	require.NoError(t, err)
	require.Equal(t, history.Commit{
		ID: note, Node: "clinic", Author: "clinic", Time: now,
		ArrivalTime: now, Kind: "write", Parents: []causal.Dot{phone}, RowCount: 1,
	}, described)
}

func TestLogPagesWithinBlock(t *testing.T) {
	clinic, laptop := ht.NewClinic(t)
	for index := range 25 {
		ht.Update(laptop, "patients", 1, "phone", fmt.Sprint(index))
	}
	clinic.Pull(laptop)
	view := ht.AcquireView(t, clinic)
	var paged []causal.Dot
	for filter := (history.LogFilter{Limit: 4}); ; filter.Before = paged[len(paged)-1].String() {
		page := listCommitIDs(t, view, filter)
		if paged = append(paged, page...); len(page) == 0 {
			break
		}
	}
	require.Len(t, paged, 27)
	require.Equal(t, listCommitIDs(t, view, history.LogFilter{}), paged)
}

func formatColumns(columns []history.ColumnChange) string {
	var cells []string
	for _, cell := range columns {
		cells = append(cells, fmt.Sprintf("%s:%s>%s", cell.Column, string(cell.Before), string(cell.After)))
	}
	return strings.Join(cells, " ")
}

func formatRows(changes history.Changes) (rows []string) {
	for _, row := range changes.Rows {
		rows = append(rows, fmt.Sprintf("%s %s %s", row.Action, row.RowName, formatColumns(row.Columns)))
	}
	return rows
}

func TestShowCommit(t *testing.T) {
	clinic, _ := ht.NewClinic(t)
	dot := clinic.Write(func(w *storetest.Writer) {
		w.Update("visits", 10, "note", nil)
		w.Remove("visits", 20)
		w.Insert("visits", 30, 2, "new")
		w.Insert("tags", 2, "Gout")
	})
	ht.Update(clinic, "visits", 10, "note", "later")
	revert := ht.Revert(t, clinic, dot).Commit
	view := ht.AcquireView(t, clinic)
	detail, err := history.ShowCommit(ctx, view, dot.String(), history.ChangeFilter{Table: "visits"})
	require.NoError(t, err)
	expected := []string{
		`update visits [10] note:"cough">null`, `delete visits [20] patient:2> note:"fever">`, `insert visits [30] patient:>2 note:>"new"`,
	}
	require.Equal(t, expected, formatRows(detail.Changes))
	require.Equal(t, revert, detail.RevertedBy)

	detail, err = history.ShowCommit(ctx, view, revert.String(), history.ChangeFilter{Table: "visits", Page: history.Page{Limit: 1}})
	require.NoError(t, err)
	require.Equal(t, 3, detail.RowCount)
	require.Equal(t, []history.ColumnChange{{Column: "note", After: []byte(`"cough"`), IsPending: true}}, detail.Rows[0].Columns)
	require.Len(t, detail.Rows, 1)

	detail, err = history.ShowCommit(ctx, view, listCommitIDs(t, view, history.LogFilter{Kind: "schema"})[0].String(),
		history.ChangeFilter{Table: "tags"})
	require.NoError(t, err)
	require.Len(t, detail.SchemaChanges, 1)
	require.Contains(t, detail.SchemaChanges[0], "CREATE TABLE")
	_, err = history.ShowCommit(ctx, view, "1-1", history.ChangeFilter{})
	require.ErrorIs(t, err, history.ErrNotFound)
}

func TestDiffCommitsGivesNetChange(t *testing.T) {
	clinic, laptop := ht.NewClinic(t)
	from := ht.Update(clinic, "patients", 1, "phone", "start")
	ht.Update(clinic, "patients", 1, "phone", "middle")
	ht.Revert(t, clinic, ht.Update(clinic, "patients", 2, "phone", "undone"))
	ht.Revert(t, clinic, ht.Insert(clinic, "visits", 30, 2, "undone"))
	ht.Update(laptop, "visits", 20, "note", "remote")
	to := ht.Update(laptop, "patients", 1, "name", "Eve")
	laptop.Write(func(w *storetest.Writer) { w.Remove("visits", 20) })
	clinic.Pull(laptop)
	view := ht.AcquireView(t, clinic)

	patient := `update patients [1] name:"Ada">"Eve" phone:"start">"middle"`
	for end, expected := range map[string][]string{
		to.String():   {patient, `update visits [20] note:"fever">"remote"`},
		"":            {patient, `delete visits [20] id:20> patient:2> note:"fever">`},
		from.String(): nil,
	} {
		changes, err := history.DiffCommits(ctx, view, from.String(), end, history.ChangeFilter{})
		require.NoError(t, err)
		require.ElementsMatch(t, expected, formatRows(changes))
		require.Equal(t, len(expected), changes.RowCount)
	}
	_, err := history.DiffCommits(ctx, view, to.String(), from.String(), history.ChangeFilter{})
	require.ErrorIs(t, err, history.ErrInvalidInput)
}

func TestDiffUsesTheSchemaOfItsEnd(t *testing.T) {
	clinic, _ := ht.NewClinic(t)
	from := ht.Update(clinic, "patients", 1, "phone", "start")
	to := ht.Update(clinic, "visits", 10, "note", "changed")
	clinic.ChangeSchema("ALTER TABLE visits DROP COLUMN note")
	changes, err := history.DiffCommits(ctx, ht.AcquireView(t, clinic), from.String(), to.String(), history.ChangeFilter{})
	require.NoError(t, err)
	require.Equal(t, []string{`update visits [10] note:"cough">"changed"`}, formatRows(changes))
}

func TestHistoryReportsWhatIsPruned(t *testing.T) {
	clinic, laptop := ht.NewClinic(t)
	first, late := ht.Insert(laptop, "visits", 30, 2, "new"), ht.Update(laptop, "patients", 1, "phone", "late")
	ht.Update(clinic, "patients", 1, "phone", "pruned")
	require.NoError(t, clinic.Confirm(clinic.GetCoverage()))
	clinic.CollectAll()
	laptop.PullSnapshot(clinic)
	afterSync := ht.Update(laptop, "patients", 2, "phone", "after the sync")
	ht.Update(laptop, "patients", 2, "phone", "last")
	clinic.Pull(laptop)

	for _, test := range []struct {
		from, to  string
		isRefused bool
	}{{first.String(), "", true}, {first.String(), afterSync.String(), true}, {first.String(), late.String(), true}, {afterSync.String(), "", false}} {
		_, err := history.DiffCommits(ctx, ht.AcquireView(t, laptop), test.from, test.to, history.ChangeFilter{})
		require.Equal(t, test.isRefused, errors.Is(err, history.ErrRefused), "from %s to %s: %v", test.from, test.to, err)
	}
	for node, isIncomplete := range map[*storetest.Node]bool{clinic: true, laptop: false} {
		detail, err := history.ShowCommit(ctx, ht.AcquireView(t, node), late.String(), history.ChangeFilter{})
		require.NoError(t, err)
		require.Equal(t, isIncomplete, detail.Rows[0].IsIncomplete)
	}
}

func TestRowHistory(t *testing.T) {
	clinic, laptop := ht.NewClinic(t)
	local := ht.Update(clinic, "visits", 20, "note", "clinic")
	ht.Sync(t, clinic, laptop)
	deletion := laptop.Write(func(w *storetest.Writer) { w.Remove("visits", 20) })
	ht.Sync(t, clinic, laptop)
	result, err := ht.GetRowHistory(ht.AcquireView(t, clinic), "visits", "20")
	require.NoError(t, err)
	require.Nil(t, result.Values)
	var events []string
	for _, event := range result.Events {
		events = append(events, fmt.Sprintf("%s %s %s", event.Commit.Author, event.Action, formatColumns(event.Columns)))
	}
	require.Equal(t, []string{
		`laptop delete patient:2> note:"clinic">`, `clinic update note:"fever">"clinic"`, `clinic insert patient:>2 note:>"fever"`,
	}, events)
	require.Equal(t, map[string]causal.Dot{"clinic": local, "laptop": deletion}, result.Events[0].VersionVector)
	require.Equal(t, map[string]causal.Dot{"clinic": local}, result.Events[1].VersionVector)

	_, err = ht.GetRowHistory(ht.AcquireView(t, clinic), "visits", "21")
	require.ErrorIs(t, err, history.ErrNotFound)
}

func TestRowHistoryIncludesArchivedAndPrunedCommits(t *testing.T) {
	clinic, laptop := ht.NewClinic(t)
	clinic.CollectAll()
	var edits []causal.Dot
	for index := range 100 {
		edits = append(edits, ht.Update(clinic, "patients", 1, "phone", fmt.Sprint(index)))
	}
	ht.Sync(t, clinic, laptop)
	result, err := ht.GetRowHistory(ht.AcquireView(t, clinic), "patients", "1")
	require.NoError(t, err)
	require.Equal(t, `"99"`, string(result.Values["phone"]))
	require.Len(t, result.Events, 101)
	require.True(t, result.Events[100].Commit.IsPruned)
	slices.Reverse(edits)
	require.Equal(t, edits, listCommitIDs(t, ht.AcquireView(t, clinic), history.LogFilter{Table: "patients", RowKey: "1"}))
	ht.Revert(t, laptop, edits...)
	require.Equal(t, "1|Ada|111|A", laptop.ListRows("patients")[0])
}

func TestParseRowKey(t *testing.T) {
	clinic, _ := ht.NewClinic(t)
	clinic.ChangeSchema("CREATE TABLE files (hash VARBINARY(4) PRIMARY KEY); CREATE TABLE words (word VARCHAR(9) PRIMARY KEY); CREATE TABLE counters (id BIGINT UNSIGNED PRIMARY KEY)")
	writer := clinic.BeginWriter()
	defer writer.Rollback()
	for _, valid := range []struct {
		table, text string
		expected    any
	}{
		{"tags", `[1, "ASTHMA"]`, []any{1, "asthma"}}, {"patients", `["7"]`, 7}, {"files", "0x00ff", []byte{0, 255}},
		{"words", "0x00ff", "0x00ff"}, {"words", "[a", "[a"}, {"words", "null", "null"}, {"words", "007", "007"},
		{"counters", "[18446744073709551615]", uint64(1<<64 - 1)},
	} {
		key, err := history.ParseRowKey(clinic.GetTable(valid.table), valid.text)
		require.NoError(t, err, valid.text)
		require.Equal(t, writer.EncodeKey(valid.table, valid.expected), key, valid.text)
	}
	for text, table := range map[string]string{"1": "tags", "[null]": "patients", "[[1]]": "patients", "seven": "patients", "[]": "words", "-1": "counters"} {
		_, err := history.ParseRowKey(clinic.GetTable(table), text)
		require.ErrorIs(t, err, history.ErrInvalidInput, text)
	}
}

func TestLogFiltersFindCommitsInSummarizedBlocks(t *testing.T) {
	now := time.Date(2020, 1, 1, 0, 0, 0, 0, time.UTC)
	clinic, _ := ht.NewClinic(t, func(options *store.Options) { options.Now = func() time.Time { return now } })
	// Each of these commits is a log entry of its own, and heavy enough for a summary.
	writeBlock := func(first int, table string, options store.CommitOptions) causal.Dot {
		now = now.Add(time.Hour)
		w := clinic.BeginWriter()
		for key := first; key < first+600; key++ {
			w.Insert(table, key)
		}
		result, err := w.Commit(ctx, options)
		require.NoError(t, err)
		return result.Commit
	}
	creation := clinic.ChangeSchema("CREATE TABLE doses (id INT PRIMARY KEY); CREATE TABLE rooms (id INT PRIMARY KEY)")
	first := writeBlock(0, "doses", store.CommitOptions{Author: "ada"})
	second := writeBlock(0, "rooms", store.CommitOptions{Author: "bo", Message: "Stock", Kind: commit.KindRevert})
	third := writeBlock(1000, "doses", store.CommitOptions{Author: "ada"})
	view := ht.AcquireView(t, clinic)
	for filter, expected := range map[history.LogFilter][]causal.Dot{
		{Author: "ada"}:                          {third, first},
		{Kind: "revert"}:                         {second},
		{Message: "stock"}:                       {second},
		{Table: "doses"}:                         {third, first, creation},
		{Since: now}:                             {third},
		{Since: now.Add(-time.Hour), Until: now}: {second},
		{Author: "ada", Before: second.String()}: {first},
	} {
		require.Equal(t, expected, listCommitIDs(t, view, filter), "%+v", filter)
	}

	block, err := view.FindLogBlock(first)
	require.NoError(t, err)
	summary, err := block.GetSummary()
	require.NoError(t, err)
	require.Equal(t, now.Add(-2*time.Hour).UnixMilli(), summary.MaxUnixMillis)
	require.False(t, summary.MayHaveAuthor("bo", "") || summary.MayHaveKind(commit.KindRevert) || summary.MayHaveMessage() ||
		summary.MayChangeTable(clinic.GetTable("rooms").ID))
}
