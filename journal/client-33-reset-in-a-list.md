# CLIENT-33: `!reset` did not remove a key from a list

Found by an independent tester of the clients (a model). A base file had `labels: [traefik.enable=true]`, and an override `traefik.enable: !reset null`.
The label was deployed without a notice. Sysctls behaved alike.

**Cause.** The removal descended only into mappings.

**Fix.** It also removes the entries of that key from a list of `KEY=VALUE`.

**Test.** `TestResetRemovesAKeyFromAList`.

**Cost.** None.
