# Sending lazy values

At 2 Mbit/s a prescription waited 256 s behind 40 photos of 1.5 MB, because the photos were in its ancestors.

Values now share the link's delay-based credit, and get what commits leave. In one run on a busy machine, with a round trip of 80 ms,
three prescriptions took 0.33 to 0.35 s in the photos' direction, and three took 0.23 to 0.28 s against it. The link was full for the 14 s
that were observed. No alternative was built or measured.

- A writer offers its pins, and servers ask each other. Asking all laptops would give scoped ones the hashes of outside rows.
- Naming a row is no authorization, since a scoped node can write any hash into its own row. Its version counts only once it has uploaded
  the bytes or sent an HMAC of them. That list of suppliers travels with the value; a later proof stays on one server.
- "No longer referenced" confirms a value, so a fresh scan precedes that answer.
- A server keeps its missing values in memory, and finds them by a scan at each start. That is unmeasured at scale.
