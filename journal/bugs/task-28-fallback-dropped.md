# TASK-28: an update without tasks dropped the fallback

Found by a developer (a model), by reading the code. After an update at 0 replicas, the next update failed, and paused instead of rolling back.

**Cause.** An update that completes drops the fallback, and its revision becomes the next one only if it has succeeded.

**Fix.** From feature level 4, a deploy with `failure-action: rollback` that finds no fallback takes the newest revision that succeeded, with the service's
present secret versions. It passes the same checks of authority as any fallback. Keeping the fallback instead would hold its ports, secrets and grant for good.

**Test.** `internal/state/fallback_test.go`.

**Cost.** The update still pauses if that revision can no longer run: its secret is removed, its port taken or its grant revoked. So it does if a key with
bounds deploys, and that revision reserves more, because the fallback could then get the deploy rejected for its quota.
