package conflict

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"meshdb/internal/history"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/merge"
	"meshdb/internal/storage/store"
)

const maxSearchBytes = 1000

// contentFilter applies the parts of a Filter that need a conflict's row.
type contentFilter struct {
	ctx     context.Context
	view    *store.View
	commit  causal.Dot
	words   []string // in lower case
	authors *history.AuthorMatcher

	visit             func(*openConflict) error
	unattributedCount *int
}

// filterBatch calls visit, in order, for the conflicts that pass.
func (f *contentFilter) filterBatch(batch []*openConflict) error {
	commitLists := make([][]causal.Dot, len(batch))
	err := readInParallel(f.ctx, f.view, len(batch), func(conflicts *reader, index int) (err error) {
		commitLists[index], err = f.listCandidateCommits(conflicts, batch[index])
		return err
	})
	if err != nil {
		return err
	}
	matches, err := f.authors.MatchCommits(f.ctx, commitLists)
	for index := 0; index < len(batch) && err == nil; index++ {
		if matches[index] == history.AuthorMatches || commitLists[index] != nil && f.authors.MatchesAll() {
			err = f.visit(batch[index])
		} else if matches[index] == history.AuthorIsUnknown {
			*f.unattributedCount++
		}
	}
	return err
}

// listCandidateCommits returns the commits of open, of which there can be none, or nil if it lacks the filter's commit or a word.
func (f *contentFilter) listCandidateCommits(conflicts *reader, open *openConflict) ([]causal.Dot, error) {
	if len(f.words) > 0 {
		if err := conflicts.loadDetail(open); err != nil {
			return nil, err
		}
	}
	dots, err := conflicts.listCommits(open)
	if err != nil || !f.commit.IsZero() && !slices.Contains(dots, f.commit) {
		return nil, err
	}
	if len(f.words) > 0 {
		text, err := conflicts.buildSearchText(open)
		if err != nil || slices.ContainsFunc(f.words, func(word string) bool { return !strings.Contains(text, word) }) {
			return nil, err
		}
	}
	if dots == nil {
		return []causal.Dot{}, nil
	}
	return dots, nil
}

// buildSearchText returns, in lower case, the key and the competing values of open, and the values of its row. Those of a deleted
// row are all that its history retains.
func (r *reader) buildSearchText(open *openConflict) (string, error) {
	text := fmt.Appendln(nil, open.name.Table, "#"+strings.Trim(string(open.name.Key), "[]"), open.detail.Statement)
	addValue := func(cell any) {
		if cell != nil {
			text = fmt.Appendln(text, cell)
		}
	}
	for index := range open.detail.Versions {
		addValue(open.detail.Versions[index].Value)
	}
	if open.change == nil {
		versions, err := r.listSearchedVersions(open)
		if err != nil {
			return "", err
		}
		for index := range versions {
			if position := open.Table.GetPosition(versions[index].Column); position >= 0 && versions[index].Value != nil {
				addValue(history.ConvertValue(open.Table.Columns[position], versions[index].Value))
			}
		}
	}
	return strings.ToLower(string(text)), nil
}

func (r *reader) listSearchedVersions(open *openConflict) (versions []merge.Version, _ error) {
	record, err := r.rows.GetRow(open.Table.ID, open.RowKey)
	if err != nil {
		return nil, err
	} else if row := record.SelectRow(open.Generation); row.IsShown() {
		return row.Versions, nil
	}
	records, err := r.rows.GetHistory(open.Table.ID, open.RowKey, record)
	_, records = selectGeneration(record, records, open.Generation)
	for _, supersession := range records {
		versions = append(versions, supersession.Versions...)
	}
	return versions, err
}
