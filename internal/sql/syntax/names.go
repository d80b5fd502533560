package syntax

import "strings"

// The catalog compares names by strings.EqualFold, and go-mysql-server mostly by strings.ToLower. They disagree on letters such as U+0130
// and U+017F. A decision about access must use whichever of these functions allows less.

// IsSameName reports whether the plan builder certainly takes the two names for one.
func IsSameName(left, right string) bool {
	return strings.EqualFold(left, right) && strings.ToLower(left) == strings.ToLower(right) //nolint:staticcheck // the comparisons differ
}

// MayBeSameName is false if no stage takes the two names for one.
func MayBeSameName(left, right string) bool {
	return strings.EqualFold(strings.ToLower(left), strings.ToLower(right))
}
