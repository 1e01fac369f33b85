# SEC-63: a key or join token that had expired during an outage worked after it (partly fixed)

Found by independent testers of client histories and of known leads (models).

**How it showed.** A deployer removed a service 10 s after its key's expiry, and four workers enrolled with an expired token, in the first blocks after an outage.

**Cause.** Expiries were compared only with cluster time, which those blocks still had from before the outage.

**Fix.** A manager neither proposes a command nor times the leader for it if, by its own clock, its key, its token's creator, or the proposal or an approver that it names has expired. The command waits until cluster
time refuses it. Requests of such an operator, such as a read or a backup, are refused. This needs no feature level.

The check of deadlines subtracts the manager's clock lead, and the first manager to resume took the whole outage for its lead. It now has none. The check of expiries uses no lead at all.

**Test.** `TestCommandOfAKeyThatExpiredDuringAnOutageIsNotProposed`, `TestRequestOfAKeyThatExpiredDuringAnOutageIsRefused`, `TestManagerDetectsEachExpiryThatClusterTimeHasNotReached` and `TestFirstManagerToResumeAfterAnOutageHasNoClockLead`.

**Cost.** A manager whose clock is ahead refuses a key early by that much, and may lose its term for it.

**What remains.** A faulty leader can still propose such a command before cluster time has caught up. Followers cannot refuse the block by their clocks, because it may be one that was locked before the outage.

**Test of the remainder.** `TestFirstBlockAfterAnOutageRefusesAnExpiredKey` is expected to fail.
