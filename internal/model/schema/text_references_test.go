package schema

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTextReferencesOmitAliasesVariablesAndStrings(t *testing.T) {
	for statement, expected := range map[string]string{
		"SELECT `p`.`name`, 1 AS score, 'FROM x' FROM `Patients` AS p ORDER BY score, name":                     "main.patients main.patients.name",
		"SELECT d.id, other.b.id FROM (a JOIN other.b ON x = y), (SELECT y, z FROM c) d, e":                     "main.a other.b main.c main.e other.b.id",
		"WITH w AS (SELECT EXTRACT(YEAR FROM born) FROM a), v AS (SELECT 1) SELECT w.id FROM w, v":              "main.a",
		"BEGIN SELECT x, y INTO x, y FROM a; UPDATE b SET x = 1, y = 2; DELETE FROM c; END":                     "main.a main.b main.c",
		"INSERT INTO a (x, y) SELECT x, y FROM b ON DUPLICATE KEY UPDATE x = 1, y = 2":                          "main.a main.b",
		"SELECT t.id FROM a t UNION SELECT t.score FROM b t":                                                    "main.a main.b",
		"CREATE TRIGGER t BEFORE UPDATE ON a FOR EACH ROW INSERT INTO log VALUES (NEW.id, OLD.score), (id, id)": "main.log main.a.id main.a.score",
	} {
		object := StoredObject{Kind: ObjectProcedure, Statement: statement}
		if strings.HasPrefix(statement, "CREATE TRIGGER") {
			object.Kind = ObjectTrigger
		}
		var actual []string
		for _, reference := range object.listTextReferences("main") {
			if reference.kind == ObjectView {
				actual = append(actual, strings.TrimSuffix(reference.database+"."+reference.name+"."+reference.column, "."))
			}
		}
		require.Equal(t, expected, strings.Join(actual, " "), statement)
	}
}
