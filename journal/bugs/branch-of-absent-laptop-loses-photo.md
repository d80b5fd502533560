# The branch of an absent laptop loses an old photo (open)

**Found by** a fixer, a model, as a limit of fetching a branch's values at each sync.

**How it shows.** A laptop branches without the bytes of a photo. Another node overwrites the photo, and the servers collect it before the laptop meets one. Reading it on the branch then fails with an error that names the row.
The branch's own writes, and its merge, are not affected.

**Why no rule is complete.** The laptop can create the branch while it is offline. The servers then receive the same messages as from a laptop without a branch, so to keep the value in one run they must keep it in both:
every replaced photo, for as long as any laptop is away. `gc` would then free and erase nothing while one laptop of 600 is lost and not revoked. The laptop cannot fetch the value offline, and refusing the branch would end offline branches.

**Not built.** A laptop could announce a branch that exists at its last sync, and its server could keep that branch's values. That covers only those branches.

**Remedy.** `meshdb prefetch` before the trip, or a retention period above the longest absence. The script is in `test/knownbugs/testdata/open/branch_photos`.
