# NET-9: the disk decided which endpoints a worker used

Found by independent testers of the service networks and of the hosts (models).

**Symptom.** After an agent restart, a damaged `endpoints.json` erased all names and opened an internal network, and a file that a full disk had kept outdated
replaced current endpoints. A slow sync of the file failed requests during an update.

**Cause.** That file was the only record of what the router had. It was synced before each change was applied, and an unreadable one counted as empty.

**Fix.** The agent first writes a copy to the router's own tmpfs, which lasts exactly as long as the router, and a restart prefers that copy. The durable file is written in
the background. If no file is readable, the agent leaves the router alone until the first update.

**Test.** `TestRestartKeepsTheEndpointsWhateverTheDiskHolds`.

**Cost.** After a power failure, the stored endpoints can be older by one sync of the disk. The format is unchanged.
