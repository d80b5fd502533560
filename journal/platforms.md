# Windows and other file systems

**Problem.** Under wine 8, a backup failed, the node then did not start, and branches could not be refreshed or deleted. Nothing has run on real Windows,
so each failure had to be attributed from Go's source and Microsoft's reference.

| Symptom | Cause | Whose | Change |
|---|---|---|---|
| Sharing violation when a checkpoint is removed | `syscall.Open` omits `FILE_SHARE_DELETE`. The reference of `CreateHardLink` says that sharing holds for the file, not the link, so the store's open table blocks the removal of a branch's link. | Ours | Open with `CreateFile` and that flag |
| "Invalid function" from `os.RemoveAll` | Go deletes through `FileDispositionInformationEx`, and falls back only for three status codes. The message is not that of any of them. | Wine's, by inference | Remove by `DeleteFile`, which also gives each file the retry below |
| "Directory is not empty", after both fixes | A deleted link keeps its name until the file's last handle closes. Go's source says that POSIX deletion needs Windows 10, and that FAT32 lacks it. | Wine's, and Windows' without POSIX deletion | Leave the directory |
| A rename fails while another process reads the file | The same sharing mode, in a virus scanner or a command that reads the token | Ours, by reading | Retry for 2 s |
| Bad sectors, resets and a lack of handles are not recognized | `syscall.EIO` and its like are invented values on Windows | Ours, by reading | `oserror` |

**Wrong guess.** I expected the sharing flag and `DeleteFile` to be enough. The first run of the mixed cluster then failed at `branch refresh` with the third symptom.

**Rejected, not built.** Copying instead of linking on Windows avoids the first and third, but makes a branch cost the store's size. Renaming each file
out of its directory before deleting it empties the directory, but a crash between the two steps leaves patient data under a name that nothing cleans up.

**Other file systems.** Linux reports missing hard links as `EPERM`, which Pebble's `LinkOrCopy` takes as final; the file system wrapper now reports it as unsupported.
Outside ext file systems `SyncTo` is a full fsync, which a table did for each 512 KiB. It is now skipped for 16 MiB after a full one. That gain is by reading, and was not timed.

**Sleep.** Link times are instants of the monotonic clock, which stops during sleep on Linux and macOS. Converting one after waking moved a contact
forward by the whole sleep. The network now records each forward jump of the wall clock, and subtracts the later ones.

**Not tested:** the Windows error codes and the retry, which wine does not produce on demand; real exFAT, systemd and suspend.
