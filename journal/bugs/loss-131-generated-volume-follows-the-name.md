# LOSS-131: a service that changed its stack, or exchanged its name, got other generated volumes (partly fixed)

**Found by** the authors of feature level 5 (models), who stated it as a limit in the manual.

**How it showed.** After `stack rm shop`, the same file under the name `store` started on empty volumes for its `VOLUME` paths. Two services that exchanged their names each started on the other's data.

**Cause.** A generated volume is named after its service, and the check for a rename read only one stack, and only new mounts.

**Fix.** From feature level 6, both commands are rejected until the mounts state `volume`. See [the design](../volume-identity.md).

**Cost.** A pipeline that deploys one file under ever new stack names must remove the old generated volumes, or state `volume` with the placeholders of the service and the slot.

A deploy that only passes the command or the environment from one service to another, as with `V=1` to `V=2` beside `V=2` to `V=3`, must state the receiver's own volume. The error offers that first.

**Second fix, for removed services.** An independent tester of volumes (a model) exchanged two names after `stack rm`, which was accepted. A removal stored a hash of the service's repository, command and
environment, and a command that created two services again, each with exactly the other's hash, was rejected. The third fix replaced that.

**A fix that was undone.** Commits 509696de and a0e651f9 compared all other settings of services with one program, and rejected a command in which one gained a setting that another lost. That rejected ordinary deploys
([CLIENT-102](client-102-ordinary-deploy-counts-as-exchange.md)), and commit 86c57d10 undid it.

**Third fix.** An exchange was still accepted if the services differed only in settings such as a label, or if the command also added a variable to both. The same tester found the latter. The new rule ranks no settings.
Service T *may continue* S if T takes the value of a setting that S gives up, and neither keeps a setting in which they differ before and after the command. A value other than the image that contains either name is no such difference, because a rename would change it too.
A command is rejected if that relation has a cycle, or leads from a service that is created again to another removed one. It thus rejects only what nothing but the names shows to be an update in place.

The undone fix rejected every single step of that relation. A promotion of tags is a chain without a cycle, and two services that exchange a label but keep their tags keep a difference, so both are accepted.
The first version required both services to keep the difference, and ignored images with a service's name. An independent tester (a model) had a blue-green deploy with one new tag rejected by that.
It also counted the digest in the placement as a setting, which hid an exchange from the same tester (`TestSettingsOmitWhatADeployTakesFromTheCluster`).
A removal stores the hashes of the settings in the generated volumes, unless it precedes level 6.

**Its cost.** Two services that exchange all their differences on purpose must state one `volume`, once. A removal stores 8 bytes for each setting, up to 16 KiB. A changed service with a generated volume costs about 12 µs more, so one
command can reach its limit of work if over a thousand with one path pass tags among themselves.

**Tests.** `TestSuccessorMustStateWhetherItGetsAGeneratedVolume`, `TestServicesWithEqualTasksCannotSilentlyExchangeGeneratedVolumes`, `TestCommonVariableCannotHideAnExchangeOfGeneratedVolumes` and
`TestExchangeOfNamesIsDetectedBesideOtherChanges`. `TestServicesThatKeepADifferenceMayExchangeOtherSettings` has the ordinary deploys.

**What is inherent.** Let a and b have the specs A and B, and let a command give them X and Y.

1. That command results both from updating A to X and B to Y, and from exchanging the names while updating B to X and A to Y. The state and the bytes are equal, so every rule treats both alike.
2. A rule that accepts any deploy of two such services therefore accepts an exchange. That includes the unchanged file, which is an exchange with the updates B to A and A to B.
3. So only a rule that rejects every deploy of such a pair is complete.

The exchanges that remain are those whose other edits erase the evidence: they rewrite every setting that told the two apart, or give one such setting back to its name, or the two differ in nothing but their names and replica counts.
An exchange in several commands that each update one running service is a sequence of ordinary updates. No volume is deleted, and stating `volume` returns each to its data.

**The complete design, not built.** Refusing to generate a second volume for one path in a stack would force an identity into the file, which then moves with its service. It rejects the first deploy of every Swarm file with two
services of one image, such as two of Redis, and does nothing for the pairs that exist.

**Verdict of a second reader (a model): a design choice, and not inherent.** Steps 1 and 2 hold: no rule can tell the remaining exchanges from updates. But a rule that rejects every deploy of such a pair is usable, because
stating `volume` once ends the rejection, for the existing pairs too. Its cost is that those Swarm files need an edit, which is a reason and no proof.
`TestExchangeThatRewritesEveryDifferenceCannotSilentlyExchangeGeneratedVolumes` is expected to fail, and would pass with that design.
