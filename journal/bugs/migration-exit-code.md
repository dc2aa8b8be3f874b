# A disk error in the migration of format 1 exited with code 1

- **Found by** a model's review.
- **Cause.** The exception reached the command's handler of I/O failures, although the manual promises code 70 for a full disk.
- **Fix.** The node halts as for any other disk error.
- **Test.** `ForeignDirectoryIT.diskErrorInTheMigrationOfFormat1ExitsWithCode70`, in which a file blocks a directory.
