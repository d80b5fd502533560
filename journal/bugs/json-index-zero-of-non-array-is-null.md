# The path [0] of a scalar was NULL

The tester of everyday use, a model, found it. Django's `field__key__0` missed rows.

The library evaluates paths with a package for another path language. `typing/json_path.go` implements MySQL's, for every function that reads a path except `JSON_SEARCH`.

`TestJSONFunctionsFollowMySQL` and `TestJSONTableFollowsMySQL` show it. Checks and generated columns can compute other results, under semantics version 3. Speed was not measured.
