# SEC-60: a worker's marker defined a volume that an honest worker then mounted or deleted

Found by an independent tester with a faulty worker (a model), in release 0.5.0.

**Trigger.** In a cluster that was once restored, a faulty worker reports a marker of a volume that does not exist, with bind options. A stack later mounts that name as external.

**Effect.** An honest worker mounted a host path without a grant, or deleted an external volume.

**Cause.** The marker's definition became the volume's, and a mount was not compared with all of it.

**Fix.** At level 6 a volume from a marker has the flag `is_reported`. Its first mount must state the same source, driver, options and `external`, so another worker gets
only what a deployer has stated.

**Test.** `TestWorkerCannotChooseTheOptionsOfAnExternalMount`, `TestWorkerCannotChooseTheSourceOfAMount`.

**Cost.** A service that was renamed after the backup must state the old source of such a volume. The rejection names it.

**What remains.** A faulty worker can occupy a name until `volume rm`, and chooses the stack whose quota its volumes count toward. A volume from a marker at level 5 has no flag.
