# TASK-145: a 32-bit manager rejected a huge GPU count with another result

Found by `TestOtherBuildsComputeTheSameHashes`, after a change of the schema had changed its random commands. No release has the bug.

**Cause.** `node update --gpus 4294967295` was compared with the used GPUs as an `int`, which is negative on 32 bits. Such a build returned `CONFLICT` where the others returned `INVALID`, and so computed another hash.

**Fix.** The comparison is unsigned.

**Test.** That test, in the history with seed 7.
