// Package feed lists the changes of a node's tables in the order in which it showed them. Applying them to a copy of the tables at
// a cursor gives the tables at a later one. It keeps no state for a reader.
package feed

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/go-json-experiment/json/jsontext"

	"meshdb/internal/history"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/schema"
	"meshdb/internal/storage/arrivallog"
	"meshdb/internal/storage/past"
	"meshdb/internal/storage/store"
)

// The limits of a page.
const (
	DefaultLimit = 1000
	MaxLimit     = 100_000
	maxPageBytes = 8 << 20
)

// Change is the change of one row. Before and After are objects of all columns by name, or null.
type Change struct {
	Database string          `json:"database"`
	Table    string          `json:"table"`
	Key      json.RawMessage `json:"key"`
	Before   json.RawMessage `json:"before"`
	After    json.RawMessage `json:"after"`
	// Time is when this node applied the change.
	Time time.Time `json:"time"`
	// IsEvicted is true if the row has left the node's scope, and was not deleted.
	IsEvicted bool `json:"evicted,omitzero"`
}

// Page is consecutive changes, and the cursor after them.
type Page struct {
	Changes []Change `json:"changes"`
	Cursor  string   `json:"cursor"`
	// HasMore is true if a limit ended the page, which can be inside a transaction.
	HasMore bool `json:"has_more"`
}

// TableName identifies a table under the name that it had at a change.
type TableName struct {
	ID             commit.TableID
	Database, Name string
}

// Request selects a page.
type Request struct {
	Cursor string
	// Limit is zero for DefaultLimit.
	Limit int
	// IsSelected is nil for all tables.
	IsSelected func(TableName) bool
	// GrantsDigest, unless it is zero, identifies the privileges that decide IsSelected. A cursor that has passed an omitted table expires when it changes.
	GrantsDigest uint64
}

var errPageIsFull = errors.New("the page is full")

// ReadPage returns the changes of view after request.Cursor, or ErrCursorExpired.
func ReadPage(ctx context.Context, view *store.View, request Request) (Page, error) {
	if request.Limit < 0 || request.Limit > MaxLimit {
		return Page{}, history.NewError(history.ErrInvalidInput, "limit %d is not between 1 and %d", request.Limit, MaxLimit)
	}
	end := position{Position: past.Position{Ordinal: view.GetOrdinal()}}
	builder := pageBuilder{Request: request, page: Page{Changes: []Change{}}, start: end, next: end}
	var grantsDigest uint64
	var err error
	if request.Cursor != PresentCursor {
		builder.start, grantsDigest, err = decodeCursor(view, request.Cursor)
	}
	if err == nil && grantsDigest != 0 && request.GrantsDigest != 0 && grantsDigest != request.GrantsDigest {
		return Page{}, errOtherGrants
	}
	if err == nil {
		err = builder.addChanges(ctx, view)
	}
	if builder.page.HasMore = errors.Is(err, errPageIsFull); errors.Is(err, arrivallog.ErrNotRetained) {
		return Page{}, fmt.Errorf("%w: %w", ErrCursorExpired, err)
	} else if err != nil && !builder.page.HasMore {
		return Page{}, err
	}
	if builder.canRepeatCursor(view) {
		builder.next = builder.start
	}
	if builder.hasOmittedTable {
		grantsDigest = cmp.Or(grantsDigest, request.GrantsDigest)
	}
	builder.page.Cursor, err = issueCursor(view, builder.next, grantsDigest)
	return builder.page, err
}

// position is that of a Change. A past.Change becomes two if it changes the spelling of the key.
type position struct {
	past.Position
	isSecond bool
}

type pageBuilder struct {
	Request
	page        Page
	start, next position
	// lastOrdinal is that of the position of the page's last change.
	lastOrdinal uint64
	byteCount   int
	// hasOmittedTable is true if a table that is not selected can have changed.
	hasOmittedTable bool
}

// maxRepeatedCursorAge bounds how long a cursor stays before writes that change no row, so that collection does not pass an idle reader.
const maxRepeatedCursorAge = time.Minute

// canRepeatCursor reports whether only recent writes without a changed row, such as those of accounts or members, follow the start.
func (b *pageBuilder) canRepeatCursor(view *store.View) bool {
	if len(b.page.Changes) > 0 || b.hasOmittedTable || b.start.Key != nil || b.start.Ordinal == view.GetOrdinal() {
		return false
	}
	next, err := view.NewArrivalReader().GetRecord(b.start.Ordinal + 1)
	return err == nil && view.Store.GetOptions().Now().Sub(next.GetTime()).Abs() < maxRepeatedCursorAge
}

func (b *pageBuilder) selectTable(name TableName) bool {
	isSelected := b.IsSelected == nil || b.IsSelected(name)
	b.hasOmittedTable = b.hasOmittedTable || !isSelected
	return isSelected
}

func (b *pageBuilder) addChanges(ctx context.Context, view *store.View) error {
	start, err := scanSavedChanges(view, b.start, b.selectTable, b.addChange)
	if err != nil {
		return err
	}
	isSelected := func(table *schema.Table) bool {
		return b.selectTable(TableName{table.ID, table.DatabaseName, table.Name})
	}
	return past.ScanChanges(ctx, view, start, isSelected, func(change *past.Change) error { return convertChange(change, b.addChange) })
}

func (b *pageBuilder) addChange(at position, change Change) error {
	switch {
	case b.start.isSecond && !at.isSecond && at.Ordinal == b.start.Ordinal && at.Step == b.start.Step && bytes.Equal(at.Key, b.start.Key):
		return nil
	case len(b.page.Changes) < cmp.Or(b.Limit, DefaultLimit) && b.byteCount < maxPageBytes:
		b.page.Changes, b.lastOrdinal = append(b.page.Changes, change), at.Ordinal
		b.byteCount += len(change.Key) + len(change.Before) + len(change.After)
		return nil
	case at.Ordinal == b.lastOrdinal:
		b.next, b.next.Key = at, bytes.Clone(at.Key)
	default:
		b.next.Ordinal = at.Ordinal
	}
	return errPageIsFull
}

// convertChange visits the JSON form of change. A consumer cannot know that two spellings are one key, so it gets a deletion and an insert.
func convertChange(change *past.Change, visit func(position, Change) error) error {
	table := cmp.Or(change.After.Table, change.Before.Table)
	converted := Change{Database: table.DatabaseName, Table: table.Name, Time: change.Write.GetTime(), IsEvicted: change.IsEvicted}
	keyBefore, before := encodeRow(change.Before)
	keyAfter, after := encodeRow(change.After)
	if bytes.Equal(before, after) {
		return nil
	}
	at := position{Position: change.Position}
	if before != nil && !bytes.Equal(keyBefore, keyAfter) {
		if converted.Key, converted.Before = keyBefore, before; after == nil {
			return visit(at, converted)
		} else if err := visit(at, converted); err != nil {
			return err
		}
		before, at.isSecond = nil, true
	}
	converted.Key, converted.Before, converted.After = keyAfter, before, after
	return visit(at, converted)
}

// encodeRow returns a JSON array and a JSON object, or nil for an absent row.
func encodeRow(row past.Row) (key, columns []byte) {
	if row.Values == nil {
		return nil, nil
	}
	appendValue := func(buffer []byte, position int) []byte {
		switch converted := history.ConvertValue(row.Table.Columns[position], row.Values[position]).(type) {
		case nil:
			return append(buffer, "null"...)
		case int64:
			return strconv.AppendInt(buffer, converted, 10)
		case string:
			return appendString(buffer, converted)
		default:
			return append(buffer, history.EncodeJSON(converted)...)
		}
	}
	for _, position := range row.Table.Primary.Positions {
		key = appendValue(append(key, ','), position)
	}
	const estimatedColumnBytes = 32
	columns = make([]byte, 0, estimatedColumnBytes*len(row.Values))
	for position, column := range row.Table.Columns {
		if !column.Hidden {
			columns = appendValue(append(appendString(append(columns, ','), column.Name), ':'), position)
		}
	}
	if len(columns) == 0 { // concurrent drops have left only the hidden key
		columns = append(columns, ',')
	}
	key[0], columns[0] = '[', '{'
	return append(key, ']'), append(columns, '}')
}

func appendString(buffer []byte, text string) []byte {
	buffer, _ = jsontext.AppendQuote(buffer, text) // it replaces invalid UTF-8, as encoding/json does
	return buffer
}
