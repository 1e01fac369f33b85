# CLIENT-13: a command applied after an outage, past its deadline (inherent)

Found by an independent tester of earlier leads (a model). Two followers failed, and a removal that was sent 5 ms later ended as `unknown`. It applied
when they returned 10 minutes later, with an event time from before the outage.

**Cause.** The leader proposed the command before it noticed the failure, and it and the remaining follower voted for the block. The deadline is
compared with that block's time.

**Why this block cannot be dropped.** Three votes commit a block. With two honest votes, a third may exist that only a client has seen, from a faulty
manager that later denies it. That client would hold a valid receipt, so the next view must keep the block, however old it is. The block's time and its
results are part of what those votes have signed, so they cannot be corrected either.

**Options that were considered, and not built.**

| Option | Why it does not help |
| --- | --- |
| Returning managers refuse to vote for a block with an overdue command. | The view change selects the block anyway, for the reason above. |
| A command takes effect only in the next block, if its deadline still holds. | Every command takes twice as long, and the outage can interrupt that second block in the same way. |
| The client cancels the command when its wait ends. | The cancellation also needs a quorum, and is ordered after the block. |

The case is limited to blocks that were proposed before the leader noticed the outage, and such a command always ends as `unknown`, never as `refused`.

**Why the rest cannot be removed.** A faulty leader can also propose an overdue command before cluster time has caught up. Followers could refuse to vote for
it by their own clocks, but the command would still be free to apply after an outage: that leader can collect two votes just before the deadline, and withhold
its own. And a returning manager cannot tell a history in which the block has committed from one in which it has not, so it must decide alike in both. Any
rule that drops an overdue block thus drops a saved command in some run. `quorate command cancel` settles such a command.

**Independent check.** A second reader (a model) agrees. Every protocol has a last message after which a client can hold a receipt, and an outage can begin just after it is sent.
The returning managers see the same in both runs, so P1 makes them keep the block. Letting workers ignore an overdue command would break P1 in the same way.
[Architecture](../../docs/internals/architecture.md#promises) states the limit beside P5.
