package conflict

import (
	"cmp"
	"encoding/json"
	"errors"
	"path"
	"slices"
	"strings"

	"meshdb/internal/base/threeway"
	"meshdb/internal/history"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
	"meshdb/internal/storage/store"
)

// hasDivisibleValue reports whether a version can have several lines, or be a JSON object. Edits of other values always overlap.
func (d *detail) hasDivisibleValue() bool {
	return slices.ContainsFunc(d.Versions, func(version versionDetail) bool {
		text, _ := version.Value.(string)
		return version.isLazy || strings.HasPrefix(text, "{") || strings.Contains(text, "\n")
	})
}

// combineVersions applies ActionCombine to a conflict of kind update.
func (r *resolution) combineVersions(open *openConflict, row *draftRow) error {
	records, err := r.rows.GetHistory(row.table.ID, row.record.BirthKey, row.record)
	if err != nil {
		return err
	}
	timeline := new(merge.NewTimeline(row.record, records))
	err = row.selectDraft().Combine(open.getColumn(), timeline, commitSource{r, row, open.getColumn(), timeline})
	for _, refusal := range []error{threeway.ErrOverlap, merge.ErrContentCollected, merge.ErrNoCommonBase, merge.ErrUnfitCombined} {
		if errors.Is(err, refusal) {
			return row.refuse("has values of " + open.getColumn().Name + " that cannot be combined: " + err.Error() + "; use choose, or UPDATE and keep")
		}
	}
	if column := open.getColumn(); err == nil && column.Policy == schema.PolicyLazy {
		if combined := row.selectDraft().GetRow().GetRegister(column.ID)[0].Value; !combined.IsNull() && !combined.IsReference() {
			r.request.AddNewContent(combined)
		}
	}
	return err
}

// commitSource is a merge.CommitSource that reads the settings of reverts and merges, which are never pruned.
type commitSource struct {
	*resolution
	row      *draftRow
	column   *schema.Column
	timeline *merge.Timeline
}

func (s commitSource) LoadValue(stored value.Value) (value.Value, error) {
	loaded, err := s.transaction.LoadValue(s.ctx, s.row.table, s.row.record.BirthKey, s.column, stored)
	return loaded, history.DescribeMissingValue(s.view, err)
}

func (s commitSource) IsRetained(dot causal.Dot) bool {
	made, err := history.GetCommit(s.view, dot.String())
	return err == nil && !made.IsPruned
}

func (s commitSource) SelectAssumed(writer merge.Stamp, earlier []merge.Version) ([]merge.Version, error) {
	if writer.Kind == commit.KindMerge {
		return s.selectBranchBase(writer.Dot, earlier)
	}
	isTarget := map[string]bool{}
	err := s.view.ScanSettings(history.RevertKeyPrefix, func(key string, setting store.SettingVersion) {
		isTarget[strings.TrimPrefix(key, history.RevertKeyPrefix)] = setting.Dot == writer.Dot && len(setting.Value) > 0
	})
	// The prior value of the oldest of several targets also lacks the edits between them.
	if earlier = slices.DeleteFunc(earlier, func(version merge.Version) bool { return !isTarget[version.Dot.String()] }); len(earlier) > 1 {
		return nil, merge.ErrNoCommonBase
	}
	return earlier, err
}

// selectBranchBase returns the one of earlier that the branch had delivered last before the merge dot, or else the one that its base showed.
func (s commitSource) selectBranchBase(dot causal.Dot, earlier []merge.Version) (_ []merge.Version, err error) {
	var record struct {
		history.MergedOrigins
		Base []causal.Dot `json:"base"`
	}
	branchByMerge := map[causal.Dot]string{}
	scanErr := s.view.ScanSettings(history.MergeKeyPrefix, func(key string, setting store.SettingVersion) {
		if branchByMerge[setting.Dot] = path.Dir(key); setting.Dot == dot && len(setting.Value) > 0 {
			err = json.Unmarshal(setting.Value, &record)
		}
	})
	if err = cmp.Or(err, scanErr); err != nil || len(record.Base) == 0 || !record.Carrier.IsZero() { // a refresh has replaced the base of the edit
		return nil, cmp.Or(err, merge.ErrNoCommonBase)
	}
	for _, head := range record.Base {
		if s.baseAncestors[head] == nil {
			if s.baseAncestors[head], err = history.FindAncestors(s.ctx, s.view, head); err != nil {
				return nil, err
			}
		}
	}
	var inBase, delivered []merge.Version
	for _, version := range earlier {
		if slices.ContainsFunc(record.Base, func(head causal.Dot) bool { return s.baseAncestors[head].Covers(version.Dot) }) {
			inBase = append(inBase, version)
		} else if branchByMerge[version.Dot] == branchByMerge[dot] {
			delivered = append(delivered, version)
		}
	}
	switch {
	case len(delivered) > 0:
		return []merge.Version{slices.MaxFunc(delivered, merge.CompareClocks)}, nil
	case len(inBase) > 0:
		return []merge.Version{s.timeline.FindShownAmong(inBase)}, nil
	}
	return nil, nil
}
