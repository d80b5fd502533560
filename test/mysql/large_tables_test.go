package mysql_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// The random tables have 16 rows, below the size from which the planner probes subqueries, restricts derived tables,
// replans a join for its LIMIT or replaces a wide lookup, and from which a scan reads ahead.
const (
	largePersonCount = 600
	largeEventCount  = 4000
)

var largeSchema = []string{
	`CREATE TABLE wards (id INT PRIMARY KEY, name VARCHAR(8) COLLATE utf8mb4_general_ci, kind INT NOT NULL)`,
	`CREATE TABLE people (id INT PRIMARY KEY, number INT UNIQUE, ward INT, name VARCHAR(8) COLLATE utf8mb4_general_ci, age INT NOT NULL,
		KEY (name), KEY (ward, age))`,
	`CREATE TABLE events (id INT PRIMARY KEY, person INT, day DATE NOT NULL, kind INT NOT NULL, fee DECIMAL(6,2),
		name VARCHAR(8) COLLATE utf8mb4_general_ci, score INT, doubled INT AS (score * 2) STORED,
		KEY (person, day), KEY (day), KEY (score), KEY (name), KEY (doubled))`,
	`CREATE TABLE copies (id INT AUTO_INCREMENT PRIMARY KEY, a INT, b INT)`,
	`CREATE TABLE keyless (a INT, b INT, c INT, KEY (a))`,
	`CREATE VIEW totals AS SELECT person, COUNT(*) AS n, SUM(fee) AS total FROM events GROUP BY person`,
	`CREATE VIEW ranked AS SELECT id, person, ROW_NUMBER() OVER (PARTITION BY person ORDER BY id) AS ordinal FROM events`,
}

// literalGenerators gives the literals that replace each placeholder of a template.
var literalGenerators = map[string]func(*rand.Rand) string{
	"$person": func(random *rand.Rand) string { return fmt.Sprint(random.IntN(largePersonCount + 20)) },
	"$small":  func(random *rand.Rand) string { return fmt.Sprint(random.IntN(12)) },
	"$score":  func(random *rand.Rand) string { return fmt.Sprint(random.IntN(900) - 20) },
	"$fee":    func(random *rand.Rand) string { return fmt.Sprintf("%d.%d", random.IntN(50), random.IntN(100)) },
	"$day": func(random *rand.Rand) string {
		return fmt.Sprintf("'2024-%02d-%02d'", 1+random.IntN(12), 1+random.IntN(28))
	},
	"$name": func(random *rand.Rand) string {
		return fmt.Sprintf("'%c%d%s'", "aAbB"[random.IntN(4)], random.IntN(60), " "[random.IntN(2):])
	},
}

var literalPlaceholder = regexp.MustCompile(`\$[a-z]+\??`)

// fillTemplate replaces each placeholder by a literal. One that ends with ? is sometimes NULL.
func fillTemplate(template string, random *rand.Rand) string {
	return literalPlaceholder.ReplaceAllStringFunc(template, func(placeholder string) string {
		name, isNullable := strings.CutSuffix(placeholder, "?")
		if isNullable && random.IntN(20) == 0 {
			return "NULL"
		}
		return literalGenerators[name](random)
	})
}

func generateLargeRows(random *rand.Rand) (inserts []string) {
	for _, filled := range []struct {
		target, template string
		rowCount         int
	}{
		{"wards", "%d, $name?, $small", 10},
		{"people", "%d, NULLIF(%[1]d + 3, $person), $small?, $name?, $small", largePersonCount},
		{"events (id, person, day, kind, fee, name, score)", "%d, $person?, $day, $small, $fee?, $name?, $score?", largeEventCount},
		{"keyless", "$small?, %d %% 3, $small", largeEventCount / 2},
	} {
		rows := make([]string, filled.rowCount)
		for index := range rows {
			rows[index] = fillTemplate(fmt.Sprintf(filled.template, index+1), random)
		}
		inserts = append(inserts, fmt.Sprintf("INSERT INTO %s VALUES (%s)", filled.target, strings.Join(rows, "), (")))
	}
	return inserts
}

// Each line of the file is a script that runs in a transaction, often enough to get cached plans, and is rolled back.
func TestLargeTablesMatchMariaDB(t *testing.T) {
	const executionCount, sessionCount = 8, 12
	file, err := os.ReadFile("testdata/large_tables.sql")
	require.NoError(t, err)
	f := newFixture(t)
	server, results, random := f.startMariaDB(), newComparison(t), rand.New(rand.NewPCG(*firstSeed, 0))
	setup := slices.Concat(largeSchema, generateLargeRows(random))
	var executions []scriptExecution
	for script := range strings.Lines(string(file)) {
		if script = strings.TrimSpace(script); script != "" && !strings.HasPrefix(script, "--") {
			for range executionCount {
				executions = append(executions, scriptExecution{script, fillTemplate(script, random)})
			}
		}
	}
	// The slow scripts are adjacent in the file, so the sessions take scripts round-robin.
	var parts [sessionCount][]scriptExecution
	for index, execution := range executions {
		session := index / executionCount % sessionCount
		parts[session] = append(parts[session], execution)
	}
	for index, part := range parts {
		database := fmt.Sprint("part", index)
		t.Run(database, func(t *testing.T) {
			t.Parallel()
			f := &fixture{t, f.ctx, f.nodes, f.clinic}
			pair := sessionPair{results, *firstSeed, f.connect(server, database), f.connect(f.clinic, database)}
			pair.executeOnBoth(setup...)
			for _, execution := range part {
				pair.compareScript(execution)
			}
		})
	}
}

// scriptExecution is a script's template, and its text with literals.
type scriptExecution struct{ template, text string }

func (p sessionPair) executeOnBoth(statements ...string) {
	p.reference.execute(statements...)
	p.tested.execute(statements...)
}

func (p sessionPair) compareScript(execution scriptExecution) {
	p.executeOnBoth("BEGIN")
	for text := range strings.SplitSeq(execution.text, "; ") {
		text, isOrdered := strings.CutSuffix(text, " -- ordered")
		isWrite := !strings.HasPrefix(text, "SELECT") && !strings.HasPrefix(text, "WITH")
		compared := statement{text: text, isOrdered: isOrdered, picksRepresentative: true, isWrite: isWrite}
		p.record(execution.template, p.seed, compared, p.findDifference(compared))
	}
	p.executeOnBoth("ROLLBACK")
}
