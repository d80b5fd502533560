package history

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"

	"meshdb/internal/base/wire"
	"meshdb/internal/history/changeset"
	"meshdb/internal/model/causal"
	"meshdb/internal/model/commit"
	"meshdb/internal/model/merge"
	"meshdb/internal/model/merge/legacymove"
	"meshdb/internal/model/schema"
	"meshdb/internal/storage/derive"
	"meshdb/internal/storage/store"
)

// pastSuppression computes merge.Row.IsSuppressed before (index 0) and after (index 1) a span. Only its present value is stored.
type pastSuppression struct {
	mutex sync.Mutex
	// sources holds the rows that can suppress another on either side.
	sources map[derive.RowID]bool
	// hasArrivals holds the tables in which the span writes a row that has had another key.
	hasArrivals map[commit.TableID]bool
	// copyKeys holds, by table, the keys of the written rows that have the mark of a copy on either side.
	copyKeys map[commit.TableID][]string
	// claimedKeys holds, by table, the present keys of the written rows on either side, if the table can have hidden duplicates.
	claimedKeys map[commit.TableID]map[string][]string
	// hasLaterCommits is false if the span ends with the log.
	hasLaterCommits bool
	// rows holds the generations of the live rows of each record that are not shown. That includes hidden duplicates.
	rows map[derive.RowID][2][]uint32
}

func newPastSuppression(hasLaterCommits bool) *pastSuppression {
	return &pastSuppression{
		hasLaterCommits: hasLaterCommits,
		sources:         map[derive.RowID]bool{}, hasArrivals: map[commit.TableID]bool{}, copyKeys: map[commit.TableID][]string{},
		claimedKeys: map[commit.TableID]map[string][]string{}, rows: map[derive.RowID][2][]uint32{},
	}
}

// addRow receives both sides of each row that the span writes.
func (p *pastSuppression) addRow(table *schema.Table, key []byte, stored *merge.Record, sides *[2]merge.Record) {
	isSource := sides[0].HasCompetingMoves() || sides[1].HasCompetingMoves()
	isArrival := len(stored.ListSuppressed()) > 0 || sides[0].HasPreviousKey() || sides[1].HasPreviousKey()
	isCopy := sides[0].HasCopyMark() || sides[1].HasCopyMark()
	if !isSource && !isArrival && !isCopy {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if isCopy {
		p.copyKeys[table.ID] = append(p.copyKeys[table.ID], string(key))
	}
	if p.hasArrivals[table.ID] = p.hasArrivals[table.ID] || isArrival; isSource {
		p.sources[derive.RowID{Table: table.ID, Key: string(key)}] = true
	}
}

// findRows follows the calls of addRow, and fills rows for tables.
func (p *pastSuppression) findRows(ctx context.Context, view *store.View, span *Span, tables []*schema.Table) error {
	readers := view.NewRowReaders()
	defer readers.Close()
	for _, table := range tables {
		if table.Drop != nil {
			continue
		}
		sourceKeys, err := p.listSourceKeys(view, table.ID)
		if err == nil && p.hasLaterCommits && len(p.claimedKeys[table.ID]) > 0 {
			err = pastRows{ctx, readers, span.IsAfterEnd}.addFormerClaims(view, table.ID, p.claimedKeys[table.ID])
		}
		for side, isUndone := range []func(causal.Dot) bool{span.IsAfterStart, span.IsAfterEnd} {
			past := pastRows{ctx, readers, isUndone}
			var keys []merge.RowID
			if err == nil {
				keys, err = past.listSuppressedKeys(table, sourceKeys)
			}
			if err == nil {
				keys, err = past.appendStaleCopies(keys, span, table, p.copyKeys[table.ID])
			}
			if err == nil {
				keys, err = past.appendHiddenDuplicates(keys, table.ID, p.claimedKeys[table.ID])
			}
			slices.SortFunc(keys, merge.RowID.Compare)
			for _, id := range slices.Compact(keys) {
				sides := p.rows[derive.RowID{Table: table.ID, Key: id.Key}]
				sides[side] = append(sides[side], id.Generation)
				p.rows[derive.RowID{Table: table.ID, Key: id.Key}] = sides
			}
		}
		if err != nil {
			return classifyContentError(err, table)
		}
	}
	return nil
}

// listSourceKeys returns the keys in sources, and those from which a row that the span writes can have moved earlier.
func (p *pastSuppression) listSourceKeys(view *store.View, table commit.TableID) (keys [][]byte, err error) {
	for id := range p.sources {
		if id.Table == table {
			keys = append(keys, []byte(id.Key))
		}
	}
	if p.hasArrivals[table] {
		err = view.ScanKeysWithRemovals(table, func(key []byte, row *merge.Record) error {
			if row.HasCompetingMoves() || slices.ContainsFunc(row.GetPresence(), func(version merge.Version) bool { return version.Kind != commit.KindWrite }) {
				keys = append(keys, bytes.Clone(key))
			}
			return nil
		})
	}
	return keys, err
}

// addChangedRows returns chunks with the rows that only become suppressed or visible in the span.
func (p *pastSuppression) addChangedRows(chunks []changeset.Chunk) []changeset.Chunk {
	rowsByTable, isWritten := map[commit.TableID][]changeset.Row{}, map[derive.RowID]bool{}
	for _, chunk := range chunks {
		rowsByTable[chunk.Table] = append(rowsByTable[chunk.Table], chunk.Rows...)
		for _, row := range chunk.Rows {
			if id := (derive.RowID{Table: chunk.Table, Key: string(row.Key)}); p.rows[id][0] != nil || p.rows[id][1] != nil {
				isWritten[id] = true
			}
		}
	}
	for id, sides := range p.rows {
		if !slices.Equal(sides[0], sides[1]) && !isWritten[id] {
			rowsByTable[id.Table] = append(rowsByTable[id.Table], changeset.Row{Key: []byte(id.Key)})
		}
	}
	chunks = nil
	for _, table := range slices.Sorted(maps.Keys(rowsByTable)) {
		slices.SortFunc(rowsByTable[table], func(left, right changeset.Row) int { return bytes.Compare(left.Key, right.Key) })
		chunks = append(chunks, changeset.Chunk{Table: table, Rows: rowsByTable[table]})
	}
	return chunks
}

// pastRows reads rows as they were without the commits for which isUndone is true.
type pastRows struct {
	ctx      context.Context
	readers  *store.RowReaders
	isUndone func(causal.Dot) bool
}

// readPresence returns a copy of the presence and key versions of a record.
func (p pastRows) readPresence(table commit.TableID, key []byte) (*merge.Record, error) {
	past := new(merge.Record)
	timeline, err := changeset.ReadTimeline(p.readers.GetReader(table), key)
	if err = cmp.Or(err, p.ctx.Err()); err == nil {
		err = timeline.Rewind(past, p.isUndone)
	}
	past.Versions, past.BirthKey = append(past.GetPresence(), past.GetRegister(commit.KeyColumn)...), bytes.Clone(key)
	for index := range past.Versions {
		past.Versions[index].Value = bytes.Clone(past.Versions[index].Value)
	}
	return past, err
}

// listSuppressedKeys returns the keys of the rows of table that sourceKeys suppress.
func (p pastRows) listSuppressedKeys(table *schema.Table, sourceKeys [][]byte) (keys []merge.RowID, _ error) {
	isUntraced := map[legacymove.SourceName]bool{}
	for _, key := range sourceKeys {
		source, err := p.readPresence(table.ID, key)
		if err != nil {
			return nil, err
		}
		suppressed, untraced, err := source.FindSuppressedKeys(key, func(key []byte) (*merge.Record, error) { return p.readPresence(table.ID, key) })
		if keys = append(keys, suppressed...); err != nil {
			return nil, err
		}
		for _, name := range untraced {
			isUntraced[name] = true
		}
	}
	if len(isUntraced) > 0 {
		untracedKeys, err := p.findKeysBySource(table.ID, isUntraced)
		if keys = append(keys, untracedKeys...); err != nil {
			return nil, err
		}
	}
	return keys, nil
}

// appendStaleCopies appends the stale copies in table whose birth keys are among copyKeys, or whose original span writes.
func (p pastRows) appendStaleCopies(ids []merge.RowID, span *Span, table *schema.Table, copyKeys []string) ([]merge.RowID, error) {
	for _, source := range span.Catalog.ListCopySources(table) {
		for _, key := range append(span.listWrittenKeys(source), copyKeys...) {
			originals, err := p.readPresence(source, []byte(key))
			if err != nil {
				return nil, err
			} else if !originals.HasDeletionWithoutCopy(table.ID) {
				continue
			}
			for _, copyKey := range originals.ListKeys() {
				record, err := p.readPresence(table.ID, copyKey)
				if err != nil {
					return nil, err
				}
				ids = append(ids, record.ListStaleCopies(table, span.Catalog.Tables[source], originals)...)
			}
		}
	}
	return ids, nil
}

// addClaims receives both sides of each record that the span writes in a table that can have hidden duplicates.
func (p *pastSuppression) addClaims(table commit.TableID, sides *[2]merge.Record) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.claimedKeys[table] == nil {
		p.claimedKeys[table] = map[string][]string{}
	}
	for side := range sides {
		for row := range sides[side].IterateRows() {
			if key := string(row.GetKey(row.BirthKey)); row.IsShown() {
				p.claimedKeys[table][key] = append(p.claimedKeys[table][key], string(row.BirthKey))
			}
		}
	}
}

// addFormerClaims adds to claimants each record with a row that had moved to one of its keys, and that an undone commit has moved on or deleted.
func (p pastRows) addFormerClaims(view *store.View, table commit.TableID, claimants map[string][]string) error {
	return view.ScanKeysWithRemovals(table, func(birthKey []byte, record *merge.Record) error {
		if !slices.ContainsFunc(slices.Concat(record.GetPresence(), record.GetRegister(commit.KeyColumn)), func(version merge.Version) bool { return p.isUndone(version.Dot) }) {
			return nil
		}
		past, err := p.readPresence(table, birthKey)
		for row := range past.IterateRows() {
			if key := string(row.GetKey(birthKey)); row.IsShown() && claimants[key] != nil {
				claimants[key] = append(claimants[key], string(birthKey))
			}
		}
		return err
	})
}

// appendHiddenDuplicates appends to suppressed the hidden duplicates of each key in claimants, which maps it to birth keys.
func (p pastRows) appendHiddenDuplicates(suppressed []merge.RowID, table commit.TableID, claimants map[string][]string) ([]merge.RowID, error) {
	hidden := slices.Clip(suppressed)
	for key, birthKeys := range claimants {
		stored, err := p.readers.GetRow(table, []byte(key))
		if err != nil {
			return nil, err
		}
		birthKeys = append(slices.Clone(birthKeys), key)
		for _, holder := range stored.ListKeyHolders() {
			birthKeys = append(birthKeys, holder.Key)
		}
		if slices.Sort(birthKeys); birthKeys[0] == birthKeys[len(birthKeys)-1] && stored.HasOneRow() {
			continue
		}
		var holders []merge.IdentifiedRow
		for _, birthKey := range slices.Compact(birthKeys) {
			record, err := p.readPresence(table, []byte(birthKey))
			if err != nil {
				return nil, err
			}
			for row := range record.IterateRows() {
				if row.IsShown() && string(row.GetKey(row.BirthKey)) == key && !slices.Contains(suppressed, row.GetID()) {
					holders = append(holders, merge.IdentifiedRow{ID: row.GetID(), Row: row})
				}
			}
		}
		for merge.RankKeyHolders(holders); len(holders) > 1; holders = holders[1:] {
			hidden = append(hidden, holders[1].ID)
		}
	}
	return hidden, nil
}

func (s *Span) listWrittenKeys(table commit.TableID) (keys []string) {
	for index := range s.Commits {
		for reader := wire.NewReader(s.Commits[index].Body); len(reader.Remaining()) > 0; {
			if written, key, _ := commit.ReadEnvelope(&reader); written == table {
				keys = append(keys, string(key))
			}
		}
	}
	return keys
}

// findKeysBySource returns the keys of the rows of table with a result of merge.Row.ListCommonSources in isSelected.
func (p pastRows) findKeysBySource(table commit.TableID, isSelected map[legacymove.SourceName]bool) (keys []merge.RowID, _ error) {
	err := p.readers.ScanRows(table, func(key []byte, row *merge.Record) (err error) {
		if slices.ContainsFunc(row.GetPresence(), func(version merge.Version) bool { return p.isUndone(version.Dot) }) {
			row, err = p.readPresence(table, key)
		}
		for row := range row.IterateRows() {
			if row.IsShown() && slices.ContainsFunc(row.ReadMoves().ListCommonSources(), func(name legacymove.SourceName) bool { return isSelected[name] }) {
				keys = append(keys, row.GetID())
			}
		}
		return err
	})
	return keys, err
}
