# Installing a large merge without stopping local writers

## Problem

A large merge reads a snapshot and takes up to a second to compute. Local commits go on meanwhile. The merge's writes
would overwrite theirs (51–88 lost rows per run in the prototype), and each side's constraint checks miss the other's rows.

## Options

1. **Hold the write lock for the whole merge.** Correct, and stalls writers for the whole merge.
2. **Ingest, then apply the local commits again**, with a "redo after dot X" marker in the ingestion. This was the plan.
   Working through it showed a hole. After the ingestion, the indexes hold entries of two different rows under one
   key: the locally edited one and the merged one. Removing the former needs the locally edited row, which the ingestion
   has just overwritten, so recovery cannot compute it. Conflicts that the local commit opened or closed have the same problem.
3. **Replay before the ingestion, and store the result.** The job already has a view of "snapshot plus my writes" for its
   constraint checks. It runs the concurrent local commits through the ordinary pipeline on that view, and restores every key
   that they wrote at first and do not write now. The result is a plain batch of keys and values.

## Decision

Option 3. The batch, with the vector, heads and log entries, is one value in a small table of the same ingestion. The job
commits it right afterwards, and recovery does the same if it finds the value. Recovery is ten lines and knows nothing of
rows, constraints or schemas. Replays repeat outside the lock until few commits remain. Small merges take the same path
with one batch and no ingestion, so the rare path is also the common one.

## Large local commits open a new epoch

An import or a 100,000-row revert must write its dot into its rows before it knows its turn, while small commits keep taking
sequence numbers. Reserving a number would make those commits depend on one that is not visible yet, and a second epoch per
node would double the version vector. The large commit instead takes sequence 1 of a new random epoch, and says which
commit it continues only at installation. The log stores headers apart from bodies, so the body is hashed and compressed
outside the lock.

## Group commit validates a group as one change

The first design stacked each transaction of a group on the ones before it. Running the whole group through the pipeline once
shares its iterators and needs no stack. If the group opens any conflict, the store cannot tell whose it is, and commits the
transactions one at a time. That is rare, because the SQL engine has already checked each against its snapshot.
