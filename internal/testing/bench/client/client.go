// Package client holds the SQL requests that the benchmarks and their checkers share.
package client

import (
	"context"
	"database/sql"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/go-sql-driver/mysql"
)

// DatabaseName is the database that every node starts with.
const DatabaseName = "main"

const errorNumberDeadlock = 1213

// Open returns a pool of at most connectionCount connections, which it keeps open. A statement takes one
// round trip, and an UPDATE reports the rows that it matched.
func Open(config *mysql.Config, connectionCount int) (*sql.DB, error) {
	config.InterpolateParams, config.ClientFoundRows = true, true
	connector, err := mysql.NewConnector(config)
	if err != nil {
		return nil, err
	}
	database := sql.OpenDB(connector)
	database.SetMaxOpenConns(connectionCount)
	database.SetMaxIdleConns(connectionCount)
	return database, nil
}

// IsRetryable reports whether err says that a transaction lost a race and changed nothing.
func IsRetryable(err error) bool {
	sqlError, isSQLError := errors.AsType[*mysql.MySQLError](err)
	return isSQLError && sqlError.Number == errorNumberDeadlock
}

// Session is a pool, a connection or a transaction.
type Session interface {
	QueryContext(ctx context.Context, query string, arguments ...any) (*sql.Rows, error)
	ExecContext(ctx context.Context, query string, arguments ...any) (sql.Result, error)
}

// WriteRow runs a statement that must match exactly one row.
func WriteRow(ctx context.Context, session Session, statement string, arguments ...any) error {
	result, err := session.ExecContext(ctx, statement, arguments...)
	if err != nil {
		return fmt.Errorf("%s %v: %w", statement, arguments, err)
	}
	rowCount, err := result.RowsAffected()
	if err == nil && rowCount != 1 {
		return fmt.Errorf("%s %v: matched %d rows, expected 1", statement, arguments, rowCount)
	}
	return err
}

// ScanRows calls visit for each row of a query, with NULL as "". The slice is reused between calls.
func ScanRows(ctx context.Context, session Session, query string, visit func(row []string) error, arguments ...any) error {
	rows, err := session.QueryContext(ctx, query, arguments...)
	if err != nil {
		return fmt.Errorf("%s: %w", query, err)
	}
	return VisitRows(rows, visit)
}

// VisitRows is ScanRows for a query that has been sent. It closes rows.
func VisitRows(rows *sql.Rows, visit func(row []string) error) error {
	defer rows.Close()
	columns, err := rows.Columns()
	if err != nil {
		return err
	}
	cells, targets, row := make([]sql.NullString, len(columns)), make([]any, len(columns)), make([]string, len(columns))
	for index := range cells {
		targets[index] = &cells[index]
	}
	for rows.Next() {
		if err := rows.Scan(targets...); err != nil {
			return err
		}
		for index, cell := range cells {
			row[index] = cell.String
		}
		if err := visit(row); err != nil {
			return err
		}
	}
	return rows.Err()
}

// Conflict is a row of mesh_conflicts.
type Conflict struct {
	ID, Kind, Table, Column string
	Key                     []string
	// DetailValues holds the text of every scalar in the detail column, sorted.
	DetailValues []string
	// Versions holds the competing values of an update conflict.
	Versions []Version `json:",omitempty"`
}

// Version is one value of a conflict.
type Version struct {
	Value json.RawMessage `json:"value"`
	// RewrittenBy is the revert, resolution, merge or repair that wrote the value again, or "".
	RewrittenBy string `json:"rewritten_by,omitempty"`
}

// ListConflicts returns the open conflicts.
func ListConflicts(ctx context.Context, session Session) ([]Conflict, error) {
	return SelectConflicts(ctx, session, func(string, []string) bool { return true })
}

// SelectConflicts returns the open conflicts of the rows that isSelected accepts. It calls isSelected once for each conflict.
func SelectConflicts(ctx context.Context, session Session, isSelected func(table string, key []string) bool) (conflicts []Conflict, err error) {
	err = ScanRows(ctx, session, "SELECT id, kind, table_name, column_name, row_key, detail FROM mesh_conflicts", func(row []string) error {
		key, err := listScalars(row[4])
		if err != nil || !isSelected(row[2], key) {
			return err
		}
		detailValues, err := listScalars(row[5])
		slices.Sort(detailValues)
		var detail struct{ Versions []Version }
		if err == nil && row[1] == "update" {
			err = json.Unmarshal([]byte(row[5]), &detail)
		}
		conflicts = append(conflicts, Conflict{row[0], row[1], row[2], row[3], key, detailValues, detail.Versions})
		return err
	})
	return conflicts, err
}

// listScalars returns the text of each scalar in a JSON document, with null as "". Only the scalars of
// an array are in order.
func listScalars(document string) (scalars []string, err error) {
	var visit func(node any)
	visit = func(node any) {
		switch node := node.(type) {
		case []any:
			for _, element := range node {
				visit(element)
			}
		case map[string]any:
			for _, member := range node {
				visit(member)
			}
		case nil:
			scalars = append(scalars, "")
		default:
			scalars = append(scalars, fmt.Sprint(node))
		}
	}
	decoder := json.NewDecoder(strings.NewReader(document))
	decoder.UseNumber()
	var root any
	if err := decoder.Decode(&root); err != nil {
		return nil, fmt.Errorf("parse JSON %q: %w", document, err)
	}
	visit(root)
	return scalars, nil
}
