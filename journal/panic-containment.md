# Containing panics in execution

**Problem.** One injected panic crashed each manager, and again at each restart, because the pools and the signing journal
offered the same block: 43 to 56 crashes and 25 to 34 s without a commit for a command, and no end for an eviction.

## What a panic means

| Option | Verdict |
| --- | --- |
| A result, such as `INTERNAL` | Rejected. A corrected release would compute another hash when it replays the log. |
| An invalid block | Rejected. It accuses an honest leader, and a final block counts as a divergence, which replaces the state. |
| A permanent status of the block | Written first, and dropped. After a transient panic in a locked block, a manager could never enter the next view, where a crash and a restart used to recover. |
| **A slow execution, retried every second** | Chosen. The protocol already allows for it, so neither the voting rules nor the model change. |

The manager does not complain at once either. While even the empty block panics, that would change views at the speed of
the network. The timeouts grow to 4 s instead.

## What a leader omits

Commands are settled before reports. In the other order, a command that panics only beside a report would be omitted
forever, while each follower found it innocent and deposed the leader. A follower runs the leader's own function on its own
pool, so there is no second rule for which commands are overdue.

A quarantine lasts one second, and the leader's deadline starts one second after it, because the leader's own quarantine may
have begun later. A deterministic test for expired and canceled commands would save those executions, but would miss every
other change of the state that removes the panic. Reports need the same slack: without it, the followers deposed a second
leader when an eviction's panic ended, so the report after a quarantined one has no deadline.

## The pause

- The design let `NeedsStatusUpdate` return false during a pause. The witness then deletes the update, and a worker sends it
  only once, so an exit during the pause would be lost. The witness keeps its queue instead.
- The design let the orchestration clock run. Without status updates, each rollout would then miss its progress deadline at the resume.
- A block remembers some work only until its end: the services of its commands, prepared tasks and freed workers. A paused
  block moves those to the persistent queues. A property test with random pauses checks that the fleet converges.
- With cluster time standing still, a new session of the CLI is too far ahead after 50 minutes, and the pause could no longer
  have committed. It is exempt from that bound.

## Result

Four manager processes on an emulated WAN, with a panic compiled in, and one command after another, 0.5 s apart, for 80 s:

| Trigger | Crashes | Receipts | Longest time between two |
| --- | ---: | ---: | ---: |
| A command | 0 | 119 | 1 s |
| An eviction | 0 | 120 | 1 s |

With 120 panicking commands in 48 s, there was no crash either, and at most 1 s between two receipts.
