# TASK-220: a default ACL cancelled a move to XFS

**Found by** an independent tester of the operator's tools (a model), on real processes of release 0.5.0.

**How it showed.** Files without an ACL appeared in a directory with a default ACL. The move failed with `remove the extended attribute "trusted.SGI_ACL_FILE": no data available`.

**Cause.** The target removed the inherited ACL under both of the names that XFS lists, and the second removal failed.

**Fix.** That of [SEC-71](sec-71-move-restores-revoked-acl.md).

**Tests.** `TestAttributesOfOneFileSystemAreNeitherSentNorSetNorRemoved`.
