# SEC-71: a move to XFS brought back a revoked ACL

**Found by** an independent tester of the operator's tools (a model), on real processes of release 0.5.0.

**How it showed.** A volume moved from XFS to ext4, its ACLs were changed there, and it moved to XFS again. The revoked user could read again, and the new one could not.

**Cause.** XFS also lists each ACL as `trusted.SGI_ACL_FILE` or `trusted.SGI_ACL_DEFAULT`. ext4 kept those as inert attributes, and setting them on XFS replaced the real ACL.

**Fix.** Neither side copies or removes these names, `security.evm`, or any attribute outside the namespaces `user`, `trusted`, `security` and `system`. The target also ignores them from an earlier source, and stale ones on ext4 stay behind.

**Tests.** `TestAttributesOfOneFileSystemAreNeitherSentNorSetNorRemoved`.
