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
Outside ext file systems `SyncTo` is a full fsync, which a table did for each 512 KiB. I skipped it for 16 MiB after a full one, without timing that, and undid it.
`meshbench return --seed 5101` on an idle machine, alternating with ec7ec5d8, gave these figures. The new build also has the new commit sets and generated keys.

| | ec7ec5d8 | New build |
|---|---|---|
| With the skip: return, s | 1.63, 1.92, 1.64 | 1.66, 1.76, 1.94 |
| Acknowledgement p99, ms | 8.5, 8.9, 7.5 | 14.1, 12.0, 17.0 |
| Without it: return, s | 1.56, 2.03, 1.74, 2.14, 2.34 | 2.19, 2.06, 1.59, 1.57, 2.13 |
| Acknowledgement p99, ms | 7.7, 9.8, 10.1, 9.1, 11.2 | 10.5, 15.3, 8.8, 10.4, 10.8 |

I blamed the skip for the first p99. But the second machine had an ext file system, where the skip does nothing, so that was probably a wrong guess.
The p99 is higher in six of eight pairs, and the cause is not known.

**Sleep.** Link times are instants of the monotonic clock, which stops during sleep on Linux and macOS. Converting one after waking moved a contact
forward by the whole sleep. The network now records each forward jump of the wall clock, and subtracts the later ones.

**Not tested:** the Windows error codes and the retry, which wine does not produce on demand; real exFAT, systemd and suspend.
