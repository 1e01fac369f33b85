# TASK-56: a rename waits because of a removed sibling (open)

Found by an independent tester of the volumes (a model).

**Trigger.** Two services have one image, two commands and one host path, on two workers. The first is removed, then the second, and then the first is
deployed under a new name.

**Effect.** It stays pending until `service move` selects a copy. No data is lost.

**Cause.** A fix of [LOSS-49](loss-49-rename-with-new-argument-leaves-host-path.md) takes a later use of the path by the same image for a rename with a new argument. A claim does not record whether its
service ran beside the other.

**Not fixed.** No fix was attempted. Undoing that change would let a rename start on an outdated copy again.

**Test.** `TestRenameStartsBesideTheHostPathOfARemovedSibling` is expected to fail.
