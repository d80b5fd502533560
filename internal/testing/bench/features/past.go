package features

import (
	"encoding/json"
	"fmt"
	"maps"
	"net/http"

	"meshdb/internal/history/feed"
)

// measurePast reads a table as it was before an update and a deletion, and then follows the change feed from that state.
func (s *suite) measurePast() error {
	created, path, err := s.createTrial("past", s.bulkRowCount)
	if err != nil {
		return err
	}
	var commit string
	var cursors, scanned, record map[string]string
	subjectCount, present := s.bulkRowCount/subjectShare, maps.Clone(created.notes)
	subjectFilter, expectedRecord := " WHERE subject_id = '"+formatRandomKey(0)+"'", map[string]string{}
	edit := created.formatEdit(0, s.bulkRowCount/2, present)
	for number := 0; number < s.bulkRowCount; number += subjectCount {
		expectedRecord[fmt.Sprint(number)] = created.notes[fmt.Sprint(number)]
		delete(present, fmt.Sprint(number))
	}
	readInto := func(pairs *map[string]string, query string) func() error {
		return func() (err error) {
			*pairs, err = s.readPairs(s.server, query)
			return err
		}
	}
	err = runSteps(s.runCommand(new(any), "import", created.samples, path), s.commitStatement("UPDATE "+created.subjects+" SET label = 'x' LIMIT 1", &commit),
		readInto(&cursors, "SELECT 'start', mesh_change_cursor()"), s.execute(s.server, edit, "DELETE FROM "+created.samples+subjectFilter))
	if err != nil {
		return err
	}
	query, replayed := created.formatQuery()+" AS OF '"+commit+"'", maps.Clone(created.notes)
	feedResult := &Result{Name: "change_feed"}
	return runSteps(func() error {
		return s.measureRequest(&Result{Name: "as_of_lookup", Count: int64(len(expectedRecord))}, readInto(&record, query+subjectFilter),
			func() error { return comparePairs(query+subjectFilter, record, expectedRecord) })
	}, func() error {
		return s.measureRequest(&Result{Name: "as_of_scan", Count: int64(s.bulkRowCount)}, readInto(&scanned, query),
			func() error { return comparePairs(query, scanned, created.notes) })
	}, func() error {
		return s.measureRequest(feedResult, func() error { return s.applyChanges(created.samples, cursors["start"], replayed, &feedResult.Count) },
			func() error { return comparePairs("the copy of "+created.samples, replayed, present) }, s.checkPairs(created.formatQuery(), present))
	})
}

// applyChanges applies to notes the changes of a table of samples after cursor, and counts them.
func (s *suite) applyChanges(table, cursor string, notes map[string]string, changeCount *int64) error {
	for hasMore := true; hasMore; {
		var page feed.Page
		if err := s.server.GetClient().Call(s.ctx, http.MethodGet, "/changes?limit=10000&tables="+table+"&cursor="+cursor, nil, &page); err != nil {
			return err
		}
		for _, change := range page.Changes {
			var before, after *struct {
				Number int    `json:"number"`
				Note   string `json:"note"`
			}
			if err := runSteps(func() error { return json.Unmarshal(change.Before, &before) }, func() error { return json.Unmarshal(change.After, &after) }); err != nil {
				return err
			}
			if before != nil {
				delete(notes, fmt.Sprint(before.Number))
			}
			if after != nil {
				notes[fmt.Sprint(after.Number)] = after.Note
			}
		}
		cursor, hasMore, *changeCount = page.Cursor, page.HasMore, *changeCount+int64(len(page.Changes))
	}
	return nil
}
