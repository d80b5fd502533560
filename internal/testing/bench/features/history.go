package features

import (
	"errors"
	"fmt"
	"net/http"
	"net/url"

	"meshdb/internal/app/api"
	"meshdb/internal/history"
)

const logLength = 1000

// measureHistory edits one encounter and sets it back, and then looks for those commits.
func (s *suite) measureHistory() error {
	var key, commit string
	var minutes int
	// The row is one that the server inserted, so that the laptop has no edit of it.
	known, err := s.readPairs(s.laptop, "SELECT id, 1 FROM encounters")
	if err != nil {
		return err
	}
	rows, err := s.readPairs(s.server, "SELECT id, minutes FROM encounters")
	for id := range rows {
		if known[id] == "" {
			key = max(key, id)
		}
	}
	if _, scanErr := fmt.Sscan(rows[key], &minutes); err != nil || scanErr != nil {
		return fmt.Errorf("find an encounter that the server inserted: %w", errors.Join(err, scanErr))
	}
	const update = "UPDATE encounters SET minutes = %d WHERE id = '%s'"
	var log, rowLog api.CommitList
	var row history.RowHistory
	containsCommit := func(commits []history.Commit) error {
		for _, listed := range commits {
			if listed.ID.String() == commit {
				return nil
			}
		}
		return checkEqual("the commit among those listed", "absent", commit)
	}
	readHistory := func() error {
		return s.server.GetClient().Call(s.ctx, http.MethodGet, "/history?table=encounters&row_key="+url.QueryEscape(key), nil, &row)
	}
	checkHistory := func() error {
		var commits []history.Commit
		for _, event := range row.Events {
			commits = append(commits, event.Commit)
		}
		return errors.Join(containsCommit(commits), checkEqual("the row's minutes", string(row.Values["minutes"]), fmt.Sprint(minutes)))
	}
	return runSteps(
		s.execute(s.server, fmt.Sprintf(update, minutes+1, key)), s.commitStatement(fmt.Sprintf(update, minutes, key), &commit),
		func() error {
			return s.measureRequest(&Result{Name: "log", Count: logLength}, s.runCommand(&log, "log", "--limit", fmt.Sprint(logLength)),
				func() error { return checkEqual("the length of the log", len(log.Commits), logLength) })
		},
		func() error {
			return s.measureRequest(&Result{Name: "log_of_row"}, s.runCommand(&rowLog, "log", "--table", "encounters", "--row", key),
				func() error { return containsCommit(rowLog.Commits) })
		},
		func() error { return s.measureRequest(&Result{Name: "row_history"}, readHistory, checkHistory) })
}
