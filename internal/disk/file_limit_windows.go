package disk

import "math"

// GetOpenFileLimit returns a number above every handle, since Windows has no such limit.
func GetOpenFileLimit() int { return math.MaxInt32 }
