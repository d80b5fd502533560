package scoped

import (
	"flag"
	"regexp"
	"slices"
	"strings"

	"meshdb/internal/sync/scopesync/scopetest"
)

var watchPattern = flag.String("watch", "", "add to the trace each change of a stored record whose description matches this regular expression")

// logWatchedRecords adds the records of f that match -watch to the trace, for each node on which they have changed.
func (w *workload) logWatchedRecords(f *fleet, fleetName string) {
	if *watchPattern == "" {
		return
	}
	pattern := regexp.MustCompile(*watchPattern)
	for _, n := range f.listNodes() {
		records := slices.DeleteFunc(scopetest.DescribeStoredRecords(f.t, n.Store), func(record string) bool { return !pattern.MatchString(record) })
		if !slices.Equal(records, n.watchedRecords) {
			n.watchedRecords = records
			w.logStep(n, "in the %s fleet stores\n\t%s", fleetName, strings.Join(records, "\n\t"))
		}
	}
}
