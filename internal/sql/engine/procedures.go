package engine

import (
	"cmp"
	"encoding/json"
	"io"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/spf13/pflag"

	"meshdb/internal/history"
	"meshdb/internal/history/branch"
	"meshdb/internal/history/conflict"
	"meshdb/internal/model/schema"
	"meshdb/internal/sql/backend"
	"meshdb/internal/storage/store"
)

// extendedProvider adds meshdb's procedures and functions to every database.
type extendedProvider struct{ *backend.Provider }

var (
	_ sql.ExternalStoredProcedureProvider = extendedProvider{}
	_ sql.FunctionProvider                = extendedProvider{}
)

// procedure is a built-in procedure. It takes text arguments, of which those starting with "--" are options.
type procedure struct {
	usage              string // its arguments, which name the options that it accepts
	minCount, maxCount int    // of arguments other than options; a maxCount of zero is no limit
	columns            sql.Schema
	run                func(*procedureCall) ([]sql.Row, error)
}

// commitColumnName names the first result column of each procedure that commits.
const commitColumnName = "commit"

func defineCommitColumns(extra ...*sql.Column) sql.Schema {
	return append(sql.Schema{
		{Name: commitColumnName, Type: types.TinyText, Nullable: true}, {Name: "row_count", Type: types.Int64}, {Name: "conflict_count", Type: types.Int64},
	}, extra...)
}

var (
	branchColumns = sql.Schema{{Name: "name", Type: types.TinyText}}
	revertColumns = defineCommitColumns(&sql.Column{Name: "dependent_row_count", Type: types.Int64},
		&sql.Column{Name: "dependent_rows", Type: types.LongText})
	reviewColumns = sql.Schema{
		{Name: "database_name", Type: types.TinyText}, {Name: "table_name", Type: types.TinyText}, {Name: "row_key", Type: types.LongText},
		{Name: "foreign_key", Type: types.TinyText}, {Name: "parent_table", Type: types.TinyText}, {Name: "parent_key", Type: types.LongText},
		{Name: "commit", Type: types.TinyText},
	}
	resolutionColumns       = defineCommitColumns(&sql.Column{Name: "resolved_count", Type: types.Int64})
	singleResolutionColumns = append(slices.Clip(resolutionColumns), &sql.Column{Name: "separated_key", Type: types.LongText, Nullable: true})
)

// commitUsage names the options of each procedure that commits.
const commitUsage = " [, '--dry-run'] [, '--preview-token=TOKEN'] [, '--allow-missing-values']"

const conflictFilterUsage = " [, '--table=NAME'] [, '--kind=KIND'] [, '--commit=ID'] [, '--author=ACCOUNT'] [, '--user=TEXT'] [, '--node=NAME']" +
	" [, '--search=WORDS'] [, '--skip-changed']"

var procedures = map[string]procedure{
	"mesh_revert":      {"id [, id ...]" + commitUsage, 1, 0, revertColumns, (*procedureCall).revert},
	"mesh_review":      {"id", 1, 1, reviewColumns, (*procedureCall).listReviewRows},
	"mesh_resolve":     {"id, action [, version [, key]]" + commitUsage, 2, 4, singleResolutionColumns, (*procedureCall).resolve},
	"mesh_resolve_all": {"action [, version]" + conflictFilterUsage + commitUsage, 1, 2, resolutionColumns, (*procedureCall).resolveAll},
	conflict.OwnProcedure: {
		"[id,] action [, version [, key]]" + conflictFilterUsage + commitUsage, 1, 4, singleResolutionColumns, (*procedureCall).resolveOwn,
	},
	"mesh_mark_reviewed":  {"id, table, row_key, commit [, foreign_key]", 4, 5, defineCommitColumns(), (*procedureCall).markReviewed},
	"mesh_erase_dropped":  {"table" + commitUsage, 1, 1, defineCommitColumns(), (*procedureCall).eraseDropped},
	"mesh_set_policy":     {"table, column, policy", 3, 3, defineCommitColumns(), (*procedureCall).setPolicy},
	"mesh_set_local":      {"table [, table ...]" + commitUsage, 1, 0, defineCommitColumns(), (*procedureCall).setLocal},
	"mesh_branch":         {"name", 1, 1, branchColumns, (*procedureCall).createBranch},
	"mesh_branch_refresh": {"name", 1, 1, branchColumns, (*procedureCall).refreshBranch},
	"mesh_branch_delete":  {"name [, '--force']", 1, 1, branchColumns, (*procedureCall).deleteBranch},
	"mesh_merge":          {"name" + commitUsage, 1, 1, defineCommitColumns(), (*procedureCall).mergeBranch},
}

// ExternalStoredProcedure marks each procedure AdminOnly, so that EXECUTE on a database does not cover
// it: it can change every database.
func (extendedProvider) ExternalStoredProcedure(_ *sql.Context, name string, _ int) (*sql.ExternalStoredProcedureDetails, error) {
	name = strings.ToLower(name)
	called, ok := procedures[name]
	if !ok {
		return nil, nil
	}
	return &sql.ExternalStoredProcedureDetails{Name: name, Schema: called.columns, AdminOnly: true, Function: func(ctx *sql.Context, arguments ...string) (sql.RowIter, error) {
		rows, err := called.call(ctx, name, arguments)
		return sql.RowsToRowIter(rows...), err
	}}, nil
}

func (p extendedProvider) ExternalStoredProcedures(ctx *sql.Context, name string) ([]sql.ExternalStoredProcedureDetails, error) {
	details, err := p.ExternalStoredProcedure(ctx, name, 0)
	if details == nil {
		return nil, err
	}
	return []sql.ExternalStoredProcedureDetails{*details}, err
}

// procedureCall is one call of a procedure, with its parsed arguments.
type procedureCall struct {
	ctx                      *sql.Context
	session                  *Session
	databaseName, branchName string // of the database in which it was called
	arguments                []string
	options                  history.CommitOptions
	filter                   conflict.Filter
	isForced, skipsChanged   bool
	isLimitedToOwn           bool
}

func (p procedure) call(ctx *sql.Context, name string, arguments []string) ([]sql.Row, error) {
	session := getSession(ctx)
	if session.isInStatement || session.transaction.HasChanges() || session.transaction.HasTemporaryChanges() {
		return nil, mysql.NewSQLError(mysql.ERCantDoThisDuringAnTransaction, "25000",
			"%s cannot run in a trigger or a transaction that has changes: COMMIT or ROLLBACK first", name)
	}
	if session.isReadOnly(ctx) {
		return nil, sql.ErrReadOnlyTransaction.New()
	}
	call := &procedureCall{
		ctx: session.transaction.LimitLockWaits(ctx), session: session,
		options: history.CommitOptions{Author: getAuthor(ctx), Message: getVariable[string](ctx, messageVariable)},
	}
	call.databaseName, call.branchName = backend.SplitDatabaseName(cmp.Or(session.calledDatabase, ctx.GetCurrentDatabase()))
	if !call.parseArguments(p, arguments) {
		return nil, mysql.NewSQLError(mysql.ERWrongArguments, "", "wrong arguments: expected CALL %s(%s)", name, p.usage)
	}
	if err := session.transaction.CheckWritable(call.getChangedBranch(name)); err != nil && !call.options.DryRun {
		return nil, err
	}
	if session.unlockWrittenTables != nil && p.columns[0].Name == commitColumnName && !call.options.DryRun {
		return nil, mysql.NewSQLError(mysql.ERLockOrActiveTransaction, "", "%s cannot run while the session has locked tables: UNLOCK TABLES first", name)
	}
	for _, argument := range arguments {
		session.transaction.NoteOutput(argument)
	}
	if err := session.transaction.RecordListings(ctx); err != nil {
		return nil, err
	}
	// The call ends the transaction, as DDL does. Its snapshot would hide the result and keep a branch in use.
	session.rollback()
	rows, err := p.run(call)
	if err == nil && strings.HasPrefix(name, "mesh_branch") {
		recordLocalChange(ctx)
	}
	return rows, err
}

// getChangedBranch returns an empty string if the call changes the node, to which the set of branches belongs.
func (c *procedureCall) getChangedBranch(procedureName string) string {
	if procedureName == "mesh_merge" || strings.HasPrefix(procedureName, "mesh_branch") {
		return ""
	}
	return c.branchName
}

func (c *procedureCall) parseArguments(called procedure, arguments []string) bool {
	flags := pflag.NewFlagSet("", pflag.ContinueOnError)
	flags.SetOutput(io.Discard)
	flags.BoolVar(&c.options.DryRun, "dry-run", false, "")
	flags.BoolVar(&c.options.AllowsMissingValues, "allow-missing-values", false, "")
	flags.StringVar(&c.options.PreviewToken, "preview-token", "", "")
	flags.BoolVar(&c.isForced, "force", false, "")
	flags.BoolVar(&c.skipsChanged, "skip-changed", false, "")
	flags.StringVar(&c.filter.Table, "table", "", "")
	flags.StringVar(&c.filter.Kind, "kind", "", "")
	flags.StringVar(&c.filter.Commit, "commit", "", "")
	flags.StringVar(&c.filter.Account, "author", "", "")
	flags.StringVar(&c.filter.User, "user", "", "")
	flags.StringVar(&c.filter.Node, "node", "", "")
	flags.StringVar(&c.filter.Search, "search", "", "")
	isValid := flags.Parse(arguments) == nil
	flags.Visit(func(flag *pflag.Flag) {
		// An empty author, as from an unset variable, would select everybody's conflicts.
		isEmptyAuthor := flag.Value.String() == "" && slices.Contains([]string{"author", "user", "node"}, flag.Name)
		isValid = isValid && strings.Contains(called.usage, "--"+flag.Name) && !isEmptyAuthor
	})
	c.arguments = flags.Args()
	return isValid && len(c.arguments) >= called.minCount && (called.maxCount == 0 || len(c.arguments) <= called.maxCount)
}

// finishCommit acknowledges a procedure's commit and returns its row.
func (c *procedureCall) finishCommit(result history.CommitResult, branchName string, extra ...any) ([]sql.Row, error) {
	if result.DryRun {
		c.session.transaction.PreviewToken = cmp.Or(result.Preview, new(history.Preview)).Token
	}
	var id any
	if !result.Commit.IsZero() {
		id = result.Commit.String()
	}
	row := append(sql.Row{id, int64(result.RowCount), int64(result.ConflictCount)}, extra...)
	acknowledged := backend.CommitResult{Commit: result.Commit, BranchName: branchName}
	if result.Commit.IsZero() && !result.DryRun && branchName == "" {
		view := c.session.engine.options.Store.AcquireView()
		acknowledged.SeenCommits = slices.Clone(view.GetHeads())
		view.Release()
	}
	return []sql.Row{row}, c.session.acknowledgeResult(c.ctx, acknowledged)
}

// runOnStore runs an operation on the store of the database in which the procedure was called.
func runOnStore[T any](c *procedureCall, operation func(*store.Store) (T, error)) (result T, _ error) {
	target, release, err := c.session.engine.provider.AcquireStore(c.branchName)
	if err != nil {
		return result, err
	}
	defer release()
	return operation(target)
}

func (c *procedureCall) revert() ([]sql.Row, error) {
	result, err := runOnStore(c, func(target *store.Store) (history.RevertResult, error) {
		return history.Revert(c.ctx, target, c.arguments, c.options)
	})
	if err != nil {
		return nil, err
	}
	c.session.transaction.RecordOwnCommit(c.branchName, result.Commit)
	dependents, err := json.Marshal(append([]history.DependentRow{}, result.DependentRows...))
	if err != nil {
		return nil, err
	}
	return c.finishCommit(result.CommitResult, c.branchName, int64(result.DependentRowCount), string(dependents))
}

func (c *procedureCall) listReviewRows() (rows []sql.Row, _ error) {
	review, err := runOnStore(c, func(source *store.Store) (history.Review, error) {
		view := source.AcquireView()
		defer view.Release()
		return history.GetReview(c.ctx, view, c.arguments[0], history.Page{})
	})
	for _, row := range review.DependentRows {
		rows = append(rows, sql.Row{row.Database, row.Table, string(row.Key), row.ForeignKey, row.Parent.Table, string(row.Parent.Key), row.Commit.String()})
	}
	return rows, err
}

func (c *procedureCall) markReviewed() ([]sql.Row, error) {
	mark := history.ReviewMark{Table: c.qualifyTableName(c.arguments[1]), RowKey: c.arguments[2], Commit: c.arguments[3]}
	if len(c.arguments) > 4 {
		mark.ForeignKey = c.arguments[4]
	}
	result, err := runOnStore(c, func(target *store.Store) (history.CommitResult, error) {
		return history.MarkReviewed(c.ctx, target, c.arguments[0], mark, c.options)
	})
	if err != nil {
		return nil, err
	}
	return c.finishCommit(result, c.branchName)
}

// qualifyTableName puts a name without a database into that of the call.
func (c *procedureCall) qualifyTableName(tableName string) string {
	if strings.Contains(tableName, ".") {
		return tableName
	}
	return c.databaseName + "." + tableName
}

func (c *procedureCall) eraseDropped() ([]sql.Row, error) {
	result, err := runOnStore(c, func(target *store.Store) (history.CommitResult, error) {
		return history.EraseDropped(c.ctx, target, c.qualifyTableName(c.arguments[0]), c.options)
	})
	if err != nil {
		return nil, err
	}
	return c.finishCommit(result, c.branchName)
}

func (c *procedureCall) setPolicy() ([]sql.Row, error) {
	desired := history.ColumnPolicy{Database: c.databaseName, Table: c.arguments[0], Column: c.arguments[1], Policy: schema.Policy(c.arguments[2])}
	if databaseName, tableName, isQualified := strings.Cut(desired.Table, "."); isQualified {
		desired.Database, desired.Table = databaseName, tableName
	}
	result, err := runOnStore(c, func(target *store.Store) (history.CommitResult, error) {
		return history.SetPolicy(c.ctx, target, desired, c.options)
	})
	if err != nil {
		return nil, err
	}
	return c.finishCommit(result, c.branchName)
}

func (c *procedureCall) setLocal() ([]sql.Row, error) {
	result, err := runOnStore(c, func(target *store.Store) (history.CommitResult, error) {
		return history.SetLocal(c.ctx, target, c.databaseName, c.arguments, c.options)
	})
	if err != nil {
		return nil, err
	}
	return c.finishCommit(result, c.branchName)
}

func (c *procedureCall) resolve() ([]sql.Row, error) {
	var separatedKey any
	rows, err := c.runResolution(c.arguments[1:], func(target *store.Store, request conflict.Request) (conflict.Result, error) {
		result, err := conflict.Resolve(c.ctx, target, c.arguments[0], request)
		if result.SeparatedKey != nil {
			separatedKey = string(result.SeparatedKey)
		}
		return result, err
	})
	if err != nil {
		return nil, err
	}
	return []sql.Row{append(rows[0], separatedKey)}, nil
}

func (c *procedureCall) resolveAll() ([]sql.Row, error) {
	return c.runResolution(c.arguments, func(target *store.Store, request conflict.Request) (conflict.Result, error) {
		return conflict.ResolveAll(c.ctx, target, c.filter, request)
	})
}

// resolveOwn is resolveAll if the first argument is an action, and otherwise resolve.
func (c *procedureCall) resolveOwn() ([]sql.Row, error) {
	c.isLimitedToOwn = true
	switch isBulk := conflict.Action(strings.ToLower(c.arguments[0])).IsKnown(); {
	case isBulk && len(c.arguments) <= 2:
		rows, err := c.resolveAll()
		if err != nil {
			return nil, err
		}
		return []sql.Row{append(rows[0], nil)}, nil
	case !isBulk && len(c.arguments) >= 2 && c.filter == conflict.Filter{}:
		return c.resolve()
	}
	return nil, mysql.NewSQLError(mysql.ERWrongArguments, "", "wrong arguments: %s takes those of mesh_resolve, or those of mesh_resolve_all", conflict.OwnProcedure)
}

// runResolution takes the arguments action and, optionally, version.
func (c *procedureCall) runResolution(arguments []string, resolve func(*store.Store, conflict.Request) (conflict.Result, error)) ([]sql.Row, error) {
	request := conflict.Request{
		Action: conflict.Action(strings.ToLower(arguments[0])), CommitOptions: c.options, IsLimitedToOwn: c.isLimitedToOwn,
		Connection: &c.session.transaction.ConflictListings, IsFromClient: true, SkipsChanged: c.skipsChanged, GenerateKey: c.session.engine.GenerateKey,
	}
	privileges := c.session.state.getActivePrivileges()
	request.CanSelect = func(database, table string) bool {
		return privileges.HasPrivilege(sql.PrivilegeType_Select, strings.TrimSuffix(database+"@"+c.branchName, "@"), table)
	}
	if len(arguments) > 1 {
		request.Version = arguments[1]
	}
	if len(arguments) > 2 {
		request.Key = json.RawMessage(arguments[2])
	}
	result, err := runOnStore(c, func(target *store.Store) (conflict.Result, error) { return resolve(target, request) })
	if err != nil {
		return nil, err
	}
	return c.finishCommit(result.CommitResult, c.branchName, int64(result.ResolvedCount))
}

func (c *procedureCall) getBranches() *branch.Manager { return c.session.engine.options.Branches }

func (c *procedureCall) createBranch() ([]sql.Row, error) {
	created, err := c.getBranches().CreateAs(c.ctx, c.arguments[0], c.session.engine.accounts.getBranchCreator(c.session.state.Client()))
	return []sql.Row{{created.Name}}, err
}

func (c *procedureCall) refreshBranch() ([]sql.Row, error) {
	if err := c.session.state.getActivePrivileges().CheckBranchReplacement(c.arguments[0]); err != nil {
		return nil, err
	}
	refreshed, err := c.getBranches().Refresh(c.ctx, c.arguments[0])
	return []sql.Row{{refreshed.Name}}, err
}

func (c *procedureCall) deleteBranch() ([]sql.Row, error) {
	if err := c.session.state.getActivePrivileges().CheckBranchReplacement(c.arguments[0]); err != nil {
		return nil, err
	}
	return []sql.Row{{c.arguments[0]}}, c.getBranches().Delete(c.ctx, c.arguments[0], c.isForced)
}

func (c *procedureCall) mergeBranch() ([]sql.Row, error) {
	if err := c.session.state.getActivePrivileges().CheckBranchMerge(c.arguments[0]); err != nil {
		return nil, err
	}
	result, err := c.getBranches().Merge(c.ctx, c.arguments[0], c.options)
	if err != nil {
		return nil, err
	}
	return c.finishCommit(result, "")
}
