package checker

import (
	"slices"
	"strconv"

	"meshdb/internal/testing/bench/client"
	"meshdb/internal/testing/bench/record"
)

// checkSupplies requires that each counter is in a conflict, or equals the number of its dispensings, which include the acknowledged ones. A later
// update that a repair salvages still counts a dispensing that was lost.
func (c *checker) checkSupplies() {
	certainCounts, uncertainCounts := make(map[string]int), make(map[string]int)
	for _, write := range c.operations {
		if write.Kind != record.KindDispense {
			continue
		}
		_, isShown := c.final.Dispensings[write.ID]
		if c.mustBeFinal(write) {
			c.assertThat(Durability, isShown, "%s acknowledged dispensing %s, which the final state lacks", write.Node, write.ID)
		}
		if c.mayBeIncomplete(write, new(record.Operation)) || !isShown && c.mayBeFinal(write) && c.mayBeDestroyed(write) {
			uncertainCounts[write.Target]++
		} else if isShown {
			certainCounts[write.Target]++
		}
	}
	for name, text := range c.final.Supplies {
		total, err := strconv.Atoi(text)
		isListed := slices.ContainsFunc(c.final.Conflicts, func(conflict client.Conflict) bool { return conflict.Table == "supplies" && conflict.Key[0] == name })
		c.assertThat(ConflictVisibility, isListed || err == nil && total >= certainCounts[name] && total <= certainCounts[name]+uncertainCounts[name],
			"the total of %s is %s, expected %d and up to %d more", name, text, certainCounts[name], uncertainCounts[name])
	}
}
