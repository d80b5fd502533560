# Splitting the store

## Problem

`internal/storage/store` had 67 files and 93 methods on one type. Damage detection, the merge rules, the log and state sync all had to change at
once, and any of them could reach into any other's fields.

## What was done

The packages are `disk`, `kv`, `derive`, `commitlog`, `age`, `store` and `statesync`, each importing only earlier ones. The cycles were cut
first, inside the one package, where the compiler and the tests could check each step. A throwaway tool on `go/types` then moved the files,
and exported exactly the identifiers that crossed a boundary. Four cuts needed a decision:

| Cycle | Options | Chosen |
|---|---|---|
| Spills and table writers held the store, for its file system and options | An interface; a struct that owns Pebble | `kv.DB`. There is one implementation. |
| A state held keys, and also the catalog | Put the catalog in `kv`; two types | `derive.State` embeds `kv.State`, so the log cannot see the schema. |
| The stepped fold held its merge job | A callback; pass the three things that it used | A pool, a step size and the result to extend |
| Snapshot methods were on the store | Keep thin wrappers, which inverts the import; a type that embeds the store | `statesync.Replica`. Collection expires staged chunks through one registered function. |

`store` keeps aliases of four types that every reader of rows needs, so the SQL packages import neither `kv` nor `derive` for them.

## Costs

`statesync` builds a merge job by hand, so `MergeJob` and `Admission` are exported with their fields. That is a wide seam. A narrower one would
have to move the join's checks back into `store`.

The overlay cursors for memory and for spilled tables became one, over a five-method interface. The two `container/heap` types became one
generic heap. Neither was timed by itself.
