# A definition failed unless it ended its request

The clients tester, a model, found it. `CREATE TRIGGER ...; SET @step = 1` panicked.

vitess's end of the body included the semicolon, which the statement's text lacked. The end is now found from the tokens.

`TestDefinitionCanPrecedeOtherStatements` shows it. No cost was measured.
