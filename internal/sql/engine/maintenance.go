package engine

import (
	"cmp"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"meshdb/internal/sql/syntax"
)

// This file runs OPTIMIZE, CHECK, REPAIR and CHECKSUM TABLE. Each needs SELECT on its tables, and changes nothing.

func newTextColumns(names ...string) (columns sql.Schema) {
	for _, name := range names {
		columns = append(columns, &sql.Column{Name: name, Type: types.LongText, Nullable: true})
	}
	return columns
}

// maintenanceNotes explains why a statement has no effect.
var maintenanceNotes = map[string]string{
	syntax.OptimizeAction: "meshdb compacts tables in the background",
	syntax.RepairAction:   "The storage engine for the table doesn't support repair; use meshdb repair",
}

func (s *Session) runMaintenance(ctx *sql.Context, statement *sqlparser.Analyze) (resultSet, error) {
	columns := newTextColumns("Table", "Op", "Msg_type", "Msg_text")
	if statement.Action == syntax.ChecksumAction {
		columns = sql.Schema{columns[0], {Name: "Checksum", Type: types.Int64, Nullable: true}}
	}
	var rows []sql.Row
	for _, table := range statement.Tables {
		name := cmp.Or(table.DbQualifier.String(), ctx.GetCurrentDatabase()) + "." + table.Name.String()
		addMessage := func(kind, text string) { rows = append(rows, sql.Row{name, statement.Action, kind, text}) }
		note := maintenanceNotes[statement.Action]
		checksum, err := s.computeChecksum(ctx, table, note == "")
		switch {
		case err != nil && !sql.ErrTableNotFound.Is(err):
			return resultSet{}, err
		case statement.Action == syntax.ChecksumAction && err != nil:
			rows = append(rows, sql.Row{name, nil})
		case statement.Action == syntax.ChecksumAction:
			rows = append(rows, sql.Row{name, int64(checksum)})
		case err != nil:
			addMessage("Error", "Table '"+name+"' doesn't exist")
			addMessage("status", "Operation failed")
		default:
			if note != "" {
				addMessage("note", note)
			}
			if statement.Action != syntax.RepairAction {
				addMessage("status", "OK")
			}
		}
	}
	return resultSet{columns, sql.RowsToRowIter(rows...)}, nil
}

// computeChecksum returns the sum of the CRC-32 of each row. Unless readsRows is set, it only finds and authorizes table.
func (s *Session) computeChecksum(ctx *sql.Context, table sqlparser.TableName, readsRows bool) (checksum uint32, err error) {
	text := "SELECT * FROM " + sqlparser.String(table)
	if !readsRows {
		text += " LIMIT 0"
	}
	query, _, err := s.parseText(ctx, text, false)
	if err != nil {
		return 0, err
	}
	result, err := s.runQuery(ctx, query, query.tree)
	if err != nil {
		return 0, err
	}
	defer func() { err = cmp.Or(err, result.rows.Close(ctx)) }()
	for encoded := []byte(nil); ; encoded = encoded[:0] {
		row, err := result.rows.Next(ctx)
		if errors.Is(err, io.EOF) {
			return checksum, nil
		} else if err != nil {
			return 0, err
		}
		for position, column := range result.columns {
			if row[position] == nil {
				encoded = append(encoded, 0)
				continue
			}
			formatted, err := formatValue(ctx, column.Type, row[position])
			if err != nil {
				return 0, err
			}
			encoded = append(binary.AppendUvarint(encoded, uint64(formatted.Len()+1)), formatted.Raw()...)
		}
		checksum += crc32.ChecksumIEEE(encoded)
	}
}
