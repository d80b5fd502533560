package mysql_test

import (
	"database/sql"
	"errors"
	"fmt"
	"math/big"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/require"
)

// session is one SQL connection.
type session struct {
	*fixture
	pool       *sql.DB
	connection *sql.Conn
}

func (s *session) close() {
	s.connection.Close()
	s.pool.Close()
}

// execute runs statements that must succeed.
func (s *session) execute(statements ...string) {
	s.t.Helper()
	for _, text := range statements {
		_, err := s.connection.ExecContext(s.ctx, text)
		require.NoError(s.t, err, "%.200s", text)
	}
}

// queryText returns the rows of a query that must succeed, as "1|a; 2|NULL".
func (s *session) queryText(query string) string {
	s.t.Helper()
	rows, err := s.readRows(query, nil, func(cell string) string { return cell })
	require.NoError(s.t, err, query)
	return strings.Join(rows, "; ")
}

func (s *session) readRows(query string, arguments []any, formatCell func(string) string) (lines []string, _ error) {
	rows, err := s.connection.QueryContext(s.ctx, query, arguments...)
	if err != nil {
		return nil, err
	}
	defer rows.Close()
	columns, err := rows.Columns()
	if err != nil {
		return nil, err
	}
	for rows.Next() {
		cells, targets := make([]sql.NullString, len(columns)), make([]any, len(columns))
		for index := range cells {
			targets[index] = &cells[index]
		}
		if err := rows.Scan(targets...); err != nil {
			return nil, err
		}
		texts := make([]string, len(cells))
		for index, cell := range cells {
			if texts[index] = "NULL"; cell.Valid {
				texts[index] = formatCell(cell.String)
			}
		}
		lines = append(lines, strings.Join(texts, "|"))
	}
	return lines, rows.Err()
}

// statement is generated SQL with the rules for comparing its results.
type statement struct {
	text      string
	arguments []any // of a prepared statement
	isWrite   bool
	// changedTable, if it is set, has its rows added to the outcome of a write, which is then rolled back.
	changedTable string
	isOrdered    bool
	// picksRepresentative is true if the server can return any one of several values that a collation makes equal.
	picksRepresentative bool
}

func (s statement) String() string {
	if len(s.arguments) == 0 {
		return s.text
	}
	return fmt.Sprintf("%s -- %#v", s.text, s.arguments)
}

// outcome is the comparable result of a statement: its rows, its affected row count or its error number.
type outcome struct {
	lines []string
	err   error
}

// mysqlErrorNumbers translates MariaDB's number for a failed CHECK constraint into MySQL's.
var mysqlErrorNumbers = map[uint16]uint16{4025: 3819}

func (s *session) getOutcome(generated statement) outcome {
	lines, err := s.runStatement(generated)
	if err == nil {
		return outcome{lines: lines}
	}
	sqlError, isSQLError := errors.AsType[*mysql.MySQLError](err)
	require.True(s.t, isSQLError, "%v: %v", generated, err)
	number, isTranslated := mysqlErrorNumbers[sqlError.Number]
	if !isTranslated {
		number = sqlError.Number
	}
	return outcome{[]string{fmt.Sprint("error ", number)}, err}
}

var baseLetterReplacer = strings.NewReplacer("é", "e", "ß", "ss", "æ", "ae")

func (s *session) runStatement(generated statement) ([]string, error) {
	if table := generated.changedTable; table != "" {
		s.execute("BEGIN")
		defer s.execute("ROLLBACK")
		generated.changedTable = ""
		lines, err := s.runStatement(generated)
		return append(lines, s.getOutcome(statement{text: "SELECT * FROM " + table}).lines...), err
	} else if generated.isWrite {
		result, err := s.connection.ExecContext(s.ctx, generated.text, generated.arguments...)
		if err != nil {
			return nil, err
		}
		rowCount, err := result.RowsAffected()
		return []string{fmt.Sprint(rowCount, " rows affected")}, err
	}
	lines, err := s.readRows(generated.text, generated.arguments, func(cell string) string {
		if generated.picksRepresentative {
			cell = baseLetterReplacer.Replace(strings.ToLower(strings.TrimRight(cell, " ")))
		}
		return normalizeCell(cell)
	})
	if !generated.isOrdered {
		slices.Sort(lines)
	}
	return lines, err
}

var (
	fractionalNumber = regexp.MustCompile(`^-?\d+(\.\d+|(\.\d+)?e[-+]?\d+)$`)
	trailingZeros    = regexp.MustCompile(`(:\d\d)\.0+$|(:\d\d\.\d*[1-9])0+$`)
)

// normalizeCell rounds a number to the 4 decimal places of MySQL's division, and removes trailing zeros.
func normalizeCell(cell string) string {
	if cell == "-0" || fractionalNumber.MatchString(cell) {
		number, _ := new(big.Rat).SetString(cell)
		return strings.TrimSuffix(strings.TrimRight(number.FloatString(4), "0"), ".")
	}
	quoted := strconv.Quote(trailingZeros.ReplaceAllString(cell, "$1$2"))
	return quoted[1 : len(quoted)-1]
}

// describeDifference returns "" if the outcomes are equal, and otherwise the lines that only one of them has.
func describeDifference(expected, actual outcome) string {
	if slices.Equal(expected.lines, actual.lines) {
		return ""
	}
	missing, extra := slices.Clone(expected.lines), []string(nil)
	for _, line := range actual.lines {
		if index := slices.Index(missing, line); index >= 0 {
			missing = slices.Delete(missing, index, index+1)
		} else {
			extra = append(extra, line)
		}
	}
	if len(missing)+len(extra) == 0 {
		return fmt.Sprintf("expected the order %.150s, got %.150s", strings.Join(expected.lines, "; "), strings.Join(actual.lines, "; "))
	}
	description := fmt.Sprintf("%d of %d lines missing [%.100s], %d extra [%.100s]",
		len(missing), len(expected.lines), strings.Join(missing, "; "), len(extra), strings.Join(extra, "; "))
	if err := errors.Join(expected.err, actual.err); err != nil {
		description += fmt.Sprintf(" %.300q", err)
	}
	return description
}
