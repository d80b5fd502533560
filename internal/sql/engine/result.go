package engine

import (
	"cmp"
	"errors"
	"io"
	"slices"
	"strconv"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"
	"github.com/dolthub/vitess/go/vt/proto/query"

	"meshdb/internal/model/typing"
	"meshdb/internal/model/value"
	"meshdb/internal/sql/planner"
)

// batchBytes is the size at which rows are sent. The protocol library can report an error only before the
// first batch, and closes the connection after it, so most results should fit in one.
const batchBytes = 256 << 10

// valueOverheadBytes counts the memory of a value besides its text.
const valueOverheadBytes = 32

// sendResult runs a statement and calls send at least once, with batches of rows or with the number of
// rows affected. send can keep a batch.
func (s *Session) sendResult(ctx *sql.Context, statement parsedStatement, send func(*sqltypes.Result) error) error {
	affectedRowCount := int64(-1) // ROW_COUNT() after an error or a result set
	defer func() { ctx.GetLastQueryInfo().RowCount.Store(affectedRowCount) }()
	ctx.ClearWarningCount() // SET keeps the last warnings for SHOW WARNINGS, but must not report them as its own
	if err := checkClientText(ctx, statement.text); err != nil {
		return err
	}
	s.hasProcedureRows = false
	result, err := s.runStatement(ctx, statement)
	if err != nil {
		return err
	}
	result.rows, s.resultColumns = applySelectLimit(ctx, statement.getExecutedTree(ctx), result.rows), result.columns
	last, err := result.sendFullBatches(ctx, s.describePlannedColumns(ctx, result.columns), send)
	if closeErr := result.rows.Close(ctx); err == nil {
		err = closeErr
	}
	if err == nil && (len(last.Fields) == 0 || !s.deferListings(ctx)) {
		err = s.transaction.RecordListings(ctx)
	}
	if err != nil {
		return err
	}
	if len(last.Fields) == 0 {
		affectedRowCount = int64(last.RowsAffected)
	}
	s.releaseUnusedSnapshots()
	return send(last)
}

// sendFullBatches returns the last batch without sending it.
func (r resultSet) sendFullBatches(ctx *sql.Context, fields []*query.Field, send func(*sqltypes.Result) error) (*sqltypes.Result, error) {
	batch, byteCount := &sqltypes.Result{Fields: fields}, 0
	for isFirstBatch := true; ; {
		row, err := r.rows.Next(ctx)
		if errors.Is(err, io.EOF) {
			return batch, nil
		} else if err != nil {
			return nil, err
		}
		if types.IsOkResult(row) {
			batch = convertOkResult(row[0].(types.OkResult))
		}
		if len(batch.Fields) == 0 {
			continue
		}
		values := make([]sqltypes.Value, len(r.columns))
		for i, column := range r.columns {
			if duration, ok := row[i].(types.Timespan); ok && isFirstBatch && types.IsTimespan(column.Type) &&
				duration.AsTimeDuration()%time.Second != 0 {
				batch.Fields[i].Decimals = maxTimePrecision
			}
			if row[i] != nil {
				if values[i], err = formatValue(ctx, column.Type, row[i]); err != nil {
					return nil, err
				}
				values[i] = sqltypes.MakeTrusted(fields[i].Type, padFloat(fields[i], values[i].Raw()))
			}
			byteCount += values[i].Len() + valueOverheadBytes
		}
		if isRowKept(ctx, values) {
			getSession(ctx).transaction.NoteOutput(row...)
		}
		if batch.Rows = append(batch.Rows, values); byteCount >= batchBytes {
			if isFirstBatch {
				declareTimeFractions(batch, r.columns)
			}
			if err := send(batch); err != nil {
				return nil, err
			}
			batch, byteCount, isFirstBatch = &sqltypes.Result{Fields: batch.Fields}, 0, false
		}
	}
}

// describePlannedColumns is describeColumns with what only the plan shows: origins, and the scale of each FLOAT(M,D).
func (s *Session) describePlannedColumns(ctx *sql.Context, columns sql.Schema) []*query.Field {
	fields, root := describeColumns(ctx, columns), s.planRoot
	s.planRoot = nil
	if len(fields) == 0 || root == nil ||
		!slices.EqualFunc(root.Schema(ctx), columns, func(planned, actual *sql.Column) bool { return planned.Name == actual.Name }) { // a CALL has several plans
		return fields
	}
	for i, origin := range planner.FindColumnOrigins(ctx, root) {
		field := fields[i]
		if column := origin.Column; column != nil {
			field.Database, field.OrgTable, field.OrgName = column.DatabaseSource, column.Source, column.Name
			field.Table = cmp.Or(field.Table, origin.TableAlias)
		}
		field.ColumnLength = getColumnLength(ctx, columns[i].Type, origin.IsStored)
		if origin.IsNullable {
			field.Flags &^= uint32(query.MySqlFlag_NOT_NULL_FLAG)
		}
	}
	for i, field := range fields {
		if sqltypes.IsFloat(field.Type) {
			field.Decimals = uint32(planner.FindFloatScale(ctx, root, i))
		}
	}
	return fields
}

// getColumnLength returns 1 for a BOOLEAN column of a table, by which drivers tell it from a TINYINT.
func getColumnLength(ctx *sql.Context, columnType sql.Type, isStored bool) uint32 {
	if number, isNumber := columnType.(sql.NumberType); isNumber && number.Type() == sqltypes.Int8 && number.DisplayWidth() == 1 && isStored {
		return 1
	}
	return columnType.MaxTextResponseByteLength(ctx)
}

// unfixedScale is the scale that the protocol declares for a FLOAT or DOUBLE without one. PHP rounds to a declared scale.
const unfixedScale = value.UnfixedScale

// padFloat gives the text of a FLOAT(M,D) its D fractional digits.
func padFloat(field *query.Field, text []byte) []byte {
	if field.Decimals == unfixedScale || !sqltypes.IsFloat(field.Type) {
		return text
	}
	bitCount := 64
	if field.Type == sqltypes.Float32 {
		bitCount = 32
	}
	number, _ := strconv.ParseFloat(string(text), bitCount) // it is the text of a finite number
	return strconv.AppendFloat(nil, number, 'f', int(field.Decimals), 64)
}

const maxTimePrecision = 6

// declareTimeFractions is for a result with more batches, in which a computed TIME can still have a fraction.
// A client of the binary protocol drops the digits that a column does not declare.
func declareTimeFractions(batch *sqltypes.Result, columns sql.Schema) {
	for i, column := range columns {
		if types.IsTimespan(column.Type) {
			batch.Fields[i].Decimals = maxTimePrecision
		}
	}
}

// formatValue returns MySQL's text of a value that is not NULL. go-mysql-server would write the DOUBLE 3000000
// as 3e+06, which clients cannot read as an integer.
func formatValue(ctx *sql.Context, columnType sql.Type, sqlValue any) (sqltypes.Value, error) {
	if number, ok := sqlValue.(float64); ok && columnType.Type() == sqltypes.Float64 {
		return sqltypes.MakeTrusted(sqltypes.Float64, []byte(typing.FormatDouble(number))), nil
	}
	if sqlValue == int16(0) && columnType.Type() == sqltypes.Year { // the text '0' is the year 2000
		return sqltypes.MakeTrusted(sqltypes.Year, []byte("0000")), nil
	}
	if types.IsTimespan(columnType) { // computed, so of unknown precision
		columnType = value.TimeType{}
	}
	formatted, err := typing.FormatValue(ctx, columnType, sqlValue)
	if err != nil && sql.ErrCharSetFailedToEncode.Is(err) {
		err = newResultEncodingError(ctx)
	}
	return formatted, err
}

func convertOkResult(result types.OkResult) *sqltypes.Result {
	converted := &sqltypes.Result{RowsAffected: result.RowsAffected, InsertID: result.InsertID}
	if result.Info != nil {
		converted.Info = result.Info.String()
	}
	return converted
}

// describeColumns returns the protocol's column definitions, of which an OK result has none.
func describeColumns(ctx *sql.Context, columns sql.Schema) []*query.Field {
	if types.IsOkResultSchema(columns) {
		return nil
	}
	textCharset := ctx.GetCharacterSetResults()
	if textCharset == sql.CharacterSet_Unspecified {
		textCharset = sql.Collation_Default.CharacterSet()
	}
	fields := make([]*query.Field, len(columns))
	for i, column := range columns {
		field := &query.Field{
			Name: column.Name, OrgName: column.Name, Table: column.Source, OrgTable: column.Source, Database: column.DatabaseSource,
			Type: column.Type.Type(), ColumnLength: getColumnLength(ctx, column.Type, column.Source != ""),
			Charset: uint32(textCharset), Flags: getColumnFlags(column),
		}
		if text, isText := column.Type.(sql.TypeWithCollation); isText && ctx.GetCharacterSetResults() == sql.CharacterSet_Unspecified {
			field.Charset = uint32(text.Collation().CharacterSet()) // its values are not converted
		}
		if !isReadAsUTF8(textCharset) {
			field.Name = string(textCharset.Encoder().EncodeReplaceUnknown([]byte(field.Name)))
		}
		if types.IsBinaryType(column.Type) || types.IsBit(column.Type) {
			field.Charset = uint32(sql.Collation_binary)
		}
		if sqltypes.IsFloat(field.Type) {
			field.Decimals = unfixedScale
		}
		switch columnType := column.Type.(type) {
		case sql.DecimalType:
			field.Decimals = uint32(columnType.Scale())
		case sql.DatetimeType:
			field.Decimals = uint32(columnType.Precision())
		case value.TimeType:
			field.Decimals = uint32(columnType.Precision)
		}
		fields[i] = field
	}
	return fields
}

func getColumnFlags(column *sql.Column) uint32 {
	var flags query.MySqlFlag
	set := func(flag query.MySqlFlag, condition bool) {
		if condition {
			flags |= flag
		}
	}
	set(query.MySqlFlag_NOT_NULL_FLAG, !column.Nullable)
	set(query.MySqlFlag_PRI_KEY_FLAG, column.PrimaryKey)
	set(query.MySqlFlag_AUTO_INCREMENT_FLAG, column.AutoIncrement)
	set(query.MySqlFlag_UNSIGNED_FLAG, types.IsUnsigned(column.Type))
	return uint32(flags)
}
