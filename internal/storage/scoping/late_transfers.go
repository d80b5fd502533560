package scoping

import (
	"slices"

	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/scope"
	"meshdb/internal/model/value"
)

// A transfer that is concurrent with the separation of a root row's insert stays in the record that the insert has left, as a stray. It decides the
// scopes of the separated row all the same, until a resolution moves or discards it.

// separatedKeyPrefixCount is the number of key components that merge.GetSeparatedRowID puts before the former birth key.
const separatedKeyPrefixCount = 3

// listSeparatedKeys returns the birth keys of the rows that have left row, of the table of rule, if a late transfer can decide their scopes.
func listSeparatedKeys(rule *scope.Rule, row *merge.Row) (keys []string) {
	if rule.Kind == scope.KindRoot {
		for _, tag := range row.GetSeparatedTags() {
			keys = append(keys, merge.GetSeparatedRowID(row.GetID(), tag).Key)
		}
	}
	return keys
}

// findFormerRow returns the row that row, of the table of rule, was separated from, and the tag of its insert. It returns nil for any other row.
func (s *Selector) findFormerRow(rule *scope.Rule, row *merge.Row) (*merge.Row, merge.Tag) {
	if rule.Kind != scope.KindRoot || !value.IsNullKey(row.BirthKey) {
		return nil, 0
	}
	formerKey := row.BirthKey
	for range separatedKeyPrefixCount {
		formerKey = formerKey[max(0, value.GetKeyLength(formerKey)):]
	}
	for former := range s.loadRecord(rule.Table, string(formerKey)).IterateRows() {
		if index := slices.Index(listSeparatedKeys(rule, former), string(row.BirthKey)); index >= 0 {
			return former, former.GetSeparatedTags()[index]
		}
	}
	return nil, 0
}

// isRepeated reports whether a resolution or revert wrote version for an earlier write.
func isRepeated(version *merge.Version) bool {
	return !version.Origin.IsZero() && version.Kind != commit.KindMerge
}

// applyLateTransfers returns references, those of row, with its late transfers in place of all that nobody has written since the separation.
// A late deletion can have superseded such a transfer. It opens nothing, but removes those references unless it records their value.
func (s *Selector) applyLateTransfers(rule *scope.Rule, row *merge.Row, references []scope.Reference) []scope.Reference {
	former, tag := s.findFormerRow(rule, row)
	if former == nil {
		return references
	}
	transfers := slices.DeleteFunc(rule.AppendReferences(nil, former.SelectTag(tag)), func(transfer scope.Reference) bool {
		return transfer.Version.Column != rule.Table.Columns[rule.Positions[0]].ID || isRepeated(transfer.Version)
	})
	isReplaced := func(reference scope.Reference) bool {
		return len(transfers) > 0 || slices.ContainsFunc(former.GetPresence(), func(deletion merge.Version) bool {
			recorded := rule.Rules.EncodeRootValues(scope.ReadOwner(&deletion).RootValues)
			return len(recorded) == 1 && !slices.Equal(recorded[0], reference.Key) && slices.Equal(former.ListTagsOf(&deletion), merge.Tags{tag})
		})
	}
	references = slices.DeleteFunc(references, func(reference scope.Reference) bool {
		return (reference.Version.Column == commit.PresenceColumn || isRepeated(reference.Version)) && isReplaced(reference)
	})
	// A later transfer of row cannot supersede one in another record, although its author can have seen that.
	return append(slices.DeleteFunc(transfers, func(transfer scope.Reference) bool {
		return slices.ContainsFunc(references, func(reference scope.Reference) bool { return reference.Version.Clock > transfer.Version.Clock })
	}), references...)
}
