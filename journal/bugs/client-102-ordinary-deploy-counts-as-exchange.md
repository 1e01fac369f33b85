# CLIENT-102: an ordinary deploy was rejected as an exchange of generated volumes

**Found by** an independent tester of volumes (a model). An unreleased fix of [LOSS-131](loss-131-generated-volume-follows-the-name.md), in commits 509696de and a0e651f9, had caused it.

**How it showed.** Two services had one repository, command and environment, and a generated volume each. A deploy was rejected if one took the other's previous tag or limit, as when staging's version goes to production and staging
gets a newer one, or when memory limits of 64 and 128 MiB are both doubled. The error offered the other service's volume as the one that keeps the data.

**Cause.** The check took any setting that passed from one service to another for a sign of exchanged names.

**Fix.** Commit 86c57d10 removes that check. No narrower one is exact, because even two services that exchange their tags or labels may only be updated. The error of the remaining checks offers the service's own volume first.

**Cost.** Services with one program can again exchange their names unnoticed, which LOSS-131 records.

**Test.** The cases "previous tag of another service", "tag of a pruned service", "new service at the previous tag" and "doubled memory limits" of `TestSuccessorMustStateWhetherItGetsAGeneratedVolume`.
