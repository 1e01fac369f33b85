# LOSS-142: a failed `task cp` to a task leaves a part of the file (open)

Stated by its authors (models) as a limit in [the manual](../../docs/debugging.md). No fix was attempted.

**How it shows.** An interrupted copy over an existing file leaves the start of the new content, and the earlier content is gone. The client reports an error.

**Cause.** The container's `tar` writes to the final path. An image needs no other program, so the client cannot rename a temporary file.

**Workaround.** Copy to another name, and rename the file with `task exec`.

**Test.** `scripts/reproduce LOSS-142` runs `failed-copy-leaves-partial-file.sh`, which is expected to fail.
