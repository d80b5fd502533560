// Package threeway combines two changes of one text or JSON document.
package threeway

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/sergi/go-diff/diffmatchpatch"
)

// ErrOverlap reports that both sides changed the same part differently.
var ErrOverlap = errors.New("the changes overlap")

// hunk replaces the lines [start, end) of the base.
type hunk struct {
	start, end int
	lines      []string
}

func splitLines(text []byte) []string {
	if len(text) == 0 {
		return nil
	}
	return strings.Split(string(text), "\n")
}

// diffTimeout bounds the quadratic search for a minimal diff. After it the hunks are larger, which can only add overlaps.
const diffTimeout = 5 * time.Second

func findHunks(baseLines, lines []string) (hunks []hunk) {
	const firstSymbol = 0xe000 // above the surrogates, which a string cannot hold
	symbolByLine := map[string]rune{}
	var symbols [2][]rune
	for side, sideLines := range [][]string{baseLines, lines} {
		for _, line := range sideLines {
			symbolByLine[line] = cmp.Or(symbolByLine[line], rune(firstSymbol+len(symbolByLine)))
			symbols[side] = append(symbols[side], symbolByLine[line])
		}
	}
	if firstSymbol+len(symbolByLine) > utf8.MaxRune {
		return []hunk{{0, len(baseLines), lines}}
	}
	differ, position := diffmatchpatch.New(), 0
	differ.DiffTimeout = diffTimeout
	for _, diff := range differ.DiffMainRunes(symbols[0], symbols[1], false) {
		if diff.Type != diffmatchpatch.DiffEqual && (len(hunks) == 0 || hunks[len(hunks)-1].end < position) {
			hunks = append(hunks, hunk{start: position, end: position})
		}
		switch lineCount, last := utf8.RuneCountInString(diff.Text), len(hunks)-1; diff.Type {
		case diffmatchpatch.DiffEqual:
			position, lines = position+lineCount, lines[lineCount:]
		case diffmatchpatch.DiffDelete:
			position, hunks[last].end = position+lineCount, position+lineCount
		case diffmatchpatch.DiffInsert:
			hunks[last].lines, lines = append(hunks[last].lines, lines[:lineCount]...), lines[lineCount:]
		}
	}
	return hunks
}

// MergeLines applies to base the changes of left and of right, by line. Different insertions at one position overlap, because their order is unknown.
// So does the move of a line that the other side deleted, or moved elsewhere. Equal changes are one if joinsEqualChanges is true, and else overlap.
func MergeLines(base, left, right []byte, joinsEqualChanges bool) ([]byte, error) {
	baseLines := splitLines(base)
	hunks := append(findHunks(baseLines, splitLines(left)), findHunks(baseLines, splitLines(right))...)
	slices.SortStableFunc(hunks, func(a, b hunk) int { return cmp.Or(cmp.Compare(a.start, b.start), cmp.Compare(a.end, b.end)) })
	var merged []string
	position, isShared := 0, make([]bool, len(hunks))
	for index, current := range hunks {
		hasSameRange := index > 0 && hunks[index-1].start == current.start && hunks[index-1].end == current.end
		if joinsEqualChanges && hasSameRange && slices.Equal(hunks[index-1].lines, current.lines) {
			isShared[index-1], isShared[index] = true, true
			continue
		} else if hasSameRange || current.start < position || index > 0 && mayBeOneChange(baseLines, hunks[index-1], current) {
			return nil, ErrOverlap
		}
		merged, position = append(append(merged, baseLines[position:current.start]...), current.lines...), current.end
	}
	if reinsertsDeletedLine(baseLines, hunks, isShared) {
		return nil, ErrOverlap
	}
	return []byte(strings.Join(append(merged, baseLines[position:]...), "\n")), nil
}

// mayBeOneChange reports whether two successive hunks that do not overlap can be different diffs of one change: they touch and insert an equal
// line, or each deletes from one run of equal lines.
func mayBeOneChange(baseLines []string, first, second hunk) bool {
	if first.end == second.start && slices.ContainsFunc(first.lines, func(line string) bool { return strings.TrimSpace(line) != "" && slices.Contains(second.lines, line) }) {
		return true
	}
	return len(first.lines) < first.end-first.start && len(second.lines) < second.end-second.start &&
		len(slices.Compact(slices.Clone(baseLines[first.end-1:second.start+1]))) == 1
}

// reinsertsDeletedLine reports whether one side alone inserts a nonblank line that both removed. isShared is true for the hunks that both sides have.
func reinsertsDeletedLine(baseLines []string, hunks []hunk, isShared []bool) bool {
	isDeleted := map[string]bool{}
	var insertedLines []string
	for index, current := range hunks {
		if !isShared[index] {
			insertedLines = append(insertedLines, current.lines...)
			continue
		}
		for _, line := range baseLines[current.start:current.end] {
			isDeleted[strings.TrimSpace(line)] = true
		}
	}
	delete(isDeleted, "")
	return slices.ContainsFunc(insertedLines, func(line string) bool { return isDeleted[strings.TrimSpace(line)] })
}

// MergeJSON is MergeLines by object key, at any depth; an array is one value. Equal values must have equal bytes. Nil is an absent value.
func MergeJSON(base, left, right []byte, joinsEqualChanges bool) ([]byte, error) {
	switch {
	case !joinsEqualChanges && bytes.Equal(left, right) && !bytes.Equal(base, left):
		return nil, ErrOverlap
	case bytes.Equal(left, right), bytes.Equal(base, right):
		return left, nil
	case bytes.Equal(base, left):
		return right, nil
	}
	baseMembers, leftMembers, rightMembers := parseObject(base), parseObject(left), parseObject(right)
	if leftMembers == nil || rightMembers == nil || baseMembers == nil && base != nil && string(base) != "null" {
		return nil, ErrOverlap
	}
	merged := map[string]json.RawMessage{}
	for _, members := range []map[string]json.RawMessage{leftMembers, rightMembers} {
		for key := range members {
			if merged[key] != nil {
				continue
			}
			if member, err := MergeJSON(baseMembers[key], leftMembers[key], rightMembers[key], joinsEqualChanges); err != nil {
				return nil, err
			} else if member != nil {
				merged[key] = member
			}
		}
	}
	return json.Marshal(merged)
}

// parseObject returns nil if document is no object.
func parseObject(document []byte) (members map[string]json.RawMessage) {
	if json.Unmarshal(document, &members) != nil {
		return nil
	}
	return members
}
