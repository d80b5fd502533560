package accounts

import (
	"slices"
	"strconv"
	"strings"
)

// addImpliedWrites returns c with the settings that format 3 writes for its statement, if format 2 has signed it. A REVOKE
// gets a grant version, which lasts until the next GRANT of that format, and a created account gets the empty generation.
func (c *accountChange) addImpliedWrites() *accountChange {
	// DROP USER deletes grants too, but revokes none of a later account with that name.
	isDrop := func(write accountWrite) bool { return strings.HasPrefix(write.Key, "dropped/") && len(write.Value) > 0 }
	if c.KeepsRemovals || c.Order == 0 || slices.ContainsFunc(c.Writes, isDrop) {
		return c
	}
	completed := *c
	completed.Writes = slices.Clip(c.Writes)
	for _, write := range c.Writes {
		if strings.HasPrefix(write.Key, "grant/") {
			version := accountWrite{Key: "grant-version/" + write.Key + "/format-2"}
			if len(write.Value) == 0 {
				version.Value = strconv.AppendInt(nil, c.Order, 10)
			}
			completed.Writes = append(completed.Writes, version)
		} else if account, isDropKey := strings.CutPrefix(write.Key, "dropped/"); isDropKey && len(write.Value) == 0 {
			completed.Writes = append(completed.Writes, accountWrite{Key: "generation/" + account})
		}
	}
	return &completed
}
