package scope

import (
	"bytes"
	"fmt"
	"slices"

	"meshdb/internal/model/causal"
	"meshdb/internal/model/schema"
	"meshdb/internal/model/value"
)

// This file combines changes of one key whose authors did not see each other's. The result allows only what each of them does.

// replaces reports whether c ends earlier, which has its key.
func (c Change) replaces(earlier Change) bool {
	switch {
	case c.IsVoid:
		return false
	case c.SeenClocks == nil || c.Pin != nil:
		return compareChanges(earlier, c) < 0
	}
	return slices.Contains(c.SeenClocks, earlier.Clock) && (earlier.Clock != c.Clock || compareChanges(earlier, c) < 0)
}

// canRestrict reports whether a void change counts. It can take access away, like any concurrent one, but cannot give any.
func (c Change) canRestrict() bool {
	return c.Root == nil && c.Pin == nil && (c.Table == nil || c.Table.Kind != KindShared)
}

// listHeads returns, in clock order, those of changes, which have one key, that are in force.
func listHeads(changes []Change) []Change {
	heads := slices.DeleteFunc(slices.Clone(changes), func(change Change) bool {
		return change.IsVoid && !change.canRestrict() ||
			len(changes) > 1 && slices.ContainsFunc(changes, func(other Change) bool { return other.replaces(change) })
	})
	slices.SortFunc(heads, compareChanges)
	return heads
}

// combineHeads returns the change that stands for heads, which is zero if they allow nothing, and a sentence if they differ.
func combineHeads(heads []Change) (combined Change, dispute string) {
	if len(heads) == 0 {
		return combined, ""
	}
	combined = heads[len(heads)-1]
	if combined.Accounts != nil {
		combined.Accounts = &Accounts{combined.Accounts.Scope, combined.Accounts.Names, uniteAccountKeys(heads)}
	}
	if combined.Table != nil && slices.ContainsFunc(heads, func(head Change) bool { return !head.Table.IsWritable }) {
		combined.Table = &TableRule{Table: combined.Table.Table, Kind: combined.Table.Kind, Columns: combined.Table.Columns}
	}
	isValid := slices.ContainsFunc(heads, func(head Change) bool { return !head.IsVoid })
	isAgreed := !slices.ContainsFunc(heads, func(head Change) bool { return !head.decidesAs(combined) })
	if isValid && isAgreed {
		return combined, ""
	}
	cause := "were set concurrently"
	if slices.ContainsFunc(heads, func(head Change) bool { return head.IsVoid }) {
		cause = "were changed by an administrator that is revoked"
	}
	switch {
	case combined.Table != nil:
		combined.Table = &TableRule{Table: combined.Table.Table, Kind: KindFullOnly}
		return combined, fmt.Sprintf("the rules of table %s %s, so it is full_only until mesh_set_scope_table sets one", combined.Table.Table.Name, cause)
	case combined.Values != nil && isValid:
		combined.Values = &Values{combined.Values.Scope, intersect(heads, func(head Change) ([]value.Value, bool) { return head.Values.Values, true }, slices.Equal)}
		return combined, fmt.Sprintf("the values of scope %s %s, so it has only those in every list until mesh_set_scope sets them", combined.Values.Scope, cause)
	case combined.Accounts != nil:
		names := intersect(heads, func(head Change) ([]string, bool) { return head.Accounts.Names, head.Accounts.Names != nil }, func(left, right string) bool { return left == right })
		if combined.Accounts.Names = names; names == nil {
			return combined, ""
		}
		return combined, fmt.Sprintf("the accounts of scope %s %s, so it has only those in every list until mesh_set_scope_accounts sets them", combined.Accounts.Scope, cause)
	case combined.Assignment != nil && isValid:
		return Change{}, fmt.Sprintf("the scopes of %s %s, so it has none until mesh_assign_scope sets one", combined.Assignment.Member, cause)
	case combined.Root != nil:
		return Change{}, "different root columns were set concurrently, so scopes hold only shared tables until mesh_set_scope_root sets one"
	}
	return Change{}, ""
}

// uniteAccountKeys returns the Accounts.Keys of the heads that are not void. If two have listed a name, each has admitted the account that it knew.
func uniteAccountKeys(heads []Change) (keys []string) {
	for _, head := range heads {
		if !head.IsVoid && head.Accounts.Keys != nil {
			keys = append(append([]string{}, keys...), head.Accounts.Keys...)
		}
	}
	return keys
}

// decidesAs reports whether c and other, which have one key, give scopes the same rows and accounts.
func (c Change) decidesAs(other Change) bool {
	switch {
	case c.Root != nil:
		return c.Root.Table.ID == other.Root.Table.ID && c.Root.Column.ID == other.Root.Column.ID
	case c.Table != nil:
		return c.Table.Kind == other.Table.Kind && slices.EqualFunc(c.Table.Columns, other.Table.Columns, func(left, right schema.ColumnReference) bool { return left.ID == right.ID })
	case c.Values != nil:
		return slices.EqualFunc(c.Values.Values, other.Values.Values, slices.Equal)
	case c.Accounts != nil:
		return slices.Equal(c.Accounts.Names, other.Accounts.Names) && (c.Accounts.Names == nil) == (other.Accounts.Names == nil)
	case c.Assignment != nil:
		return c.Assignment.Scope == other.Assignment.Scope
	}
	return true
}

// intersect returns the elements that are in the list of each head that has one. It is nil only if none has.
func intersect[T any](heads []Change, getList func(Change) ([]T, bool), isEqual func(left, right T) bool) (common []T) {
	for _, head := range heads {
		if list, hasList := getList(head); hasList && common == nil {
			common = append([]T{}, list...)
		} else if hasList {
			common = slices.DeleteFunc(common, func(element T) bool {
				return !slices.ContainsFunc(list, func(other T) bool { return isEqual(element, other) })
			})
		}
	}
	return common
}

// ListSeenClocks returns the SeenClocks for a change with key, which then replaces every change of d with that key.
func (d *Definitions) ListSeenClocks(key string) []causal.Clock {
	clocks := []causal.Clock{}
	for _, change := range d.changesByKey[key] {
		clocks = append(clocks, change.Clock)
	}
	return clocks
}

// IsInForce reports whether change, one of d, decides or restricts anything. For an assignment, that depends on the credential.
func (d *Definitions) IsInForce(change Change) bool {
	return slices.ContainsFunc(d.headsByKey[change.GetKey()], func(head Change) bool { return head.Clock == change.Clock })
}

// Credential identifies a scoped certificate.
type Credential struct {
	InvitationKey []byte
	// NeedsOwnAssignment is false for a certificate of format 4, which also takes the assignments that have only its name.
	NeedsOwnAssignment bool
}

func (a *Assignment) isFor(credential Credential) bool {
	return !a.IsOfInvitation && !credential.NeedsOwnAssignment ||
		slices.ContainsFunc(a.InvitationKeys, func(key []byte) bool { return bytes.Equal(key, credential.InvitationKey) })
}

// ListAssignments returns the assignments of member.
func (d *Definitions) ListAssignments(member string) []Change {
	return d.changesByKey[Change{Assignment: &Assignment{Member: member}}.GetKey()]
}

// FindAssignment returns the scope of one credential of member. If it has none because of overlapping assignments, dispute says so.
func (d *Definitions) FindAssignment(member string, credential Credential) (name, dispute string) {
	combined, dispute := combineHeads(listHeads(slices.DeleteFunc(slices.Clone(d.ListAssignments(member)), func(change Change) bool {
		return !change.Assignment.isFor(credential)
	})))
	if combined.Assignment == nil {
		return "", dispute
	}
	return combined.Assignment.Scope, ""
}
