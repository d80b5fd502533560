package mysql_test

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

var (
	firstSeed   = flag.Uint64("seed", 1, "the first seed of the differential tests")
	seedCount   = flag.Uint64("seeds", 3, "the number of seeds of each differential test")
	formName    = flag.String("form", "", "run only the nested and typed forms whose name contains this")
	reportCount = flag.Int("reports", 3, "the number of differences to print for each form of statement")
)

const (
	queriesPerForm = 60
	writesPerSeed  = 200
	// One statement in repetitionPeriod is run in variantCount variants, in addition.
	repetitionPeriod = 10
	variantCount     = 20
)

// comparison runs statements on two sessions, and reports the shortest that differ when the test ends.
type comparison struct {
	mutex             sync.Mutex
	statementCount    int
	differencesByForm map[string][]difference
}

type difference struct {
	seed        uint64
	statement   statement
	description string
}

func newComparison(t *testing.T) *comparison {
	c := &comparison{differencesByForm: map[string][]difference{}}
	t.Cleanup(func() {
		t.Logf("compared %d statements", c.statementCount)
		for _, form := range slices.Sorted(maps.Keys(c.differencesByForm)) {
			differences := c.differencesByForm[form]
			slices.SortFunc(differences, func(left, right difference) int {
				return cmp.Compare(len(left.statement.text), len(right.statement.text))
			})
			t.Errorf("%s: %d differences\n%s", form, len(differences), joinMapped(differences[:min(len(differences), *reportCount)], "\n", func(found difference) string {
				return fmt.Sprintf("-seed %d: %v\n  %s", found.seed, found.statement, found.description)
			}))
		}
	})
	return c
}

// record counts a statement, and reports whether description, its difference, is empty.
func (c *comparison) record(form string, seed uint64, generated statement, description string) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.statementCount++
	if description != "" {
		c.differencesByForm[form] = append(c.differencesByForm[form], difference{seed, generated, description})
	}
	return description == ""
}

// sessionPair holds the same rows in the system under test and in its reference.
type sessionPair struct {
	*comparison
	seed              uint64
	reference, tested *session
}

func (p sessionPair) findDifference(generated statement) string {
	return describeDifference(p.reference.getOutcome(generated), p.tested.getOutcome(generated))
}

// compareQueries runs the reference's queries on a copy of its database without any index or constraint, on
// which every plan is a full scan. MariaDB needs that too: its index lookups round or clamp some keys.
func (p sessionPair) compareQueries(g *generator, database string) {
	p.reference.execute("CREATE DATABASE "+database+"_copy", "USE "+database+"_copy")
	defer p.reference.execute("USE "+database, "DROP DATABASE "+database+"_copy")
	p.reference.createTables(false)
	for _, copied := range tables {
		p.reference.execute(fmt.Sprintf("INSERT INTO %s SELECT * FROM %s.%[1]s", copied.name, database))
	}
	for _, form := range queryForms {
		for range queriesPerForm {
			query := g.finishStatement(form.generate(g))
			p.record(form.name, p.seed, query, p.findDifference(query))
		}
	}
	repeating := newGenerator(^p.seed)
	for _, form := range queryForms {
		for range queriesPerForm / repetitionPeriod {
			for _, query := range repeating.generateVariants(form.generate) {
				p.record(form.name+", repeated", p.seed, query, p.findDifference(query))
			}
		}
	}
}

// compareWrite runs a write, and reports whether the sessions still have the same rows.
func (p sessionPair) compareWrite(write statement) bool {
	expected, actual := p.reference.getOutcome(write), p.tested.getOutcome(write)
	if isConstraintError(expected) && isConstraintError(actual) { // it can break several, and either is reported
		actual = expected
	}
	p.record("write result", p.seed, write, describeDifference(expected, actual))
	for _, compared := range tables {
		if description := p.findDifference(statement{text: "SELECT * FROM " + compared.name}); description != "" {
			return p.record("write effect", p.seed, write, compared.name+": "+description)
		}
	}
	return true
}

func isConstraintError(result outcome) bool {
	return result.err != nil &&
		slices.Contains([]string{"error 1048", "error 1062", "error 1451", "error 1452", "error 1761", "error 3819"}, result.lines[0])
}

// forEachSeed runs a parallel subtest for each seed, with the name of a database of its own.
func (f *fixture) forEachSeed(run func(f *fixture, seed uint64, database string)) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		f.t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			run(&fixture{t, f.ctx, f.nodes, f.clinic}, seed, fmt.Sprint("seed", seed))
		})
	}
}

func TestRandomStatementsMatchMariaDB(t *testing.T) {
	f := newFixture(t)
	server, results := f.startMariaDB(), newComparison(t)
	f.forEachSeed(func(f *fixture, seed uint64, database string) {
		pair, g := sessionPair{results, seed, f.connect(server, database), f.connect(f.clinic, database)}, newGenerator(seed)
		for _, side := range []*session{pair.reference, pair.tested} {
			side.createTables(true)
			side.addConstraints(side == pair.tested)
			defer side.execute("DROP DATABASE " + database)
		}
		for _, insert := range g.generateRows() {
			if !pair.compareWrite(insert) {
				return
			}
		}
		pair.compareQueries(g, database)
		for range writesPerSeed {
			if !pair.compareWrite(g.finishStatement(g.generateWrite())) {
				return
			}
		}
		for range writesPerSeed / repetitionPeriod {
			for _, write := range g.generateVariants((*generator).generateWrite) {
				// MariaDB counts a REPLACE of an equal row as one row or two, depending on the table's keys and triggers.
				if !strings.HasPrefix(write.text, "REPLACE") && !pair.compareWrite(write) {
					return
				}
			}
		}
	})
}

// The laptop inserts rows while the clinic adds the constraints that they break.
func TestRandomQueriesOverConflictsMatchFullScans(t *testing.T) {
	f := newFixture(t)
	laptop, results := f.startLaptop(), newComparison(t)
	var syncMutex sync.Mutex // a sync for one seed must not deliver another's constraints before its rows exist
	f.forEachSeed(func(f *fixture, seed uint64, database string) {
		pair, g := sessionPair{results, seed, f.connect(f.clinic, database), f.connect(f.clinic, database)}, newGenerator(seed)
		func() {
			syncMutex.Lock()
			defer syncMutex.Unlock()
			pair.tested.createTables(true)
			f.syncLaptop(laptop)
			offline := f.connect(laptop, database)
			offline.execute("BEGIN")
			for _, insert := range g.generateRows() {
				offline.getOutcome(insert) // fails on a duplicate primary key
			}
			offline.execute("INSERT INTO patients VALUES (20, 'a', NULL, -3, NULL), (21, 'A', 'a', 1, NULL)",
				"INSERT INTO visits (id, patient_id) VALUES (20, 0), (21, NULL)", "COMMIT")
			pair.tested.addConstraints(true)
			f.syncLaptop(laptop)
		}()
		require.Equal(f.t, "check; foreign_key; unique", pair.tested.queryText("SELECT DISTINCT kind FROM mesh_conflicts ORDER BY 1"))
		for _, side := range []*session{pair.reference, pair.tested} {
			side.execute("SET mesh_drop_cutoff = 'now'")
		}
		pair.compareQueries(g, database)
		pair.tested.execute("DROP DATABASE " + database)
	})
}

// isKnownRefusal recognizes the errors with which MariaDB refuses some valid references from a nested HAVING, and meshdb
// the comparison of a date with a constant that is none.
func isKnownRefusal(reference, tested outcome) bool {
	return reference.err != nil && slices.Contains([]string{"error 1052", "error 1111", "error 1247"}, reference.lines[0]) ||
		tested.err != nil && tested.lines[0] == "error 1525"
}

// bytewisePattern matches the bit operations that MySQL applies to bytes and MariaDB to numbers, which meshdb must refuse.
var bytewisePattern = regexp.MustCompile(`BIT_COUNT\(x\.bytes\)|~x\.bytes|x\.bytes >>|x\.bytes [&|^] x\.bytes`)

// barrierPattern matches the parts of a generated statement that do not change its meaning, and keep MariaDB from an
// optimization that can be wrong. Those in single guillemets are valid only if their subquery is uncorrelated.
var barrierPattern = regexp.MustCompile(`«(.*?)»|‹(.*?)›`)

func removeBarriers(text string) string { return barrierPattern.ReplaceAllString(text, "") }

// compareWithBarriers compares a statement without its barriers. If the outcomes differ, but the barriers make MariaDB
// give meshdb's, then MariaDB contradicts itself, and the statement is logged instead of counted.
func (p sessionPair) compareWithBarriers(form string, generated statement) {
	plain := generated
	plain.text = removeBarriers(generated.text)
	equivalents := []string{barrierPattern.ReplaceAllString(generated.text, "$1"), barrierPattern.ReplaceAllString(generated.text, "$1$2")}
	expected, actual := p.reference.getOutcome(plain), p.tested.getOutcome(plain)
	hasActualOutcome := func(text string) bool {
		generated.text = text
		return slices.Equal(p.reference.getOutcome(generated).lines, actual.lines)
	}
	switch description := describeDifference(expected, actual); {
	case isKnownRefusal(expected, actual):
	case bytewisePattern.MatchString(plain.text):
		p.record(form, p.seed, plain, describeDifference(outcome{lines: []string{"error 1235"}}, actual))
	case description != "" && slices.ContainsFunc(equivalents, hasActualOutcome):
		p.tested.t.Logf("MariaDB contradicts itself on: %v", plain)
	default:
		p.record(form, p.seed, plain, description)
	}
}

func TestRandomNestingAndOperandTypesMatchMariaDB(t *testing.T) {
	f := newFixture(t)
	server, results := f.startMariaDB(), newComparison(t)
	f.forEachSeed(func(f *fixture, seed uint64, database string) {
		pair := sessionPair{results, seed, f.connect(server, database), f.connect(f.clinic, database)}
		// Each of these rewrites gives MariaDB wrong rows for some nested query.
		pair.reference.execute("SET NAMES utf8mb4 COLLATE utf8mb4_nopad_bin", "SET optimizer_switch = 'derived_merge=off,semijoin=off,exists_to_in=off,"+
			"condition_pushdown_for_derived=off,condition_pushdown_from_having=off,split_materialized=off,derived_with_keys=off'")
		for _, side := range []*session{pair.reference, pair.tested} {
			g := newGenerator(seed)
			side.execute(slices.Concat(g.generateNestedSchema(side == pair.tested), g.generateOperandSchema(side == pair.tested))...)
			defer side.execute("DROP DATABASE " + database)
		}
		pair.reference.execute("SET sql_mode = CONCAT(@@sql_mode, ',TIME_ROUND_FRACTIONAL')") // as MySQL does by default
		for index, form := range slices.Concat(nestedForms, listOperandForms(), []queryForm{sortedForm}) {
			g := newGenerator(seed<<8 + uint64(index))
			for range queriesPerForm {
				if query := form.generate(g); strings.Contains(form.name, *formName) {
					pair.compareWithBarriers(form.name, query)
				}
			}
		}
	})
}
