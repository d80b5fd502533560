package syntax

import (
	"regexp"
	"strings"
)

// This file finds the parentheses around a whole query, which vitess accepts only in a set operation. Its functions take
// text whose quotations and comments are masked.

var (
	// The group of enclosedQueryPattern is the opening parenthesis.
	enclosedQueryPattern = regexp.MustCompile(`(?i)^\s*(?:create\s+table\s+(?:if\s+not\s+exists\s+)?[^\s(]+\s*(?:as\s*)?)?(\()[\s(]*(?:select|with)\b`)
	enclosedBodyPattern  = regexp.MustCompile(`(?i)^\s*with\b[^;]*\)\s*\(\s*select\b`)
	outerClausePattern   = regexp.MustCompile(`(?i)^\s*(order\s+by|limit)\b`)
)

// findEnclosedQuery returns the offsets of the parentheses of the query at the start of a statement or CREATE TABLE.
func findEnclosedQuery(masked string) (opening, closing int, isFound bool) {
	match := enclosedQueryPattern.FindStringSubmatchIndex(masked)
	if match == nil {
		return 0, 0, false
	}
	closing, isFound = findClosingParenthesis(masked, match[2])
	return match[2], closing, isFound
}

func findClosingParenthesis(masked string, opening int) (closing int, isFound bool) {
	for offset, depth := opening, 0; offset < len(masked); offset++ {
		switch masked[offset] {
		case '(':
			depth++
		case ')':
			if depth--; depth == 0 {
				return offset, true
			}
		}
	}
	return 0, false
}

// listOuterParentheses returns the offsets of those that the first statement has the same meaning without.
func listOuterParentheses(masked string) (offsets []int) {
	const maxPairCount = 8 // each takes a pass over the text
	masked, _, _ = strings.Cut(masked, ";")
	for range maxPairCount {
		opening, closing, isFound := findEnclosedQuery(masked)
		if !isFound || strings.TrimSpace(masked[closing+1:]) != "" {
			break
		}
		offsets, masked = append(offsets, opening, closing), masked[:opening]+" "+masked[opening+1:closing]
	}
	return offsets
}

func hasClauseOutsideParentheses(masked string) bool {
	_, closing, isFound := findEnclosedQuery(masked)
	return isFound && outerClausePattern.MatchString(masked[closing+1:]) || enclosedBodyPattern.MatchString(masked)
}
