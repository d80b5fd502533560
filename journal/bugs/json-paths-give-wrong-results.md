# JSON paths gave wrong results

The review tester, a model, found it. Wildcards nested their results, `**` found nothing, and two paths panicked.

The library evaluates paths with a package for another path language. `typing/json_path.go` implements MySQL's, for every function that reads a path except `JSON_SEARCH`. `JSON_TABLE`, `JSON_UNQUOTE` and `JSON_MERGE_PATCH` are replaced too.

`TestJSONFunctionsFollowMySQL` and `TestJSONTableFollowsMySQL` show it. Checks and generated columns can compute other results, under semantics version 3. Speed was not measured.
