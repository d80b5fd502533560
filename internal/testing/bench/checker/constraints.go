package checker

import (
	"strconv"
	"strings"
)

// checkConstraints requires that the final state lists exactly the constraints that its rows break. A child breaks its
// foreign key also if its parent's key has passed to another row.
func (c *checker) checkConstraints() {
	type conflictName struct{ kind, key string }
	breaks := make(map[conflictName]bool)
	chartCounts := make(map[string]int)
	for _, patient := range c.final.Patients {
		chartCounts[patient.Chart]++
	}
	for id, patient := range c.final.Patients {
		key := strconv.FormatInt(id, 10)
		breaks[conflictName{"unique", key}] = chartCounts[patient.Chart] > 1
		breaks[conflictName{"check", key}] = patient.Low > patient.High
	}
	for id, patientID := range c.final.Prescriptions {
		breaks[conflictName{"foreign_key", strconv.FormatInt(patientID, 10) + " " + id}] = c.final.Patients[patientID] == nil
	}
	occupants := make(map[string]string)
	for _, bed := range c.final.Beds {
		occupants[bed.ID] = bed.Occupant
	}
	for id, meal := range c.final.Meals {
		breaks[conflictName{"foreign_key", id}] = occupants[meal.ID] != meal.Occupant
	}
	badgeCounts := make(map[string]int)
	for _, number := range c.final.Badges {
		badgeCounts[number]++
	}
	for id, number := range c.final.Badges {
		breaks[conflictName{"unique", id}] = badgeCounts[number] > 1
	}
	listed := make(map[conflictName]bool)
	for _, conflict := range c.final.Conflicts {
		if conflict.Kind == "unique" || conflict.Kind == "check" || conflict.Kind == "foreign_key" {
			name := conflictName{conflict.Kind, strings.Join(conflict.Key, " ")}
			listed[name] = true
			c.assertThat(ConflictVisibility, breaks[name], "row %s has a %s conflict but breaks no such constraint", name.key, name.kind)
		}
	}
	for name, isBroken := range breaks {
		if isBroken {
			c.assertThat(ConflictVisibility, listed[name], "row %s breaks a %s constraint without a conflict", name.key, name.kind)
		}
	}
}
