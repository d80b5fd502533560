package fleet

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"math/rand/v2"

	"github.com/go-sql-driver/mysql"

	"meshdb/internal/testing/bench/client"
	"meshdb/internal/testing/bench/record"
)

// formMigrations move the columns of forms, change a type, and add or remove the index that formQueries use.
var formMigrations = []string{
	"ADD COLUMN leading_value INT DEFAULT 1 FIRST", "DROP COLUMN leading_value",
	"ADD COLUMN middle_value VARCHAR(8) DEFAULT 'middle' AFTER id", "DROP COLUMN middle_value",
	"ADD INDEX by_answer (answer)", "DROP INDEX by_answer",
	"MODIFY score DECIMAL(9,2) NOT NULL", "MODIFY score INT NOT NULL",
}

// formQueries each take the ID of a form.
var formQueries = []string{"SELECT * FROM forms WHERE id = ?", "SELECT score, id FROM forms WHERE answer = ?"}

const (
	formInsertion = "INSERT INTO forms (id, answer, score) VALUES (?, '', 5)"
	formUpdate    = "UPDATE forms SET answer = ? WHERE id = ?"
)

func (d *driver) migrateForms(ctx context.Context) {
	operation := d.newOperation(record.KindMigrateForms)
	operation.Target = formMigrations[rand.IntN(len(formMigrations))]
	_, _ = d.database.ExecContext(ctx, "SET GLOBAL mesh_drop_cutoff = 'now'") // the ALTER reports a node that is down, and version 5 needs none
	d.executeStatement(ctx, operation, "ALTER TABLE forms "+operation.Target)
}

// statementClient keeps one connection and its prepared statements while the migrations of forms arrive.
type statementClient struct {
	*driver
	// pool has one connection. database/sql prepares statements again only if it must replace that.
	pool     *sql.DB
	prepared map[string]*sql.Stmt
	formID   string
}

// runStatements gives repeat an action that writes and reads a form, and closes its connection when repeat returns.
func (d *driver) runStatements(repeat func(action func(context.Context))) {
	pool, err := openDatabase(d.Endpoint, databaseName)
	if err != nil {
		d.recorder.RecordResponse(d.newOperation(record.KindSubmit), record.Failed, err)
		return
	}
	defer pool.Close()
	pool.SetMaxOpenConns(1)
	c := &statementClient{driver: d, pool: pool, prepared: make(map[string]*sql.Stmt)}
	repeat(func(ctx context.Context) {
		c.submitForm(ctx)
		c.compareResults(ctx)
	})
}

// beginTransaction first prepares those of statements that are not prepared yet.
func (c *statementClient) beginTransaction(ctx context.Context, statements ...string) (*sql.Tx, error) {
	for _, statement := range statements {
		if c.prepared[statement] == nil {
			prepared, err := c.pool.PrepareContext(ctx, statement)
			if err != nil {
				return nil, err
			}
			c.prepared[statement] = prepared
		}
	}
	return c.pool.BeginTx(ctx, nil)
}

func (c *statementClient) submitForm(ctx context.Context) {
	operation := c.newOperation(record.KindSubmit)
	c.performOperation(ctx, operation, func(ctx context.Context, send sendFunction) error {
		transaction, err := c.beginTransaction(ctx, formInsertion, formUpdate)
		if err != nil {
			return err
		}
		defer func() { _ = transaction.Rollback() }()
		if _, err := transaction.StmtContext(ctx, c.prepared[formInsertion]).ExecContext(ctx, operation.ID); err != nil {
			return err
		}
		if _, err := transaction.StmtContext(ctx, c.prepared[formUpdate]).ExecContext(ctx, operation.ID, operation.ID); err != nil {
			return err
		}
		c.formID = operation.ID
		return commitAndReadID(ctx, c.pool, transaction, operation, send)
	})
}

// compareResults runs a query in one snapshot as a prepared statement, as repeated text, and as text that is new.
func (c *statementClient) compareResults(ctx context.Context) {
	operation, query := c.newOperation(record.KindCompare), formQueries[rand.IntN(len(formQueries))]
	c.performOperation(ctx, operation, func(ctx context.Context, _ sendFunction) error {
		transaction, err := c.beginTransaction(ctx, query)
		if err != nil {
			return err
		}
		defer func() { _ = transaction.Rollback() }()
		for _, formatResult := range []func() (string, error){
			func() (string, error) {
				return formatRows(transaction.StmtContext(ctx, c.prepared[query]).QueryContext(ctx, c.formID))
			},
			func() (string, error) { return formatRows(transaction.QueryContext(ctx, query, c.formID)) },
		} {
			result, err := formatResult()
			if _, isSQLError := errors.AsType[*mysql.MySQLError](err); isSQLError {
				result = err.Error()
			} else if err != nil {
				return err
			}
			operation.Results = append(operation.Results, result)
		}
		expected, err := formatRows(transaction.QueryContext(ctx, "/* "+operation.ID+" */ "+query, c.formID))
		operation.Results = append(operation.Results, expected)
		return err
	})
}

// formatRows returns the column names and the rows of a query's result.
func formatRows(rows *sql.Rows, err error) (string, error) {
	if err != nil {
		return "", err
	}
	columns, err := rows.Columns()
	text := fmt.Sprintf("%q", columns)
	err = errors.Join(err, client.VisitRows(rows, func(row []string) error {
		text += fmt.Sprintf(" %q", row)
		return nil
	}))
	return text, err
}
