# CLIENT-10: `!reset` and `!override` were ignored in stack files

Found by an independent tester of the clients (a model). Ports, capabilities and the variables of an `env_file` stayed after an override had reset
them, without a notice.

**Cause.** The search for the tags read only the first document and followed no alias or merge key. `env_file` was folded into `environment` before
the reset.

**Fix.** The search covers all documents, aliases and merge keys, and visits each node once. The two keys stay apart until all files are read.

**Test.** `TestResetTagsApplyHoweverTheyAreWritten`, `TestAliasesOfResetTagsAreBounded`.
