# One merge for a slow transfer

## Problem

At 2 Mbit/s a return cost the laptop 50 CPU seconds and 1,577 MB of writes, against 6 s and 230 MB on a LAN. It merged every 8 s, and each merge read and rewrote most of the store.
It also sought each abbreviated name in the store. Merging less often was not enough by itself: a restart would lose all that waited, and an unresolved name would be noticed minutes late.

The server's 2,069 MB were not the link's doing. A LAN return followed by the same 78 s of edits wrote 2,135 MB.

## Design

Each segment is expanded when it arrives and appended to a file, which the next start merges. A table's keys are scanned once its seeks have cost as much as a scan. History after rows
is staged likewise, and merged by 24 MB instead of every 2 s; that was not measured by itself.

| Step; one run each, with other benchmarks on the machine | Laptop's CPU s | MB written | Peak MB |
|---|---|---|---|
| Before; clinic keys, 8 cores | 50.4 | 1,577 | 437 |
| One merge at the end, and scanned keys | 13.3 | 263 | 621 |
| The same with random UUID keys, 4 cores | 15.0 | 315 | 638 |
| The scans do not fill the block cache | 13.1 | 316 | 580 |
| A collection after the keys are released, and a second merge | 18.6 | 329 | 446 |

The live heap in the merge was the same as on a LAN. The 45 MB of keys had only left the heap larger.

The second merge starts when 4% of the response is left, and leaves a short one for the end. It costs 2 to 5 CPU seconds. With a round trip of 600 ms the link was 89.7% busy without it and 90.8% with it.

## How busy the link is

`meshbench return`, with 300 edits a second. The share is of the whole sync, from dialling until both sides show everything.

| Down, up, round trip | Operations | Seconds | Busy |
|---|---|---|---|
| 2 Mbit/s, 200 ms | 1,000,000 | 80.9 | 95.2% |
| 2 Mbit/s, 600 ms | 1,000,000 | 85.8 | 90.8% |
| 2 Mbit/s, 256 kbit/s, 200 ms | 1,000,000 | 82.6 | 93.3% |
| 20 Mbit/s, 256 kbit/s, 200 ms | 1,000,000 | 39.5 | **89%** of the uplink, which is the limit |
| 256 kbit/s, 200 ms | 100,000 | 73.1 | 97.2% |
| 256 kbit/s, 600 ms | 100,000 | 78.4 | 91.1% |
| 256 kbit/s, 64 kbit/s, 600 ms | 100,000 | 92.2 | **80.0%** |
| The same | 1,000,000 | 752 | 95.8% |
| 2 Mbit/s, 256 kbit/s, 600 ms | 1,000,000 | 85.7; 90.9 | 90.1%; **85.9%** |

At 2 Mbit/s and 600 ms the link is full from the tenth second to the last byte. The handshakes take 3.4 s, slow start 2.4 s, and the last merge and confirmation 2.1 s.

Beside an upload on a narrow uplink, the download takes 14 s to reach its rate, because its credits queue behind the upload. `experiments/narrow-uplink/upload-delay.patch` widens the window by that delay. On simulated links it
raised 88, 75 and 61% to 91, 81 and 81%. On running nodes it changed the share by -0.5 to 1.3 points, so it was not kept. Nor was the proxy's delivery in chunks of 16 KiB the cause: packet by packet, the 80.0% were 79.3%.
The last row's second run had that proxy too, and five other runs beside it.

A laptop's own 50,000 rows (1.13 MB) were shown on its server 20.6 s after its process started, over an uplink of 512 kbit/s that needs 17.6 s, while its download ran until 57 s.

On a LAN, four alternating runs took 1.90, 1.96, 1.81 and 2.19 s before staging, keep-alives and larger socket reads, and 1.63, 1.82, 2.01 and 2.18 s after.

## Interruptions

Each run has a pause of 30 s with a silent outage, a `kill -9` of each side, and a change of server. The seconds are from the end of each until data flows, with the process's start.

| Transfer | Pause | Laptop killed | Server killed | Other server | MB, against an uninterrupted run |
|---|---|---|---|---|---|
| Log of 1,000,000 operations, 2 Mbit/s | 0.6 | 0.9 | 0.3 | 0.9 | 14.5; 13.4 |
| Rows of 10,000,000, 10 Mbit/s | 0.6 | 0.4 | 1.3 | 1.9 | 73.1; 71.8 |
| ... while the new export scanned the rows that had arrived | 0.6 | 0.4 | 3.6 | 8.5 | 73.1 |
