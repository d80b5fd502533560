package scoped

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// fleetPair runs each step on a fleet with scoped laptops, and on one with full laptops.
type fleetPair struct {
	*workload
	scoped, full *fleet
	// commits has the ID of each edit in both fleets.
	commits [][2]string
}

// The workload avoids what the manual lists as different: keys of outside rows, and refused statements. The servers sync before a laptop
// changes between them, because a full laptop would carry their commits.
func TestScopedAndFullLaptopsGiveEqualResults(t *testing.T) {
	runSeeds(t, []uint64{18, 35, 364, 385}, func(t *testing.T, seed uint64) {
		p := &fleetPair{workload: newWorkload(t, seed, false)}
		p.scoped, p.full = newFleet(t, seed, true, p.getTime), newFleet(t, seed, false, p.getTime)
		serverIndexes := []int{0, 1, 1} // by laptop
		for p.step = 1; p.step <= stepCount; p.step++ {
			switch draw, index := p.random.IntN(100), p.random.IntN(3); {
			case draw < 75:
				p.runStatement(chooseItem(p.workload, 0, 1, 3, 4, 5), draw)
			case draw < 94:
				p.logStep(p.scoped.laptops[index], "sync with server%d", serverIndexes[index])
				p.runOnBoth(func(f *fleet) { f.laptops[index].syncWith(f.servers[serverIndexes[index]]) })
				p.requireEqualServers(serverIndexes[index])
			default:
				p.logStep(p.scoped.servers[0], "sync of the servers")
				p.runOnBoth((*fleet).syncServers)
				serverIndexes[index] = p.random.IntN(2)
			}
		}
		p.runOnBoth((*fleet).syncAll)
		p.requireEqualServers(0)
	})
}

func (p *fleetPair) runOnBoth(runStep func(*fleet)) {
	runStep(p.scoped)
	runStep(p.full)
}

func (p *fleetPair) runStatement(nodeIndex, draw int) {
	scoped, full := p.scoped.listNodes()[nodeIndex], p.full.listNodes()[nodeIndex]
	drawn := p.drawStatement(scoped, nil)
	listRows(full)               // as drawStatement does on scoped: a session's reads decide whether its writes are computed
	full.Run(listConflictsQuery) // as drawResolution does: the action delete discards only the conflicts that the session has listed
	if resolution, isFound := p.drawResolution(scoped); draw < 7 && isFound {
		drawn = resolution
	}
	if scoped.clinic != "" && slices.ContainsFunc(p.allDeletedRows, func(deleted shownRow) bool {
		return deleted.listLineage()[0] == drawn.insertedKey && deleted.clinic != scoped.clinic
	}) {
		return // only the full laptop has the marker of another clinic's row
	}
	if slices.ContainsFunc(drawn.row.listLineage(), func(key [2]string) bool { return countInserts(scoped, key) < countInserts(full, key) }) {
		return // only the full laptop has seen the outside insert of a collision
	}
	fullText := drawn.text
	if id, isResolution := strings.CutPrefix(fullText, "CALL mesh_resolve('"); isResolution { // the fleets' conflicts have different IDs
		const query = "SELECT id FROM mesh_conflicts WHERE row_key IS NOT NULL AND %s = '%s'"
		const description = "CONCAT_WS('/', kind, table_name, row_key, column_name)"
		id, _, _ = strings.Cut(id, "'")
		described := scoped.Run("SELECT " + description + " FROM mesh_conflicts WHERE id = '" + id + "'")[0]
		matches := full.Run(fmt.Sprintf(query, description, described))
		if len(matches) == 0 {
			p.requireWithheldKey(scoped, full, id, described)
		}
		if len(matches) != 1 {
			return
		}
		if match := orphanPattern.FindStringSubmatch(described); match != nil && strings.HasSuffix(fullText, "'delete')") {
			if orphan := (shownRow{table: match[1], id: match[2]}); !slices.Equal(listChildren(scoped, orphan), listChildren(full, orphan)) {
				require.Subset(p.full.t, listChildren(full, orphan), listChildren(scoped, orphan), "only the scoped %s has a child of %s", scoped, described)
				return // only the full laptop would delete the children that others have edited
			}
		}
		fullText = strings.Replace(fullText, id, matches[0], 1)
	}
	if draw >= 70 && len(p.commits) > 0 {
		ids := chooseItem(p.workload, p.commits[max(0, len(p.commits)-20):]...)
		drawn, fullText = statement{text: "CALL mesh_revert('" + ids[0] + "')", recordEffect: func() {}}, "CALL mesh_revert('"+ids[1]+"')"
	}
	previous, isAccepted := scoped.getLastCommit(), scoped.beginStatement(drawn.text)
	if isAccepted {
		isAccepted = full.finishStatement(full.beginStatement(fullText))
		require.True(p.full.t, isAccepted || strings.HasPrefix(fullText, "INSERT"), "only the scoped fleet accepts on %s: %s", scoped, drawn.text)
	}
	if scoped.finishStatement(isAccepted) {
		p.logStep(scoped, "%s as %s", drawn.text, scoped.getLastCommit())
		if drawn.recordEffect(); scoped.getLastCommit() != previous {
			p.commits = append(p.commits, [2]string{scoped.getLastCommit().String(), full.getLastCommit().String()})
		}
	}
}

// requireWithheldKey requires that the conflict id of scoped is that of a hidden row which an outside key update has moved on full.
func (p *fleetPair) requireWithheldKey(scoped, full *node, id, description string) {
	fields, fullKeys := strings.Split(strings.ReplaceAll(description, " ", ""), "/"), listConflictKeys(full, "delete")
	hasMovedConflict := slices.ContainsFunc(p.listLinkedKeys([2]string(fields[1:])), func(key [2]string) bool { return slices.Contains(fullKeys, key) })
	require.True(p.full.t, fields[0] == "delete" && hasMovedConflict, "only the scoped %s has conflict %s", scoped, description)
	_, err := scoped.TryRun(fmt.Sprintf("CALL mesh_resolve('%s', 'keep')", id))
	require.ErrorContains(p.full.t, err, "outside the scope", "only the scoped %s has conflict %s", scoped, description)
}

// countInserts returns the number of inserts that n has of the collision at a table and key, or 1 if it has none.
func countInserts(n *node, key [2]string) string {
	const query = "SELECT COALESCE(MAX(JSON_LENGTH(detail, '$.insertions')), 1) FROM mesh_conflicts WHERE kind = 'update' AND table_name = '%s' AND REPLACE(row_key, ' ', '') = '%s'"
	return n.Run(fmt.Sprintf(query, key[0], key[1]))[0]
}

var orphanPattern = regexp.MustCompile(`^foreign_key/(\w+)/\[(\d+)]`)

func (p *fleetPair) requireEqualServers(index int) {
	describeServer := func(server *node) []string {
		lines := server.Run("SELECT kind, table_name, row_key, column_name FROM mesh_conflicts WHERE row_key IS NOT NULL")
		for _, table := range []string{"patients", "visits", "results", "allergies"} {
			lines = append(lines, server.Run(fmt.Sprintf("SELECT '%[1]s', %[1]s.* FROM %[1]s", table))...)
		}
		return slices.Sorted(slices.Values(lines))
	}
	expected, actual := describeServer(p.full.servers[index]), describeServer(p.scoped.servers[index])
	for _, line := range p.scoped.servers[index].Run("SELECT kind, table_name, row_key, column_name, detail FROM mesh_conflicts WHERE row_key IS NOT NULL") {
		if conflict, _, _ := strings.Cut(line, "|{"); !slices.Contains(expected, conflict) {
			p.full.t.Log("only in the scoped fleet:", line)
		}
	}
	require.Equal(p.full.t, expected, actual)
}
