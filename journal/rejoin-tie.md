# One equivocation during one rejoin stopped the cluster for good

## Problem

The [starting design](starting-design.md) lets a manager that lost its log sign nothing until a fresh nonce has committed, and counts it as failed until
then. With a liar that makes two faults, so a pause was expected. The audit, which runs real processes and reads no internal code,
found that the pause never ended: three minutes after the liar had been restarted as an honest binary, all four managers were connected,
in one view, and nothing committed. It happened in 12 of 16 seeds. Replacement and backup both need a commit, so the only remedy was an
old backup, which loses acknowledged commands.

The leader had given its two voting followers different blocks. Such a view ends only on the third follower's vote, that follower
waited for a commit, and the commit waited for the view. The liveness argument, "the three honest votes always form a certificate",
needs all three.

The model does not cover rejoins, and 180,000 simulator seeds had passed. Neither showed it.

## Options

| option | verdict |
| --- | --- |
| The rejoiner skips any view in which it sees proof of equivocation. | Unsafe. It may have voted for one of the blocks, which the liar then committed. Its skip vote locks the rival. |
| Put the highest signed view in the high-water mark, and vote normally above it, with no nonce. | Safe while the mark is right, and would survive two lost disks. But a key directory restored from a backup would then cause double votes in every rejoin. |
| The same bound, used only for a skip vote in a view that is provably tied. | Chosen. The mark is trusted only where the alternative is a dead cluster. |

A peer that shows a signature beyond the mark disables the rule. My first version kept that in memory only, so a restart in the middle
of a rejoin forgot it; the protocol review found that, and it is now stored in the mark.

After the fix, 0 of the 16 seeds stalled. Two simulator tests fail without the rule and without its bound.

## What remains

- The manager signed in the tied view itself, crashed before the vote left, and lost its disk. The window is one send.
- Two managers rejoin at once, or the liar stays away during a rejoin. Neither can be outvoted or replaced.
