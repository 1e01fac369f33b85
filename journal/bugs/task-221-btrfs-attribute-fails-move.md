# TASK-221: a volume on Btrfs with compression could not move to ext4

**Found by** an independent tester of the operator's tools (a model), on real processes of release 0.5.0.

**How it showed.** The move failed with `set the extended attribute "btrfs.compression": operation not supported`.

**Cause.** A move copied the attributes of every namespace, also of one that holds a file system's settings.

**Fix.** That of [SEC-71](sec-71-move-restores-revoked-acl.md).

**Tests.** `TestAttributesOfOneFileSystemAreNeitherSentNorSetNorRemoved`.
