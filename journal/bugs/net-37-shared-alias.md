# NET-37: a service without tasks stays in a shared alias

Found by an independent tester (a model).

**Symptom.** After one of two services with an alias was scaled to 0, 16 of 40 connections to the alias's first address were refused.

**Cause.** A name's record listed the virtual address of each service, whatever its tasks.

**Fix.** The services of a name are ranked by their best task: serving, stopping, starting, or none. `NAME` and `tasks.NAME` have only those of the best rank. A name
without any task still resolves, because some programs resolve once at their start. It does not fall through to the client's next network, where it may mean
another team's service.

**Test.** `TestSharedAliasLeadsToTheBestServices`.
