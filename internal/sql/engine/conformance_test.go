package engine

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/enginetest"
	"github.com/dolthub/go-mysql-server/enginetest/queries"
	"github.com/dolthub/go-mysql-server/enginetest/scriptgen/setup"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/stretchr/testify/require"

	"meshdb/internal/model/typing"
	"meshdb/internal/storage/store/storetest"
)

// This file runs go-mysql-server's own test data through Session.runStatement. Its harness is not used,
// because that commits by itself and expects its own error types; here errors are compared by number.

type setupData = [][]setup.SetupScript

var writeSetup = setupData{
	setup.MydbData, setup.MytableData, setup.Mytable_del_idxData,
	setup.KeylessData, setup.Keyless_idxData, setup.NiltableData, setup.TypestableData,
	setup.EmptytableData, setup.OthertableData, setup.Othertable_del_idxData,
	setup.FloattableData, setup.Pk_tablesData, setup.TabletestData, setup.AutoincrementData,
}

func TestConformanceOfQueries(t *testing.T) {
	t.Parallel()
	for name, suite := range map[string]struct {
		data  setupData
		tests []queries.QueryTest
	}{
		"query":   {setup.SimpleSetup, slices.Concat(queries.QueryTests, queries.KeylessQueries)},
		"join":    {append(setupData{setup.Comp_index_tablesData}, setup.SimpleSetup...), queries.JoinQueryTests},
		"index":   {setup.ComplexIndexSetup, queries.ComplexIndexQueries},
		"null":    {setupData{setup.MydbData, setup.Null_rangesData}, queries.NullRangeTests},
		"ordinal": {setupData{setup.MydbData, setup.Ordinals_ddlData}, queries.OrdinalDDLQueries},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			session := newConformanceNode(t, append(setupData{setup.MydbData}, suite.data...)).root
			for _, test := range suite.tests {
				if !test.Skip && test.Dialect != "postgres" {
					t.Run(test.Query, func(t *testing.T) {
						skipIfListed(t, test.Query)
						session.checkAssertion(t, queries.ScriptTestAssertion{Query: test.Query, Expected: test.Expected, Bindings: test.Bindings})
					})
				}
			}
		})
	}
}

func TestConformanceOfWrites(t *testing.T) {
	t.Parallel()
	session := newConformanceNode(t, writeSetup).root
	for _, test := range slices.Concat(queries.InsertQueries, queries.ReplaceQueries, queries.UpdateWriteQueryTests, queries.UpdateIgnoreTests, queries.DeleteTests, queries.DeleteJoinTests) {
		if test.Skip || test.Dialect == "postgres" {
			continue
		}
		t.Run(test.WriteQuery, func(t *testing.T) {
			skipIfListed(t, test.WriteQuery)
			skipByKeyword(t, test.WriteQuery)
			session.execute("BEGIN")
			defer session.execute("ROLLBACK")
			session.checkAssertion(t, queries.ScriptTestAssertion{Query: test.WriteQuery, Expected: test.ExpectedWriteResult, Bindings: test.Bindings,
				SkipResultsCheck: multipleDeletePattern.MatchString(test.WriteQuery)}) // it expects combinations of rows; MySQL counts rows
			session.checkAssertion(t, queries.ScriptTestAssertion{Query: test.SelectQuery, Expected: test.ExpectedSelect})
		})
	}
}

func TestConformanceOfScripts(t *testing.T) {
	t.Parallel()
	for name, suite := range map[string]struct {
		data    setupData
		scripts []queries.ScriptTest
	}{
		"join": {
			nil, slices.Concat(queries.JoinScriptTests, queries.LateralJoinScriptTests, queries.SQLLogicJoinTests, queries.SQLLogicSubqueryTests),
		},
		"index": {nil, slices.Concat(queries.IndexQueries, queries.IndexPrefixQueries)},
		"insert": {
			nil,
			slices.Concat(queries.InsertScripts, queries.InsertIgnoreScripts, queries.InsertErrorScripts,
				queries.InsertDuplicateKeyKeyless, queries.IgnoreWithDuplicateUniqueKeyKeylessScripts),
		},
		"update":          {nil, slices.Concat(queries.UpdateScriptTests, queries.UpdateIgnoreScripts, queries.UpdateErrorScripts)},
		"foreign key":     {setupData{setup.Parent_childData}, queries.ForeignKeyTests},
		"foreign key ddl": {nil, slices.Concat(queries.CreateForeignKeyTests, queries.DropForeignKeyTests)},
		"check":           {nil, queries.ChecksOnUpdateScriptTests},
		"alter":           {setupData{setup.Pk_tablesData}, slices.Concat(queries.AlterTableScripts, queries.AddDropPrimaryKeyScripts)},
		"create": {
			nil, slices.Concat(queries.CreateTableScriptTests, queries.GeneratedColumnTests, queries.ColumnDefaultTests, queries.ViewScripts),
		},
		"trigger":   {setupData{setup.FooData}, slices.Concat(queries.TriggerTests, queries.RollbackTriggerTests)},
		"procedure": {nil, queries.ProcedureLogicTests},
		"general":   {nil, queries.ScriptTests},
	} {
		for _, script := range suite.scripts {
			if !script.Skip && script.Dialect != "postgres" {
				t.Run(name+"/"+script.Name, func(t *testing.T) {
					t.Parallel()
					runConformanceScript(t, suite.data, script)
				})
			}
		}
	}
}

func TestConformanceOfTransactions(t *testing.T) {
	t.Parallel()
	for _, test := range queries.TransactionTests {
		t.Run(test.Name, func(t *testing.T) {
			runConformanceScript(t, nil, queries.ScriptTest{Name: test.Name, SetUpScript: test.SetUpScript, Assertions: test.Assertions})
		})
	}
}

var (
	clientPattern         = regexp.MustCompile(`^/\* client (\w+) \*/`)
	multipleDeletePattern = regexp.MustCompile(`(?i)delete (from )?\w+, `)
	foreignKeyPattern     = regexp.MustCompile(`(?s)CREATE TABLE.*  KEY `)
)

func runConformanceScript(t *testing.T, data setupData, script queries.ScriptTest) {
	if len(script.Assertions) == 0 {
		script.Assertions = []queries.ScriptTestAssertion{{Query: script.Query, Expected: script.Expected, ExpectedErr: script.ExpectedErr}}
	}
	skipIfListed(t, script.Name)
	skipByKeyword(t, fmt.Sprint(script.SetUpScript, script.Assertions))
	node := newConformanceNode(t, append(setupData{setup.MydbData}, data...))
	for _, statement := range script.SetUpScript {
		node.root.checkAssertion(t, queries.ScriptTestAssertion{Query: statement, SkipResultsCheck: true})
	}
	sessions := map[string]testSession{"": node.root}
	for _, assertion := range script.Assertions {
		client := clientPattern.FindString(assertion.Query)
		if _, exists := sessions[client]; !exists || assertion.NewSession {
			sessions[client] = node.openSession(RootAccount, "mydb")
			sessions[client].execute(useBinaryCollation)
		}
		// MySQL shows the index that it adds for a foreign key; meshdb hides it.
		assertion.SkipResultsCheck = assertion.SkipResultsCheck || foreignKeyPattern.MatchString(fmt.Sprint(assertion.Expected))
		if !assertion.Skip && assertion.Dialect != "postgres" && findSkipReason(assertion.Query)+findSkipReason(assertion.ExpectedErrStr) == "" {
			sessions[client].checkAssertion(t, assertion)
		}
	}
}

func newConformanceNode(t *testing.T, data setupData) *testNode {
	node := startEngine(t, storetest.NewNode(t, "clinic"))
	node.root.execute(useBinaryCollation) // it is the library's default
	var finished []*setup.SetupScript
	for _, scripts := range data {
		for i, script := range scripts {
			if slices.Contains(finished, &scripts[i]) {
				continue
			}
			finished = append(finished, &scripts[i])
			for _, statement := range script {
				if !strings.Contains(statement, "comp_vector_index") { // no query here uses it
					node.root.execute(statement)
				}
			}
		}
	}
	return node
}

// checkAssertion skips the rest of the test if meshdb refuses the statement by name.
func (s testSession) checkAssertion(t *testing.T, assertion queries.ScriptTestAssertion) {
	var columns sql.Schema
	var rows []sql.Row
	err := s.runCommand(context.Background(), assertion.Query, func(ctx *sql.Context) error {
		if assertion.Bindings == nil {
			s.warmPlanCache(ctx, assertion.Query)
		}
		statement, _, err := s.parseStatement(ctx, assertion.Query, false)
		if err != nil {
			return err
		}
		statement.bindings = assertion.Bindings
		result, err := s.runStatement(ctx, statement)
		if columns = result.columns; err == nil {
			rows, err = sql.RowIterToRows(ctx, result.rows)
		}
		return err
	})
	if assertion.ExpectedErr != nil || assertion.ExpectedErrStr != "" {
		checkError(t, assertion, err)
		return
	}
	if refusal, ok := errors.AsType[*mysql.SQLError](err); ok && refusal.Num == mysql.ERNotSupportedYet {
		t.Skip(refusal.Message)
	}
	require.NoError(t, err, assertion.Query)
	if assertion.Expected != nil && !assertion.SkipResultsCheck {
		adoptExpectedTypes(assertion.Expected, rows)
		enginetest.CheckResults(sql.NewEmptyContext(), t, nil, removeEmptyOk(assertion.Expected), nil, columns, removeEmptyOk(rows),
			assertion.Query, nil)
	}
}

// checkError requires the MySQL error number of the expected error, if go-mysql-server gives that one.
func checkError(t *testing.T, assertion queries.ScriptTestAssertion, err error) {
	actual, ok := errors.AsType[*mysql.SQLError](err)
	require.True(t, ok, "%s: expected an error, got %v", assertion.Query, err)
	require.NotContains(t, actual.Message, "internal error", assertion.Query)
	require.True(t, actual.Num != mysql.ERParseError || assertion.ExpectedErr == nil || assertion.ExpectedErr == sql.ErrSyntaxError,
		"%s: %v", assertion.Query, err)
	if assertion.ExpectedErr == nil || actual.Num == mysql.ERNotSupportedYet {
		return
	}
	if expected, _ := errors.AsType[*mysql.SQLError](convertError(assertion.ExpectedErr.New())); expected.Num != mysql.ERUnknownError {
		require.Equal(t, cmp.Or(differentErrorNumbers[assertion.Query], expected.Num), actual.Num, "%s: %v", assertion.Query, err)
	}
}

// adoptExpectedTypes gives each number and string the Go type of an equal expected value in its column. No client sees
// that type, and meshdb computes in other ones than go-mysql-server. A string never stands for an expected number, but
// the library writes an expected DECIMAL as a string.
func adoptExpectedTypes(expected, actual []sql.Row) {
	isNumber := func(cell any) bool {
		_, isInteger := typing.GetInteger(cell)
		_, isDecimal := cell.(*apd.Decimal)
		return isInteger || isDecimal || reflect.ValueOf(cell).CanFloat()
	}
	format := func(cell any) string {
		if text, isBinary := cell.([]byte); isBinary {
			return string(text)
		} else if integer, isInteger := typing.GetInteger(cell); isInteger {
			cell = integer
		}
		return strings.TrimSuffix(fmt.Sprint(cell), " 00:00:00 +0000 UTC")
	}
	for _, row := range actual {
		for column, cell := range row {
			for _, other := range expected {
				if column >= len(other) || cell == nil || other[column] == nil {
					continue
				}
				if exact, isDecimal := cell.(*apd.Decimal); isDecimal && reflect.ValueOf(other[column]).CanFloat() {
					row[column], _ = exact.Float64()
				} else if reflect.TypeOf(cell) != reflect.TypeOf(other[column]) && (isNumber(cell) || !isNumber(other[column])) &&
					format(cell) == format(other[column]) {
					row[column] = other[column]
				}
			}
		}
	}
}

// removeEmptyOk makes the two ways to say OK equal: no row, and a row that counts nothing.
func removeEmptyOk(rows []sql.Row) []sql.Row {
	if len(rows) == 0 || len(rows) == 1 && types.IsOkResult(rows[0]) && rows[0][0] == (types.OkResult{}) {
		return nil
	}
	return rows
}
