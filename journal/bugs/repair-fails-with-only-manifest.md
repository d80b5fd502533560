# `repair` fails if only the manifest of a store remains

The operator tester, a model, found it on running nodes. The error is "database already exists and is not pristine".

**Cause.** `hasDatabaseFile` takes the directory for a new one, and Pebble refuses its manifest.

There was no time for an attempt.

**Fixed** in format 4; see [When a restored node may answer](../restore-witness.md).
