# CLIENT-33: `!reset` did not remove a key from a list (partly fixed)

Found by an independent tester of the clients (a model). A base file had `labels: [traefik.enable=true]`, and an override `traefik.enable: !reset null`.
The label was deployed without a notice. Sysctls behaved alike.

**Cause.** The removal descended only into mappings.

**Fix.** It also removes the entries of that key from a list of `KEY=VALUE`.

**Test.** `TestResetRemovesAKeyFromAList`.

**Cost.** A file of the second case below needs `!override`.

**A second case.** Another tester (a model) found the same with `extends` and with a later document of one file. The Compose library merges those, and
ignores the tag there. Removing the key afterwards would miss the services that extend this one, so such a file is now refused, with the key's path.
The test is `TestResetThatTheLibraryIgnoresIsAnError`.

**Not fixed.** The library alone reads a file that `extends` names, so a tag in that file is neither applied to a list nor refused. No fix was attempted.
`TestResetInAnExtendedFileRemovesAKeyFromAList` is expected to fail.
