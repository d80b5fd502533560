package checker

import (
	"maps"
	"reflect"
	"slices"
	"strconv"
	"strings"

	"meshdb/internal/testing/bench/client"
	"meshdb/internal/testing/bench/record"
)

// checkScopes compares the final state of each scoped node, which was read through SQL, with its part of a full node's.
func (c *checker) checkScopes() {
	for _, operation := range c.operations {
		if operation.Scope == "" || operation.State == nil {
			continue
		}
		state, node := operation.State, operation.Node
		c.assertThat(Convergence, reflect.DeepEqual(selectSharedTables(state), selectSharedTables(c.final)), "%s ends with other rows in a shared table", node)
		c.checkScopedPatients(operation)
		for id, patientID := range c.final.Prescriptions {
			if state.Patients[patientID] != nil {
				c.assertThat(Convergence, state.Prescriptions[id] == patientID, "%s shows patient %d without prescription %s", node, patientID, id)
			}
		}
		for id, patientID := range state.Prescriptions {
			isMember := c.final.Prescriptions[id] == patientID && (state.Patients[patientID] != nil || c.final.Patients[patientID] == nil)
			c.assertThat(Convergence, isMember, "%s shows prescription %s, which is deleted or outside its scope", node, id)
		}
	}
}

func selectSharedTables(state *record.State) []any {
	return []any{state.Counters, state.Mirrors, state.Measurements, state.Columns, state.Answers, state.Beds, state.Meals, state.Badges, state.Supplies, state.Dispensings}
}

func (c *checker) checkScopedPatients(final *record.Operation) {
	// A patient is a member if any surviving version of its clinic is the scope's. A losing one that a revert or restore of a deletion has put back
	// does not count beside another commit's.
	isContested, mayBeOutdated, mayBePinned := make(map[string]bool), make(map[string]bool), make(map[string]bool)
	for _, conflict := range c.final.Conflicts {
		if conflict.Table != "patients" || conflict.Column != "clinic" {
			continue
		}
		key := conflict.Key[0]
		own := slices.DeleteFunc(slices.Clone(conflict.Versions), func(version client.Version) bool { return strings.Trim(string(version.Value), `"`) != final.Scope })
		if len(own) > 0 {
			isContested[key] = true
			mayBeOutdated[key] = !slices.ContainsFunc(own, func(version client.Version) bool { return !c.canUndoDeletion(version.RewrittenBy, key) }) &&
				slices.ContainsFunc(conflict.Versions, func(version client.Version) bool { return version.RewrittenBy != own[0].RewrittenBy })
		}
	}
	for _, operation := range c.operations {
		if operation.Kind == record.KindFetch && operation.Scope == final.Scope && operation.Outcome != record.Failed {
			mayBePinned[operation.Target] = true
		}
	}
	patients := maps.Clone(c.final.Patients)
	maps.Copy(patients, final.State.Patients)
	for _, id := range slices.Sorted(maps.Keys(patients)) {
		key, expected, actual := strconv.FormatInt(id, 10), c.final.Patients[id], final.State.Patients[id]
		isOptional := mayBeOutdated[key] || !isContested[key] && mayBePinned[key]
		if expected != nil && expected.Clinic != final.Scope && (isOptional && actual == nil || !isOptional && !isContested[key]) {
			expected = nil
		}
		c.assertThat(Convergence, reflect.DeepEqual(expected, actual), "%s shows patient %d as %+v, expected %+v", final.Node, id, actual, expected)
	}
}

// canUndoDeletion reports whether commitID is that of a restore, or of the revert of a deletion, of the patient with the given key. The record
// lacks the commit of an unanswered request, and the one with which a repair has repeated it.
func (c *checker) canUndoDeletion(commitID, patientKey string) bool {
	isRecorded := slices.ContainsFunc(c.operations, func(operation *record.Operation) bool { return operation.Commit == commitID })
	return commitID != "" && slices.ContainsFunc(c.operations, func(undo *record.Operation) bool {
		if undo.Outcome == record.Failed || isRecorded && undo.Commit != commitID || strconv.FormatInt(undo.PatientID, 10) != patientKey {
			return false
		}
		return undo.Kind == record.KindResolve && undo.Target == "restore" || undo.Kind == record.KindRevert &&
			slices.ContainsFunc(c.operations, func(reverted *record.Operation) bool {
				return reverted.ID == undo.Target && reverted.Kind == record.KindDelete
			})
	})
}
