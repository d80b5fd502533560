package syntax

import (
	"go/ast"
	"go/build"
	"go/parser"
	gotoken "go/token"
	"maps"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/dolthub/vitess/go/vt/sqlparser"
	"github.com/stretchr/testify/require"
)

func TestEachFieldIsClassifiedOnce(t *testing.T) {
	for _, rule := range nodeRules {
		nodeType := reflect.TypeOf(rule.node)
		var expected []string
		for field := range nodeType.Fields() {
			if rule.refusal == nil {
				expected = append(expected, field.Name)
			}
		}
		classified := slices.AppendSeq(strings.Fields(rule.read+" "+rule.ignored), maps.Keys(rule.refused))
		require.ElementsMatch(t, expected, classified, nodeType.Name())
	}
}

func TestEachNodeTypeIsClassified(t *testing.T) {
	library, err := build.Import(reflect.TypeFor[sqlparser.Select]().PkgPath(), "", build.FindOnly)
	require.NoError(t, err)
	// These are arguments of the parser and intermediate values of its grammar.
	classified := []string{"ParserOptions", "LengthScaleOption", "TLSOptionItem", "AccountLimitItem", "PassLockItem"}
	for _, rule := range nodeRules {
		classified = append(classified, reflect.TypeOf(rule.node).Name())
	}
	expected := []string{"Over"} // it has the fields of WindowDef
	for _, name := range []string{"ast.go", "ast_permissions.go"} {
		file, err := parser.ParseFile(gotoken.NewFileSet(), filepath.Join(library.Dir, name), nil, 0)
		require.NoError(t, err)
		for node := range ast.Preorder(file) {
			if declared, isType := node.(*ast.TypeSpec); isType && declared.Name.IsExported() {
				if _, isStruct := declared.Type.(*ast.StructType); isStruct {
					expected = append(expected, declared.Name.Name)
				}
			}
		}
	}
	require.ElementsMatch(t, expected, classified)
}

func TestColumnKeyOptionsMatchTheParser(t *testing.T) {
	for text, expected := range map[string]sqlparser.ColumnKeyOption{"PRIMARY KEY": ColumnPrimaryKey, "KEY": ColumnKey, "FULLTEXT KEY": columnFulltextKey} {
		tree, err := Parse.ParseSimple("CREATE TABLE t (n INT " + text + ")")
		require.NoError(t, err)
		require.Equal(t, expected, tree.(*sqlparser.DDL).TableSpec.Columns[0].Type.KeyOpt, text)
	}
}
