package checker

import "meshdb/internal/testing/bench/record"

// checkRepeatedStatements requires that what a statement reads or writes does not depend on the schema under
// which it was prepared or first sent.
func (c *checker) checkRepeatedStatements() {
	for _, operation := range c.operations {
		if operation.Kind == record.KindSubmit && c.mustBeFinal(operation) {
			answer := c.final.Answers[operation.ID]
			c.assertThat(Durability, answer == operation.ID, "%s acknowledged form %s, whose final answer is %q", operation.Node, operation.ID, answer)
		}
		if results := operation.Results; operation.Kind == record.KindReadPast && operation.Outcome == record.Acknowledged && len(results) == 2 {
			c.assertThat(Convergence, results[0] == results[1], "in %s on %s, the change feed gives %s and AS OF %s", operation.ID, operation.Node, results[0], results[1])
		}
		if operation.Kind == record.KindCompare && operation.Outcome == record.Acknowledged {
			lastIndex := len(operation.Results) - 1
			for _, result := range operation.Results[:lastIndex] {
				c.assertThat(Convergence, result == operation.Results[lastIndex], "in snapshot %s on %s, a repeated query gives %s and a new one %s",
					operation.ID, operation.Node, result, operation.Results[lastIndex])
			}
		}
	}
}
