# SEC-63: a key or join token that had expired during an outage worked after it

Found by independent testers of client histories and of known leads (models).

**How it showed.** A deployer removed a service 10 s after its key's expiry, and four workers enrolled with an expired token, in the first blocks after an outage.

**Cause.** Expiries were compared only with cluster time, which those blocks still had from before the outage.

**Fix.** A manager neither proposes a command nor times the leader for it if, by its own clock, its key, its token's creator, or the proposal or an approver that it names has expired. The command waits until cluster
time refuses it. Requests of such an operator, such as a read or a backup, are refused. This needs no feature level.

The check of deadlines subtracts the manager's clock lead, and the first manager to resume took the whole outage for its lead. It now has none. The check of expiries uses no lead at all.

**Test.** `TestCommandOfAKeyThatExpiredDuringAnOutageIsNotProposed`, `TestRequestOfAKeyThatExpiredDuringAnOutageIsRefused`, `TestManagerDetectsEachExpiryThatClusterTimeHasNotReached` and `TestFirstManagerToResumeAfterAnOutageHasNoClockLead`.

**Cost.** A manager whose clock is ahead refuses a key early by that much, and may lose its term for it.

**The second fix.** A faulty leader could still propose such a command before cluster time had caught up. From feature level 6, a block is invalid unless two managers have signed
[timestamps](../../docs/internals/threat-model.md#timing-and-order) that name the command and precede the expiry. One of them is honest, so the command existed in time. It can still
apply after the outage, like any command that was sent before it ([CLIENT-13](client-13-late-command.md)).

| Option | Why it was not built |
| --- | --- |
| Followers withhold their votes by their clocks. | The leader's own closing vote makes its block the base of the next view, without any honest vote. |
| They also refuse such a base. | With a third follower down, they cannot tell it from a block that has committed before the outage. |
| The command executes in a second block, after reports that follow the first. | Each command of such a key takes two commits and a report. |
| Timestamps travel in reports. | A report supersedes the previous one, and an honest leader may omit a large one. |

A follower sends its timestamp with the command that it forwards, so the leader's deadlines are unchanged. One timestamp names up to 64 pending commands, because a follower forwards only three in a millisecond.

**Its tests.** `TestCommandOfAnExpiringKeyNeedsTimelyTimestampsOfTwoManagers` and the others in `internal/manager/timestamps_test.go`, and three planted bugs. They replace `TestFirstBlockAfterAnOutageRefusesAnExpiredKey`,
which executed a block that no manager would now accept.

**Its cost.** A command of a key with an expiry, an enrolment and an approval reach the leader through the nearest follower, which adds up to half a round trip between managers. Their block has two more signatures
for up to 64 commands. A leader hashes the commands of each block once more. None of that was measured. Payloads and gossip have a new field.
