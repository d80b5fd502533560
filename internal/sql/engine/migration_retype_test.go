package engine

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSecondRetypeConvertsTheRowsOfALocalTable(t *testing.T) {
	const (
		setup      = "CREATE TABLE codes (id INT PRIMARY KEY, code VARCHAR(9), note TEXT, KEY (code)) COMMENT 'mesh:local'"
		insert     = "INSERT INTO codes (id, code) VALUES (1, '007'), (2, '008');"
		toInteger  = "ALTER TABLE codes MODIFY code INT; SET @first = mesh_last_commit();"
		toText     = "ALTER TABLE codes MODIFY code VARCHAR(9); SET @second = mesh_last_commit();"
		listCodes  = "SELECT code FROM codes ORDER BY id"
		addedCodes = "INSERT INTO codes (id) VALUES (1), (2); ALTER TABLE codes DROP code; ALTER TABLE codes ADD code VARCHAR(9) DEFAULT '007';"
	)
	for script, expected := range map[string][]string{
		insert + toInteger + toText: {"7", "8"},
		insert + toInteger + "UPDATE codes SET note = 'a' WHERE id = 1;" + toText:                        {"7", "8"},
		insert + toInteger + toText + "UPDATE codes SET note = 'a'; UPDATE codes SET id = 3 - id + 10;":  {"8", "7"},
		insert + toInteger + toText + "UPDATE codes SET code = '009' WHERE id = 1;":                      {"009", "8"},
		insert + toInteger + toText + "UPDATE codes SET code = '009' WHERE id = 1;" + toInteger:          {"9", "8"},
		insert + toInteger + toText + "UPDATE codes SET code = '009' WHERE id = 1;" + toInteger + toText: {"9", "8"},
		insert + toInteger + "ALTER TABLE codes MODIFY code CHAR(1);":                                    {"7", "8"},
		insert + toInteger + "CALL mesh_revert(@first);":                                                 {"007", "008"},
		insert + toInteger + toText + "CALL mesh_revert(@second); CALL mesh_revert(@first);":             {"007", "008"},
		addedCodes + toInteger + toText:                                                                  {"7", "7"},
		insert + toInteger + toText + "UPDATE codes SET code = '009' WHERE id = 1; ALTER TABLE codes DROP code; SET @drop = mesh_last_commit();" +
			"UPDATE codes SET note = 'a'; CALL mesh_revert(@drop);": {"009", "8"},
		insert + toInteger + toText + "UPDATE codes SET code = '009' WHERE id = 1; CALL mesh_branch('b'); USE `main@b`;": {"009", "8"},
	} {
		t.Run(script, func(t *testing.T) { newTestNode(t).root.requireRows(setup+";"+script+listCodes, expected...) })
	}
	_, peer := mergeScripts(t, setup, toInteger+toText, insert)
	peer.root.requireRows(listCodes, "007", "008")
	peer, _ = mergeScripts(t, setup, insert, toInteger+toText)
	peer.root.requireRows(listCodes, "7", "8")
	peer.root.requireRows("SELECT id FROM codes FORCE INDEX (code) WHERE code = '7'", "1")
}

func TestValueThatMaximumHasHiddenRefusesNoRetype(t *testing.T) {
	const setup = "CREATE TABLE scores (id INT PRIMARY KEY, score INT COMMENT 'mesh:merge=max'); INSERT INTO scores VALUES (1, -900)"
	const raise, lower = "UPDATE scores SET score = 10", "UPDATE scores SET score = -800"
	for _, newType := range []string{"TINYINT", "INT UNSIGNED", "CHAR(2)"} {
		for _, scripts := range [][2]string{{raise, lower}, {lower, raise}} {
			node, peer := mergeScripts(t, setup, scripts[0], scripts[1])
			node.root.execute("ALTER TABLE scores MODIFY score " + newType)
			node.syncWith(peer)
			peer.root.requireRows("SELECT score FROM scores", "10")
			peer.root.requireRows(listConflicts)
		}
	}
	node, _ := mergeScripts(t, setup, raise, "UPDATE scores SET score = 800")
	_, err := node.root.run("ALTER TABLE scores MODIFY score TINYINT")
	require.ErrorContains(t, err, "1265")
}

func TestSecondRetypeTestsTheConvertedValue(t *testing.T) {
	const setup = "CREATE TABLE codes (id INT PRIMARY KEY, code VARCHAR(9)); INSERT INTO codes VALUES (1, '007'); ALTER TABLE codes MODIFY code INT;"
	for _, change := range []string{"MODIFY code CHAR(1)", "MODIFY code VARCHAR(9), ADD CHECK (LENGTH(code) = 1)"} {
		newTestNode(t).root.requireRows(setup+"ALTER TABLE codes "+change+"; SELECT code FROM codes", "7")
	}
	_, err := newTestNode(t).root.run(setup + "INSERT INTO codes VALUES (2, 10); ALTER TABLE codes MODIFY code CHAR(1)")
	require.ErrorContains(t, err, "1265")
}

func TestRepeatedRetypeConflictsWithNoLaterEdit(t *testing.T) {
	const (
		retypes = "ALTER TABLE codes MODIFY code INT; ALTER TABLE codes MODIFY code VARCHAR(9);"
		edit    = "UPDATE codes SET code = 'a'"
		list    = "SELECT code FROM codes"
	)
	for _, setup := range []string{
		"CREATE TABLE codes (id INT PRIMARY KEY, code VARCHAR(9), unit TEXT); INSERT INTO codes VALUES (1, '007', 'mg')",
		"CREATE TABLE codes (id INT PRIMARY KEY, code VARCHAR(9) COMMENT 'mesh:group=g', unit TEXT COMMENT 'mesh:group=g'); INSERT INTO codes VALUES (1, '007', 'mg')",
		"CREATE TABLE codes (id INT PRIMARY KEY, unit TEXT); INSERT INTO codes VALUES (1, 'mg'); ALTER TABLE codes ADD code VARCHAR(9) DEFAULT '007'",
	} {
		for edits, expected := range map[string]string{
			edit:                                  "a",
			edit + ", unit = 'g'":                 "a",
			"UPDATE codes SET code = 'b';" + edit: "a",
			edit + "; ALTER TABLE codes MODIFY code TEXT":                                "a",
			edit + "; UPDATE codes SET code = 'b'; CALL mesh_revert(mesh_last_commit())": "a",
			edit + "; CALL mesh_revert(mesh_last_commit())":                              "7",
			edit + "; DELETE FROM codes; CALL mesh_revert(mesh_last_commit())":           "a",
		} {
			for _, scripts := range [][2]string{{retypes + edits, retypes + "SELECT 1"}, {retypes + "SELECT 1", retypes + edits}} {
				t.Run(setup+edits, func(t *testing.T) {
					node, peer := mergeScripts(t, setup, scripts[0], scripts[1])
					peer.root.requireRows(list, expected)
					peer.root.requireRows(listConflicts)
					node.root.execute("DELETE FROM codes")
					node.root.requireRows(listConflicts)
					node.root.requireRows("CALL mesh_revert(mesh_last_commit());"+list, expected)
					node.root.requireRows(listConflicts)
				})
			}
		}
		for _, undo := range []string{"CALL mesh_revert(@second);", "UPDATE `main@b`.codes SET code = 'a'; CALL mesh_merge('b');"} {
			node, _ := mergeScripts(t, setup, retypes+edit+"; UPDATE codes SET code = 'b'; SET @second = mesh_last_commit(); CALL mesh_branch('b')", retypes+"SELECT 1")
			node.root.requireRows(undo+list, "a")
			node.root.requireRows(listConflicts)
		}
		// An edit that the other node made before its retypes still competes.
		node, _ := mergeScripts(t, setup, retypes+edit, "UPDATE codes SET code = '008';"+retypes+"SELECT 1")
		node.root.requireRows("SELECT detail LIKE '%\"8\"%' FROM mesh_conflicts WHERE column_name = 'code'", "1")
	}
}
