# A cluster with over 1,048,576 epochs could not admit a node

The sync tester, a model, noted it from reading the code. It repeated on running nodes, with a store into which a program had put 1,100,000 epochs of 640 nodes. `join` failed with a malformed
Ancestry, and so did the sync of a member that lacked those epochs.

The fleet can get there. Every restart, schema change and transaction above 512 rows starts an epoch, so 640 nodes that each start one a day need four and a half years.

**Cause.** One limit bounded every list of the protocol, and a comparison names each epoch in which two nodes differ.

**Fix.** Lists of epochs can have 2^23 elements, and a message 256 MiB: 36 years at that rate. The same `join` then took 64 s and 1,258 MB, and the member's sync 63 s and 941 MB.

**Test.** `TestLinkAcceptsAPeerThatIsOverAMillionEpochsAhead`.

**Cost.** A member can make its peer buffer a larger message. Memory now binds first: each epoch takes about 700 bytes on every node, so by extrapolation a laptop with 2 GB
can join up to about 1,700,000. Retiring epochs would change what a version vector means, and was not attempted.
