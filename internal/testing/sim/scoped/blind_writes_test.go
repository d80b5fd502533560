package scoped

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"meshdb/internal/model/merge"
	"meshdb/internal/model/value"
	"meshdb/internal/sync/replication/replicationtest"
	"meshdb/internal/sync/scopesync/scopetest"
)

// A write is blind if its result on a full laptop depends on a record that the scoped one may not hold; journal/scope-simulator.md explains why
// the results cannot be equal. It runs on a copy of the scoped laptop and its server, so that the two fleets stay comparable.

var (
	rowTables     = []string{"patients", "visits", "results", "allergies"}
	numberPattern = regexp.MustCompile(`\d+`)
)

// describePresence returns the inserts and deletions in the record of n with a table and birth key.
func describePresence(n *node, key [2]string) (lines []string) {
	view := n.AcquireView()
	defer view.Release()
	var encoded []byte
	for _, text := range numberPattern.FindAllString(key[1], -1) {
		number, _ := strconv.ParseInt(text, 10, 64) // the pattern matches only digits
		encoded = value.AppendReversibleKey(encoded, value.FromInteger(number))
	}
	readers := view.NewRowReaders()
	defer readers.Close()
	for _, table := range view.GetCatalog().Tables {
		if table.Name != key[0] {
			continue
		}
		record, err := readers.GetRow(table.ID, encoded)
		require.NoError(n.fleet.t, err)
		for _, version := range record.GetPresence() {
			if !version.HasFlag(merge.FlagAffirmation) {
				lines = append(lines, fmt.Sprint(version.Generation, version.GetRangeEnd(), version.IsDeletion()))
			}
		}
	}
	return slices.Sorted(slices.Values(lines))
}

// countInserts returns the number of inserts that n has of the collision at a table and key, or 1 if it has none.
func countInserts(n *node, key [2]string) string {
	const query = "SELECT COALESCE(MAX(JSON_LENGTH(detail, '$.insertions')), 1) FROM mesh_conflicts WHERE kind = 'update' AND table_name = '%s' AND REPLACE(row_key, ' ', '') = '%s'"
	return n.Run(fmt.Sprintf(query, key[0], key[1]))[0]
}

// hasBeenOutside reports, from the statements alone, whether a row with a table and key has belonged to a patient of another clinic than clinic.
func (p *fleetPair) hasBeenOutside(key [2]string, clinic string) bool {
	entities := p.listEntitiesOfKey(key)
	for _, parent := range p.newParents[key] {
		entities = append(entities, parent.entity)
	}
	for _, written := range p.values {
		if written.row.listLineage()[0] == key && slices.Contains(p.entitiesByKey[key], written.row.entity) {
			entities = append(entities, p.listEntities(written.row)...) // an ancestor can have got another parent
		}
	}
	return slices.ContainsFunc(p.grants, func(granted *grant) bool {
		return granted.clinic != clinic && slices.ContainsFunc(entities, func(entity string) bool { return p.findEntity(entity) == p.findEntity(granted.entity) })
	})
}

// listDescendants returns the table and key of each row on n to which a deletion of parent cascades.
func listDescendants(n *node, parent shownRow) (keys [][2]string) {
	for _, child := range listChildren(n, parent) {
		keys = append(append(keys, child.listLineage()[0]), listDescendants(n, child)...)
	}
	return keys
}

// holderPattern matches the table and key of the row whose UNIQUE value refuses a revert or resolution.
var holderPattern = regexp.MustCompile(`since row (\w+) (\[\d+\]) has the value`)

// returnsOutsideValue reports whether full refuses text, a revert or resolution, for the UNIQUE value of a row that scoped lacks and that hasBeenOutside.
// It asks a copy, because a procedure cannot be rolled back.
func (p *fleetPair) returnsOutsideValue(text string, scoped, full *node) (isBlind bool) {
	if !p.hasCrossReferences || !strings.HasPrefix(text, "CALL mesh_revert") && !strings.HasSuffix(text, "'restore')") {
		return false
	}
	p.full.t.Run(fmt.Sprint("step=", p.step, ",full"), func(t *testing.T) {
		copied := copyNodes(t, full)[0]
		copied.Run(listConflictsQuery)
		_, err := copied.TryRun(text)
		if holder := holderPattern.FindStringSubmatch(fmt.Sprint(err)); holder != nil {
			isBlind = p.hasBeenOutside([2]string(holder[1:]), scoped.clinic) && len(scoped.Run(buildKeyQuery(holder[1], "id = "+strings.Trim(holder[2], "[]")))) == 0
		}
	})
	return isBlind
}

// isBlind reports whether full has a marker, an insert, a hidden duplicate or a child that drawn depends on, that scoped lacks, and that hasBeenOutside.
func (p *fleetPair) isBlind(drawn statement, scoped, full *node) bool {
	isOutside := func(key [2]string) bool { return p.hasBeenOutside(key, scoped.clinic) }
	lacksOutsideRow := func(query string) bool {
		expected, actual := full.Run(query), scoped.Run(query)
		require.Subset(p.full.t, expected, actual, "only the scoped %s has a row that %s depends on", scoped, drawn.text)
		return slices.ContainsFunc(expected, func(line string) bool {
			return !slices.Contains(actual, line) && isOutside([2]string(strings.Split(line, "|")))
		})
	}
	lacksOutsideInsert := func(key [2]string) bool { return countInserts(scoped, key) < countInserts(full, key) && isOutside(key) }
	if isOutside(drawn.insertedKey) && !slices.Equal(describePresence(scoped, drawn.insertedKey), describePresence(full, drawn.insertedKey)) {
		return true
	}
	// A statement that frees a key also moves or deletes its hidden duplicates.
	lacksOutsideDuplicate := func(key [2]string) bool {
		query := fmt.Sprintf("SELECT COUNT(*) FROM mesh_conflicts WHERE kind = 'unique' AND detail->>'$.constraint' = 'PRIMARY' AND table_name = '%s' AND REPLACE(row_key, ' ', '') = '%s'", key[0], key[1])
		return scoped.Run(query)[0] < full.Run(query)[0] && isOutside(key)
	}
	var descendants [][2]string
	if drawn.freesKey {
		descendants = listDescendants(full, drawn.row)
	}
	return drawn.freesKey && slices.ContainsFunc(append(drawn.row.listLineage()[:1], descendants...), lacksOutsideDuplicate) ||
		slices.ContainsFunc(slices.Concat(drawn.row.listLineage(), drawn.newParent.listLineage(), descendants), lacksOutsideInsert) ||
		slices.ContainsFunc(drawn.childQueries, lacksOutsideRow)
}

// listVisibleValues returns the unique values in the rows of n, and those in its conflicts.
func listVisibleValues(n *node) (shown, inConflicts []string) {
	for _, table := range rowTables {
		shown = append(shown, valuePattern.FindAllString(strings.Join(n.Run("SELECT * FROM "+table), " "), -1)...)
	}
	return shown, valuePattern.FindAllString(strings.Join(n.Run("SELECT detail FROM mesh_conflicts"), " "), -1)
}

// copyNodes returns a copy of each original, in a new fleet. The name of t seeds their epochs.
func copyNodes(t *testing.T, originals ...*node) (copies []*node) {
	f := &fleet{Network: replicationtest.NewNetwork(1), t: t, getTime: originals[0].fleet.getTime}
	for _, original := range originals {
		copies = append(copies, f.openNode(original.identity, original.clinic, original.CopyDisk()))
	}
	return copies
}

// checkBlindWrite requires that text is refused, or else that after a sync its value is shown or in a conflict that its author lists, and that it
// has removed no value which its author lacked.
func (p *fleetPair) checkBlindWrite(text string, laptop, server *node) {
	p.logStep(laptop, "on a copy: %s", text)
	var earlierValues []string
	p.full.t.Run(fmt.Sprint("step=", p.step, ",control"), func(t *testing.T) {
		copies := copyNodes(t, laptop, server)
		copies[0].syncWith(copies[1])
		shown, inConflicts := listVisibleValues(copies[1])
		earlierValues = slices.Concat(shown, inConflicts)
	})
	p.full.t.Run(fmt.Sprint("step=", p.step), func(t *testing.T) {
		copies := copyNodes(t, laptop, server)
		author, receiver := copies[0], copies[1]
		heldValues := valuePattern.FindAllString(strings.Join(scopetest.DescribeStoredRecords(t, author.Store), " "), -1)
		if author.Run(listConflictsQuery); !author.finishStatement(author.beginStatement(text)) {
			return
		}
		author.syncWith(receiver)
		scopetest.RequireScope(t, author.Node, receiver.Node, receiver.replica.Authority)
		shown, inConflicts := listVisibleValues(receiver)
		require.Subset(t, slices.Concat(shown, inConflicts, heldValues), earlierValues, "%s has removed a value that %s lacked", text, author)
		if written := valuePattern.FindString(text); written != "" && !slices.Contains(shown, written) {
			require.Contains(t, inConflicts, written, "the value of %s is lost", text)
			ownShown, ownInConflicts := listVisibleValues(author)
			require.Contains(t, slices.Concat(ownShown, ownInConflicts), written, "%s does not show the conflict of %s", author, text)
			require.NotEmpty(t, author.Run(listConflictsQuery))
		}
	})
}
