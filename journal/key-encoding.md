# Key encoding

## Problem

Every row operation names its row by an encoded primary key, and every index entry is a key too. The encoding has to

1. sort as go-mysql-server compares, or a query gives different rows with and without an index;
2. parse without a schema, because a commit is decoded and compressed before its table is known;
3. survive the type changes that migrations make, because offline nodes keep writing the old keys;
4. be short and cheap: a merge of 1,000,000 operations builds several million keys.

## Decisions

**One integer encoding for every width and sign.** The first byte gives sign and length, and holds 0 to 200 itself.
Fixed-width big-endian would be simpler, but `INT` to `BIGINT` would change every key, and `AUTO_INCREMENT` widening
makes that change routinely. Datetimes of every precision share microseconds for the same reason. `DATE` has its own
first byte: without a type, midnight and a date could not be told apart when decoding.

**A one-byte terminator.** The usual scheme escapes `00` as `00 ff` and ends with `00 01`. Escaping `00` and `01` as
`01 01` and `01 02` leaves no zero in the body, so the terminator is one byte and `GetKeyLength` is one `IndexByte`.
Collation weights and decimal digits are encoded without zeros too, so they share that path.

**UUID text in 23 bytes.** A `CHAR(36)` key takes 38 bytes with that terminator, and 39 with the usual one. Packing it into 16 bytes under a first
byte of its own would sort all UUIDs before or after all other strings, so range scans on a mixed column would be
wrong. Instead the first nine characters stay literal, which orders the key against any string that does not start
like a UUID. The other 27 become the greatest UUID tail that is not above them, in 12 bytes, and a flag. A string that
only starts like a UUID carries its remainder after the flag. There are three flags where the first plan had two: a
remainder such as `!` is below every tail, so it has no floor.

**Collated keys are the engine's rune weights.** We expected to need PAD SPACE. The engine's `Compare` ignores that
attribute for every collation, so the keys do too. Its `WriteWeightString` is little-endian and does not sort.
`utf8mb4_bin` has a weight table, but a test over all code points shows that it is monotonic, so it shares the byte
encoding with `utf8mb4_0900_bin`. The other `_bin` collations keep their weights, which were not checked for that. That agreed with
the engine and not with MySQL; [pad-space.md](pad-space.md) replaced it for the `PAD SPACE` collations, `utf8mb4_bin` included.

**`ENUM` and `SET` are stored by label and keyed by ordinal.** Labels survive a reordering of the list; ordinals sort
as SQL does. The cost is that a primary key's label list cannot change.

**`FLOAT` is stored as the double with the same shortest decimal text.** The plain conversion would show 0.1 as
0.10000000149011612 wherever there is no type at hand, such as in a conflict, and a change to `DECIMAL(5,2)` would
count it as a value that does not fit.

## What the engine's conversions get wrong for replication

Reading their source showed four cases in which `Coerce` and `Encode` cannot simply call `Convert`:

- `TIME` to `DATETIME` adds today's date, so two nodes would differ. `Coerce` converts through text only, and then
  checks that the result means the same.
- Invalid UTF-8 is truncated silently when there is no strict session. `Encode` refuses it.
- The geometry parser allocates from a count in its input and slices without bounds checks. We validate WKB first.
- JSON numbers go through float64, which rounds integers above 2^53. We parse those as integers.

## Measurements

`go test ./internal/model/value -bench MergePath`, on a shared AMD EPYC with a load average of about 10. Each cell is the
range of three runs, in nanoseconds. None allocates, and a test keeps it so.

| Value | AppendKey | GetKeyLength | DecodeKey | Coerce (fits) |
|---|---|---|---|---|
| UUID text | 12 | 7-8 | 6-14 | 5-9 |
| Integer, 3 bytes | 14-21 | 2-5 | 14-20 | 15-16 |
| Datetime | 29-39 | 3-6 | 17-30 | 18-21 |
| Text, 18 characters | 26-34 | 6-12 | 55-64 | 18-37 |
| The same, `ai_ci` | 42-62 | 6-12 | not reversible | 33-34 |

Five million UUID or integer keys cost at most 0.1 s of one core, in a merge with a budget of 3.7 s on four. Writing
an integer as one 8-byte store and shortening the slice would save a loop, but it writes past the key's end, into
memory that a caller's arena may be using. It was not tried.

Order is property-tested against `Type.Compare` on all pairs of 500 values for each of 25 types, with strings that are one
or two edits from a UUID. `DecodeKey` accepts only canonical components, and the fuzzer checks that it inverts
`AppendReversibleKey`.
