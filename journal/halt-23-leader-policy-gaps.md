# HALT-23: gaps in the judgment of a leader (open)

Found by a reviewer of the code (a model).

**Trigger.** A viewer's competing commands, colluding keys, or a leader that uses large blocks or the end of its term.

**Effect.** An honest leader is deposed, or a faulty one delays or censors commands for a term.

**Cause.** A command whose rival expires, or that acknowledges fewer results, counts as censored. A full block restarts the timers of all signers. The
end of a term is not judged, a deposed successor returns the lead, a large block excuses the next leader, and a leader can queue blocks at its
followers.

**Not fixed yet.** No fix was attempted.

**Expected failure.** `TestLeaderThatFillsItsBlocksIsTimedForACensoredCommand` shows the case of full blocks. The others were not reproduced.
