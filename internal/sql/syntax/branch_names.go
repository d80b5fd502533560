package syntax

import (
	"reflect"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// This file keeps a stored object of a branch on that branch. Its text was copied from the node, and a merge can take it back there.

// QualifyWithBranch changes root, a pointer into the definition of an object of databaseName, in place. If that is the database of a branch,
// each database that root names without a branch becomes that of the same branch.
func QualifyWithBranch(root any, databaseName string) {
	if _, branchName, isBranch := strings.Cut(databaseName, "@"); isBranch {
		branchQualifier(branchName).qualifyValue(reflect.ValueOf(root))
	}
}

// branchQualifier is the name of a branch.
type branchQualifier string

func (q branchQualifier) qualifyName(name string) string {
	if name == "" || strings.Contains(name, "@") || strings.EqualFold(name, sql.InformationSchemaDatabaseName) || strings.EqualFold(name, "mysql") {
		return name
	}
	return name + "@" + string(q)
}

func (q branchQualifier) qualifyIdentifier(name *sqlparser.TableIdent) {
	*name = sqlparser.NewTableIdent(q.qualifyName(name.String()))
}

func (q branchQualifier) qualifyValue(node reflect.Value) {
	switch node.Kind() {
	case reflect.Interface:
		if !node.IsNil() { // a struct in an interface cannot change in place
			copied := reflect.New(node.Elem().Type()).Elem()
			copied.Set(node.Elem())
			q.qualifyValue(copied)
			node.Set(copied)
		}
	case reflect.Pointer:
		q.qualifyValue(node.Elem())
	case reflect.Slice:
		for index := range node.Len() {
			q.qualifyValue(node.Index(index))
		}
	case reflect.Struct:
		q.qualifyFields(node.Addr().Interface())
		for _, field := range node.Fields() {
			if field.CanSet() {
				q.qualifyValue(field)
			}
		}
	}
}

func (q branchQualifier) qualifyFields(node any) {
	switch node := node.(type) {
	case *sqlparser.TableName:
		q.qualifyIdentifier(&node.DbQualifier)
	case *sqlparser.FuncExpr:
		q.qualifyIdentifier(&node.Qualifier)
	case *sqlparser.ProcedureName:
		q.qualifyIdentifier(&node.Qualifier)
	case *sqlparser.TriggerName:
		q.qualifyIdentifier(&node.Qualifier)
	case *sqlparser.ShowTablesOpt:
		node.DbName = q.qualifyName(node.DbName)
	case *sqlparser.AuthInformation: // it repeats the names, as databases or as pairs of a database and a table
		for index, name := range node.TargetNames {
			if node.TargetType == sqlparser.AuthTargetType_DatabaseIdentifiers || index%2 == 0 && index+1 < len(node.TargetNames) {
				node.TargetNames[index] = q.qualifyName(name)
			}
		}
	}
}
