# The rows of a procedure lack the final OK packet

The clients tester, a model, found it on running nodes. mysql2 returns the rows where applications expect a list of results.

**Cause.** A `CALL` is answered with one result.

**Fix.** The packet that ends the rows announces another result, and an OK follows. Between statements of one request the library sends it; at the
end of a request `errorCorrector` adds it. The `mesh_` procedures keep their single result, on which documented programs rely, and so does a call under a cursor.

**Failed attempt.** Adding the OK when the library next reads misses a client that has already sent its next request.

**Test.** `TestRowsOfStoredProcedureAreFollowedByOK`.

**Cost.** A program must read the second result, as with MySQL.
