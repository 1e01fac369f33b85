# Canaries: a gate in an active rollout

**Problem.** A release could not be held after its first tasks. The design asked for the states `awaiting_promotion` and `paused_by_operator`.

## Two new states, or two flags

About 40 conditions in the orchestrator ask whether a rollout is active or has paused after a failure. A held rollout must answer like an active one in nearly all of them: the exit of a
canary is a failure, the revision is unproven, and the earlier revision stays. So the stored state remains `updating`, with three more fields, and only the query translates them. The rollout
differs in three places: which slot it may take, that it has no deadline, and that it does not complete. Stored states were not built.

When the gate closes, the rollout enters its ordinary last stage. The canaries thus get the monitor period before the deploy exits with 0.

The canaries are not a stored list. They are the slots of the current revision, which an existing index holds. A stored count would have to follow scale-downs, canceled holds and
evictions. Counting costs one unit for 16 canaries, and there are at most 1,000.

An abort is a `RollbackService` with a precondition, so the checks of volumes, grants and quotas apply to it without a second copy.

## What differs from the design

- A service with one replica also awaits its promotion, so that a pipeline of deploy, test and promote works for any count.
- An update stays unpromoted through a scale to 0. Otherwise a key with the role `scaler` could promote it.
- A global service cannot change its placement with canaries, because its slots follow the new rules at once.
- `resume` also retries a rollout that has paused after a failure.

## What the random histories found

- A canary that lost its worker left the batch, as any evicted slot does, and the update awaited its promotion although no task of it had run. The progress deadline now applies.
- The timer that moves replicas back to a region made a service with a held rollout count as unfinished for good.
