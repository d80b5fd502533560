# Connections took the last file descriptor

The stress tester, a model, found it. With a limit of 1,024 open files and 970 idle connections, the node panicked when it needed a new write-ahead log.

**Cause.** The listeners reserved no descriptors for the store, and its cache of open tables ignored the limit too.

**Fix.** The kernel assigns the lowest free descriptor, so each listener refuses a connection whose descriptor is in the top quarter of the limit. SQL stops an eighth earlier, which leaves room for peers and commands. A store keeps at most an eighth of the limit open as tables.

**Test.** `TestListenersRefuseReservedDescriptors` in internal/app/server.

**Cost.** Under a limit of 1,024 a node serves about 600 SQL connections.
