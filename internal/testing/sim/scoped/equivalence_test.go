package scoped

import (
	"fmt"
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
	// serverIndexes has the server of each laptop.
	serverIndexes []int
}

// A statement that the scoped laptop refuses runs in neither fleet, and checkBlindWrite takes one that depends on outside records. The servers sync
// before a laptop changes between them, because a full laptop would carry their commits.
func TestScopedAndFullLaptopsGiveEqualResults(t *testing.T) {
	runSeeds(t, []uint64{18, 26, 35, 242, 364, 385, 537, 556, 621, 1139, 4219, 500052, 500094, 510024, 510249, 510404, 520140, 530006}, func(t *testing.T, seed uint64) { runPairHistory(t, seed, false) })
}

func TestScopedAndFullLaptopsGiveEqualResultsWithCrossReferences(t *testing.T) {
	runFewSeeds(t, []uint64{1, 3016, 200219, 400049, 400098, 510325, 520013, 520232, 540078, 700248}, func(t *testing.T, seed uint64) { runPairHistory(t, seed, true) })
}

func runPairHistory(t *testing.T, seed uint64, hasCrossReferences bool) {
	p := &fleetPair{workload: newWorkload(t, seed, false), serverIndexes: []int{0, 1, 1}}
	p.scoped, p.full = newFleet(t, seed, true, true, p.getTime), newFleet(t, seed, false, true, p.getTime)
	if hasCrossReferences {
		p.runOnBoth(p.addCrossReferences)
	}
	for p.step = 1; p.step <= stepCount; p.step++ {
		switch draw, index := p.random.IntN(100), p.random.IntN(3); {
		case draw < 75:
			p.runStatement(chooseItem(p.workload, 0, 1, 3, 4, 5), draw)
		case draw < 94:
			p.logStep(p.scoped.laptops[index], "sync with server%d", p.serverIndexes[index])
			p.runOnBoth(func(f *fleet) { f.laptops[index].syncWith(f.servers[p.serverIndexes[index]]) })
			p.requireEqualServers(p.serverIndexes[index])
		default:
			p.logStep(p.scoped.servers[0], "sync of the servers")
			p.runOnBoth((*fleet).syncServers)
			p.serverIndexes[index] = p.random.IntN(2)
		}
		p.logWatchedRecords(p.scoped, "scoped")
		p.logWatchedRecords(p.full, "full")
	}
	p.runOnBoth((*fleet).syncAll)
	p.requireEqualServers(0)
}

func (p *fleetPair) runOnBoth(runStep func(*fleet)) {
	runStep(p.scoped)
	runStep(p.full)
}

func (p *fleetPair) runStatement(nodeIndex, draw int) {
	scoped, full := p.scoped.listNodes()[nodeIndex], p.full.listNodes()[nodeIndex]
	drawn := p.drawStatement(scoped, nil)
	full.Run(listConflictsQuery) // as drawResolution does: the action delete discards only the conflicts that the session has listed
	if resolution, isFound := p.drawResolution(scoped); draw < 7 && isFound {
		drawn = resolution
	}
	if p.hasCrossReferences && draw >= 50 && draw < 70 {
		if crossReference, isFound := p.drawCrossReference(scoped); isFound {
			drawn = crossReference
		}
		listRows(full)
	}
	checkBlindWrite := func() {
		p.checkBlindWrite(drawn.text, scoped, p.scoped.servers[p.serverIndexes[slices.Index(p.scoped.laptops, scoped)]])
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
		if len(matches) != 1 { // the description does not identify the conflict of the other fleet
			if scoped.clinic != "" {
				checkBlindWrite()
			}
			return
		}
		listJoinedRows(full) // as addResolvedRow does
		p.addResolvedRow(&drawn, scoped, described)
		fullText = strings.Replace(fullText, id, matches[0], 1)
	}
	if draw >= 70 && len(p.commits) > 0 {
		ids := chooseItem(p.workload, p.commits[max(0, len(p.commits)-20):]...)
		drawn, fullText = statement{text: "CALL mesh_revert('" + ids[0] + "')", recordEffect: func() {}}, "CALL mesh_revert('"+ids[1]+"')"
	}
	if scoped.clinic != "" && (p.isBlind(drawn, scoped, full) || p.returnsOutsideValue(fullText, scoped, full)) {
		checkBlindWrite()
		return
	}
	previous, isAccepted := scoped.getLastCommit(), scoped.beginStatement(drawn.text)
	if isAccepted && !full.finishStatement(full.beginStatement(fullText)) { // an outside row has the primary key or the UNIQUE value
		taken := drawn.insertedKey
		if chart, isChart := strings.CutPrefix(fullText, "UPDATE patients SET chart = "); isChart {
			taken = [2]string(strings.Split(full.Run(buildKeyQuery("patients", "chart = "+strings.Fields(chart)[0]))[0], "|"))
		}
		require.True(p.full.t, p.hasBeenOutside(taken, scoped.clinic), "only the scoped fleet accepts on %s: %s; the full one: %v", scoped, drawn.text, full.lastError)
		scoped.finishStatement(false)
		checkBlindWrite()
	} else if scoped.finishStatement(isAccepted) {
		p.logStep(scoped, "%s as %s", drawn.text, scoped.getLastCommit())
		if drawn.recordEffect(); scoped.getLastCommit() != previous {
			p.commits = append(p.commits, [2]string{scoped.getLastCommit().String(), full.getLastCommit().String()})
		}
	}
}

// requireWithheldKey requires that the conflict id of scoped is that of a hidden row which an outside key update has moved on full.
func (p *fleetPair) requireWithheldKey(scoped, full *node, id, description string) {
	fields, fullKeys := strings.Split(strings.ReplaceAll(description, " ", ""), "/"), listConflictKeys(full, "delete")
	movedKeys := p.listLinkedKeys([2]string(fields[1:]))
	if numbers := numberPattern.FindAllString(fields[2], -1); fields[1] == "allergies" { // a restore gives one the key that its patient has got meanwhile
		for _, patient := range p.listLinkedKeys([2]string{"patients", "[" + numbers[0] + "]"}) {
			movedKeys = append(movedKeys, shownRow{table: "allergies", id: numbers[1], parent: strings.Trim(patient[1], "[]")}.listLineage()[0])
		}
	}
	hasMovedConflict := slices.ContainsFunc(movedKeys, func(key [2]string) bool { return slices.Contains(fullKeys, key) })
	require.True(p.full.t, fields[0] == "delete" && hasMovedConflict, "only the scoped %s has conflict %s", scoped, description)
	_, err := scoped.TryRun(fmt.Sprintf("CALL mesh_resolve('%s', 'keep')", id))
	require.ErrorContains(p.full.t, err, "outside the scope", "only the scoped %s has conflict %s", scoped, description)
}

// addResolvedRow sets the row and the childQueries of drawn, which resolves the conflict of n with description.
func (p *fleetPair) addResolvedRow(drawn *statement, n *node, description string) {
	fields := strings.Split(description, "/")
	numbers := numberPattern.FindAllString(fields[2], -1)
	if len(numbers) == 0 {
		return // a conflict of the schema
	}
	resolved := shownRow{table: fields[1], id: numbers[len(numbers)-1]}
	if len(numbers) > 1 {
		resolved.parent = numbers[0]
	}
	drawn.row = resolved
	for _, row := range listJoinedRows(n) {
		if row.listLineage()[0] == resolved.listLineage()[0] {
			drawn.row = row
		}
	}
	if drawn.freesKey = strings.HasSuffix(drawn.text, "'delete')"); drawn.freesKey {
		if drawn.childQueries = p.listCrossReferenceQueries(resolved); fields[0] == "foreign_key" {
			drawn.childQueries = append(drawn.childQueries, listChildQueries(resolved)...)
		}
	}
}

func (p *fleetPair) requireEqualServers(index int) {
	describeServer := func(server *node) []string {
		lines := server.Run("SELECT kind, table_name, row_key, column_name FROM mesh_conflicts WHERE row_key IS NOT NULL")
		for _, table := range rowTables {
			lines = append(lines, server.Run(fmt.Sprintf("SELECT '%[1]s', %[1]s.* FROM %[1]s", table))...)
		}
		return slices.Sorted(slices.Values(lines))
	}
	expected, actual := describeServer(p.full.servers[index]), describeServer(p.scoped.servers[index])
	for name, f := range map[string]*fleet{"scoped": p.scoped, "full": p.full} {
		for _, line := range f.servers[index].Run("SELECT kind, table_name, row_key, column_name, detail FROM mesh_conflicts WHERE row_key IS NOT NULL") {
			if conflict, _, _ := strings.Cut(line, "|{"); slices.Contains(expected, conflict) != slices.Contains(actual, conflict) {
				p.full.t.Logf("only in the %s fleet: %s", name, line)
			}
		}
	}
	require.Equal(p.full.t, expected, actual)
}
