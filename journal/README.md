# Journal

One file for each design decision: the problem, the options with their numbers, what failed, and the choice. Figures date from
their entry; [Performance](../docs/reference/performance.md) has the current ones.

## Replication

- [Baseline](baseline.md)
- [Replication model: commits of explicit supersessions, identified by dots](replication-model.md)
- [Holding a commit set as one position for each path](commit-sets.md)
- [Prior values: captured on apply, inside the row](prior-values.md)
- [AS OF and the change feed: computed on reading](earlier-states.md)
- [Row identity: a row keeps its ID, and causes are recorded](row-identity-redesign.md)
- [One planner for reverts and branch merges](revert-and-merge-planner.md)
- [Forwarding: finding a row by its present key](forwarding-index.md)
- [Insert tags: their cost, and `separate`](insert-tags.md)
- [What `restore` writes](restore-rule.md)
- [Reverting any commit with one set of rules](revert-rules.md)
- [What a branch remembers](branch-bookkeeping.md)
- [Schema IDs and replay](schema-replay.md)
- [Row identity, computed values and resolutions](row-identity.md)
- [Which parent a reference means](parent-identity.md)
- [An acceptance covers references by origin](acceptance-by-origin.md)
- [Merge policies, `combine` and `sum`](merge-policies.md)
- [Reverts and merges beside hidden versions](reverts-and-hidden-versions.md)
- [What a drop may hide](drops-and-erasure.md)
- [Review lists and previews](review-lists-and-previews.md)
- [Collecting tombstones without ever reviving a row](tombstone-collection.md)
- [Measuring the age of a commit without trusting a clock](age-clock.md)
- [Joining a snapshot atomically in bounded memory](state-sync.md)
- [Rows first, history afterwards](rows-first.md)
- [Dissemination: announce and pull, against push forwarding](dissemination.md)
- [Scheduling requests without deadlock, and the size of the window](sync-scheduling.md)
- [A fleet's return: spreading segments as a swarm](fleet-return.md)
- [Small fleets, slow links and dead relays](small-fleets.md)
- [One faulty laptop among healthy ones](faulty-peers.md)
- [Lost commits, progress and the view of the fleet](sync-status.md)
- [How a scoped node syncs](scoped-sync.md)
- [Scoped servers: the checks before the feature](scoped-servers.md)
- [Membership: certificates that no clock judges](membership.md)
- [Accounts that a stolen laptop cannot change](signed-accounts.md)
- [Changing one's own password on a laptop](own-password.md)
- [What a scoped node stores about rows that it may not read](scope-membership.md)
- [Finding what changed in a scope](scope-index.md)
- [Whose row a deleted row is](scope-owners.md)
- [Simulating scoped fleets](scope-simulator.md)
- [Lazy values in SQL](lazy-values.md)
- [Sending lazy values](value-sync.md)
- [Syncing with the previous release](rolling-upgrades.md)
- [Looking at, restoring and detaching a backup](rehearsals.md)
- [Flow control in a mesh of full servers](mesh-flow-control.md)
- [A scope's download as shared parts](scope-parts.md)
- [Routing each write once for all scopes](scope-router.md)
- [One wrong clock ordered everybody's writes](wrong-clocks.md)
- [Undo records beside old cells](undo-records.md)

## Storage

- [Windows and other file systems](platforms.md)
- [Installing a node as a service](installation.md)
- [When a restored node may answer](restore-witness.md)
- [One owner for readiness, and repair in three stages](recovery-structure.md)
- [Storage engine: Pebble, not SQLite](storage-engine.md)
- [Splitting the store](store-split.md)
- [The size of tables](table-layout.md)
- [Key encoding](key-encoding.md)
- [Segment format: bytes per operation](segment-format.md)
- [Abbreviated segments, and a denser stored segment](abbreviated-segments.md)
- [One merge for a slow transfer](slow-link-merges.md)
- [Starting soon after a silent outage, and losing little in a cut](link-up.md)
- [Installing a large merge without stopping local writers](merge-installation.md)
- [Surviving a full disk](disk-full.md)
- [Telling damage from a torn write, and repairing it](damage-and-repair.md)
- [Searching a log of 10,000,000 commits](log-search.md)
- [Making an operation cost what it changes](cost-of-a-change.md)
- [What the fixes of format 5 cost](cost-of-format-5.md)
- [Transactions larger than memory](large-transactions.md)
- [An idle laptop's memory](idle-memory.md)
- [Large values without a policy](large-values.md)
- [Encryption at rest](encryption-at-rest.md)
- [A filter of absent keys, and a working set of served rows](lookup-caches.md)
- [Merges that starve compactions](deep-l0.md)
- [What a collection costs, and whom it delays](collection-cost.md)

## Speed

- [The workload and oracle of `meshbench return`](benchmark-workload.md)
- [The baseline of `meshbench target`](target-baseline.md)
- [Timing and checking scoped laptops](scoped-return.md)
- [Where the time of the main job goes](where-the-time-goes.md)
- [The main job's speed](main-job-speed.md)
- [Merging a backlog in one pass](one-pass-merge.md)
- [The processor time of one large merge](bulk-merge-cost.md)
- [Merges that arrive in pieces](merge-in-pieces.md)
- [What merging costs a server](server-merge-cost.md)
- [One fsync's time for a commit, and none under a lock](write-ahead-log.md)
- [Resident rows](resident-rows.md)
- [One package for sorted runs](external-sort.md)
- [Fifteen laptops return to one server](home-server.md)
- [What a commit waits for while its node syncs](acknowledgement-latency.md)
- [Import, conflict lists, export and collection](bulk-speed.md)
- [A million open conflicts](conflict-paging.md)
- [Application users, and one's own conflicts](own-conflicts.md)
- [Scaling beyond the main job](scaling.md)
- [SQL speed beside MariaDB](sql-speed.md)
- [Reusing plans](plan-cache.md)
- [SQL: the cost per row, and plans that read too much](sql-row-cost.md)
- [Where the main job's time goes at `1020813e`](main-job-at-format-5.md)
- [Where the main job's time goes at `a0cd4354`](main-job-at-format-6.md)
- [The server's side of the wait](server-wait.md)
- [The review list was most of a revert's time](review-list-cost.md)
- [Scanning rows that are updated often](scan-of-hot-rows.md)

## SQL

- [What go-mysql-server does, and what meshdb does itself](sql-engine.md)
- [Row locks that wait](row-locks.md)
- [Node-local and temporary tables](local-and-temporary-tables.md)
- [No statement ends the process or blocks sync](statement-limits.md)
- [AUTO_INCREMENT without coordination](auto-increment.md)
- [INT keys in claimed ranges](claimed-key-ranges.md)
- [LOCK TABLES](table-locks.md)
- [Trailing spaces under PAD SPACE](pad-space.md)
- [Two versions of each Unicode collation](collation-versions.md)
- [Spilling GROUP BY to disk](group-by-spill.md)
- [Values that MySQL's strict mode refuses or converts](strict-values.md)
- [Large integers in JSON](json-integers.md)
- [Binding queries and converting operands ourselves](query-binding.md)
- [Running triggers and procedures ourselves](routines.md)
- [The SQL of existing applications](application-sql.md)
- [Views as security barriers](view-security-barrier.md)
- [Real applications on two nodes](real-applications.md)
- [Writes on a scoped node: one rule for the table, one for the statement](scoped-write-rule.md)
- [A drop states its cutoff](drop-cutoff.md)
- [Computed values are decided from the column and the cell](computed-value-rule.md)
- [Hash joins with further conditions](partial-hash-joins.md)

## Interfaces

- [What a bulk resolution may decide](bulk-resolution.md)
- [One implementation for online and offline commands](command-architecture.md)
- [Reading and writing CSV](csv-import.md)
- [The web console](web-console.md)
- [Related rows and preview details](related-rows.md)
- [Who may use a branch, and what SQL on it may change](branch-access.md)
- [Rows that have had one key](row-ids-in-the-console.md)

## Verification

- [The reference and the simulator](simulator.md)
- [An oracle of what authors meant](intent-oracle.md)
- [Failures that were the checker's](oracle-corrections.md)
- [Judging row identity against format 3](row-identity-gates.md)
- [Comparing SQL with MariaDB](differential-testing.md)
- [Scenarios on real processes](end-to-end-scenarios.md)
- [The cost of the race detector](race-detector-cost.md)
- [Compatibility fixtures](compatibility-fixtures.md)
- [The semantics version and the migration](semantics-version.md)
- [Checking the promises from outside](fleet-checker.md)
- [The fleet on separate machines](fleet-runs.md)
- [A fleet's return on separate machines](fleet-return-runs.md)
- [The figures of format 1](format-1-figures.md)
- [What the product promises, and what tests each promise](promise-audit.md)
- [The promises of format 4, checked from outside](promise-audit-format-4.md)
- [Leads from audits and testers](reported-leads.md)
- [Code audit: libraries, credentials and caveats](code-audit.md)
- [Library hooks, one lexer and the golden corpus](library-hooks.md)
- [The time of the CI](ci-time.md)

## Bugs

Each file of [bugs/](bugs) describes one bug: who found it, how it showed, its cause, the fix and its cost, and the test. The testers were models.
