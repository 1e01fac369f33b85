# Authority on the resulting spec

## The problem

A prefix was checked on the spec that a deploy requested. Three other paths produce a spec, and none was checked: a rollback, an automatic rollback
and the write of a secret. A deployer with the prefix `team-` rolled back to a revision from which an administrator had removed `other-key`. The
rollback resolved the newest version, so the deployer read the value that had been written after the removal. It got its code into the task by
writing its own secret, a script. The same key could put a service into any stack, and `--prefix team` covered `team2`.

## Where to check

| Option | Result |
| --- | --- |
| Add the prefix check to each operation | This is what failed: the grant check had been added to rollbacks, and the prefix check had not. |
| Pass a callback to the orchestrator, which calls it before it stores a revision | It needs no fork, but a secret write revises many services and would need an undo. |
| Apply on a fork, and check the specs afterwards | Chosen. Scalers' and deployers' commands already ran on a fork for their quotas. An administrator's single deploy skips the fork if its requested spec fits the grant. |

The check runs after each operation, and not after the command, because an intermediate revision can stay in use by slots. The requested spec is
still checked first, by the same function: otherwise "secret does not exist" would tell a deployer which secrets other teams have.

## Automatic rollbacks

No key signs one. The first idea was to check its target against the key that began the update. That is not enough: when an administrator removes
the secret, the update inherits the deployer's `failure_action: rollback`, and the deployer's code only has to exit to get the secret back. So the
target is discarded if it restores a name that *any* deployer of the service may not use, and the update then pauses if it fails. The scan of the
operators runs only if the target has a name that the current spec lacks. Constraints are checked against the signer alone, because one
constrained key without a prefix would otherwise take automatic rollbacks from every service.

## Raising the level

| Subject | Options | Choice |
| --- | --- | --- |
| A prefix that ends inside a name | Keep the old meaning for old keys; reject the raise; narrow the key | Narrow it, with an event. The cluster cannot know whether `team2` was meant, and the old meaning is the leak. Nothing stops running. |
| A running service with a setting that now needs a grant | Reject its next deploy; exempt what it already runs; grant it | Grant it, with an event. An exemption would be invisible in `grant ls`. |

Ports are the exception to a short list of safe values: nearly every stack publishes one, so only those of the host's own servers need a grant.

## A scaler and an update

`service update` compared the version, which every scale raises, so a busy scaler made 24 of 30 updates fail. Comparing the revision alone would
accept a service that was removed and created again, and the creation time can repeat. A hash of the spec breaks when a later release adds a field.
The deploy now compares the revision and the service's ID. `--if-version` keeps its meaning.

## Dry runs

A query would run the state machine on a reader's goroutine, and need limits of its own. A command that ends in a `DryRun` operation has the
limits, the code and the receipt of the real one, and atomicity undoes it. An older cluster rejects the unknown operation, and so applies nothing.

## The event history

One key could fill the stream of commands in 26 hours. A refill of 2 KiB/s instead of 64 for keys with a prefix made that 34 days, and was withdrawn. It is
15 commands a second, so an autoscaler that sends 100 would have spent its burst after 6.5 hours, and then had most commands rejected. The peak load
fills the stream in 33 hours by itself, so only an export keeps events for long. A seventh stream for a
key's excess would protect the others at any rate, but every existing export file names its streams, and would silently miss the new one.
