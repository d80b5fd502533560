// Package access decides whether an account may run a statement, from every table that the statement reads and writes.
// go-mysql-server checks only the privilege of a statement's verb, in the session's current database, and none for a name
// that equals that of a common table expression.
//
// Invariants:
//   - Every field of the syntax tree is visited, so that a table needs SELECT wherever it is named, unless a write only targets it.
//   - A name that can mean several tables needs the privilege on each.
//   - The tables of a view are checked whenever it is read.
package access

import (
	"cmp"
	"reflect"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"meshdb/internal/model/schema"
	"meshdb/internal/sql/backend"
	"meshdb/internal/sql/binder"
)

// Account holds privileges.
type Account interface {
	// GetName returns the account as 'user'@'host'.
	GetName() string
	// HasPrivilege reports whether the account has a privilege on a table or, if table is empty, on all of database.
	HasPrivilege(privilege sql.PrivilegeType, database, table string) bool
	// HasAnyPrivilege reports whether the account has any privilege on a table or, if table is empty, in database.
	HasAnyPrivilege(database, table string) bool
	CanExecute(database, procedure string) bool
	HasFunctionPrivilege(privilege sql.PrivilegeType, database, name string) bool
	HasCreatedBranch(branchName string) bool
}

// Request describes who runs a statement, and where.
type Request struct {
	Account Account
	// DatabaseName is that of the names without a qualifier.
	DatabaseName string
	// FindDefiner returns the account of a schema.StoredObject's Definer, or nil.
	FindDefiner func(definer string) Account
}

// CheckStatement fails with error 1044 or 1142 unless the account may read and write what tree does. It leaves a missing
// table or column to the plan builder. targets is not nil, and lists the stored tables on which it has found a privilege to write.
func CheckStatement(ctx *sql.Context, request Request, tree sqlparser.Statement) (targets []backend.TableIdentity, _ error) {
	root := newScope(ctx, request)
	err := root.checkValue(reflect.ValueOf(tree))
	return root.targets, err
}

func newScope(ctx *sql.Context, request Request) scope {
	return scope{checker: &checker{ctx, request, map[viewKey]bool{}, []backend.TableIdentity{}, false}, databaseName: request.DatabaseName}
}

// CheckViews is CheckStatement for only the definitions of the views that tree uses. A name can have become that of a view since tree was authorized.
func CheckViews(ctx *sql.Context, request Request, tree sqlparser.Statement) error {
	root := newScope(ctx, request)
	root.checksOnlyViews = true
	return root.checkValue(reflect.ValueOf(tree))
}

type checker struct {
	ctx *sql.Context
	Request
	// visitedViews also ends a cycle of views, which the plan builder reports.
	visitedViews map[viewKey]bool
	targets      []backend.TableIdentity
	isExplained  bool
}

type viewKey struct {
	view         *schema.StoredObject
	databaseName string
	definer      viewDefiner
	privilege    sql.PrivilegeType
}

// viewDefiner is the account that created a view, whose privileges cover the tables of the view's own branch.
type viewDefiner struct {
	account    Account
	branchName string
}

// scope is what the names of a part of a statement mean.
type scope struct {
	*checker
	databaseName string
	// definer is that of the innermost enclosing view that has one.
	definer viewDefiner
	// hidesTemporaryTables is true in a view, and for the parent of a foreign key.
	hidesTemporaryTables bool
	// checksOnlyViews is true outside the views of a statement of CheckViews.
	checksOnlyViews bool
	// expressionNames lists the visible common table expressions, and recursiveNames those whose definition is being visited.
	expressionNames, recursiveNames []string
	// writtenTables lists the targets of the enclosing write, and innerTables the tables of the queries that hide their columns.
	writtenTables, innerTables []table
}

// table is a reference to a table or a view.
type table struct {
	databaseName, name, alias string
	// definition is nil unless a stored table has the name.
	definition *schema.Table
	view       *schema.StoredObject
	// isTemporary is true for a table of the session, which needs no privilege.
	isTemporary bool
}

func (s scope) findTable(name sqlparser.TableName, alias sqlparser.TableIdent) (table, error) {
	found := table{databaseName: cmp.Or(name.DbQualifier.String(), s.databaseName), name: name.Name.String()}
	found.alias = cmp.Or(alias.String(), found.name)
	if found.definition = backend.FindPastDefinition(s.ctx, found.name); found.definition != nil { // package asof has checked it
		found.isTemporary = true
		return found, nil
	} else if !s.hidesTemporaryTables {
		found.definition = backend.FindTemporaryDefinition(s.ctx, backend.TableName{Database: found.databaseName, Name: found.name})
		if found.isTemporary = found.definition != nil; found.isTemporary {
			return found, nil
		}
	}
	database, err := backend.FindDatabaseDefinition(s.ctx, found.databaseName)
	if err == nil && database.Name == "" {
		database, err = backend.FindDatabaseDefinition(s.ctx, strings.ToLower(found.databaseName))
	}
	if lowercase := strings.ToLower(found.name); err == nil { // the plan builder can look for either spelling
		found.definition = cmp.Or(database.GetTable(found.name), database.GetTable(lowercase))
		found.view = cmp.Or(database.GetObject(schema.ObjectView, found.name), database.GetObject(schema.ObjectView, lowercase))
	}
	return found, err
}

// requirePrivileges checks all of privileges on one table.
func (s scope) requirePrivileges(checked table, privileges ...sql.PrivilegeType) error {
	if checked.isTemporary || checked.databaseName == "" || strings.EqualFold(checked.databaseName, sql.InformationSchemaDatabaseName) {
		return nil
	}
	if s.checksOnlyViews {
		return nil
	} else if checked.definition == nil && checked.view == nil && backend.IsSystemTable(checked.name) {
		checked.databaseName = backend.GetGoverningDatabase(checked.databaseName, checked.name)
	}
	for _, privilege := range privileges {
		if !s.isAllowed(Account.HasPrivilege, privilege, checked) {
			return s.newDenial(privilege.String(), checked)
		}
	}
	return nil
}

// isAllowed applies holds to the account and then to the definer. On a branch that the account created, the definer's privileges on
// the node count too.
func (s scope) isAllowed(holds func(_ Account, _ sql.PrivilegeType, database, name string) bool, privilege sql.PrivilegeType, checked table) bool {
	databaseName, branchName := backend.SplitDatabaseName(checked.databaseName)
	definer := s.definer.account
	return holds(s.Account, privilege, checked.databaseName, checked.name) || definer != nil && s.definer.branchName == branchName &&
		(holds(definer, privilege, checked.databaseName, checked.name) || s.Account.HasCreatedBranch(branchName) && holds(definer, privilege, databaseName, checked.name))
}

func (s scope) newDenial(command string, denied table) error {
	if !s.Account.HasAnyPrivilege(denied.databaseName, "") {
		return s.newDatabaseDenial(denied.databaseName)
	}
	const errorTableAccessDenied = 1142
	return mysql.NewSQLError(errorTableAccessDenied, "42000", "%s command denied to user %s for `%s`.`%s`",
		command, s.Account.GetName(), denied.databaseName, denied.name)
}

func (s scope) newDatabaseDenial(databaseName string) error {
	return mysql.NewSQLError(mysql.ERDBAccessDenied, "42000", "Access denied for user %s to database '%s'", s.Account.GetName(), databaseName)
}

// checkValue uses reflection, because sqlparser.Walk skips many clauses.
func (s scope) checkValue(node reflect.Value) (err error) {
	switch node.Kind() {
	case reflect.Interface:
		return s.checkValue(node.Elem())
	case reflect.Pointer:
		if !node.IsNil() && node.CanInterface() {
			return s.checkNode(node)
		}
	case reflect.Struct:
		if node.Type() == reflect.TypeFor[sqlparser.InjectedExpr]() {
			if deferred, isDeferred := node.FieldByName("Expression").Interface().(*binder.DeferredColumn); isDeferred {
				return s.checkColumn(deferred.Name)
			}
			return s.checkValue(node.FieldByName("Children"))
		}
		return s.checkFields(node)
	case reflect.Slice:
		for index := 0; err == nil && index < node.Len(); index++ {
			err = s.checkValue(node.Index(index))
		}
	}
	return err
}

// checkFields visits a struct, apart from its WITH clause and the fields that the caller visits itself.
func (s scope) checkFields(node reflect.Value, skippedNames ...string) (err error) {
	for index := 0; err == nil && index < node.NumField(); index++ {
		field := node.Field(index)
		if field.Type() != reflect.TypeFor[sqlparser.AuthInformation]() && field.Type() != reflect.TypeFor[*sqlparser.With]() &&
			(len(skippedNames) == 0 || !slices.Contains(skippedNames, node.Type().Field(index).Name)) {
			err = s.checkValue(field)
		}
	}
	return err
}

func (s scope) checkNode(pointer reflect.Value) (err error) {
	switch node := pointer.Interface().(type) {
	case *sqlparser.SQLVal, *sqlparser.ValuesFuncExpr, sql.Type:
		return nil
	case *sqlparser.ColName:
		return s.checkColumn(node)
	case *sqlparser.AssignmentExpr:
		return s.checkValue(reflect.ValueOf(node.Expr))
	case *sqlparser.AliasedTableExpr:
		err = s.checkSource(node)
	}
	if err != nil || pointer.Elem().Kind() != reflect.Struct {
		return cmp.Or(err, s.checkValue(pointer.Elem()))
	}
	for _, field := range pointer.Elem().Fields() {
		if field.Type() == reflect.TypeFor[*sqlparser.With]() && !field.IsNil() {
			if s, err = s.addExpressions(field.Interface().(*sqlparser.With)); err != nil {
				return err
			}
		}
	}
	switch node := pointer.Interface().(type) {
	case *sqlparser.Select:
		return s.checkSelect(node)
	case *sqlparser.Insert:
		return s.checkInsert(node)
	case *sqlparser.Update:
		return s.checkUpdate(node)
	case *sqlparser.Delete:
		return s.checkDelete(node)
	}
	if s.checksOnlyViews {
		return s.checkFields(pointer.Elem())
	}
	switch node := pointer.Interface().(type) {
	case *sqlparser.DDL:
		err = s.checkDefinition(node)
	case *sqlparser.DBDDL:
		err = s.checkDatabase(node)
	case *sqlparser.Show:
		err = s.checkShow(node)
	case *sqlparser.Explain:
		s.isExplained = true
	case *sqlparser.Analyze:
		err = s.checkAnalysis(node)
	case *sqlparser.ShowGrants:
		err = s.checkShowGrants(node)
	case *sqlparser.Call:
		err = s.checkCall(node)
	case *sqlparser.FuncExpr:
		err = s.checkFunction(node)
	case *sqlparser.SetVarExpr:
		err = s.checkVariable(node)
	}
	return cmp.Or(err, s.checkFields(pointer.Elem()))
}

// addExpressions checks the definitions of with, and returns the scope of the statement that it belongs to.
func (s scope) addExpressions(with *sqlparser.With) (scope, error) {
	for _, definition := range with.Ctes {
		name, inner := strings.ToLower(definition.As.String()), s
		if with.Recursive {
			inner.recursiveNames = append(slices.Clip(s.recursiveNames), name)
		}
		if err := inner.checkValue(reflect.ValueOf(definition.Expr)); err != nil {
			return s, err
		}
		s.expressionNames = append(slices.Clip(s.expressionNames), name)
	}
	return s, nil
}

func isListed(names []string, name sqlparser.TableName) bool {
	return name.DbQualifier.IsEmpty() && slices.Contains(names, strings.ToLower(name.Name.String()))
}

// checkSource checks a table that a statement reads.
func (s scope) checkSource(source *sqlparser.AliasedTableExpr) error {
	name, isName := source.Expr.(sqlparser.TableName)
	if !isName || isListed(s.expressionNames, name) {
		return nil
	}
	found, err := s.findTable(name, source.As)
	// In some parts of its own definition, the plan builder takes the name of a recursive expression for a table's.
	if err != nil || isListed(s.recursiveNames, name) && found.definition == nil && found.view == nil && !backend.IsSystemTable(found.name) {
		return err
	}
	return s.checkRead(found)
}

func (s scope) checkRead(read table) error { return s.checkUse(read, sql.PrivilegeType_Select) }

// checkUse requires privilege on a table. For a view, it also requires that on the tables of its FROM clause, and SELECT on all that it reads.
func (s scope) checkUse(read table, privilege sql.PrivilegeType) error {
	if err := s.requirePrivileges(read, privilege); err != nil {
		return err
	} else if read.definition != nil && privilege != sql.PrivilegeType_Select {
		s.targets = append(s.targets, backend.NewTableIdentity(read.databaseName, read.definition))
	}
	if read.view == nil {
		return nil
	} else if s.isExplained {
		if err := s.CheckExplainedView(read.databaseName, read.name); err != nil {
			return err
		}
	}
	inner := scope{checker: s.checker, databaseName: read.databaseName, definer: s.definer, hidesTemporaryTables: true}
	if read.view.Definer != "" {
		inner.definer.account = s.FindDefiner(read.view.Definer)
		_, inner.definer.branchName = backend.SplitDatabaseName(read.databaseName)
	}
	key := viewKey{read.view, read.databaseName, inner.definer, privilege}
	if s.visitedViews[key] {
		return nil
	}
	s.visitedViews[key] = true
	tree, _, _, err := binder.Parse(s.ctx, backend.GetViewStatement(s.ctx, read.databaseName, read.view), ';', false, sql.NewSqlModeFromString(read.view.SQLMode).ParserOptions())
	if definition, isDefinition := tree.(*sqlparser.DDL); isDefinition && definition.ViewSpec != nil {
		if query, isSelect := definition.ViewSpec.ViewExpr.(*sqlparser.Select); isSelect && privilege != sql.PrivilegeType_Select {
			var targets []table
			targets, err = inner.listSources(query.From)
			for _, target := range targets {
				err = cmp.Or(err, inner.checkUse(target, privilege))
			}
		}
		return cmp.Or(err, inner.checkValue(reflect.ValueOf(definition.ViewSpec.ViewExpr)))
	}
	return err
}

func (s scope) checkSelect(query *sqlparser.Select) error {
	if err := s.checkValue(reflect.ValueOf(query.From)); err != nil {
		return err
	}
	if len(s.writtenTables) > 0 {
		sources, err := s.listSources(query.From)
		if err != nil {
			return err
		}
		s.innerTables = slices.Concat(s.innerTables, sources)
	}
	return s.checkFields(reflect.ValueOf(query).Elem(), "From")
}
