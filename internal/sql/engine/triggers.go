package engine

import (
	"cmp"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"meshdb/internal/model/schema"
	"meshdb/internal/sql/backend"
	"meshdb/internal/sql/routine"
	"meshdb/internal/sql/syntax"
)

// This file finds and runs the triggers of a table. trigger_rows.go says when.

// triggerState is what a session keeps to run triggers.
type triggerState struct {
	byDatabase map[string]*databaseTriggers
	// activeTables lists the tables whose triggers are running, and those of each statement whose function is.
	activeTables    []backend.TriggerTable
	activeFunctions []*schema.StoredObject
	// collation is that of the innermost running trigger, procedure or function, or unspecified.
	collation sql.CollationID
	// warningLockCount counts the callers of lockWarnings.
	warningLockCount int
	// plans has an entry for each statement of a trigger that the running statement has executed.
	plans map[sqlparser.Statement]triggerPlan
}

// databaseTriggers holds the compiled triggers of one version of a database, by the lowercase name of their table.
type databaseTriggers struct {
	objects []*schema.StoredObject
	byTable map[string][]compiledTrigger
}

// compiledTrigger fails with err, if that is not nil, when it is fired. It does not stop other writes.
type compiledTrigger struct {
	*routine.Program
	err     error
	definer string
	// isLegacy is true for a trigger of formats 1 to 4.
	isLegacy bool
}

func compileTriggers(ctx *sql.Context, databaseName string, objects []*schema.StoredObject) (*databaseTriggers, error) {
	compiled := &databaseTriggers{objects, map[string][]compiledTrigger{}}
	for _, object := range objects {
		if object.Kind != schema.ObjectTrigger {
			continue
		}
		program, err := routine.Compile(ctx, databaseName, backend.GetStatement(object), sql.NewSqlModeFromString(object.SQLMode))
		if program == nil {
			return nil, err
		}
		tableName := strings.ToLower(program.Definition.Table.Name.String())
		earlier := compiled.byTable[tableName]
		index := syntax.FindTriggerIndex(earlier, program.Definition.TriggerSpec.Order, func(trigger compiledTrigger) string {
			return trigger.Definition.TriggerSpec.TrigName.Name.String()
		})
		compiled.byTable[tableName] = slices.Insert(earlier, index, compiledTrigger{program, err, object.Definer, object.IsCollationAssumed})
	}
	return compiled, nil
}

// findTrigger returns -1 unless one of triggers has the name.
func findTrigger(triggers []compiledTrigger, name string) (index int) {
	return slices.IndexFunc(triggers, func(trigger compiledTrigger) bool {
		return trigger.Definition.TriggerSpec.TrigName.Name.EqualString(name)
	})
}

// listTriggers returns the triggers of target in the order in which they run.
func (t *triggerState) listTriggers(ctx *sql.Context, target backend.TriggerTable) ([]compiledTrigger, error) {
	objects, err := target.ListStoredObjects(ctx)
	if len(objects) == 0 {
		return nil, err
	}
	compiled := t.byDatabase[target.GetDatabaseName()]
	if compiled == nil || !slices.Equal(compiled.objects, objects) {
		if compiled, err = compileTriggers(ctx, target.GetDatabaseName(), objects); err != nil {
			return nil, err
		}
		t.byDatabase[target.GetDatabaseName()] = compiled
	}
	return compiled.byTable[strings.ToLower(target.GetName())], nil
}

// listTriggersOf is listTriggers for a table of any kind.
func (t *triggerState) listTriggersOf(ctx *sql.Context, table sql.Table) ([]compiledTrigger, error) {
	if target, isStored := backend.GetTriggerTable(table); isStored {
		return t.listTriggers(ctx, target)
	}
	return nil, nil
}

const errorTableInUse = 1442

// checkInactive refuses a trigger's write to a table whose own triggers are running.
func (t *triggerState) checkInactive(target backend.TriggerTable) error {
	if slices.ContainsFunc(t.activeTables, func(active backend.TriggerTable) bool {
		return active.GetName() == target.GetName() && active.GetDatabaseName() == target.GetDatabaseName()
	}) {
		return mysql.NewSQLError(errorTableInUse, "", "a trigger or function cannot write the table %s, which the statement that invoked it uses", target.GetName())
	}
	return nil
}

// fireTriggers is a backend.TriggerFunc.
func (s *Session) fireTriggers(ctx *sql.Context, target backend.TriggerTable, time, event string, oldRow, newRow sql.Row) error {
	triggers, err := s.triggers.listTriggers(ctx, target)
	defer ctx.GetLastQueryInfo().LastInsertId.Store(ctx.GetLastQueryInfo().LastInsertId.Load())
	for _, trigger := range triggers {
		if declared := trigger.Definition.TriggerSpec; err != nil || declared.Time != time || declared.Event != event {
			continue
		} else if err = trigger.err; err == nil {
			err = s.fireTrigger(ctx, trigger, target, oldRow, newRow)
		}
	}
	return err
}

func (s *Session) fireTrigger(ctx *sql.Context, trigger compiledTrigger, target backend.TriggerTable, oldRow, newRow sql.Row) error {
	defer s.enterProgram(ctx, trigger.definer, target.GetDatabaseName())()
	s.state.isInLegacyProgram = trigger.isLegacy
	s.triggers.activeTables = append(s.triggers.activeTables, target)
	return trigger.FireTrigger(ctx, target, oldRow, newRow, routineRunner{session: s, program: trigger.Program, plans: s.triggers.plans, isTrigger: true})
}

// enterProgram prepares the session for a trigger or function of databaseName, and restores the running statement's state in leave.
func (s *Session) enterProgram(ctx *sql.Context, definer, databaseName string) (leave func()) {
	if _, branchName := backend.SplitDatabaseName(databaseName); branchName != "" {
		definer = "" // whoever may write the branch can replace the routines that the program calls
	}
	unlockWarnings := s.lockWarnings(ctx)
	tables, functions, planRoot, rowWrappers := s.triggers.activeTables, s.triggers.activeFunctions, s.planRoot, s.rowWrappers
	enclosingDefiner, wasInTrigger, wasInStatement, hadAssignedID := s.state.triggerDefiner, s.state.isInTrigger, s.isInStatement, s.hasAssignedInsertID
	wasInLegacyProgram := s.state.isInLegacyProgram
	s.state.triggerDefiner, s.state.isInTrigger, s.isInStatement = definer, true, true
	return func() {
		s.state.isInLegacyProgram = wasInLegacyProgram
		unlockWarnings()
		s.triggers.activeTables, s.triggers.activeFunctions, s.planRoot, s.rowWrappers = tables, functions, planRoot, rowWrappers
		s.state.triggerDefiner, s.state.isInTrigger, s.isInStatement, s.hasAssignedInsertID = enclosingDefiner, wasInTrigger, wasInStatement, hadAssignedID
	}
}

// lockWarnings keeps the statements that are part of another from clearing its warnings.
func (s *Session) lockWarnings(ctx *sql.Context) (unlock func()) {
	s.triggers.warningLockCount++
	ctx.LockWarnings()
	return func() {
		if s.triggers.warningLockCount--; s.triggers.warningLockCount == 0 {
			ctx.UnlockWarnings()
		}
	}
}

// checkTrigger refuses a new trigger that names an unknown column or trigger, or whose body the account could not run
// itself. When it fires, only the procedures that it calls and the definitions of its views are checked, against its definer.
func (s *Session) checkTrigger(ctx *sql.Context, program *routine.Program) error {
	catalog, name := s.engine.executor.Analyzer.Catalog, program.Definition.Table
	defer ctx.SetCurrentDatabase(ctx.GetCurrentDatabase())
	ctx.SetCurrentDatabase(cmp.Or(name.DbQualifier.String(), ctx.GetCurrentDatabase()))
	for _, tree := range program.Statements {
		if err := s.authorizeStatement(ctx, tree); err != nil {
			return err
		}
	}
	for _, privilege := range program.ListFieldPrivileges() {
		if privileges := s.state.getActivePrivileges(); !privileges.HasPrivilege(privilege, ctx.GetCurrentDatabase(), name.Name.String()) {
			const errorTableAccessDenied = 1142
			return mysql.NewSQLError(errorTableAccessDenied, "42000", "%s command denied to user %s for NEW and OLD of `%s`", privilege, privileges.GetName(), name.Name)
		}
	}
	table, _, err := catalog.Table(ctx, ctx.GetCurrentDatabase(), name.Name.String())
	if err != nil {
		return err
	}
	earlier, err := s.triggers.listTriggersOf(ctx, table)
	if order := program.Definition.TriggerSpec.Order; err == nil && order != nil && findTrigger(earlier, order.OtherTriggerName) < 0 {
		err = sql.ErrTriggerDoesNotExist.New(order.OtherTriggerName)
	}
	return cmp.Or(err, program.CheckFields(table.Schema(ctx)))
}

// checkRenamedTable refuses to rename a table with triggers, which find it by its name.
func (s *Session) checkRenamedTable(ctx *sql.Context, databaseName, tableName string) error {
	table, _, _ := s.engine.executor.Analyzer.Catalog.Table(ctx, databaseName, tableName) // the rename reports a missing one
	triggers, err := s.triggers.listTriggersOf(ctx, table)
	if len(triggers) > 0 {
		return backend.NewUnsupportedError("renaming a table with triggers", "drop them first, and create them again for the new name")
	}
	return err
}
