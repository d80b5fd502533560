package backend

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"meshdb/internal/model/schema"
	"meshdb/internal/sql/syntax"
)

// database names a database. It reads the definition from the session's transaction on each use.
type database struct {
	name, branchName  string
	showsDeclarations bool
}

// ObjectSession is what a Session must also implement to create and list views and triggers.
type ObjectSession interface {
	// GetNewObjectDefiner returns the Definer of the view or trigger that the statement creates.
	GetNewObjectDefiner() string
	// CanSeeTable reports whether the account has any privilege on a table or view.
	CanSeeTable(databaseName, tableName string) bool
	CanSeeTriggers(databaseName, tableName string) bool
	// CanSeeDatabase reports whether the account has any privilege in a database.
	CanSeeDatabase(databaseName string) bool
}

var (
	_ sql.CollatedDatabase        = (*database)(nil)
	_ sql.ViewDatabase            = (*database)(nil)
	_ sql.TriggerDatabase         = (*database)(nil)
	_ sql.StoredProcedureDatabase = (*database)(nil)
)

func (d *database) Name() string { return joinDatabaseName(d.name, d.branchName) }

func (d *database) getDefinition(ctx *sql.Context) (*schema.Database, error) {
	source, err := getTransaction(ctx).open(ctx, d.branchName)
	if err != nil {
		return nil, err
	}
	definition := source.GetCatalog().GetDatabase(d.name)
	if definition == nil {
		return nil, sql.ErrDatabaseNotFound.New(d.Name())
	}
	return definition, nil
}

func (d *database) changeSchema(ctx *sql.Context, build func(*schema.Database) (schema.Change, error)) error {
	definition, err := d.getDefinition(ctx)
	if err != nil {
		return err
	}
	change, err := build(definition)
	if err != nil {
		return err
	}
	return changeSchema(ctx, d.branchName, change)
}

func (d *database) GetTableInsensitive(ctx *sql.Context, name string) (sql.Table, bool, error) {
	if source := getTransaction(ctx).pastTables[name]; source != nil {
		found, err := newPastTable(ctx, source)
		return found, err == nil, err
	}
	definition, err := d.getDefinition(ctx)
	if err != nil {
		return nil, false, err
	}
	tableDefinition, branchName := definition.GetTable(name), d.branchName
	if temporary := resolveTemporaryTable(ctx, TableName{d.Name(), name}); temporary != nil && !d.showsDeclarations {
		tableDefinition, branchName = getOnlyTable(temporary.GetCatalog()), temporary.branchName
	}
	if tableDefinition == nil {
		found, ok := findSystemTable(d, name)
		return found, ok, nil
	}
	transaction := getTransaction(ctx)
	if d.showsDeclarations || transaction.Statement.NeedsDeclarations {
		return newDeclaredTable(ctx, tableDefinition, branchName), true, nil
	}
	if tableDefinition.IsLocal {
		if source, err := transaction.open(ctx, branchName); err != nil {
			return nil, false, err
		} else if err := source.GetView().CheckLocalTables(); err != nil {
			return nil, false, err
		}
	}
	found, err := transaction.getTable(ctx, tableDefinition, branchName)
	return found, err == nil, err
}

// GetTableNames leaves out the system tables, so that dumps and ORMs do not see them.
func (d *database) GetTableNames(ctx *sql.Context) ([]string, error) {
	definition, err := d.getDefinition(ctx)
	if err != nil {
		return nil, err
	}
	names := make([]string, len(definition.Tables))
	for i, table := range definition.Tables {
		names[i] = table.Name
	}
	return slices.DeleteFunc(names, func(name string) bool {
		return (d.showsDeclarations || getTransaction(ctx).Statement.IsQuery) && !ctx.Session.(ObjectSession).CanSeeTable(d.Name(), name)
	}), nil
}

func (d *database) GetCollation(ctx *sql.Context) sql.CollationID {
	definition, err := d.getDefinition(ctx)
	if err != nil {
		return sql.Collation_Default
	}
	return parseCollation(definition.Collation)
}

func (d *database) SetCollation(ctx *sql.Context, collation sql.CollationID) error {
	return d.changeSchema(ctx, func(definition *schema.Database) (schema.Change, error) {
		return schema.AlterDatabase(definition.ID, formatCollation(collation)), nil
	})
}

// createObject fails with errExists if the name is taken: go-mysql-server tests for its own error kinds.
func (d *database) createObject(ctx *sql.Context, object schema.StoredObject, errExists error) error {
	return d.changeSchema(ctx, func(definition *schema.Database) (schema.Change, error) {
		if definition.GetObject(object.Kind, object.Name) != nil {
			return schema.Change{}, errExists
		}
		statement := syntax.ReadDefinition(object.Statement, getParserOptions(&object)).Relocate()
		if d.branchName != "" && !statement.RemoveBranchQualifiers(d.name, d.branchName) { // a merge takes it to nodes without the branch
			return schema.Change{}, NewUnsupportedError("naming another database of the branch in a view, trigger or procedure",
				"create it after the merge")
		}
		if object.Statement = statement.String(); object.Kind == schema.ObjectView {
			_, object.Body = statement.SplitView()
		}
		if object.Kind != schema.ObjectProcedure {
			object.Definer = ctx.Session.(ObjectSession).GetNewObjectDefiner()
		}
		object.CreatedUnixMicros, object.Collation = ctx.QueryTime().UnixMicro(), ctx.GetCollation().Name()
		return schema.CreateObject(definition.ID, object), nil
	})
}

func (d *database) dropObject(ctx *sql.Context, kind schema.ObjectKind, name string, errMissing error) error {
	return d.changeSchema(ctx, func(definition *schema.Database) (schema.Change, error) {
		object := cmp.Or(definition.GetObject(kind, name), definition.GetInactiveObject(kind, name))
		if object == nil {
			return schema.Change{}, errMissing
		}
		return schema.DropObject(definition.ID, object.ID), nil
	})
}

func findObject[T any](
	ctx *sql.Context, d *database, kind schema.ObjectKind, name string, convert func(*schema.StoredObject) T,
) (converted T, found bool, err error) {
	definition, err := d.getDefinition(ctx)
	if err != nil {
		return converted, false, err
	}
	if object := definition.GetObject(kind, name); object != nil {
		getTransaction(ctx).RecordUsedObject(object)
		return convert(object), true, nil
	}
	return converted, false, nil
}

func listObjects[T any](ctx *sql.Context, d *database, kind schema.ObjectKind, convert func(*schema.StoredObject) T) (converted []T, err error) {
	definition, err := d.getDefinition(ctx)
	if err != nil {
		return nil, err
	}
	for _, object := range definition.Objects {
		if object.Kind == kind {
			converted = append(converted, convert(object))
		}
	}
	return converted, nil
}

func getParserOptions(object *schema.StoredObject) sqlparser.ParserOptions {
	return sql.NewSqlModeFromString(object.SQLMode).ParserOptions()
}

// GetStatement returns the CREATE statement of an object of the catalog, with MySQL's comment syntax. That of a view has resolved names.
func GetStatement(object *schema.StoredObject) string {
	text, _ := resolveStatement(object) // CheckViewNames reports the error
	return text
}

// readDefinition returns the statement of object in the form that go-mysql-server's offsets into it assume.
func readDefinition(object *schema.StoredObject) *syntax.Definition {
	return syntax.ReadDefinition(GetStatement(object), getParserOptions(object)).Relocate()
}

// FormatSecurityClauses returns the argument of syntax.Definition.ReplaceAttributes that gives a view or trigger its Definer.
func FormatSecurityClauses(object *schema.StoredObject) string {
	if object.Definer != "" {
		return "DEFINER=" + object.Definer + " "
	} else if object.Kind == schema.ObjectView {
		return "SQL SECURITY INVOKER "
	}
	return ""
}

// FindDefinition returns a stored object and its statement, or nil if there is none.
func FindDefinition(ctx *sql.Context, databaseName string, kind schema.ObjectKind, name string) (*schema.StoredObject, *syntax.Definition) {
	database, _, err := findDatabaseDefinition(ctx, databaseName)
	if err != nil || database.GetObject(kind, name) == nil {
		return nil, nil
	}
	return database.GetObject(kind, name), readDefinition(database.GetObject(kind, name))
}

func convertView(object *schema.StoredObject) sql.ViewDefinition {
	definition := readDefinition(object).ReplaceAttributes(FormatSecurityClauses(object))
	_, query := definition.SplitView()
	return sql.ViewDefinition{Name: object.Name, TextDefinition: query, CreateViewStatement: definition.String(), SqlMode: object.SQLMode}
}

func (d *database) CreateView(ctx *sql.Context, name, _, statement string) error {
	if err := validateTableName(name); err != nil {
		return err
	}
	view := schema.StoredObject{Kind: schema.ObjectView, Name: name, Statement: statement, SQLMode: sql.LoadSqlMode(ctx).String(), HasResolvedNames: true}
	return d.createObject(ctx, view, sql.ErrExistingView.New(d.Name(), name))
}

func (d *database) DropView(ctx *sql.Context, name string) error {
	return d.dropObject(ctx, schema.ObjectView, name, sql.ErrViewDoesNotExist.New(d.Name(), name))
}

func (d *database) GetViewDefinition(ctx *sql.Context, name string) (sql.ViewDefinition, bool, error) {
	var namesErr error
	view, found, err := findObject(ctx, d, schema.ObjectView, name, func(object *schema.StoredObject) sql.ViewDefinition {
		statement := &getTransaction(ctx).Statement
		namesErr = CheckViewNames(d.Name(), object)
		statement.readsViewWithoutDefiner = statement.readsViewWithoutDefiner || object.Definer == ""
		view := convertView(object)
		view.CreateViewStatement = GetViewStatement(ctx, d.Name(), object)
		if strings.Contains(strings.ToLower(view.TextDefinition), "union") {
			statement.unionViewQueries = append(statement.unionViewQueries, view.TextDefinition)
		}
		return view
	})
	if found {
		err = cmp.Or(namesErr, checkViewNesting(ctx, name))
	}
	return view, found, err
}

func (d *database) AllViews(ctx *sql.Context) ([]sql.ViewDefinition, error) {
	views, err := listObjects(ctx, d, schema.ObjectView, convertView)
	return slices.DeleteFunc(views, func(view sql.ViewDefinition) bool {
		return !ctx.Session.(ObjectSession).CanSeeTable(d.Name(), view.Name)
	}), err
}

// GetTriggers omits the triggers that the account cannot see, because go-mysql-server fails on one whose table it cannot resolve.
func (d *database) GetTriggers(ctx *sql.Context) (triggers []sql.TriggerDefinition, _ error) {
	objects, err := listObjects(ctx, d, schema.ObjectTrigger, func(object *schema.StoredObject) *schema.StoredObject { return object })
	for _, object := range objects {
		if ctx.Session.(ObjectSession).CanSeeTriggers(d.Name(), object.GetTriggerTableName()) {
			statement, index := readDefinition(object).ReplaceAttributes(FormatSecurityClauses(object)), len(triggers)
			if getTransaction(ctx).Statement.IsQuery { // as in MySQL, they are shown in their order, in which a dump creates them
				index = syntax.FindTriggerIndex(triggers, statement.CutTriggerOrder(), func(trigger sql.TriggerDefinition) string { return trigger.Name })
			}
			triggers = slices.Insert(triggers, index, sql.TriggerDefinition{
				Name: object.Name, CreateStatement: statement.String(),
				CreatedAt: time.UnixMicro(object.CreatedUnixMicros).UTC(), SqlMode: object.SQLMode,
			})
		}
	}
	return triggers, err
}

func (d *database) CreateTrigger(ctx *sql.Context, trigger sql.TriggerDefinition) error {
	object := schema.StoredObject{Kind: schema.ObjectTrigger, Name: trigger.Name, Statement: trigger.CreateStatement, SQLMode: trigger.SqlMode}
	return d.createObject(ctx, object, schema.ErrObjectExists)
}

func (d *database) DropTrigger(ctx *sql.Context, name string) error {
	return d.dropObject(ctx, schema.ObjectTrigger, name, sql.ErrTriggerDoesNotExist.New(name))
}

func convertProcedure(object *schema.StoredObject) sql.StoredProcedureDetails {
	created := time.UnixMicro(object.CreatedUnixMicros).UTC()
	return sql.StoredProcedureDetails{
		Name: object.Name, CreateStatement: readDefinition(object).String(), CreatedAt: created, ModifiedAt: created, SqlMode: object.SQLMode,
	}
}

func (d *database) GetStoredProcedure(ctx *sql.Context, name string) (sql.StoredProcedureDetails, bool, error) {
	return findObject(ctx, d, schema.ObjectProcedure, name, convertProcedure)
}

func (d *database) GetStoredProcedures(ctx *sql.Context) ([]sql.StoredProcedureDetails, error) {
	return listObjects(ctx, d, schema.ObjectProcedure, convertProcedure)
}

func (d *database) SaveStoredProcedure(ctx *sql.Context, procedure sql.StoredProcedureDetails) error {
	object := schema.StoredObject{
		Kind: schema.ObjectProcedure, Name: procedure.Name, Statement: procedure.CreateStatement, SQLMode: procedure.SqlMode,
	}
	return d.createObject(ctx, object, sql.ErrStoredProcedureAlreadyExists.New(procedure.Name))
}

func (d *database) DropStoredProcedure(ctx *sql.Context, name string) error {
	return d.dropObject(ctx, schema.ObjectProcedure, name, sql.ErrStoredProcedureDoesNotExist.New(name))
}
