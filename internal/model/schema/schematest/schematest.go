// Package schematest turns DDL text into schema changes, for tests that run without the SQL engine.
//
// It reads CREATE and DROP of databases, tables and indexes, RENAME TABLE, and ALTER TABLE with ADD,
// CHANGE, MODIFY, RENAME and DROP of columns, indexes and constraints. Unqualified names are in the
// database main, which is created when a statement first needs it.
package schematest

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/dolthub/vitess/go/vt/sqlparser"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/schema"
)

// DefaultDatabase holds the tables whose names are not qualified.
const DefaultDatabase = "main"

// NewCatalog returns the catalog of one record that holds ddl.
func NewCatalog(t testing.TB, ddl string) *schema.Catalog {
	t.Helper()
	changes, _, err := Plan(schema.NewCatalog(), ddl, nil)
	if err != nil {
		t.Fatal(err)
	}
	return schema.NewCatalog().Replay([]schema.Record{{Clock: 1, Dot: causal.Dot{Epoch: 1, Sequence: 1}, Changes: changes}})
}

// GetTable returns the live table with that name in DefaultDatabase, or nil.
func GetTable(catalog *schema.Catalog, name string) *schema.Table {
	if database := catalog.GetDatabase(DefaultDatabase); database != nil {
		return database.GetTable(name)
	}
	return nil
}

// Plan plans the semicolon-separated statements of ddl against catalog, and returns the completed
// changes and the catalog after them. If getSeen is nil, a drop has seen nothing.
func Plan(catalog *schema.Catalog, ddl string, getSeen func(*schema.Table) (causal.Coverage, error)) ([]schema.Change, *schema.Catalog, error) {
	if getSeen == nil {
		getSeen = func(*schema.Table) (causal.Coverage, error) { return nil, nil }
	}
	var changes []schema.Change
	err := Apply(catalog, ddl, func(change schema.Change) (_ *schema.Catalog, err error) {
		change, catalog, err = catalog.Plan(change, getSeen)
		changes = append(changes, change)
		return catalog, err
	})
	if err != nil {
		return nil, nil, err
	}
	return changes, catalog, nil
}

// Apply calls plan with each unplanned change of ddl, for a caller that plans changes itself, such as
// a transaction. plan returns the catalog after the change.
func Apply(catalog *schema.Catalog, ddl string, plan func(schema.Change) (*schema.Catalog, error)) error {
	pieces, err := sqlparser.SplitStatementToPieces(ddl)
	if err != nil {
		return err
	}
	s := &script{catalog: catalog, plan: plan}
	for _, piece := range pieces {
		if strings.TrimSpace(piece) == "" {
			continue
		}
		statement, err := sqlparser.Parse(piece)
		if err == nil {
			err = s.runStatement(statement)
		}
		if err != nil {
			return fmt.Errorf("%s: %w", strings.TrimSpace(piece), err)
		}
	}
	return nil
}

type script struct {
	catalog *schema.Catalog
	plan    func(schema.Change) (*schema.Catalog, error)
}

func (s *script) apply(change schema.Change) (err error) {
	s.catalog, err = s.plan(change)
	return err
}

func (s *script) findDatabase(name string) (*schema.Database, error) {
	name = cmp.Or(name, DefaultDatabase)
	if s.catalog.GetDatabase(name) == nil {
		if name != DefaultDatabase {
			return nil, fmt.Errorf("%w: %s", schema.ErrUnknownDatabase, name)
		}
		if err := s.apply(schema.CreateDatabase(name, "")); err != nil {
			return nil, err
		}
	}
	return s.catalog.GetDatabase(name), nil
}

func (s *script) findTable(name sqlparser.TableName) (*schema.Table, error) {
	database, err := s.findDatabase(name.DbQualifier.String())
	if err != nil {
		return nil, err
	}
	if table := database.GetTable(name.Name.String()); table != nil {
		return table, nil
	}
	return nil, fmt.Errorf("%w: %s", schema.ErrUnknownTable, name.Name)
}

func (s *script) runStatement(statement sqlparser.Statement) error {
	switch typed := statement.(type) {
	case *sqlparser.DBDDL:
		if typed.Action == sqlparser.CreateStr {
			return s.apply(schema.CreateDatabase(typed.DBName, ""))
		}
		database, err := s.findDatabase(typed.DBName)
		if err != nil {
			return err
		}
		return s.apply(schema.DropDatabase(database.ID))
	case *sqlparser.AlterTable:
		for _, ddl := range typed.Statements {
			ddl.Table = typed.Table
			if err := s.runDDL(ddl); err != nil {
				return err
			}
		}
		return nil
	case *sqlparser.DDL:
		return s.runDDL(typed)
	default:
		return errUnsupported
	}
}

var errUnsupported = errors.New("schematest does not read this statement")

func (s *script) runDDL(ddl *sqlparser.DDL) error {
	switch {
	case ddl.Action == sqlparser.CreateStr && ddl.TableSpec != nil:
		database, err := s.findDatabase(ddl.Table.DbQualifier.String())
		if err != nil {
			return err
		}
		definition, err := convertTable(ddl.Table.Name.String(), ddl.TableSpec)
		if err != nil {
			return err
		}
		return s.apply(schema.CreateTable(database.ID, definition))
	case ddl.Action == sqlparser.DropStr || ddl.Action == sqlparser.RenameStr:
		for i, name := range ddl.FromTables {
			table, err := s.findTable(name)
			if err != nil {
				return err
			}
			change := schema.DropTable(table.ID)
			if ddl.Action == sqlparser.RenameStr {
				database, err := s.findDatabase(ddl.ToTables[i].DbQualifier.String())
				if err != nil {
					return err
				}
				change = schema.RenameTable(table.ID, database.ID, ddl.ToTables[i].Name.String())
			}
			if err := s.apply(change); err != nil {
				return err
			}
		}
		return nil
	}
	table, err := s.findTable(ddl.Table)
	if err != nil {
		return err
	}
	change, err := convertAlteration(table, ddl)
	if err != nil {
		return err
	}
	return s.apply(change)
}
