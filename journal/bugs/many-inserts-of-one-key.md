# Many laptops that inserted one key blocked its children and its conflict listing

Found by the replication tester, a model.

**Children.** 130 laptops ran the same `INSERT IGNORE` of lookup rows. A child with eight references then failed with "malformed encoding", and no resolution existed.
A write has a mark for each insert of each parent, and the decoders accepted 1,024. An index entry lost its marks silently. The bound is now 2^17, which holds 4,000 nodes and 32 foreign keys.

Keeping only some tags of a parent without a collision would bound the size, but a later `separate` would then leave a child with the wrong row and no conflict. It was not built.

**Listing.** With 150 inserts of 20 columns, `mesh_conflicts` did not answer in 15 CPU s. Each version computed the row's tags again, by insertion into a sorted list. They are now sorted once for each insert, and that takes 2.7 CPU s.
It is still quadratic in the number of inserts.

**Cost.** As before, such a child stores 8 bytes for each insert of each parent.

**Tests.** `TestChildOfManyEqualInsertsReplicates`, and the script `collision_of_many_laptops_hangs_conflict_listing.py`.
