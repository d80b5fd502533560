# Encryption at rest

## Problem

A revoked laptop gave 100,000 patients to `meshdb sql` without a password, and its `identity` held the member's key. The fix had to keep the damage
handling (bit correction, torn writes), never repeat a keystream, and cost the main job at most 10%.

## The cipher

Only the chosen pair was built. The others were rejected by reasoning.

| Option | Result |
|---|---|
| An AEAD for each block | Rejects a block with one flipped bit, which `damage` corrects today. |
| XTS | One flipped bit destroys 16 bytes, and an append rewrites acknowledged ones. |
| CTR, one keystream for each file (**stream**) | Keeps bits, lengths and sectors. It is unsafe for the watermark, and for a transfer that resumes after a crash or in a clone. |
| CTR, a random nonce in each sector (**rewritable**) | Safe for any write. But 3% of flipped bits hit a nonce, and the log's 512-byte sectors, on which `torn_write.go` relies, would move. |
| A stream with a new nonce at each reopening | Needs a table of extents in the header, which is itself overwritten. |

`Create` gives a stream, and `OpenReadWrite` a rewritable file, so the resumable transfers needed no change. A stream refuses to overwrite other ciphertext,
and is copied before it is reopened for writing. Two callers are trusted: the log's retry, and corrections, which both write the original bytes.
`encryptiontest.Audit` checks them too, below the encryption in the simulator: it needs no key, since two ciphertexts at one counter are two plaintexts.

The plan was to read a log's plain zero padding back as zeros, and to stop recycling logs. Neither is needed. Decrypted padding is arbitrary bytes, which recovery already
accepts from a recycled file. The watermark's header stays atomic because its last 16 bytes, which fall in the next sector, are now always zero.

The two headers of a file are 4 KiB apart, because one bad sector of a real disk would otherwise take both, and the whole table. That costs 4.5 KiB for each file.

## Keys

- `key change` replaces the data key and rewrites every file. Wrapping the same data key again would be instant, but the old secret and any old backup would still open the
  node. It is also the same code as `encrypt`. They took 0.09 and 0.16 s for 35,840 rows.
- The recovery key is a signed record and not a flag of `join`: with 600 laptops, some would omit the flag, and nobody would know until a passphrase is forgotten.
- A key file holds an age identity, so the recovery key needs no flag of its own.
- A backup's `token` stays plain, like the node's, so that a restored node's clients can read it before it starts. At first it was a copy of the node's, with which a stolen backup read the running node's rows as `root`. `backup` and `encrypt` now give an encrypted backup a new one.
- `encrypt` at first left the recovery key to the next command that opened the node. A backup is never opened, and a laptop whose passphrase is forgotten at once cannot be, so neither had one. It now opens the node after the conversion. Opening it before would write a migration's files in plain text.
- Files were at first converted in map order. After a full disk, `identity` was still plain in 8 of 8 trials, and in 6 format 3 took converted tables for damage and advised `repair`. It is now converted first.
- A `keyring` from before a change of key, opened with the recovery key, overwrote `keyring.copy`, the last copy of the data key. Nothing is now restored before the data key has opened `identity`. A generation number would not have detected another node's keyring.

## Cost

`meshbench return --encrypted`, 3,000,000 rows, in alternating pairs on a busy machine. CPU is that of both nodes during the sync. The last four pairs were profiled.

| Pair | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | Median ratio |
|---|---|---|---|---|---|---|---|---|---|
| CPU s, plain | 9.86 | 12.35 | 11.64 | 11.67 | 12.98 | 10.21 | 11.70 | 10.48 | |
| CPU s, encrypted | 13.86 | 12.54 | 12.69 | 9.80 | 15.02 | 11.21 | 12.03 | 10.84 | 1.06 |
| Wall s, plain | 2.99 | 4.39 | 2.73 | 2.84 | 2.63 | 2.08 | 2.38 | 2.15 | |
| Wall s, encrypted | 5.06 | 3.78 | 2.99 | 2.23 | 3.05 | 2.30 | 2.45 | 2.16 | 1.06 |

The noise exceeds the effect, so the profiles are the better evidence. Without its system calls, the package has 4.0 to 5.8% of the laptop's samples, and 3.5 to 7.7% of the server's.
Reading a cached block of 16 KiB takes 0.8 µs plain, 8.0 µs from a stream and 9.6 µs from a rewritable file (`BenchmarkReadBlock`), so the limit is Go's AES-CTR, at about 2 GB/s.

## What failed

- Running the existing damage tests encrypted found one fault. The remedy for a lost `identity` moves one in from a new directory, which had another data key.
  `join` now uses a keyring that was copied there; at first it deleted any keyring in an unused directory.
- The password prompt read ahead from standard input, and would have taken the SQL shell's first line after a passphrase. All prompts now share one reader.
- Two rare failures looked like faults of this change, and also occur without it. `TestLogDamageAfterPowerLossIsRepairedOrReported` failed in 3 of 437 runs with
  `invalid batch`, and `TestSealingTheLogDoesNotUseTheReserve` can panic with `MANIFEST flush failed`.

## Not tested

The key stores of Windows and macOS; an installed service with an encrypted node, beyond its arguments.
