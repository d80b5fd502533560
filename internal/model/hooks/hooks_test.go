package hooks

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"log"
	"os"
	"path"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/datadriven"
	"github.com/dolthub/go-mysql-server/memory"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/analyzer"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/expression/function"
	"github.com/dolthub/go-mysql-server/sql/expression/function/aggregation"
	"github.com/dolthub/go-mysql-server/sql/information_schema"
	"github.com/dolthub/go-mysql-server/sql/planbuilder"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/sqltypes"
	vitesslog "github.com/dolthub/vitess/go/vt/log"
	"github.com/sirupsen/logrus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// planner.NewAnalyzer depends on the names and the order. Review it before rewriting the expected output.
func TestLibraryRulesAreUnchanged(t *testing.T) {
	datadriven.RunTest(t, "testdata/rules", func(*testing.T, *datadriven.TestData) string {
		var output strings.Builder
		for _, batch := range analyzer.NewDefault(sql.NewDatabaseProvider()).Batches {
			for _, rule := range batch.Rules {
				fmt.Fprintln(&output, batch.Desc, rule.Id)
			}
		}
		return output.String()
	})
}

func TestEditOfBatchAffectsOneAnalyzer(t *testing.T) {
	owner := analyzer.NewDefault(sql.NewDatabaseProvider())
	edited := GetBatches(owner).OnceAfter
	edited.ReplaceRule("optimizeJoins", nil)
	edited.RemoveRule("pushFilters")
	require.Panics(t, func() { edited.RemoveRule("pushFilters") })
	require.Panics(t, func() { WrapRules(owner, nil, "pushFilters") })
	other := GetBatches(analyzer.NewDefault(sql.NewDatabaseProvider())).OnceAfter
	require.Len(t, *other.rules, len(*edited.rules)+1)
	require.NotNil(t, (*other.rules)[other.findRule("optimizeJoins")].Apply)
}

func TestAnalyzerCopiesGlobalBatches(t *testing.T) {
	first, last := GetGlobalBatches()
	defer func(firstRules, lastRules []analyzer.Rule) { *first.rules, *last.rules = firstRules, lastRules }(*first.rules, *last.rules)
	first.AppendRules(nil)
	last.AppendRules(nil)
	addedCount := 0
	WrapRules(analyzer.NewDefault(sql.NewDatabaseProvider()), func(apply analyzer.RuleFunc) analyzer.RuleFunc {
		addedCount++
		return apply
	}, addedRuleID.String())
	require.Equal(t, 2, addedCount)
}

func TestRegistryHasChangedFunctions(t *testing.T) {
	ctx, expected := sql.NewEmptyContext(), expression.NewLiteral(1, types.Int64)
	AddFunctions(sql.FunctionN{Name: "pi"})
	WrapFunctions(func(builtIn sql.Function) sql.CreateFuncNArgs {
		if builtIn.FunctionName() != "pi" {
			return nil
		}
		return func(*sql.Context, ...sql.Expression) (sql.Expression, error) { return expected, nil }
	})
	found, _ := function.NewRegistry().Function(ctx, "", "pi")
	call, err := found.NewInstance(ctx, nil)
	require.NoError(t, err)
	require.Same(t, expected, call)
}

func TestLibraryUsesDefaultParser(t *testing.T) {
	defer SetDefaultParser(sql.DefaultMySQLParser)
	expected := &struct{ sql.Parser }{}
	SetDefaultParser(expected)
	require.Same(t, expected, sql.GetParser(sql.EngineOverrides{}))
}

func TestSessionHasChangedVariables(t *testing.T) {
	errRefused := errors.New("refused")
	InitializeVariables(nil, map[string]any{"lc_messages": "sv_SE"})
	SetVariableValidator("lc_messages", func(*sql.Context, sql.SystemVariableScope, sql.SystemVarValue) error { return errRefused })
	defer SetVariableValidator("lc_messages", nil)
	ctx := sql.NewEmptyContext()
	require.ErrorIs(t, ctx.SetSessionVariable(ctx, "lc_messages", "de_DE"), errRefused)
	setting, err := ctx.GetSessionVariable(ctx, "lc_messages")
	require.NoError(t, err)
	require.Equal(t, "sv_SE", setting)
}

func TestLogsAreDiscarded(t *testing.T) {
	var output bytes.Buffer
	log.SetOutput(&output)
	defer log.SetOutput(os.Stderr)
	vitesslog.Errorf("before")
	DiscardLogs()
	vitesslog.Errorf("after")
	require.Regexp(t, `^[^\n]*before\n$`, output.String())
	require.False(t, sql.NewEmptyContext().GetLogger().Logger.IsLevelEnabled(logrus.ErrorLevel))
}

func TestPrivatePartsOfConnection(t *testing.T) {
	connection, output := new(mysql.Conn), new(bytes.Buffer)
	*findField[*bufio.Reader](connection, "bufferedReader") = bufio.NewReader(nil)
	GetReadBuffer(connection).Reset(strings.NewReader("\x01\x00\x00\x01a"))
	require.Zero(t, TakeSequenceNumber(connection))
	payload, err := connection.ReadPacket(t.Context()) // it requires the sequence number 1
	require.NoError(t, err)
	require.Equal(t, "a", string(payload))

	writer := bufio.NewWriter(output)
	*findField[*bufio.Writer](connection, "bufferedWriter") = writer
	require.NoError(t, errors.Join(writer.WriteByte('b'), FlushWrites(connection)))
	require.Equal(t, "b", output.String())

	parameter, end, isValid := ParseParameterValue([]byte{0, 0xfe, 0xff}, sqltypes.Int16, 1)
	require.Equal(t, []any{"-2", 3, true}, []any{parameter.ToString(), end, isValid})
}

func TestPrivatePartsOfPlans(t *testing.T) {
	require.Equal(t, -7, NewScopeAtDepth(-7).RecursionDepth())

	order := sql.SortConditions{{Expr: expression.NewLiteral(1, types.Int64), Order: sql.Descending}}
	require.Equal(t, ConcatenationOptions{"|", 9, true, order}, GetConcatenationOptions(aggregation.NewGroupConcat("distinct ", order, "|", nil, 9)))

	shared, _, err := information_schema.NewInformationSchemaDatabase().GetTableInsensitive(sql.NewEmptyContext(), "routines")
	require.NoError(t, err)
	require.NotSame(t, shared, CopyTable(shared))
	require.Equal(t, shared.Name(), CopyTable(shared).Name())
}

// nestedViewDatabase has a view of each name, which reads the view whose name is one byte shorter.
type nestedViewDatabase struct {
	*memory.Database
	depths map[string]int
}

func (d nestedViewDatabase) GetViewDefinition(_ *sql.Context, name string) (sql.ViewDefinition, bool, error) {
	query := strings.TrimSuffix("SELECT 1 FROM "+name[1:], " FROM ")
	d.depths[name] = CountExpandingViews() - 1
	return sql.ViewDefinition{Name: name, TextDefinition: query, CreateViewStatement: "CREATE VIEW " + name + " AS " + query}, true, nil
}

func TestEnclosingViewsAreCounted(t *testing.T) {
	ctx, database := sql.NewEmptyContext(), nestedViewDatabase{memory.NewDatabase("main"), map[string]int{}}
	ctx.SetCurrentDatabase("main")
	_, _, _, _, err := planbuilder.New(ctx, analyzer.NewDefault(sql.NewDatabaseProvider(database)).Catalog, nil).Parse("SELECT 1 FROM vvv", nil, false)
	require.NoError(t, err)
	require.Equal(t, map[string]int{"vvv": 0, "vv": 1, "v": 2}, database.depths)
}

func TestNoOtherPackageHasHooks(t *testing.T) {
	importerCount := 0
	require.NoError(t, filepath.WalkDir("../..", func(filePath string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(filePath, ".go") || strings.HasSuffix(filePath, "_test.go") || filepath.Base(filepath.Dir(filePath)) == "hooks" {
			return err
		}
		source, err := os.ReadFile(filePath)
		if err != nil || !bytes.Contains(source, []byte(libraryPathPrefix)) {
			return err
		}
		importerCount++
		for _, hook := range []string{"go:linkname", "UnsafePointer", ".Id.String()", ".NotifyChanged ="} {
			assert.False(t, bytes.Contains(source, []byte(hook)), "%s uses %s", filePath, hook)
		}
		file, err := parser.ParseFile(token.NewFileSet(), filePath, source, 0)
		assert.Empty(t, listAssignedGlobals(file), "%s assigns variables of a library", filePath)
		return err
	}))
	require.Positive(t, importerCount)
}

const libraryPathPrefix = `"github.com/dolthub/`

func listAssignedGlobals(file *ast.File) (names []string) {
	isLibrary := map[string]bool{}
	for _, imported := range file.Imports {
		name := path.Base(strings.Trim(imported.Path.Value, `"`))
		if imported.Name != nil {
			name = imported.Name.Name
		}
		isLibrary[name] = strings.HasPrefix(imported.Path.Value, libraryPathPrefix)
	}
	for node := range ast.Preorder(file) {
		assignment, isAssignment := node.(*ast.AssignStmt)
		for index := 0; isAssignment && index < len(assignment.Lhs); index++ {
			target := assignment.Lhs[index]
			if element, isElement := target.(*ast.IndexExpr); isElement {
				target = element.X
			}
			if selector, isSelector := target.(*ast.SelectorExpr); isSelector {
				if qualifier, isName := selector.X.(*ast.Ident); isName && isLibrary[qualifier.Name] {
					names = append(names, qualifier.Name+"."+selector.Sel.Name)
				}
			}
		}
	}
	return names
}
