# LOSS-16: a delayed `stack deploy` took over and pruned services outside its stack

Found by an independent tester of the clients (a model). Between the deploy's reads and its command, another operator removed the stack and created
standalone services with two of its names. One was overwritten and one deleted.

**Cause.** Ownership was checked only on the client's read.

**Fix.** A command lists the objects that it was derived from, and the managers compare them before its first operation. Fields on each operation were
the alternative. They cannot cover an object that the client found unchanged or absent, and the write of a secret raises the revision that a later
operation of the same command would compare. After a failure the command line reads again, so concurrent commands still succeed. These sequences now
have preconditions: `stack deploy`, both commands of `stack rm`, the write and the removal of registry credentials, `secret update --label`, `operator
update`, `node` commands with `--filter`, and the gateway's suspension. `service update` had its own. These need none: the approval of a proposal,
which is immutable, and resharing, which names the digest. Three reads remain unguarded: the check that an external network has a service, the count
of container workers, and a worker's status in `--filter`. They are observations that can equally change just after the command.

**Test.** `TestCommandIsRejectedIfAnObjectOfItsPreconditionsHasChanged`, `TestPreconditionsRevealNothingOutsideTheSignersRights`,
`TestStackCommandsSpareAServiceThatHasLeftTheStackSinceTheirRead`, `TestNodeFilterSparesAWorkerThatNoLongerMatches`.

**Cost.** It needs feature level 4. At level 3, only the takeover is prevented, by the service's ID. `--prune` and `stack rm` make the managers scan
the names with the signer's prefix, which counts towards the block's revision cost. Each failed attempt leaves a rejection event.
