# TOOL-23: a salvage was refused if only the client had stored a reconfiguration

Found by an independent tester of the operator's tools (a model).

**How it showed.** All managers were killed just after a replacement's last commit. Two returned in the old epoch, and the administrator's client, which was
in the new one, refused their keys.

**Cause.** A manager learned a reconfiguration only from its own log or from a peer.

**Fix.** A client's greeting has its last reconfiguration. A manager in the epoch before verifies and adopts it, if the client may take backups. A salvage
that finds too few managers asks again after 3 s. Accepting the old keys in the client was not chosen, because a replacement must make them useless.

**Test.** `TestSurvivorLearnsAReconfigurationFromAnAdministrator`.

**Cost.** After a replacement, a client's greeting is about 1 KiB larger.
