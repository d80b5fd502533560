package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/dolthub/vitess/go/sqltypes"

	"github.com/dolthub/vitess/go/mysql"

	"meshdb/internal/app/node"
	"meshdb/internal/app/tabular"
	"meshdb/internal/model/causal"
	"meshdb/internal/sql/engine"
)

// maxQueryResultBytes bounds the rows that POST /query holds in memory. POST /session streams any number.
const maxQueryResultBytes = 64 << 20

const errorReadOnlyTransaction = 1792

// Target names the database of a SQL request. Its zero value is the default database on the node.
type Target struct {
	Database string `json:"database,omitempty"`
	Branch   string `json:"branch,omitempty"`
}

// QueryRequest is the body of POST /query.
type QueryRequest struct {
	Target
	// SQL is one or more statements, which run in one session.
	SQL string `json:"sql"`
	// Limit bounds the rows returned for each statement, and defaults to 1,000.
	Limit int `json:"limit,omitzero"`
	// IsReadOnly refuses the request, before any statement runs, unless all of them only read.
	IsReadOnly bool `json:"read_only,omitzero"`
	// IsBranchOnly refuses a request without Branch. One with it can change nothing else.
	IsBranchOnly bool `json:"branch_only,omitzero"`
	// ShowsHiddenKeys adds the column mesh_row_id to each table without a primary key. It needs IsReadOnly.
	ShowsHiddenKeys bool `json:"hidden_keys,omitzero"`
}

// Column describes a column of a result set.
type Column struct {
	Name string `json:"name"`
	// Type is the protocol's type, such as INT64 or VARCHAR.
	Type     string `json:"type"`
	IsNumber bool   `json:"number,omitzero"`
}

// Row holds MySQL's text of each value, or nil for NULL. Text keeps 64-bit integers and decimals exact in
// every JSON parser.
type Row []*string

// Format returns each value's text, with "NULL" for NULL.
func (r Row) Format() []string {
	texts := make([]string, len(r))
	for index, cell := range r {
		texts[index] = "NULL"
		if cell != nil {
			texts[index] = *cell
		}
	}
	return texts
}

// Summary describes a finished statement.
type Summary struct {
	// RowCount counts the rows returned or affected.
	RowCount     uint64   `json:"row_count"`
	LastInsertID uint64   `json:"last_insert_id,omitzero"`
	Warnings     []string `json:"warnings,omitempty"`
	// IsUncommitted is true, only in POST /session, if the session's end would now roll back a write.
	IsUncommitted bool `json:"uncommitted,omitzero"`
}

// StatementResult is the outcome of one statement. Columns and Rows are absent if it has no result set.
type StatementResult struct {
	Columns []Column `json:"columns,omitzero"`
	Rows    []Row    `json:"rows,omitzero"`
	// IsTruncated is true if the result set has more rows than Rows.
	IsTruncated bool `json:"truncated,omitzero"`
	Summary

	hasLocalChange bool // see engine.Result
}

// QueryResult is the response of POST /query.
type QueryResult struct {
	Results []StatementResult `json:"results"`
	// ExportSQL is the request's statement, if it has only one and POST /export accepts that.
	ExportSQL string `json:"export_sql,omitempty"`
}

func (t Target) getDatabaseName() string { return cmp.Or(t.Database, node.DefaultDatabase) }

// getSQLName returns the name under which SQL knows the database, such as "main@study".
func (t Target) getSQLName() string {
	if t.Branch == "" {
		return t.getDatabaseName()
	}
	return t.getDatabaseName() + "@" + t.Branch
}

func (s *Server) openSession(c *call, target Target) (*engine.Session, error) {
	session, err := s.node.Engine.NewSession(c.account.Name, target.getSQLName())
	if err == nil && target.Branch != "" {
		session.ConfineToBranch(target.Branch)
	}
	if err == nil && c.user != "" {
		if err = session.SetUser(c.getContext(), c.user); err != nil {
			session.Close()
		}
	}
	return session, err
}

// answerQuery holds the request's resultSlot until the response is written.
func (s *Server) answerQuery(c *call) error {
	slot := &resultSlot{slots: s.resultSlots}
	defer slot.release()
	var request QueryRequest
	if err := c.readJSON(&request); err != nil {
		return err
	}
	return respondWithListings(s, func(c *call) (QueryResult, error) { return s.runQuery(c, request, slot) })(c)
}

func (s *Server) runQuery(c *call, request QueryRequest, slot *resultSlot) (QueryResult, error) {
	response := QueryResult{Results: []StatementResult{}}
	if request.Limit < 0 {
		return response, classInvalidInput.newError("limit %d is negative", request.Limit)
	}
	if request.IsBranchOnly && request.Branch == "" {
		return response, classInvalidInput.newError(`"branch_only" needs "branch"`)
	}
	if request.ShowsHiddenKeys && !request.IsReadOnly {
		return response, classInvalidInput.newError(`"hidden_keys" needs "read_only"`)
	}
	session, err := s.openSession(c, request.Target)
	if err != nil {
		return response, err
	}
	defer session.Close()
	if c.listings != nil {
		session.InheritListings(c.listings)
	}
	if request.IsReadOnly {
		session.RefuseFunctionWrites()
	}
	if request.ShowsHiddenKeys {
		session.ShowHiddenKeys()
	}
	statements, err := request.splitStatements(c.getContext(), session)
	if err != nil {
		return response, err
	}
	collector, progress := rowCollector{rowLimit: cmp.Or(request.Limit, defaultLimit), slot: slot, call: c}, scriptProgress{}
	for index, statement := range statements {
		result, err := collector.runStatement(c.getContext(), session, statement.Text)
		progress.recordStatement(session, index+1, result.hasLocalChange, err)
		if refusal, isSQL := errors.AsType[*mysql.SQLError](err); isSQL && request.IsReadOnly && refusal.Num == errorReadOnlyTransaction {
			return response, classRefused.newError(`a function of the statement on line %d changes data, and the request is "read_only"`, statement.Line)
		} else if err != nil {
			failure := classifyError(err, classInternal)
			if index > 0 || progress.committedNumber > 0 {
				failure.Message += fmt.Sprintf(" (statement %d, line %d). %s", index+1, statement.Line, progress.describeOutcome())
			}
			return response, failure
		}
		response.Results = append(response.Results, result)
	}
	if session.HasUncommittedChanges() {
		return response, classSQL.newError("the last transaction has no COMMIT or ROLLBACK. %s", progress.describeOutcome())
	}
	if len(statements) == 1 && response.Results[0].Columns != nil {
		if _, err := (ExportRequest{SQL: statements[0].Text}).GetStatement(); err == nil {
			response.ExportSQL = statements[0].Text
		}
	}
	return response, nil
}

// splitStatements returns the statements of r.SQL, and enforces r.IsReadOnly.
func (r QueryRequest) splitStatements(ctx context.Context, session *engine.Session) (statements []engine.Statement, _ error) {
	for statement, err := range engine.SplitScript(strings.NewReader(r.SQL)) {
		if err != nil {
			return nil, classifyError(err, classInvalidInput)
		}
		if statements = append(statements, statement); !r.IsReadOnly {
			continue
		}
		if isRead, err := session.IsReadStatement(ctx, statement.Text); err != nil {
			return nil, err
		} else if !isRead {
			return nil, classRefused.newError(`the statement on line %d may change data, and the request is "read_only"`, statement.Line)
		}
	}
	return statements, nil
}

// scriptProgress tracks what a script has committed. Statements are numbered from 1, and 0 stands for none.
type scriptProgress struct {
	lastCommit causal.Dot
	// committedNumber is the last statement that made a durable change.
	committedNumber int
	// uncommittedNumber is the first statement that wrote in the open transaction.
	uncommittedNumber int
}

// recordStatement follows each statement, whose error is statementErr.
func (p *scriptProgress) recordStatement(session *engine.Session, number int, hasLocalChange bool, statementErr error) {
	// Even a statement that fails can commit: DDL first ends the open transaction.
	if commit := session.GetLastCommit(); commit != p.lastCommit || hasLocalChange {
		*p = scriptProgress{lastCommit: commit, committedNumber: number}
	}
	if session.HasUncommittedChanges() {
		p.uncommittedNumber = cmp.Or(p.uncommittedNumber, number)
	} else if statementErr == nil {
		p.uncommittedNumber = 0
	}
}

// describeOutcome says what remains of the script if it ends now.
func (p *scriptProgress) describeOutcome() (outcome string) {
	if p.uncommittedNumber > 0 {
		outcome = fmt.Sprintf("The transaction was rolled back, which undid every change from statement %d on. ", p.uncommittedNumber)
	}
	if p.committedNumber == 0 {
		return outcome + "Nothing was committed."
	}
	return outcome + fmt.Sprintf("What was committed up to statement %d stays in effect.", p.committedNumber)
}

// rowCollector gathers the result sets of one request, within its limits.
type rowCollector struct {
	rowLimit  int
	byteCount int
	slot      *resultSlot
	call      *call
}

func (r *rowCollector) runStatement(ctx context.Context, session *engine.Session, statement string) (StatementResult, error) {
	const cellOverheadBytes = 24
	var result StatementResult
	keptCount := 0
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	summary, err := session.Execute(ctx, statement, engine.RowHandler{
		Disconnect:   cancel,
		DeferListing: r.call.deferListing,
		HandleColumns: func(columns []engine.Column) error {
			result.Columns, result.Rows = convertColumns(columns), []Row{}
			return nil
		},
		// The statement runs to its end even past the limits: stopping it would undo what a CALL wrote.
		KeepsRow: func(row []sqltypes.Value) bool {
			if result.IsTruncated = keptCount >= r.rowLimit || r.byteCount > maxQueryResultBytes; !result.IsTruncated {
				keptCount++
				for _, cell := range row {
					r.byteCount += cell.Len() + cellOverheadBytes
				}
			}
			return !result.IsTruncated
		},
		HandleRow: func(row []sqltypes.Value) error {
			if len(result.Rows) < keptCount {
				result.Rows = append(result.Rows, convertRow(row))
			}
			return r.slot.acquireIfLarge(ctx, r.byteCount)
		},
	})
	result.Summary, result.hasLocalChange = convertSummary(summary), summary.HasLocalChange
	return result, err
}

func convertColumns(columns []engine.Column) []Column {
	converted := make([]Column, len(columns))
	for index, column := range columns {
		converted[index] = Column{Name: column.Name, Type: column.Type.String(), IsNumber: tabular.IsNumber(column.Type)}
	}
	return converted
}

func convertRow(row []sqltypes.Value) Row {
	converted := make(Row, len(row))
	for index, cell := range row {
		if !cell.IsNull() {
			converted[index] = new(tabular.FormatCell(cell))
		}
	}
	return converted
}

func convertSummary(result engine.Result) Summary {
	return Summary{RowCount: result.RowCount, LastInsertID: result.LastInsertID, Warnings: result.Warnings}
}
