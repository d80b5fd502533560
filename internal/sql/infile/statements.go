package infile

import (
	"bufio"
	"cmp"
	"errors"
	"io"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"meshdb/internal/sql/binder"
	"meshdb/internal/sql/planner"
	"meshdb/internal/sql/syntax"
)

// One INSERT has up to maxBatchRowCount records, and ends once their fields have maxBatchBytes.
const maxBatchRowCount, maxBatchBytes = 1000, 1 << 20

const errorMissingFields, errorExcessFields = 1261, 1262

// Load is a validated LOAD DATA.
type Load struct {
	format
	// Insert has no rows.
	Insert sqlparser.Insert
	// fieldNames has the column or user variable of each field.
	fieldNames   sqlparser.Columns
	assignments  sqlparser.AssignmentExprs
	columns      sql.Schema
	characterSet sql.CharacterSetID
}

// NewLoad takes the columns of the table that statement names.
func NewLoad(statement *sqlparser.Load, columns sql.Schema) (_ *Load, err error) {
	l := &Load{fieldNames: statement.Columns, assignments: statement.SetExprs, columns: columns, Insert: sqlparser.Insert{
		Action: sqlparser.InsertStr, Ignore: sqlparser.IgnoreStr, Table: statement.Table, Auth: sqlparser.AuthInformation{AuthType: sqlparser.AuthType_IGNORE},
	}}
	if strings.TrimSpace(statement.IgnoreOrReplace) == sqlparser.ReplaceStr {
		l.Insert.Action, l.Insert.Ignore = sqlparser.ReplaceStr, ""
	}
	for position := 0; len(statement.Columns) == 0 && position < len(columns); position++ {
		l.fieldNames = append(l.fieldNames, sqlparser.NewColIdent(columns[position].Name))
	}
	l.Insert.Columns = slices.DeleteFunc(slices.Clone(l.fieldNames), func(name sqlparser.ColIdent) bool { return !l.isInserted(name) })
	for _, assignment := range l.assignments {
		l.Insert.Columns = append(l.Insert.Columns, assignment.Name.Name)
	}
	for _, name := range l.Insert.Columns {
		if columns.IndexOfColName(name.String()) < 0 {
			return nil, sql.ErrTableColumnNotFound.New(statement.Table.Name.String(), name.String())
		}
	}
	if l.characterSet, err = sql.ParseCharacterSet(strings.ToLower(cmp.Or(statement.Charset, "binary"))); err != nil || l.characterSet.Encoder() == nil ||
		l.characterSet.MaxLength() > 1 && !strings.HasPrefix(l.characterSet.Name(), "utf8") {
		return nil, syntax.NewUnsupportedError("LOAD DATA in the character set "+statement.Charset, "convert the file to utf8mb4")
	}
	l.format, err = readFormat(statement)
	return l, err
}

// isInserted reports whether the field name is the value of a column, and not only an operand of SET.
func (l *Load) isInserted(name sqlparser.ColIdent) bool {
	return !strings.HasPrefix(name.String(), "@") &&
		!slices.ContainsFunc(l.assignments, func(assignment *sqlparser.AssignmentExpr) bool { return assignment.Name.Name.Equal(name) })
}

// InsertRecords calls execute with an INSERT for each batch of the records of file, after its first ignoredLineCount lines.
func (l *Load) InsertRecords(ctx *sql.Context, file io.Reader, ignoredLineCount uint64, execute func(*sqlparser.Insert) error) (recordCount uint64, err error) {
	records := &reader{format: l.format, source: bufio.NewReader(file)}
	for ; ignoredLineCount > 0 && err == nil; ignoredLineCount-- {
		err = records.skipPast(l.lineEnd)
	}
	for err == nil {
		var rows sqlparser.Values
		rows, err = l.readBatch(ctx, records, recordCount)
		if recordCount += uint64(len(rows)); len(rows) > 0 {
			insert := l.Insert
			insert.Rows = &sqlparser.AliasedValues{Values: rows}
			err = cmp.Or(execute(&insert), err)
		}
	}
	if errors.Is(err, io.EOF) {
		return recordCount, nil
	}
	return recordCount, err
}

// readBatch can return rows with an error. earlierCount is the number of records before them.
func (l *Load) readBatch(ctx *sql.Context, records *reader, earlierCount uint64) (rows sqlparser.Values, _ error) {
	for byteCount := 0; len(rows) < maxBatchRowCount && byteCount < maxBatchBytes; byteCount += records.recordBytes + len(l.fieldNames) {
		fields, hasExcess, err := records.readRecord(len(l.fieldNames))
		if number := earlierCount + uint64(len(rows)) + 1; err != nil {
			return rows, err
		} else if hasExcess {
			ctx.Warn(errorExcessFields, "Row %d was truncated; it contained more data than there were input columns", number)
		} else if len(fields) < len(l.fieldNames) {
			ctx.Warn(errorMissingFields, "Row %d doesn't contain data for all columns", number)
		}
		rows = append(rows, l.buildRow(fields))
	}
	return rows, nil
}

// buildRow returns the values of the columns of l.Insert for one record.
func (l *Load) buildRow(fields []sqlparser.Expr) (row sqlparser.ValTuple) {
	for index, name := range l.fieldNames {
		if index < len(fields) {
			l.decodeField(name, fields[index])
		}
		if l.isInserted(name) && index < len(fields) {
			row = append(row, fields[index])
		} else if l.isInserted(name) {
			row = append(row, &sqlparser.Default{})
		}
	}
	recorded := map[int]*planner.AssignedColumn{}
	for _, assignment := range l.assignments {
		assigned := substituteFields(assignment.Expr, false, func(name *sqlparser.ColName) sqlparser.Expr {
			return l.resolveName(name.Name, fields, row, recorded)
		})
		row = append(row, assigned)
	}
	return row
}

// resolveName returns the value of a column or user variable in an expression of SET, or nil for an unknown name. row has the earlier
// values. recorded has an entry for each index of row whose value a later one reads.
func (l *Load) resolveName(name sqlparser.ColIdent, fields []sqlparser.Expr, row sqlparser.ValTuple, recorded map[int]*planner.AssignedColumn) sqlparser.Expr {
	fieldIndex, position := l.fieldNames.FindColumn(name), l.columns.IndexOfColName(name.String())
	switch {
	case position >= 0:
	case fieldIndex >= len(fields):
		return &sqlparser.NullVal{}
	case fieldIndex >= 0:
		return fields[fieldIndex]
	default:
		return nil
	}
	readDefault := binder.DeferInsertedColumn(&sqlparser.ColName{Name: name}) // for a column that the row has not assigned
	column := &planner.AssignedColumn{Column: l.columns[position], IgnoresErrors: l.Insert.Ignore != ""}
	if index := l.Insert.Columns[:len(row)].FindColumn(name); index >= len(l.Insert.Columns)-len(l.assignments) {
		if _, isDefault := row[index].(*sqlparser.Default); isDefault {
			return readDefault
		} else if recorded[index] == nil {
			recorded[index], row[index] = column, column.RecordValue(row[index])
		}
		return recorded[index].ReadRecordedValue()
	} else if fieldIndex >= 0 && fieldIndex < len(fields) {
		return column.ReadConstant(fields[fieldIndex])
	}
	return readDefault
}

// decodeField converts a field of a file in a single-byte character set to UTF-8, unless its column is binary.
func (l *Load) decodeField(name sqlparser.ColIdent, field sqlparser.Expr) {
	literal, isText := field.(*sqlparser.SQLVal)
	if !isText || l.characterSet.MaxLength() > 1 || l.characterSet == sql.CharacterSet_binary {
		return
	} else if position := l.columns.IndexOfColName(name.String()); position >= 0 && types.IsBinaryType(l.columns[position].Type) {
		return
	} else if decoded, isValid := l.characterSet.Encoder().Decode(literal.Val); isValid { // the column refuses invalid bytes
		literal.Val = decoded
	}
}
