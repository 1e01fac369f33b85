# TASK-88: the driver's assumptions do not hold for the containerd image store

Found by an independent tester with Docker 29.9.3 (a model). New installations of Docker 29 have that store.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A full disk was not reported, and no image was removed. | The images are below containerd's root, and not below the engine's. | The driver watches both. |
| A stalled pull never timed out. | The engine repeats its progress ten times a second. | Only a changed offset or status counts. The seconds of an extraction count only after the layer's download. |
| A pull behind a large one failed after 5 minutes. | The engine does not report `Waiting`. | A pull that is not downloading has no timeout while another one is. |

**Options for the root.** The engine does not know it. Parsing containerd's arguments and configuration would repeat its rules for imports and defaults, and its introspection API needs a
gRPC client. The path of the database among its open files is exact. An agent that may not read them assumes the default.

**Tests.** `TestDiskOfTheContainerdStoreIsWatched` and `TestContainerdStorePullTimesOutOnlyWithoutProgress`. The driver's other tests pass on 29.9.3, with containerd 1.6.20.

**Limits.** A pull that waits behind those of the engine's other clients looks like one whose registry sends nothing, and fails after 5 minutes. Waiting an hour for both would hold an update that
long behind a dead registry. A download below about 3.5 KB/s fails too, because the engine reports whole MiB.
