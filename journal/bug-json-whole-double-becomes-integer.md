# JSON returns 1.0 as 1 (open)

The clients tester, a model, found it. `JSON_TYPE` is `INTEGER`, and Django reads an int.

Every JSON number below 2^53 is a float64, in this project's parser and in the library's, and a whole one is printed without a fraction. Printing `.0` would change every integer that the library parses. A fix needs a separate integer type in both parsers and a new stored text, and was not attempted.

No test covers it.
