package disk

import "math"

// GetOpenFileLimit returns a number above every handle, since Windows has no such limit.
func GetOpenFileLimit() int { return math.MaxInt32 }

// getFileSizeLimit returns a size above every file's, since Windows has no such limit.
func getFileSizeLimit() int64 { return math.MaxInt64 }
