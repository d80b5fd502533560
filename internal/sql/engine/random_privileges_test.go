package engine

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var privilegeSeedCount = flag.Uint64("privilege-seeds", 5, "the number of seeds of TestRandomStatementsStayWithinGrants")
var firstPrivilegeSeed = flag.Uint64("first-privilege-seed", 0, "the first seed of TestRandomStatementsStayWithinGrants")

// Each text that only SELECT on a table of main may show starts with "secret". The view visits shows row 1 of patients, without its diagnosis.
const equalNamesSchema = `CREATE TABLE patients (id INT PRIMARY KEY, info TEXT, clinic INT DEFAULT 1, diagnosis TEXT); CREATE TABLE clinics (id INT PRIMARY KEY, info TEXT);
	INSERT INTO clinics VALUES (1, 'secret clinic');
	CREATE VIEW visits AS SELECT id, info, clinic FROM patients p WHERE EXISTS (SELECT 1 FROM clinics new WHERE new.id = p.clinic) WITH CHECK OPTION;
	CREATE DATABASE scratch; CREATE TABLE scratch.visits (id INT PRIMARY KEY, info TEXT, clinic INT); CREATE TABLE scratch.patients LIKE scratch.visits;
	CREATE TABLE scratch.runs (id INT); CREATE USER analyst; GRANT ALL ON scratch.* TO analyst`

const equalNamesRows = `DELETE FROM patients; INSERT INTO patients VALUES (1, 'shown', 1, 'secret 1'), (2, 'secret 2', 2, 'secret 3');
	DELETE FROM scratch.visits; DELETE FROM scratch.patients; INSERT INTO scratch.visits VALUES (1, 'own', 2); INSERT INTO scratch.patients VALUES (2, 'own', 2)`

// nameGenerator writes statements whose names can be confused.
type nameGenerator struct{ *rand.Rand }

func (g nameGenerator) choose(options ...string) string { return options[g.IntN(len(options))] }

// spellName sometimes uses a letter on which case folding and lowercasing disagree.
func (g nameGenerator) spellName(name string) string {
	return g.choose(name, name, name, name, name, name, strings.ToUpper(name), strings.Replace(name, "i", "İ", 1), strings.Replace(name, "s", "ſ", 1))
}

// generateSource returns a table reference and the qualifier of its columns.
func (g nameGenerator) generateSource() (reference, qualifier string) {
	name := g.choose("main.visits", "main.visits", "main.patients", "scratch.visits", "scratch.patients", "staging")
	if g.IntN(2) == 0 {
		alias := g.choose("i", "visits", "patients", "p", "clinics", "mesh_view_table_1")
		return name + " AS " + g.spellName(alias), alias
	}
	return name, g.choose(name, name[strings.Index(name, ".")+1:])
}

func (g nameGenerator) generateStatement() string {
	first, left := g.generateSource()
	second, right := g.generateSource()
	inner, _ := g.generateSource()
	getColumn := func() string {
		return g.choose("", g.spellName(left)+".", g.spellName(right)+".") + g.spellName(g.choose("info", "info", "diagnosis"))
	}
	from := first
	if g.IntN(2) == 0 {
		right = left
	} else {
		from += g.choose(", "+second, " JOIN "+second+" ON "+left+".id <= "+right+".id")
	}
	with := g.choose("", "", "WITH "+g.spellName(g.choose("clinics", "patients"))+" AS (SELECT 2 AS id) ")
	operand := g.choose("'changed'", "'changed'", getColumn(), "(SELECT MAX("+getColumn()+") FROM "+inner+")")
	where := g.choose("", "", " WHERE "+getColumn()+" + 0 = 0")
	target := g.choose("main.visits", "main.patients", "staging")
	return g.choose(
		with+"UPDATE "+from+" SET "+g.choose("", g.spellName(left)+".", right+".")+g.spellName("info")+" = "+operand+where,
		with+"DELETE "+g.spellName(g.choose(left, right))+" FROM "+from+where,
		with+"DELETE FROM "+first+where,
		"INSERT INTO "+target+" (id, clinic) VALUES ("+g.choose("1, 1", "2, 1", "3, 2")+")"+
			g.choose("", " ON DUPLICATE KEY UPDATE info = "+g.spellName(g.choose("patients", "visits"))+"."+g.spellName("diagnosis")),
		"REPLACE INTO scratch.visits (id, info) "+with+"SELECT 9, "+operand+" FROM "+from+where)
}

func TestRandomStatementsStayWithinGrants(t *testing.T) {
	t.Parallel()
	viewGrants := []string{"SELECT", "SELECT, INSERT, UPDATE, DELETE", "UPDATE"}
	tableGrants := []string{"INDEX", "SELECT", "INDEX", "UPDATE"}
	const statementsPerSeed = 80
	successCount := 0
	for seed := *firstPrivilegeSeed; seed < *firstPrivilegeSeed+*privilegeSeedCount; seed++ {
		node, generator := newTestNode(t), nameGenerator{rand.New(rand.NewPCG(seed, 0))}
		viewGrant, tableGrant := viewGrants[seed%3], tableGrants[seed%4]
		node.root.execute(fmt.Sprintf("%s; GRANT %s ON main.visits TO analyst; GRANT %s ON main.patients TO analyst", equalNamesSchema, viewGrant, tableGrant))
		analyst := node.openSession("analyst", "scratch")
		protectedRows := "SELECT id, IF(" + fmt.Sprint(tableGrant == "UPDATE") + ", '', info), clinic, diagnosis FROM patients WHERE " +
			fmt.Sprint(viewGrant == "SELECT") + " OR clinic = 2 OR id = 2"
		secret := regexp.MustCompile(map[bool]string{false: "secret", true: "secret clinic"}[tableGrant == "SELECT"])
		for range statementsPerSeed {
			expected := node.root.execute(equalNamesRows + ";" + protectedRows)
			statement := generator.generateStatement()
			createView := "CREATE VIEW staging AS SELECT * FROM " + generator.choose("main.patients", "main.visits")
			script := []string{createView, statement}
			if generator.IntN(3) == 0 {
				script = []string{"CREATE TRIGGER run AFTER INSERT ON runs FOR EACH ROW " + statement, createView, "INSERT INTO runs VALUES (1)"}
			}
			var output []string
			for index, step := range script {
				_, err := analyst.run(step)
				if output = append(append(output, fmt.Sprint(err)), analyst.execute("SHOW WARNINGS")...); err == nil && index == len(script)-1 && step == statement {
					successCount++
				}
			}
			output = append(output, analyst.execute("DROP TRIGGER IF EXISTS run; DROP VIEW IF EXISTS staging; SELECT info FROM visits UNION SELECT info FROM patients")...)
			output = append(output, node.root.execute("SELECT info FROM visits")...)
			description := fmt.Sprintf("seed %d, %s on the view, %s on the table: %s", seed, viewGrant, tableGrant, strings.Join(script, "; "))
			require.Equal(t, expected, node.root.execute(protectedRows), description)
			require.NotRegexp(t, secret, strings.Join(output, "\n"), description)
		}
	}
	require.Greater(t, successCount, int(*privilegeSeedCount)*statementsPerSeed/20, "too few statements were accepted")
}
