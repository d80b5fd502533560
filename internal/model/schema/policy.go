package schema

import (
	"cmp"
	"regexp"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql/types"

	"meshdb/internal/model/commit"
	"meshdb/internal/model/value"
)

// Policy says how concurrent edits of a column merge. The strings are part of the disk and wire formats.
type Policy string

// The policies. The empty one is that of a column which declares none.
const (
	PolicyConflict Policy = "conflict"
	PolicyMax      Policy = "max"
	PolicyLatest   Policy = "latest"
	PolicySum      Policy = "sum"
	PolicyLazy     Policy = "lazy" // merges as PolicyConflict; large values are written as a value.Reference
)

// Policies lists the policies that a column can declare.
var Policies = []Policy{PolicyConflict, PolicyMax, PolicyLatest, PolicySum, PolicyLazy}

const policyOptionPrefix = "mesh:merge="

var policyPattern = regexp.MustCompile(` ?\b` + policyOptionPrefix + `(` + joinPolicies("|") + `)\b`)

func joinPolicies(separator string) string {
	names := make([]string, len(Policies))
	for index, policy := range Policies {
		names[index] = string(policy)
	}
	return strings.Join(names, separator)
}

func (p Policy) validate() error {
	if !slices.Contains(Policies, p) {
		return newError(ErrInvalidDefinition, "unknown policy %.80q: expected one of %s", p, joinPolicies(", "))
	}
	return nil
}

func parseCommentPolicy(comment string) Policy {
	if match := policyPattern.FindStringSubmatch(comment); match != nil {
		return Policy(match[1])
	}
	return ""
}

// getDeclaredPolicy also reads the only declaration that formats 1 to 3 had, the comment of PolicyMax.
func (d *ColumnDefinition) getDeclaredPolicy() Policy {
	if d.DeclaredPolicy == "" && mergeByMaxPattern.MatchString(d.Comment) {
		return PolicyMax
	}
	return d.DeclaredPolicy
}

func (d *ColumnDefinition) getDefaultPolicy() Policy {
	if d.OnUpdate.IsSet() {
		return PolicyMax
	}
	return PolicyConflict
}

// ApplyPolicyOption sets DeclaredPolicy from the comment of a definition that SQL declares. It leaves PolicyMax in the comment alone,
// so that one statement has the same ID under format 3.
func (d *ColumnDefinition) ApplyPolicyOption() {
	if policy := parseCommentPolicy(d.Comment); policy != PolicyMax {
		d.DeclaredPolicy = policy
	}
}

// InheritPolicy gives d, which replaces previous, the policy of previous, unless its comment declares a policy or a group.
// If that policy does not fit the type of d, it is returned instead.
func (d *ColumnDefinition) InheritPolicy(previous *ColumnDefinition) (removed Policy) {
	switch policy := previous.getDeclaredPolicy(); {
	case parseCommentPolicy(d.Comment) != "" || groupPattern.MatchString(d.Comment):
	case !policy.fitsType(d.Type):
		return policy
	default:
		d.DeclaredPolicy = policy
	}
	return ""
}

func (p Policy) fitsType(columnType *value.Type) bool {
	switch p {
	case PolicySum:
		return getBigint(columnType) != nil || types.IsDecimal(columnType.GetSQLType())
	case PolicyLazy:
		return types.IsTextBlob(columnType.GetSQLType())
	}
	return p != PolicyMax || columnType.HasOrderedKey()
}

// FormatComment returns the comment that declares d with its policy, as a dump needs it.
func (d *ColumnDefinition) FormatComment() string {
	policy := d.DeclaredPolicy
	if policy == "" || policy == parseCommentPolicy(d.Comment) {
		return d.Comment
	}
	comment := policyPattern.ReplaceAllString(d.Comment, "")
	if policy == d.getDefaultPolicy() {
		return comment
	}
	return formatFlag(comment != "", comment+" ") + policyOptionPrefix + string(policy)
}

// mergePolicy is the part of mergeAttributes for the policy. It precedes that for the comment.
func (d *ColumnDefinition) mergePolicy(merge *attributeMerge, expected, desired *ColumnDefinition) {
	if expected.DeclaredPolicy != "" || desired.DeclaredPolicy != "" {
		d.DeclaredPolicy = d.getDeclaredPolicy()
		mergeAttribute(merge, "policy", &d.DeclaredPolicy, expected.DeclaredPolicy, desired.DeclaredPolicy)
	}
}

// removesMaxByComment reports whether a change from expected to desired is one of formats 1 to 3 that removes PolicyMax. A change of a
// later format declares that policy, which the comment then no longer removes.
func removesMaxByComment(expected, desired *ColumnDefinition) bool {
	return expected.DeclaredPolicy == "" && expected.getDeclaredPolicy() == PolicyMax && desired.getDeclaredPolicy() == ""
}

// SetPolicy returns the changes that give column, of table, a policy. There are none if it has declared that policy already.
func SetPolicy(table *Table, column *Column, policy Policy) ([]Change, error) {
	if err := getFirstError(policy.validate(), column.checkPolicy(policy)); err != nil || column.getDeclaredPolicy() == policy {
		return nil, err
	}
	definition := column.ColumnDefinition
	definition.DeclaredPolicy = policy
	return []Change{ModifyColumn(table.ID, column.ID, definition, ColumnOrder{})}, nil
}

// checkPolicy returns an error if policy cannot apply to the column.
func (c *Column) checkPolicy(policy Policy) error {
	switch {
	case policy == PolicyConflict:
		return nil
	case c.Generated.IsSet():
		return c.newPolicyError(policy, "it is generated")
	case !c.IsStored:
		return c.newPolicyError(policy, "it is in the primary key")
	case c.Group != "":
		return c.newPolicyError(policy, "it is in the group "+c.Group)
	case policy == PolicyMax && !policy.fitsType(c.Type):
		return c.newPolicyError(policy, "values of the type "+c.Type.String()+" have no order")
	case policy == PolicyLazy && !policy.fitsType(c.Type):
		return c.newPolicyError(policy, "its type "+c.Type.String()+" is no BLOB or TEXT type")
	case !policy.fitsType(c.Type):
		return c.newPolicyError(policy, "its type "+c.Type.String()+" is no integer or DECIMAL type")
	case policy == PolicySum && !hasTermRegister(c.ID):
		return c.newPolicyError(policy, "its ID is one of the few without a register for differences: drop the column and add it again")
	}
	return nil
}

func hasTermRegister(id commit.ColumnID) bool { return id.GetTermRegister().GetOwner() == id }

func (c *Column) newPolicyError(policy Policy, reason string) error {
	return newError(ErrInvalidDefinition, "column %s cannot have the policy %s, because %s; mesh_set_policy sets another", c.Name, policy, reason)
}

// isInKey reports whether the column identifies rows: in a UNIQUE index or a foreign key, or by AUTO_INCREMENT.
func (t *tableState) isInKey(column *Column) bool {
	return column.AutoIncrement || slices.ContainsFunc(t.indexes, func(index member[IndexDefinition]) bool {
		return !index.isDropped && index.definition.Unique && slices.Contains(getColumnIDs(index.definition.Columns), column.ID)
	}) || slices.ContainsFunc(t.foreignKeys, func(key member[ForeignKeyDefinition]) bool {
		return !key.isDropped && slices.Contains(getColumnIDs(key.definition.Columns), column.ID)
	})
}

// setPolicies follows the assignment of groups. A declared policy that cannot apply is a Conflict, except PolicyMax, which formats 1 to 3
// ignored in such a column.
func (b *builtTable) setPolicies() {
	for _, column := range slices.Concat(b.Columns, b.DroppedColumns) {
		policy := cmp.Or(column.getDeclaredPolicy(), column.getDefaultPolicy())
		err := column.checkPolicy(policy)
		if err == nil && policy == PolicySum && b.source.isInKey(column) {
			err = column.newPolicyError(policy, "it is in a UNIQUE index or a foreign key, or has AUTO_INCREMENT")
		}
		if column.Policy = policy; err == nil {
			continue
		}
		if column.Policy, column.DeclaredPolicy = PolicyConflict, ""; policy != PolicyMax && column.Drop == nil {
			column.Comment = policyPattern.ReplaceAllString(column.Comment, "") // so that a dump loads
			b.addColumnConflict(column, "policy "+string(policy), err)
		}
	}
}

// HasUpdateConflicts reports whether concurrent edits of the column in one row can be a conflict.
func (c *Column) HasUpdateConflicts() bool { return c.Policy != PolicyMax && c.Policy != PolicyLatest }
