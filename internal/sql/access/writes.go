package access

import (
	"cmp"
	"reflect"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"meshdb/internal/model/schema"
	"meshdb/internal/sql/syntax"
)

// This file checks INSERT, UPDATE and DELETE. As in MySQL, a target needs SELECT only if one of its columns is read.

// visitJoin visits the parts of a FROM clause that are no joins, and each join with USING or NATURAL or a condition.
func visitJoin(from sqlparser.TableExprs, visit func(sqlparser.TableExpr) error) (err error) {
	for part := range syntax.ListJoinParts(from) {
		err = cmp.Or(err, visit(part))
	}
	return err
}

// listSources returns the tables and views that a FROM clause names.
func (s scope) listSources(from sqlparser.TableExprs) (sources []table, _ error) {
	err := visitJoin(from, func(part sqlparser.TableExpr) error {
		found, isNamed, err := s.findSource(part)
		if isNamed {
			sources = append(sources, found)
		}
		return err
	})
	return sources, err
}

// findSource sets isNamed if part is a table or a view, and not a derived table or a common table expression.
func (s scope) findSource(part sqlparser.TableExpr) (_ table, isNamed bool, err error) {
	if source, isAliased := part.(*sqlparser.AliasedTableExpr); isAliased {
		if name, isName := source.Expr.(sqlparser.TableName); isName && !isListed(s.expressionNames, name) && !isListed(s.recursiveNames, name) {
			found, err := s.findTable(name, source.As)
			return found, true, err
		}
	}
	return table{}, false, nil
}

// mayHaveAlias ignores the database of name, as parts of the plan builder do.
func (t table) mayHaveAlias(name sqlparser.TableName) bool {
	return syntax.MayBeSameName(t.alias, name.Name.String())
}

// hasAlias reports whether name certainly means t.
func (t table) hasAlias(name sqlparser.TableName) bool {
	return syntax.IsSameName(t.alias, name.Name.String()) && (name.DbQualifier.IsEmpty() || syntax.IsSameName(t.databaseName, name.DbQualifier.String()))
}

func (t table) findColumn(column *sqlparser.ColName, isMatch func(left, right string) bool) (isFound bool) {
	return t.definition != nil && slices.ContainsFunc(t.definition.Columns, func(stored *schema.Column) bool { return isMatch(stored.Name, column.Name.String()) })
}

// hasColumn reports whether column certainly exists in t.
func (t table) hasColumn(column *sqlparser.ColName) bool {
	return (column.Qualifier.IsEmpty() || t.hasAlias(column.Qualifier)) && t.findColumn(column, syntax.IsSameName)
}

// mayHaveColumn is also true for a view, and for a table that does not exist yet, which a trigger can name.
func (t table) mayHaveColumn(column *sqlparser.ColName) bool {
	if !column.Qualifier.IsEmpty() {
		return t.mayHaveAlias(column.Qualifier)
	}
	return t.findColumn(column, syntax.MayBeSameName) || t.definition == nil && !strings.HasPrefix(column.Name.String(), "@")
}

// checkColumn checks the read of a column that can be one of a target.
func (s scope) checkColumn(column *sqlparser.ColName) (err error) {
	if column.Qualifier.DbQualifier.IsEmpty() && slices.ContainsFunc(s.innerTables, func(inner table) bool { return inner.hasColumn(column) }) {
		return nil
	}
	for _, target := range s.writtenTables {
		if target.mayHaveColumn(column) {
			err = cmp.Or(err, s.requirePrivileges(target, sql.PrivilegeType_Select))
		}
	}
	return err
}

func (s scope) checkTargetsAreReadable() (err error) {
	for _, target := range s.writtenTables {
		err = cmp.Or(err, s.requirePrivileges(target, sql.PrivilegeType_Select))
	}
	return err
}

func (s scope) checkInsert(insert *sqlparser.Insert) error {
	target, err := s.findTable(insert.Table, sqlparser.TableIdent{})
	privileges := []sql.PrivilegeType{sql.PrivilegeType_Insert}
	if insert.Action == sqlparser.ReplaceStr {
		privileges = append(privileges, sql.PrivilegeType_Delete)
	}
	if len(insert.OnDup) > 0 {
		privileges = append(privileges, sql.PrivilegeType_Update)
	}
	if len(insert.Returning) > 0 {
		privileges = append(privileges, sql.PrivilegeType_Select)
	}
	for _, privilege := range privileges {
		err = cmp.Or(err, s.checkUse(target, privilege))
	}
	if err = cmp.Or(err, s.checkFields(reflect.ValueOf(insert).Elem(), "OnDup")); err != nil {
		return err
	}
	s.writtenTables = []table{target}
	return s.checkValue(reflect.ValueOf(insert.OnDup))
}

func (s scope) checkUpdate(update *sqlparser.Update) error {
	sources, err := s.listSources(update.TableExprs)
	for _, assignment := range update.Exprs {
		// A name without a qualifier is ambiguous if a view has it too.
		isStored := assignment.Name.Qualifier.IsEmpty() && slices.ContainsFunc(sources, func(source table) bool { return source.hasColumn(assignment.Name) })
		targets := slices.DeleteFunc(slices.Clone(sources), func(source table) bool {
			return !source.mayHaveColumn(assignment.Name) || isStored && source.view != nil
		})
		if len(targets) == 0 {
			targets = sources
		}
		s.writtenTables = append(s.writtenTables, targets...)
	}
	return cmp.Or(err, s.checkJoinedWrite(update, update.TableExprs, update.Returning, sql.PrivilegeType_Update))
}

func (s scope) checkDelete(deletion *sqlparser.Delete) error {
	sources, err := s.listSources(deletion.TableExprs)
	s.writtenTables = slices.DeleteFunc(slices.Clone(sources), func(source table) bool { return !slices.ContainsFunc(deletion.Targets, source.mayHaveAlias) })
	if len(s.writtenTables) == 0 {
		s.writtenTables = sources
	}
	return cmp.Or(err, s.checkJoinedWrite(deletion, deletion.TableExprs, deletion.Returning, sql.PrivilegeType_Delete))
}

// checkJoinedWrite checks an UPDATE or DELETE of s.writtenTables.
func (s scope) checkJoinedWrite(write sqlparser.Statement, from sqlparser.TableExprs, returning sqlparser.SelectExprs, privilege sql.PrivilegeType) (err error) {
	for _, target := range s.writtenTables {
		err = cmp.Or(err, s.checkUse(target, privilege))
	}
	if len(returning) > 0 {
		err = cmp.Or(err, s.checkTargetsAreReadable())
	}
	return cmp.Or(err, visitJoin(from, s.checkJoinPart), s.checkFields(reflect.ValueOf(write).Elem(), "TableExprs"))
}

func (s scope) checkJoinPart(part sqlparser.TableExpr) error {
	if join, isJoin := part.(*sqlparser.JoinTableExpr); isJoin {
		if len(join.Condition.Using) > 0 || strings.HasPrefix(join.Join, "natural") {
			return s.checkTargetsAreReadable()
		}
		return s.checkValue(reflect.ValueOf(join.Condition))
	}
	if source, isNamed, err := s.findSource(part); err != nil || isNamed && slices.Contains(s.writtenTables, source) {
		return err
	}
	return s.checkValue(reflect.ValueOf(part))
}
