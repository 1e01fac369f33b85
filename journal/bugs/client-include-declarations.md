# `include` replaced volumes, networks and secrets

Found by an independent tester of the clients (a model). A repeated `volumes: {data: }` in an including file restarted a database on an empty volume,
and `networks: {back: }` dropped `internal`. Two included files with one secret key both got the last one's value. A second include of a file undid
its override.

**Cause.** Included files were treated as override files, whose declarations replace each other as a whole.

**Fix.** Each layer records the includes through which it was read. A file merges its volumes and networks into those that it includes. Files that are
included side by side must define a shared name alike, and a file that was included with the same directory and variables is not read again.

**Test.** `TestIncludedDeclarationsKeepTheirValues`, `TestContradictionBetweenIncludedFilesIsAnError`.

**Cost.** Stacks with such contradictions no longer deploy. A stack that repeats a named volume returns to that name at its next deploy, so check it
with `--dry-run`.

**Correction.** A second tester (a model) found that the first fix took every less deeply included file for an includer, so a later `-c` file no longer
replaced an included volume, and a database started on another one. It also refused valid stacks: includes of different `-c` files, two includers that
repeat one volume, and three equal definitions. A layer now records the files that include it, only entries of one `include` count as side by side, and
the comparison uses the values from before the merge. Test: `TestOverridesAndRepetitionsOfIncludedFiles`.
