# `repair` kept writes to a column that it had lost

The second operator tester, a model, damaged the record of an `ADD COLUMN`. The later edits of that column were committed again and called
complete, but no table or conflict showed them.

`repair` checked that an operation's table existed, and not its columns. It now omits such writes, and lists the commit as incomplete or lost.
`TestWritesToALostColumnAreReported` in `internal/recovery/repair` shows it. Those values then remain only in the kept damaged files.

**Cost.** Not measured.
