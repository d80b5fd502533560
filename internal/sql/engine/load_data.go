package engine

import (
	"fmt"
	"io"
	"slices"
	"strconv"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"meshdb/internal/sql/backend"
	"meshdb/internal/sql/infile"
	"meshdb/internal/storage/extsort"
)

// This file runs LOAD DATA LOCAL. The client's file is first copied to a temporary one, so that no lock is held while the
// client sends, and so that the statement can run again after a lost race.

func (s *Session) runLoadData(ctx *sql.Context, statement parsedStatement, tree *sqlparser.Load) (resultSet, error) {
	if s.requestFile == nil {
		return resultSet{}, backend.NewUnsupportedError("LOAD DATA LOCAL outside a text query of a MySQL client", "use meshdb import")
	}
	load, err := s.prepareLoad(ctx, tree)
	if err != nil {
		return resultSet{}, err
	}
	var ignoredLineCount uint64
	if tree.IgnoreNum != nil {
		ignoredLineCount, _ = strconv.ParseUint(string(tree.IgnoreNum.Val), 10, 64) // one out of range gives the maximum
	}
	file := clientFile{blocks: s.engine.options.Store.NewBlockFile().Retain()}
	defer file.blocks.Release()
	if err := sendOrDisconnect(ctx, func() error { return s.requestFile(tree.Infile, &file) }, s.disconnect); err != nil {
		return resultSet{}, err
	}
	properties := withRowLocks(getInsertProperties(ctx, &load.Insert), tree.SetExprs)
	properties.IsWrite, properties.FailsWithAnyRow = true, !hasIgnoreKeyword(&load.Insert)
	properties.LocksInputs = !writesOnlyTemporaryTables(ctx, &load.Insert) && s.locksInputs(ctx)
	return s.runWrite(ctx, properties, func() (resultSet, error) {
		ctx.ClearWarnings()
		defer s.lockWarnings(ctx)()
		recordCount, err := load.InsertRecords(ctx, new(file), ignoredLineCount, func(insert *sqlparser.Insert) error {
			defer s.memory.ReleaseCaches(s.memory.CountCaches())
			defer s.transaction.CloseCursors()
			_, err := s.checkStrictWarnings(ctx, hasIgnoreKeyword(insert), func() (resultSet, error) {
				return s.executeInsert(ctx, parsedStatement{text: statement.text, tree: insert, isAuthorized: true})
			})
			return err
		})
		counts := s.transaction.Statement.RowCounts
		summary := types.OkResult{
			RowsAffected: countAffectedRows(ctx, counts), InsertID: s.transaction.Statement.InsertIDs.FirstGenerated,
			Info: loadSummary{recordCount, counts, ctx.WarningCount()},
		}
		return resultSet{types.OkResultSchema, sql.RowsToRowIter(sql.Row{summary})}, err
	})
}

// prepareLoad validates and authorizes tree before the client is asked for its file.
func (s *Session) prepareLoad(ctx *sql.Context, tree *sqlparser.Load) (*infile.Load, error) {
	defer s.releaseUnreadSnapshot(s.transaction.HasSnapshot())
	s.transaction.Statement = backend.Statement{IsQuery: true, IsReadOnly: true}
	query, _, err := s.parseText(ctx, "SELECT * FROM "+sqlparser.String(tree.Table), false)
	if err != nil {
		return nil, err
	}
	bound, err := s.bindStatement(ctx, query.tree, query.text)
	if err != nil {
		return nil, err
	}
	load, err := infile.NewLoad(tree, bound.Schema(ctx))
	if err != nil {
		return nil, err
	}
	authorized, assigned := load.Insert, sqlparser.ValTuple{}
	for _, assignment := range tree.SetExprs {
		assigned = append(assigned, assignment.Expr)
	}
	authorized.Rows = &sqlparser.AliasedValues{Values: sqlparser.Values{assigned}}
	return load, s.authorizeStatement(ctx, &authorized)
}

type loadSummary struct {
	recordCount  uint64
	counts       backend.RowCounts
	warningCount uint16
}

func (l loadSummary) String() string {
	return fmt.Sprintf("Records: %d  Deleted: %d  Skipped: %d  Warnings: %d", l.recordCount, l.counts.Deleted, l.recordCount-l.counts.Inserted, l.warningCount)
}

// clientFile is a temporary file. Reading consumes it, so each reader takes a copy.
type clientFile struct {
	blocks    *extsort.File
	handles   []extsort.BlockHandle
	byteCount int64
	unread    []byte
}

func (f *clientFile) Write(data []byte) (int, error) {
	if f.byteCount += int64(len(data)); f.byteCount > maxSpilledBytes {
		return 0, mysql.NewSQLError(mysql.ERNetPacketTooLarge, "08S01", "the file of LOAD DATA exceeds the limit of %d GiB", maxSpilledBytes>>30)
	}
	handle, err := f.blocks.AppendBlock(slices.Clone(data))
	f.handles = append(f.handles, handle)
	return len(data), err
}

func (f *clientFile) Read(buffer []byte) (byteCount int, err error) {
	for ; len(f.unread) == 0; f.handles = f.handles[1:] {
		if len(f.handles) == 0 {
			return 0, io.EOF
		} else if f.unread, err = f.blocks.ReadBlock(f.handles[0]); err != nil {
			f.unread = nil
			return 0, fmt.Errorf("reading the temporary file of LOAD DATA: %s", err.Error()) // it must not pass for io.EOF
		}
	}
	byteCount = copy(buffer, f.unread)
	f.unread = f.unread[byteCount:]
	return byteCount, nil
}
