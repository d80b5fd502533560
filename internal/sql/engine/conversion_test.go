package engine

import "testing"

func TestConvertUsingReturnsText(t *testing.T) {
	newTestNode(t).root.requireRows("SELECT CONCAT(LOWER(CONVERT(X'41C389' USING utf8mb4)), CONVERT(12 USING utf8mb4))", "aé12")
}
