# A laptop did not get its own hidden insert back

**Found by** the scoped simulator. Its insert was hidden by another clinic's deletion, and the laptop listed that conflict without its own values.

**Cause.** An author got its own versions of a hidden row only if no reference made the row a member. Here a surviving reference of the deleted insert did, which opened only that insert.

**Fix.** A scope reads its own versions of a deleted member too.

**Test.** Seed 510024 of `TestScopedAndFullLaptopsGiveEqualResults`.
