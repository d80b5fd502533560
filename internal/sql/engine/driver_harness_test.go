package engine

import (
	"context"
	gosql "database/sql"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// driverClient is one go-sql-driver/mysql connection.
type driverClient struct {
	*gosql.Conn
	t                   *testing.T
	node                *testNode
	address, parameters string
}

// runWithDriverOptions runs test on a new node for each combination of the options that change the wire format.
func runWithDriverOptions(t *testing.T, test func(t *testing.T, client driverClient)) {
	t.Parallel()
	for _, parameters := range []string{"parseTime=false", "parseTime=true", "interpolateParams=true", "interpolateParams=true&parseTime=true"} {
		t.Run(parameters, func(t *testing.T) {
			t.Parallel()
			test(t, driverClient{t: t, parameters: parameters}.connectToNode(newTestNode(t)))
		})
	}
}

func (c driverClient) connectToNode(node *testNode) driverClient {
	c.node, c.address = node, node.listen()
	return c.connectToDatabase("main")
}

func (c driverClient) connectToDatabase(database string) driverClient {
	pool, err := gosql.Open("mysql", fmt.Sprintf("%s:%s@tcp(%s)/%s?%s", RootAccount, testPassword, c.address, database, c.parameters))
	require.NoError(c.t, err)
	pool.SetMaxIdleConns(0) // so that Close closes the socket
	c.Conn, err = pool.Conn(context.Background())
	require.NoError(c.t, err)
	c.t.Cleanup(func() { _, _ = c.Close(), pool.Close() })
	return c
}

// execute returns the number of rows affected.
func (c driverClient) execute(statement string, arguments ...any) int64 {
	c.t.Helper()
	result, err := c.ExecContext(context.Background(), statement, arguments...)
	require.NoError(c.t, err, statement)
	rowCount, err := result.RowsAffected()
	require.NoError(c.t, err)
	return rowCount
}

// queryText returns the values of every result set, joined by spaces within a row and by "|" between rows.
func (c driverClient) queryText(query string, arguments ...any) string {
	c.t.Helper()
	rows, err := c.QueryContext(context.Background(), query, arguments...)
	if !assert.NoError(c.t, err, query) {
		return ""
	}
	defer rows.Close()
	var lines []string
	for hasSet := true; hasSet; hasSet = rows.NextResultSet() {
		for rows.Next() {
			lines = append(lines, c.formatRow(rows))
		}
	}
	assert.NoError(c.t, rows.Err(), query)
	return strings.Join(lines, "|")
}

func (c driverClient) formatRow(rows *gosql.Rows) string {
	columns, err := rows.Columns()
	require.NoError(c.t, err)
	targets, texts := make([]any, len(columns)), make([]string, len(columns))
	for i := range targets {
		targets[i] = new(any)
	}
	require.NoError(c.t, rows.Scan(targets...))
	for i, target := range targets {
		switch cell := (*target.(*any)).(type) {
		case nil:
			texts[i] = "NULL"
		case []byte:
			texts[i] = string(cell)
		case time.Time:
			texts[i] = cell.Format(time.RFC3339Nano)
		default:
			texts[i] = fmt.Sprint(cell)
		}
	}
	return strings.Join(texts, " ")
}

func (c driverClient) assertRows(expected, query string, arguments ...any) {
	c.t.Helper()
	assert.Equal(c.t, expected, c.queryText(query, arguments...), "%s %v", query, arguments)
}

func (c driverClient) assertError(expectedNumber int, statement string, arguments ...any) {
	c.t.Helper()
	_, err := c.ExecContext(context.Background(), statement, arguments...)
	assertDriverError(c.t, expectedNumber, err)
}

func assertDriverError(t *testing.T, expectedNumber int, err error) {
	t.Helper()
	var serverErr *mysql.MySQLError
	if assert.ErrorAs(t, err, &serverErr) {
		assert.EqualValues(t, expectedNumber, serverErr.Number, serverErr.Message)
	}
}
