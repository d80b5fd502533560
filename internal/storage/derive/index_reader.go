package derive

import (
	"bytes"
	"cmp"
	"iter"
	"slices"

	"meshdb/internal/model/merge"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
	"meshdb/internal/storage/kv"
)

// IndexReader finds the shown rows by the leading components of an index.
type IndexReader struct {
	Cursor kv.Cursor
	Table  *schema.Table
	Index  *schema.Index
	// isUniqueKey is true if the reader's columns are all those of a unique index, and isWholeKey if that is the primary key.
	isUniqueKey, isWholeKey bool
}

// NewIndexReader returns a reader whose Cursor is one of kv.State.NewProbeCursor.
func NewIndexReader(source State, table *schema.Table, index *schema.Index, columnCount int) *IndexReader {
	isUniqueKey := index.Unique && columnCount == len(index.Positions)
	return &IndexReader{source.NewProbeCursor(kv.GetIndexSpace(table, index)), table, index, isUniqueKey, isUniqueKey && index == table.Primary}
}

func (r *IndexReader) FindRows(prefix []byte) iter.Seq[[]byte] {
	return func(yield func(rowKey []byte) bool) {
		for valid := r.Cursor.Seek(prefix); valid && bytes.HasPrefix(r.Cursor.GetKey(), prefix); valid = r.Cursor.Next() {
			isShown := r.Index != r.Table.Primary || merge.IsShownEncoding(r.Cursor.GetValue())
			if isShown && !yield(GetRowKey(r.Table, r.Index, r.Cursor.GetKey())) {
				return
			}
		}
	}
}

// AppendIdentities appends the identity of each shown row with the value reference; see merge.ReferenceMarks. It stops
// after one unless the reader's columns are a unique key.
func (r *IndexReader) AppendIdentities(identities []uint32, reference []byte) []uint32 {
	r.visitEntries(reference, func(rowKey, entry []byte) {
		identities = append(identities, merge.DecodeReferenceMarks(r.Table, rowKey, entry).GetIdentity(rowKey))
	})
	return identities
}

// visitEntries passes the present key and the entry of each row of AppendIdentities to visit.
func (r *IndexReader) visitEntries(reference []byte, visit func(rowKey, entry []byte)) {
	if r.isWholeKey {
		if stored := r.Cursor.Lookup(reference); merge.IsShownEncoding(stored) {
			visit(reference, stored)
		}
		return
	}
	for rowKey := range r.FindRows(reference) {
		if visit(rowKey, r.Cursor.GetValue()); !r.isUniqueKey {
			break
		}
	}
}

// parentSet is the shown rows that hold one referenced value.
type parentSet struct {
	// reader is nil while the referenced table does not exist.
	reader     *IndexReader
	reference  []byte
	identities []uint32
	// isFirstRow is true if the parent is the only row that its primary key has had. Every child without marks then
	// belongs to it, and identities is not loaded. A branch can have marked a child for a row that never got the key.
	isFirstRow bool
	// hasVerdicts is true if, by a merge.Verdict, one of the rows lacks versions, or an outside row can hold the value too.
	hasVerdicts bool
	// collidingKeys has the present keys of the rows for which merge.Row.MayHaveCollision is true, until they are loaded. uncertainRows then
	// has those for which merge.Row.HasUncertainChildren is.
	collidingKeys [][]byte
	uncertainRows []*merge.Row
	// isCopy is true if the parent has the marks of merge.Row.MarkOriginalTags. copiedRow is nil until it is loaded.
	isCopy    bool
	copiedRow *merge.Row
	source    State
	finders   map[*schema.Table]*rowFinder
	err       error
}

func (p *parentSet) loadParents(reference []byte) {
	p.reference, p.identities, p.isFirstRow, p.collidingKeys, p.uncertainRows = reference, p.identities[:0], false, nil, nil
	if p.hasVerdicts, p.isCopy, p.copiedRow = false, false, nil; p.reader == nil {
		return
	}
	p.reader.visitEntries(reference, func(rowKey, entry []byte) {
		if p.isFirstRow = p.reader.isWholeKey && !merge.HasMarksEncoding(entry); p.isFirstRow {
			return
		}
		marks := merge.DecodeReferenceMarks(p.reader.Table, rowKey, entry)
		p.hasVerdicts, p.isCopy = p.hasVerdicts || marks.HasVerdicts() && (!p.reader.isWholeKey || p.isPartial(rowKey)), p.reader.isWholeKey && marks.HasOriginalTags()
		if p.identities = append(p.identities, marks.GetIdentity(rowKey)); marks.MayHaveCollision() && p.reader.isUniqueKey {
			p.collidingKeys = append(p.collidingKeys, bytes.Clone(rowKey))
		}
	})
}

// close stores the first read error in result.
func (p *parentSet) close(result *error) {
	*result = cmp.Or(*result, p.err)
	for _, finder := range p.finders {
		kv.CloseCursor(finder.Cursor, result)
	}
	if p.reader != nil {
		kv.CloseCursor(p.reader.Cursor, result)
	}
}

func (p *parentSet) loadShownRow(table *schema.Table, presentKey []byte) *merge.Row {
	if p.finders == nil {
		p.finders = map[*schema.Table]*rowFinder{}
	}
	if p.finders[table] == nil {
		p.finders[table] = newRowFinder(p.source, table, 0)
	}
	row, err := p.finders[table].loadShownRow(presentKey)
	p.err = cmp.Or(p.err, err)
	return row
}

// checkChild reports the conflict of the child with the given entry in key.ChildIndex, unless it certainly belongs to one of the rows.
func (p *parentSet) checkChild(key *schema.ForeignKey, entryKey, entry []byte, report func(*schema.Table) *conflictChanges) {
	if p.isFirstRow && !merge.HasMarksEncoding(entry) && !key.HasMoved() {
		return
	}
	childKey := GetRowKey(key.Child, key.ChildIndex, entryKey)
	p.checkMarkedChild(key, childKey, merge.DecodeReferenceMarks(key.Child, childKey, entry), report)
}

// checkMarkedChild is checkChild for the row that is shown under childKey, whose entry has marks.
func (p *parentSet) checkMarkedChild(key *schema.ForeignKey, childKey []byte, marks merge.ReferenceMarks, report func(*schema.Table) *conflictChanges) {
	if p.isFirstRow {
		p.identities = append(p.identities[:0], merge.GetDefaultIdentity(p.reference, 0))
	}
	if p.source.IsScoped && !key.Child.IsLocal && p.checkScopedChild(key, childKey, marks, report) {
		return
	} else if !marks.AcceptsParent(key, p.reference, p.identities) {
		report(key.Child).require(GetForeignKeyConflict(key), p.reference, childKey)
	} else if p.isUncertainFor(key, childKey, marks) || p.isCopyOfOtherParent(key, childKey, marks) {
		report(key.Child).require(GetForeignKeyConflict(key), p.reference, childKey, suffixUncertainParent)
	}
}

// isUncertainFor is merge.Row.HasUncertainParent for the child that is shown under childKey, and the rows that its marks accept.
func (p *parentSet) isUncertainFor(key *schema.ForeignKey, childKey []byte, marks merge.ReferenceMarks) bool {
	for _, parentKey := range p.collidingKeys {
		if parent := p.loadShownRow(key.Parent, parentKey); parent != nil && parent.HasUncertainChildren(key.Parent) {
			p.uncertainRows = append(p.uncertainRows, parent)
		}
	}
	if p.collidingKeys = nil; len(p.uncertainRows) == 0 {
		return false
	}
	child := p.loadShownRow(key.Child, childKey)
	return child != nil && slices.ContainsFunc(p.uncertainRows, func(parent *merge.Row) bool {
		return marks.AcceptsParent(key, p.reference, []uint32{parent.GetIdentity(parent.BirthKey)}) && child.HasUncertainParent(key, parent)
	})
}

// isCopyOfOtherParent is isUncertainFor for merge.Row.MeansOtherOriginal.
func (p *parentSet) isCopyOfOtherParent(key *schema.ForeignKey, childKey []byte, marks merge.ReferenceMarks) bool {
	if !p.isCopy || !marks.IsForFormerTarget(key, p.reference) {
		return false
	} else if p.copiedRow == nil {
		p.copiedRow = p.loadShownRow(key.Parent, p.reference)
	}
	child := p.loadShownRow(key.Child, childKey)
	return child != nil && p.copiedRow != nil && child.MeansOtherOriginal(key, p.copiedRow)
}

// GetRowKey returns the present primary key at the end of an index entry's key.
func GetRowKey(table *schema.Table, index *schema.Index, entryKey []byte) []byte {
	if index == table.Primary {
		return entryKey
	}
	length, _ := MeasureComponents(entryKey, len(index.Positions))
	return entryKey[length:]
}

// MeasureComponents returns the length of the first count components of a well-formed key.
func MeasureComponents(key []byte, count int) (length int, hasNull bool) {
	for range count {
		hasNull = hasNull || value.IsNullKey(key[length:])
		length += value.GetKeyLength(key[length:])
	}
	return length, hasNull
}
