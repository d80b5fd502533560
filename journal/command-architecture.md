# One implementation for online and offline commands

## Problem

Every command must work whether or not a node is serving its directory, and Pebble lets only one process open a store.
A web console needs the same features. Written naively, each feature exists three times.

## Options

1. **A Go interface with a local and a remote implementation.** About 35 methods, each with a client stub and a handler,
   and two error paths that drift apart. Not built.
2. **Start a temporary server process for an offline command.** One implementation, but it binds ports for a `status`,
   and leaves an orphan when the command is killed. Not built.
3. **Serve the same HTTP handler in process, over `net.Pipe`.** Chosen. The listener is 30 lines. Streaming, trailers,
   cancellation and errors behave alike in both modes, because both go through `net/http`. Calling the handler directly
   with a recorder would have buffered exports and could not have carried a SQL shell.

The end-to-end tests run each command scenario in both modes from one function.

## Finding the serving node

The address has to be in a file, and a copied directory contains that file together with a token that the original node
accepts. A command on the copy would then edit the original, with no error.

The first plan was to trust the file whenever the directory's lock is held. That is wrong: an offline command on the copy
also holds the lock, and so does a starting server that has not yet replaced the file. Deleting the stale file right after
locking leaves a window. A process ID or instance ID in the file does not help, as it truthfully names the original.

So there is a second lock, which a server takes only after it has written the file. Locks are not copied, and die with
their process. The test runs eight commands at once on a copy while the original serves.

With TLS, the certificate names the public host while the command dials loopback. The runtime file therefore holds the
certificate, and the command pins it. A separate plaintext control port would have been a second thing to secure.

## SQL sessions over HTTP

A shell or a dump needs one session across many statements. Sessions with IDs need a table, an idle timeout and a limit,
and a killed client leaves its transaction open until the timeout. Instead the session is one full-duplex request, which
ends with its connection. Statements travel as base64: `encoding/json` replaces invalid UTF-8, which would silently
corrupt the BLOBs of a dump.

## Logins

A login keeps its password in memory and is checked again on each request. That costs one password hash, and makes a
password change or `DROP USER` that arrives by sync end the login, with no invalidation logic. Tokens go in a header, not
a cookie, so there is no cross-site request forgery to defend against.

## Child processes

`demo`, `cluster`, the tests and the benchmarks start nodes that must never outlive their parent. Linux's parent-death
signal is tied to the thread that forked and exists nowhere else. A pipe on standard input works on all three systems.

Listening on port 0 would change a node's address at each restart, and picking a free ephemeral port races with outgoing
connections while the node is down. Ports come from below the ephemeral range instead, and the parent holds the UDP port of
the same number as a lock against other clusters on the machine.
