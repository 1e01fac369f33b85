# NET-20: VXLAN between two workers of one machine carried no traffic

Found by a developer (a model), in a test of `internal/worker/network/overlay`.

**Symptom.** With `--tunnel vxlan`, tasks of two workers on one machine could not connect.

**Cause.** The receiver forwards from VXLAN to VXLAN. The kernel's local bypass appears to keep the sender's route, mark and conntrack entry.

**Fix.** Two workers of one machine use WireGuard between them, whatever the setting. From feature level 3, which has that setting, each has a key.

**Test.** `TestVXLANConnectsTwoWorkersOfOneMachine`.

**Cost.** That traffic is encrypted.
