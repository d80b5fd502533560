# Three of 20,000 random histories still fail

Found by `TestRandomHistories`. They are not fixed. Reverting a deletion with its `restore` on two running nodes did not show the first
fault, so it needs more steps. `TestOpenRandomHistoriesStillFail` expects them to fail. Replay one with
`go test ./internal/branch -run 'RandomHistories/^13368$' -histories 20000`.

- Seeds 13368 and 13564: a `restore` has shown a surviving edit. A revert that includes that `restore` leaves the row shown with the
  older value, and the edit in an `update` conflict. The probable cause is that a second step undoes the deletion, and `Draft.hadLostTo`
  then ranks the edit below the deleted value.
- Seed 18713: reverting `keep` for a conflict between two spellings of a key does not reopen that conflict. The cause is not traced.

Run many seeds as several processes. One process with 20,000 seeds and `GOGC=400` grew to 110 GB.
