# LOSS-78: a global task starts empty on a machine that joins under another name

**Found by** [the oracle](../volume-oracle.md), which then exempted the case.

**How it showed.** A worker had a volume with `{{.Node.Hostname}}`, and was removed after the raise without having reported its store. Its machine joined under another name, and the global task got an empty volume.

**Cause.** The cluster cannot recognize a store without a key. The agent reports an existing volume as foreign, but looks only for the new name.

**Fix.** While such a volume has an instance on a store without a key, no global task creates one on a worker with another name. The message names the remedies: the earlier name, or giving up the instance.

**Test.** `TestGlobalTaskOnARenamedMachineDoesNotStartBesideTheVolumeOfItsEarlierName`. The oracle has no exemption any more.
