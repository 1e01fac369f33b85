# NET-87: the restore of a guest made it a full member of a network that was no longer shared

Found by an independent tester (a model), on a running cluster. No release has it.

**Trigger.** A tenant's stack is removed, an administrator runs `network unshare`, and a key without a prefix then runs `stack restore` or `service restore`.

**Effect.** The tenant's services returned as full members, without a notice. They reached the guests of other tenants, and a proxy would get their labels unfiltered.

**Cause.** A restore is a deploy, and a deploy marks exactly those attachments as guests that a share covers. It cleared the mark before the check that rejects a rollback in this case.

**Fix.** A restore applies that check to the requested spec. The rejection names `network share`, and the tombstone stays.

**Test.** `TestRestoreMakesNoGuestAFullMember`.

**Cost.** An administrator who wants such a service as a full member must deploy it.
