# CLIENT-33: `!reset` did not remove a key from a list

Found by an independent tester of the clients (a model). A base file had `labels: [traefik.enable=true]`, and an override `traefik.enable: !reset null`.
The label was deployed without a notice. Sysctls behaved alike.

**Cause.** The removal descended only into mappings.

**Fix.** It also removes the entries of that key from a list of `KEY=VALUE`.

**Test.** `TestResetRemovesAKeyFromAList`.

**Cost.** A file of the second case below needs `!override`.

**A second case.** Another tester (a model) found the same with `extends` and with a later document of one file. The Compose library merges those, and
ignores the tag there. Removing the key afterwards would miss the services that extend this one, so such a file is now refused, with the key's path.
The test is `TestResetThatTheLibraryIgnoresIsAnError`.

**A third case.** The library alone read a file that `extends` names, so a tag in that file was neither applied to a list nor refused. `checkExtendedResets` now follows each service's
chain through those files. It refuses a tag whose key is still in the result, with the file and the key's path, unless a nearer service sets the key again. Services outside the chain are
not checked. The test is `TestResetInAnExtendedFileIsAppliedOrRefused`. As a cost, such files are parsed twice and have the size limit of a stack file. A service whose `extends` names a file in one
document, and is a plain string in a later one, is now an error.

**A regression.** An independent tester of the clients (a model) found that this check refused an empty `ports`, `depends_on`, `env_file` or `build` beside `extends`. It parsed the stack file
without its bases, and the library accepts those null values only after a merge. The check now parses the stack file only if an extended service has the tag, and merges it into empty values for
those keys. The test is `TestEmptyKeyKeepsTheValueOfAnExtendedFile`.

**A fourth case.** The same tester reset one entry of `networks` or `depends_on`, which an extended service of the same file had as a list. The library ignored the tag, and then converted the list
to a mapping, which the check did not examine. The service stayed on the network. Such a file is now refused too (`TestResetOfANetworkOrDependencyIsAppliedOrRefused`).
