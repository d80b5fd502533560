# `join --key-file` into a plain directory downloaded in plaintext

**Found by** the `operations` tester, a model, in the code. It repeated on running nodes: the command logged a warning and succeeded, whereas `--passphrase` was refused.

**Cause.** The check tested the expected source of the key, which a key file does not have.

**Fix.** Any request for encryption is refused there, with `meshdb encrypt` as the remedy.

**Test.** `TestJoinWithAKeyRefusesAPlainDirectory`.
