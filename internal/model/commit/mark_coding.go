package commit

import (
	"slices"

	"meshdb/internal/model/commit/entropy"
)

// This file codes the marks of a write. Most lists hold the tag of one insert, which all inserts of an epoch share, so a chunk keeps a
// dictionary of the short lists. A count of zero, which no list has, is followed by one of these codes.
const (
	markListIsPrevious = iota // that of the operation's previous write with marks
	markListIsNew             // a count and the marks follow
	firstMarkListCode         // plus an index in the dictionary
)

// maxIndexedMarkCount is the length of the longest list in the dictionary. It bounds what one code expands to.
const maxIndexedMarkCount = 4

// getMarkCodes returns the series for the first list of an insert, which names parents, for that of another operation, or for a later list.
func (t *tableModel) getMarkCodes(operation *Operation, previous Marks) *entropy.Series {
	if !previous.IsEmpty() {
		return &t.markCodes[2]
	}
	return &t.markCodes[min(1, len(operation.Supersedes))]
}

// writeMarks writes marks, whose code goes to the series codes. previous is as in markListIsPrevious, or empty.
func (e *columnEncoder) writeMarks(codes *entropy.Series, marks, previous Marks) {
	list := marks.GetList()
	if len(list) <= maxIndexedMarkCount {
		if e.writer.WriteCount(&e.markCounts, 0); slices.Equal(list, previous.GetList()) {
			e.writer.WriteCount(codes, markListIsPrevious)
			return
		}
		encoded := AppendMarks(make([]byte, 0, 1+8*maxIndexedMarkCount), list)
		if index, isKnown := e.markListIndexes[string(encoded)]; isKnown {
			e.writer.WriteCount(codes, firstMarkListCode+index)
			return
		} else if e.markListIndexes == nil {
			e.markListIndexes = map[string]int{}
		}
		e.markListIndexes[string(encoded)] = len(e.markListIndexes)
		e.writer.WriteCount(codes, markListIsNew)
	}
	e.writer.WriteCount(&e.markCounts, len(list))
	for _, mark := range list {
		e.writer.WriteInteger(&e.marks, int64(mark.encode()))
	}
}

// readMarks is the inverse of writeMarks. It returns no mark for malformed input.
func (d *columnDecoder) readMarks(codes *entropy.Series, previous Marks) Marks {
	readMark := func() uint64 { return uint64(d.reader.ReadInteger(&d.marks)) }
	if markCount := d.reader.ReadCount(&d.markCounts, maxMarkCount); markCount > 0 {
		return NewMarks(decodeMarks(markCount, readMark))
	}
	switch code := d.reader.ReadCount(codes, firstMarkListCode+len(d.markLists)-1); code {
	case markListIsPrevious:
		return previous
	case markListIsNew:
		d.markLists = append(d.markLists, NewMarks(decodeMarks(d.reader.ReadCount(&d.markCounts, maxIndexedMarkCount), readMark)))
		return d.markLists[len(d.markLists)-1]
	default:
		return d.markLists[code-firstMarkListCode]
	}
}
