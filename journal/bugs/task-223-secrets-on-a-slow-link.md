# TASK-223: on a slow link, tasks with large secrets never started

Found by an independent tester of restarts and paths (a model), also in release 0.5.0, as a gap in the fix of [TASK-211](task-211-large-secrets-time-out.md).

**Trigger.** A worker behind 30 Mbit/s gets tasks with 64 MB of secrets.

**Effect.** They failed again and again, while the link carried 540 MB.

**Cause.** The replies to the outstanding requests took longer than the 10 s after which the agent gave those up, so it discarded the replies and asked again.

**Fix.** A request expires only when its manager has delivered no share for 10 s. A secret's timeout does not run while two such managers, and so an honest one, still owe its reply.

**Test.** `TestSecretsOnASlowLinkAreRequestedOnceAndDoNotTimeOut`.
