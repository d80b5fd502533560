# Installing a node as a service

**Problem.** Rolling out 600 laptops took an archive and a service written by hand, and Windows cannot run a console program as a service at all.

| Option | Result |
|---|---|
| `kardianos/service` for everything | Its Windows runner never notices that the program has failed, so a node with a busy port would be listed as running. Its systemd unit escapes neither `%` nor `$`, has no sandbox, and restarts after 120 s. |
| Three installers of our own | Not built. The launchd one could not be run here, and a library's has users. |
| The library to register, start and remove; our own unit and Windows runner | Chosen. The unit is the package's file plus overrides, so the sandbox is written once. |

The service runs as the owner of the data directory, so the owner's commands go on working. On Windows that would need the owner's password, so it is LocalSystem.
The package is built by nfpm, which also runs on macOS and Windows. Its newest version needs a later Go, so an earlier one is pinned.

## Wrong guesses

- `svc.IsWindowsService` looks for a parent named `services.exe` in session 0, and the service then timed out under wine. Calling the dispatcher, and taking
  `ERROR_FAILED_SERVICE_CONTROLLER_CONNECT` for a console, is what Windows documents, and needs no guess.
- "Service does not exist" right after its creation looked like our bug. wine's own `sc create` and `net start` failed alike, until the prefix had been booted a second time.
- The first version removed a service that was not serving after a minute. That would have interrupted the migration of a large store. It now stays, and the command fails.
- The sample configuration named example peers. Installed by a package, it would have advertised an example address to the whole cluster.
