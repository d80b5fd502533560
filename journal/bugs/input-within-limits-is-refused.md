# Names and nested queries within the limits were refused

The access tester, a model, found it. A name of 33 `é` failed with error 1105, and so did 120 nested queries.

**Cause.** go-mysql-server counts a name's bytes, and refuses its 101st nested scope.

**Fix.** When a validation refuses such a name, it runs again with short aliases. When the analyzer refuses the depth, it runs again from a negative one. The parser's own limit of 199 nested parentheses is compiled into its grammar and remains; the manual now states it.

**Test.** `TestNamesAreLimitedInCharacters` and `TestQueriesNestBeyondTheLibraryLimit` in internal/sql/engine.

**Cost.** Another error in such a statement can quote the alias instead of the name.
