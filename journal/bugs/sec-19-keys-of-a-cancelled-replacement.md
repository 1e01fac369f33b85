# SEC-19: a cancelled replacement left its keys in use

Found by reading, by the designer of replacements without the recovery key (a model). A replacement seals one new share of each secret to each staged
key. A faulty newcomer can open its own, and keep the other sealed shares from the log. After a cancellation the survivors kept their staged keys, and offered
them again. A later takeover of any survivor thus gave a second share of every secret.

**Fix.** From feature level 5, the cancellation of a staged replacement retires all four staged keys in the state. Each survivor erases its own within 250 ms of
seeing that commit, and generates others for the next attempt.

**Options that lost.**

- New keys for each newcomer, with the earlier ones erased at the next offer. A delayed `replacement.stage` could then stage keys that no longer exist, which
  stops the cluster. It also keeps the keys on disk until the next attempt. Retiring them in the state rejects that command, which makes the erasure safe.
- Keeping the newcomer's keys valid. A faulty survivor has one share of the cancelled attempt. If the next attempt replaces that survivor with the same
  newcomer, a takeover of the newcomer gives the second share.

**Test.** `TestNoManagerKeepsOrReusesTheKeysOfACancelledReplacement` reproduced the kept keys before the fix.

**Limit.** The state has no record of a cancellation below level 5. Change the secrets if the newcomer of such a replacement may have been faulty.
