package checker

import (
	"maps"
	"reflect"
	"slices"
	"strconv"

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
	// A patient is a member if any surviving version of its clinic is the scope's.
	isContested, mayBePinned := make(map[string]bool), make(map[string]bool)
	for _, conflict := range c.final.Conflicts {
		if conflict.Table == "patients" && conflict.Column == "clinic" && slices.Contains(conflict.DetailValues, final.Scope) {
			isContested[conflict.Key[0]] = true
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
		if expected != nil && expected.Clinic != final.Scope && !isContested[key] && (actual == nil || !mayBePinned[key]) {
			expected = nil
		}
		c.assertThat(Convergence, reflect.DeepEqual(expected, actual), "%s shows patient %d as %+v, expected %+v", final.Node, id, actual, expected)
	}
}
