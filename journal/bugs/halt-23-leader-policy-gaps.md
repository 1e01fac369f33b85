# HALT-23: gaps in the judgment of a leader (partly fixed)

Found by a reviewer of the code (a model).

**Trigger.** A viewer's competing commands, colluding keys, or a leader that uses large blocks or the end of its term.

**Effect.** An honest leader is deposed, or a faulty one delays or censors commands for a term.

**Cause.** A command whose rival expires, or that acknowledges fewer results, counts as censored. A full block restarts the timers of all signers. The
end of a term is not judged, a deposed successor returns the lead, a large block excuses the next leader, and a leader can queue blocks at its
followers.

**Fix.** An honest leader gives each signer one command before any gets a second. So full blocks now excuse the omission of a signer for only 1 s, unless
the first commands of the other signers fill them.

**Tests.** `TestLeaderThatFillsItsBlocksIsTimedForACensoredCommand` and `TestOnlyTheFirstCommandOfEachSignerDisplacesOtherSigners`.

**What remains.** Full blocks still excuse the omission of a command of 8 KiB or more, and enough colluding keys can fill the first round. No fix of the other
causes was attempted. `TestLeaderProposesAForwardedCommandWhoseRivalExpires` is expected to fail.
