# LOSS-131: a service that changed its stack, or exchanged its name, got other generated volumes (partly fixed)

**Found by** the authors of feature level 5 (models), who stated it as a limit in the manual.

**How it showed.** After `stack rm shop`, the same file under the name `store` started on empty volumes for its `VOLUME` paths. Two services that exchanged their names each started on the other's data.

**Cause.** A generated volume is named after its service, and the check for a rename read only one stack, and only new mounts.

**Fix.** From feature level 6, both commands are rejected until the mounts state `volume`. See [the design](../volume-identity.md).

**Cost.** A pipeline that deploys one file under ever new stack names must remove the old generated volumes, or state `volume` with the placeholders of the service and the slot.

A deploy that only passes the command or the environment from one service to another, as with `V=1` to `V=2` beside `V=2` to `V=3`, must state the receiver's own volume. The error offers that first.

**Second fix, for removed services.** An independent tester of volumes (a model) exchanged two names after `stack rm`, which was accepted. A removal now stores a hash of the service's program, which is its repository, command and
environment, in its generated volumes. A command that creates two such services again, each with exactly the other's program, is rejected until their mounts state `volume`. A removal below level 6 has stored no hash.

**A fix that was undone.** Commits 509696de and a0e651f9 compared all other settings of services with one program, and rejected a command in which one gained a setting that another lost. That rejected ordinary deploys
([CLIENT-102](client-102-ordinary-deploy-counts-as-exchange.md)), and commit 86c57d10 undid it.

**Test.** `TestSuccessorMustStateWhetherItGetsAGeneratedVolume`.

**What remains.** An exchange is accepted in these cases, and each role then runs on the other's data. No volume is deleted.

- The services have one program, and differ only in other settings. `TestServicesWithEqualTasksCannotSilentlyExchangeGeneratedVolumes` is expected to fail.
- The command also changes both programs, as with one more variable. The same tester found that. `TestCommonVariableCannotHideAnExchangeOfGeneratedVolumes` is expected to fail.
- The exchange takes several deploys, or more than two removed services rotate their names. That follows from the rules, and was not run.

The first two commands are byte for byte those that update two services in place, and no spec says which of its settings identify the data. Comparing single variables would repeat the guess that was undone. A complete fix
needs an identity in the stack file that moves with the service, which a named volume is.
