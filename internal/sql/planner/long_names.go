package planner

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/analyzer"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
)

// This file corrects the rules that limit a new name to 64 bytes instead of characters: they see a short alias.

// shortenName returns name unless it is valid and has too many bytes.
func shortenName(name string) string {
	const prefixLength = 12
	if len(name) <= sql.MaxIdentifierLength || utf8.RuneCountInString(name) > sql.MaxIdentifierLength {
		return name
	}
	digest := sha256.Sum256([]byte(strings.ToLower(name)))
	return fmt.Sprintf("%.*s...%x", prefixLength, name, digest[:6])
}

func allowLongNames(validate analyzer.RuleFunc) analyzer.RuleFunc {
	return func(
		ctx *sql.Context, a *analyzer.Analyzer, root sql.Node, scope *plan.Scope, selector analyzer.RuleSelector, flags *sql.QueryFlags,
	) (sql.Node, transform.TreeIdentity, error) {
		validated, identity, err := validate(ctx, a, root, scope, selector, flags)
		if !sql.ErrInvalidIdentifier.Is(err) {
			return validated, identity, err
		}
		if create, isCreate := root.(*plan.CreateTable); isCreate {
			if err = nil; create.Select() == nil { // the rule runs again once the query has added its columns
				_, _, err = validate(ctx, a, shortenCreatedNames(create), scope, selector, flags)
			}
			return root, transform.SameTree, err
		}
		originals := shortenAlteredNames(ctx, root)
		validated, identity, err = validate(ctx, a, root, scope, selector, flags)
		restoreNames(ctx, validated, originals)
		return validated, identity, err
	}
}

// shortenCreatedNames returns a copy of create with all that its validation reads.
func shortenCreatedNames(create *plan.CreateTable) *plan.CreateTable {
	specification := &plan.TableSpec{Schema: sql.PrimaryKeySchema{Schema: create.PkSchema().Copy(), PkOrdinals: create.PkSchema().PkOrdinals}}
	for _, column := range specification.Schema.Schema {
		column.Name = shortenName(column.Name)
	}
	for _, index := range create.Indexes() {
		shortened := *index
		shortened.Name, shortened.Columns = shortenName(index.Name), slices.Clone(index.Columns)
		for ordinal, column := range index.Columns {
			shortened.Columns[ordinal].Name = shortenName(column.Name)
		}
		specification.IdxDefs = append(specification.IdxDefs, &shortened)
	}
	for _, check := range create.Checks() {
		specification.ChDefs = append(specification.ChDefs, &sql.CheckConstraint{Name: shortenName(check.Name), Expr: check.Expr})
	}
	for _, key := range create.ForeignKeys() {
		specification.FkDefs = append(specification.FkDefs, &sql.ForeignKeyConstraint{Name: shortenName(key.Name)})
	}
	return plan.NewCreateTable(create.Database(), shortenName(create.Name()), false, false, specification)
}

// shortenAlteredNames replaces the names that the clauses of root define, and their uses in later clauses. It returns the originals.
func shortenAlteredNames(ctx *sql.Context, root sql.Node) map[*string]string {
	originals, addedColumns := map[*string]string{}, map[string]bool{}
	replaceName := func(name *string) {
		if shortened := shortenName(*name); shortened != *name {
			originals[name], *name = *name, shortened
		}
	}
	addColumn := func(name *string) {
		addedColumns[strings.ToLower(*name)] = true
		replaceName(name)
	}
	replaceUse := func(name *string) {
		if addedColumns[strings.ToLower(*name)] {
			replaceName(name)
		}
	}
	transform.InspectWithOpaque(ctx, root, func(ctx *sql.Context, node sql.Node) bool {
		switch node := node.(type) {
		case *plan.RenameTable:
			for index := range node.NewNames {
				replaceName(&node.NewNames[index])
			}
		case *plan.CreateCheck:
			replaceName(&node.Check.Name)
		case *plan.CreateForeignKey:
			replaceName(&node.FkDef.Name)
		case *plan.AddColumn:
			if order := node.Order(ctx); order != nil {
				replaceUse(&order.AfterColumn)
			}
			addColumn(&node.Column().Name)
		case *plan.RenameColumn:
			addColumn(&node.NewColumnName)
		case *plan.ModifyColumn:
			replaceName(&node.NewColumn().Name)
		case *plan.AlterIndex:
			if node.Action != plan.IndexAction_Drop {
				replaceName(&node.IndexName)
			}
			for index := range node.Columns {
				replaceUse(&node.Columns[index].Name)
			}
		}
		return true
	})
	return originals
}

// restoreNames undoes shortenAlteredNames, also in the copies that validated, which can be nil, has of its clauses.
func restoreNames(ctx *sql.Context, validated sql.Node, originals map[*string]string) {
	byAlias := map[string]string{}
	for name, original := range originals {
		byAlias[*name], *name = original, original
	}
	restoreName := func(name *string) {
		if original, isAlias := byAlias[*name]; isAlias {
			*name = original
		}
	}
	if validated == nil {
		return
	}
	transform.InspectWithOpaque(ctx, validated, func(_ *sql.Context, node sql.Node) bool {
		switch node := node.(type) {
		case *plan.RenameColumn:
			restoreName(&node.NewColumnName)
		case *plan.AlterIndex:
			restoreName(&node.IndexName)
		}
		if target, hasSchema := node.(sql.SchemaTarget); hasSchema {
			for _, column := range target.TargetSchema() {
				restoreName(&column.Name)
			}
		}
		return true
	})
}
