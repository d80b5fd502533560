package engine

import "testing"

func TestJSONFunctionsFollowMySQL(t *testing.T) {
	session := newTestNode(t).root
	session.execute("CREATE TABLE t (document JSON)")
	for _, test := range []struct{ document, call, expected string }{
		{`[[1, 2], [3]]`, `JSON_EXTRACT(document, '$[*][0]')`, `[1, 3]`},
		{`[{"a": [1]}, {"a": [2, 3]}]`, `document->'$[*].a[*]'`, `[1, 2, 3]`},
		{`{"bb": 2, "c": {"bb": 3}, "a": 1}`, `document->'$.*'`, `[1, {"bb": 3}, 2]`},
		{`{"a": {"b": 1}, "b": [{"b": 2}]}`, `document->'$**.b'`, `[[{"b": 2}], 1, 2]`},
		{`[[1]]`, `document->'$**[0]'`, `[[1], 1]`},
		{`{"a": []}`, `document->'$.a[*].b'`, `NULL`},
		{`{"a": 1}`, `JSON_EXTRACT(document, '$.a', '$.z')`, `[1]`},
		{`{"a": "x"}`, `document->'$.a[0]'`, `"x"`},
		{`{"a": "x"}`, `document->'$.a[1]'`, `NULL`},
		{`{"a.b": null}`, `document->'$."a.b"'`, `null`},
		{`[1, 2, 3, 4]`, `JSON_EXTRACT(document, '$[last]', '$[1 to last - 1]', '$[3 to 9]')`, `[4, 2, 3, 4]`},
		{`[{"b": 1}]`, `JSON_CONTAINS_PATH(document, 'one', '$[*].z')`, `0`},
		{`{"a": "x"}`, `JSON_CONTAINS_PATH(document, 'all', '$.a[0]', '$**.a')`, `1`},
		{`{"a": {"b": 1}}`, `JSON_LENGTH(document, '$.a[0]')`, `1`},
		{`{"a": {"b": 1}}`, `JSON_KEYS(document, '$[0].a')`, `["b"]`},
		{`{"a": 1}`, `JSON_CONTAINS(document, '1', '$.a[0]')`, `1`},
		{`{"a": "x"}`, `JSON_VALUE(document, '$.a[0]')`, `x`},
		{`{"a": {"b": "x\\"y"}}`, `document->>'$.a'`, `{"b": "x\"y"}`},
		{`{"a": "\\"x\\\\n\\""}`, `document->>'$.a'`, `"x\n"`},
		{`1`, `JSON_UNQUOTE('"\\ud83d\\ude00"')`, "\U0001f600"},
		{`{"a": 1}`, `JSON_MERGE_PATCH(document, '{"a": null, "c": {"d": null}}')`, `{"c": {}}`},
		{`{"first name": [1, 2, 3]}`, `JSON_EXTRACT(document, '$.first name[-2]')`, `2`},
		{`[null]`, `CONCAT(JSON_TYPE(document->'$[0]'), JSON_TYPE(document->'$[5]') IS NULL)`, `NULL1`},
	} {
		session.requireRows("DELETE FROM t; INSERT INTO t VALUES ('"+test.document+"'); SELECT "+test.call+" FROM t", test.expected)
		session.requireRows("ALTER TABLE t ADD result TEXT AS ("+test.call+"); SELECT result FROM t", test.expected)
		session.execute("ALTER TABLE t DROP result")
	}
	for _, path := range []string{"a", "$.", "$[", "$[-]", "$**", `$."a`} {
		session.requireError("SELECT JSON_EXTRACT('[]', '"+path+"')", 3143)
	}
}

func TestJSONTableFollowsMySQL(t *testing.T) {
	session := newTestNode(t).root
	for arguments, expected := range map[string][]string{
		`'[1, 2]', '$' COLUMNS (a INT PATH '$[1]')`:                                         {"2"},
		`'[[1, 2], [3]]', '$[*][*]' COLUMNS (n FOR ORDINALITY, a INT PATH '$')`:             {"1 1", "2 2", "3 3"},
		`'[{"a": "x"}, {}]', '$[*]' COLUMNS (a JSON PATH '$.a', b INT EXISTS PATH '$.a')`:   {`"x" 1`, "NULL 0"},
		`'[300, [1], "x", 7]', '$[*]' COLUMNS (a TINYINT PATH '$' DEFAULT '0' ON ERROR)`:    {"0", "0", "0", "7"},
		`'[{}]', '$[*]' COLUMNS (a INT PATH '$.a' DEFAULT '5' ON EMPTY, b TEXT PATH '$.b')`: {"5 NULL"},
		`'[{"l": [4]}, {}, {"l": [5], "m": [6, 7]}]', '$[*]' COLUMNS (NESTED PATH '$.l[*]' COLUMNS (l INT PATH '$'), ` +
			`n FOR ORDINALITY, NESTED PATH '$.m[*]' COLUMNS (m INT PATH '$'))`: {"4 1 NULL", "NULL 2 NULL", "5 3 NULL", "NULL 3 6", "NULL 3 7"},
	} {
		session.requireRows("SELECT * FROM JSON_TABLE("+arguments+") AS j", expected...)
	}
}

func TestMutationNeedsTheParentOfItsPath(t *testing.T) {
	session := newTestNode(t).root
	for call, expected := range map[string]string{
		`JSON_SET('{"a": [{"b": 1}]}', '$.a[2].b', 9)`:                                             `{"a": [{"b": 1}]}`,
		`JSON_LENGTH(JSON_SET(ST_AsGeoJSON(POINT(1, 2)), '$.coordinates[0]', 9), '$.coordinates')`: `2`,
		`JSON_SET('{}', '$.a[1]', 9)`:                                                              `{}`,
		`JSON_INSERT('[]', '$[0][0]', 9, '$[last]', 8)`:                                            `[8]`,
		`JSON_REPLACE('{"a": 1, "b": 2}', '$[0].a', 9)`:                                            `{"a": 9, "b": 2}`,
		`JSON_SET('[1]', '$[last-3]', 9, '$[1][1]', 8)`:                                            `[9, [1, 8]]`,
		`JSON_ARRAY_APPEND('{"a": 1}', '$[0].a', 9)`:                                               `{"a": [1, 9]}`,
		`JSON_ARRAY_INSERT('[[1]]', '$[3][0]', 9, '$[0][0]', 8)`:                                   `[[8, 1]]`,
		`JSON_REMOVE('{"a": 1, "b": [2, 3]}', '$[0].a', '$.b[0]')`:                                 `{"b": [3]}`,
	} {
		session.requireRows("SELECT "+call, expected)
	}
	session.requireError("SELECT JSON_SET('{}', '$.*', 1)", 3149)
	session.requireError("SELECT JSON_REMOVE('{}', '$')", 3153)
	session.requireError("SELECT JSON_ARRAY_INSERT('{}', '$.a', 1)", 3165)
}
