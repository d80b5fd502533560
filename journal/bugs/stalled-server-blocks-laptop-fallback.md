# A server with a stalled disk cut its laptops off

The fleet tester, a model, found it. A peer counted as working while it answered pings, which need no disk, so its laptops never fell back.

A node now checks its disk every second, and tells its peers in a new message, RelayStatus, and in its greeting. They keep the link and dial a substitute too. The case's rows travel after 7 s, of which 5 are the detection of the stall. The stall itself was run only in that case, on a frozen file system; `TestLaptopFallsBackWhileItsServerPassesOnNothing` covers the same message for a full disk and a revoked server. The message is part of protocol 3.

**Cost.** Not measured.
