# Sending lazy values

At 2 Mbit/s a prescription waited 256 s behind 40 photos of 1.5 MB, because the photos were in its ancestors.

Values now share the link's delay-based credit, and get what commits leave. No alternative was built or measured.

A laptop wrote 40 random photos of 1.5 MB and then a prescription, offline. It then started on a link of 2 Mbit/s each way, with a round trip of 80 ms.
While the photos moved, each side wrote a prescription about every two seconds. Each row is one run, on a machine with a load of 100 to 300 for 32 cores.

| Laptop | Prescriptions up: median, maximum | Down | All photos | Share of the link | Bytes up for 60.00 MB |
|---|---|---|---|---|---|
| Full, without the policy | 244 s for the first | | 244.3 s | 98.2% | 60.96 MB |
| Full | 0.40 s, 0.68 s of 137 | 0.32 s, 0.51 s | 243.5 s | 98.6% | 60.62 MB |
| Scoped | 0.42 s, 0.53 s of 122 | 0.53 s, 0.87 s | 244.5 s | 98.2% | 60.64 MB |
| Full, killed after 100 s | 0.38 s, 0.71 s of 140 | 0.30 s, 0.49 s | 244.2 s | 98.3% | 60.68 MB |

The offline prescriptions of both sides showed 0.68 to 0.74 s after the full laptop's process started, and 0.51 to 0.57 s after the scoped one's (three runs each).
We first timed that from the laptop's first healthy answer, and got 0.06 s: it syncs before it answers. The table's totals have that start too, so its shares are up to 0.3 points high.

- A writer offers its pins, and servers ask each other. Asking all laptops would give scoped ones the hashes of outside rows.
- Naming a row is no authorization, since a scoped node can write any hash into its own row. Its version counts only once it has uploaded
  the bytes or sent an HMAC of them. That list of suppliers travels with the value; a later one is [announced and searched for](bugs/scoped-revert-hides-photo-at-other-servers.md).
- "No longer referenced" confirms a value, so a fresh scan precedes that answer.
- A server keeps its missing values in memory, and finds them by a scan at each start. That is unmeasured at scale.
