# What a scoped node stores about rows that it may not read

A scoped node must show its rows and their conflicts as a server does. But a conflict can involve a row of another scope: a duplicate under a
`UNIQUE` index, a missing parent, or a second insert of the same key. [Scopes](../docs/internals/scopes.md) has the resulting rules.

## Verdicts

| Option | Drawback |
|---|---|
| Send the other rows | Discloses another clinic's patient |
| Send the conflicts, in a key space of their own | A second stream with its own changes and evictions, which a local edit must keep consistent with the rows |
| **Store the server's verdict in the record** | One more optional part in the record format |

A record with verdicts is replaced, evicted, backed up and verified like any other, and `derive` still computes indexes and conflicts from
records alone.

## Collisions

Two clinics that insert the same key share one record. Insert tags say which insert each later version and each child meant, so a scope gets
those of its own insert and a conflict. Scoped nodes therefore tag inserts of UUID keys too: a member can choose a key that it has seen. The
cost: a server's write to the combined row means both inserts, and reaches neither scope until the conflict is resolved.

## The commit graph

A scoped node's graph has only the epochs of its scope's nodes, so it does not grow with the fleet. The base's heads, count and digest come from
the server. The author of an outside version is a setting that the node keeps for itself, under `scope-author/`.

## What the random test refuted

`scopesync`'s random test compares the index with a scan, and each scoped node with its server. It found these faults in the first design:

- A deletion of a key without a row gave its author's scope access to a later row at that key.
- Two nodes of one scope had different sets of nodes in their graphs, so a copy between them lacked epochs.
- A revert revived a row in a record that a scope held only for a marker.
- A verdict's mark lacked the generation, and applied to another row of the record.
- A record with withheld versions was omitted as one that the receiver had computed.

The scan and the index share the rules of membership, so only the hand-written cases of `membership_test.go` check the rules themselves.

## Counterexamples to the rules

A test of running nodes found these, which the random test cannot see. `collision_test.go` has each.

| Wrong assumption | Counterexample | Rule now |
|---|---|---|
| An epoch never inserts a live key twice | The first insert was transferred and evicted. The second got its tag, and so its visits. | Such a commit opens a new epoch. One at each eviction would add an epoch for each sync under an audit trigger. |
| A reference opens all inserts that its author saw | A server's `UPDATE` of the scope column gave one clinic both patients. | Only if those inserts have one owner |
| A `foreign_key` conflict means an orphan | A collision returned a transferred visit, with later values, to its author. | The insert that the row means must be missing. |
| A key with a member's key in it is the member's | A reused patient key brought the markers of the earlier patient's diagnoses. | The marker must mean that parent. The cost: inserting the same link for the new patient opens a `delete` conflict. |
| Each insert has a stored, shown reference | A column's default, or the policy `latest`, let a collision evict the other patient. | During a collision, each insert has its own. |
| A key update's author saw all inserts that it moves | A concurrent insert of the same clinic was withheld. | It belongs to the parent in the birth key, or else to its author. |
| An insert beside a held marker is safe | It hid the outside row that had reused the key. | Refused |
| An insert with a UUID reads nothing | An upsert of a `full_only` counter ran as an insert. | Refused |

Open:

- If a policy merges the scope column, and two inserts conflict in no other column, only the scope of the shown value keeps the row: no index or conflict leads to the other value.
