package checker

import (
	"slices"

	"meshdb/internal/testing/bench/record"
)

// checkBeds requires that a diet is shown only on the row for which it was ordered, although the row's key passes to
// other rows, and that it is shown or held by a conflict until somebody who saw it replaces it.
func (c *checker) checkBeds() {
	isAccountedFor := make(map[string]bool)
	checkBed := func(description string, bed record.Bed) {
		if order := c.byID[bed.Diet]; bed.Diet != "" {
			c.assertThat(ConflictVisibility, order != nil && order.Bed != nil && order.Bed.Occupant == bed.Occupant,
				"%s shows diet %s on occupant %s, for whom it was not ordered", description, bed.Diet, bed.Occupant)
		}
	}
	for _, operation := range c.operations {
		if operation.Bed != nil {
			checkBed(operation.ID+" on "+operation.Node, *operation.Bed)
			isAccountedFor[operation.Bed.Diet] = isAccountedFor[operation.Bed.Diet] || c.mayBeFinal(operation)
		}
	}
	for _, bed := range c.final.Beds {
		checkBed("the final state", bed)
		isAccountedFor[bed.Diet] = true
	}
	conflictValues := c.listConflictValues("beds")
	for _, order := range c.operations {
		if order.Kind == record.KindOrderDiet && c.mustBeFinal(order) {
			_, isListed := slices.BinarySearch(conflictValues, order.ID)
			c.assertThat(ConflictVisibility, isAccountedFor[order.ID] || isListed, "diet %s is neither shown nor in a conflict", order.ID)
		}
	}
}

// checkMeals requires that the trigger of each order inserted its meal, and that a replacement of the bed deleted exactly
// the meals that it saw.
func (c *checker) checkMeals() {
	mayBeDeleted := make(map[string]bool)
	for _, replacement := range c.operations {
		for _, id := range replacement.Meals {
			mayBeDeleted[id] = mayBeDeleted[id] || c.mayBeFinal(replacement)
			if _, isShown := c.final.Meals[id]; c.mustBeFinal(replacement) {
				c.assertThat(Deletion, !isShown, "meal %s is shown after the replacement %s cascaded to it", id, replacement.ID)
			}
		}
	}
	for _, order := range c.operations {
		if _, isShown := c.final.Meals[order.ID]; order.Kind == record.KindOrderDiet && c.mustBeFinal(order) {
			c.assertThat(Durability, isShown || mayBeDeleted[order.ID], "%s acknowledged diet %s, whose meal the final state lacks", order.Node, order.ID)
		}
	}
	for id, meal := range c.final.Meals {
		order := c.byID[id]
		isOrdered := order != nil && order.Bed != nil && c.mayBeFinal(order) && order.Bed.ID == meal.ID && order.Bed.Occupant == meal.Occupant
		c.assertThat(Causality, isOrdered, "the final state shows the meal %+v, which no commit ordered", meal)
	}
}

// listConflictValues returns the scalars in the details of the final conflicts of table, sorted.
func (c *checker) listConflictValues(table string) (values []string) {
	for _, conflict := range c.final.Conflicts {
		if conflict.Table == table {
			values = append(values, conflict.DetailValues...)
		}
	}
	slices.Sort(values)
	return values
}

// checkBadges requires that each issued number keeps a row or a delete conflict. Only resolutions delete badges, and
// each of them meant to keep a duplicate.
func (c *checker) checkBadges() {
	isKept := make(map[string]bool)
	for _, number := range c.final.Badges {
		isKept[number] = true
	}
	for _, conflict := range c.final.Conflicts {
		if conflict.Table == "badges" && conflict.Kind == "delete" && c.byID[conflict.Key[0]] != nil {
			isKept[c.byID[conflict.Key[0]].Target] = true
		}
	}
	for _, issue := range c.operations {
		if issue.Kind == record.KindIssueBadge && c.mustBeFinal(issue) {
			c.assertThat(ConflictVisibility, isKept[issue.Target], "every badge with the number %s is deleted, without a conflict", issue.Target)
		}
	}
}
