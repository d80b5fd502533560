# Two statements of clients failed in the parser

The clients tester, a model, found both.

- A comment after the last semicolon of `CREATE PROCEDURE` or `CREATE TRIGGER` gave an internal error. `trimDefinition` took that semicolon for the end of the body, beyond the text that the library keeps. It now removes it.
- `mariadb-import` sends `SET @@character_set_database = binary`, whose unquoted keyword vitess refuses. It is now quoted.

**Tests.** `fixed/comment_after_procedure_is_internal_error.py` and `fixed/mariadb_import_is_refused.py`.
