# Untrue outcomes of jobs, health checks, images and logs

## The problem

Runs with real containers found results that were untrue under default settings:

| Case | Observed |
| --- | --- |
| A job that fails after 4 s | `1/1 running` and exit code 0 after 1.6 s |
| A task that fails its health check and ignores its stop signal | It got requests, and showed as running, for its whole grace period. |
| One probe that blocks | Every later probe waited for it, so a healthy container was stopped. |
| A pull behind three slow layers of another | It failed after 5 minutes "without progress". |
| A private image in the engine's cache | Any service ran it without credentials. |
| A worker without `--driver` | An image that does not exist was `1/1 running`. |

These are choices between behaviors, so each option was judged by the cases that it gets wrong, and nothing was timed.

## Jobs

A job was only a restart condition, and a server may have the same one, so nothing could tell the two apart.

| Option | Verdict |
| --- | --- |
| Wait for every service that is not restarted on success | A deploy of a server with `restart: on-failure` would never return. |
| Keep the mode in the command line only | `service update` and the gateway would not know it. It remains the fallback at level 2. |
| A field `job` in the spec | Chosen. |

By default a job restarts without limit, so it has no final failure. Failing at the first exit would break stacks whose migration starts before
its database, and the progress timeout would hide a real failure for 2 minutes. The wait ends at the first restart delay that is 12 s after the
first failure, which is the third attempt with the default delay. The command exits with 6 and prints the task's exit code. Passing that code
through would collide with the codes that tell a script whether it may send the command again.

Few migrations state the mode. One that another service `depends_on` with `service_completed_successfully` failed after 4 s, was restarted without
end, and the deploy exited with 0, so that now makes a job. One with only the restart condition `none` may be a server, so it is watched for 10 s.

## Unhealthy tasks

| Option | Verdict |
| --- | --- |
| Report the exit when the stop begins | The replacement would start while the old task still writes its volume. |
| Kill an unhealthy task at once | It ignores the grace period that the spec asks for. |
| A flag `failing`, which two managers confirm | Chosen. The task is no endpoint, and the restart policy still applies at the exit. |

The flag never clears, so a restarted agent must finish the stop. Labels are immutable, so the docker driver stores the cause in a file.
A second hole appeared afterwards: an update completed while its new task was in its grace period, and the exit then counted against nothing.
Counting the failure at the flag would let a rollback stop the task and lose the probe's output, so the rollout waits for the exit instead.
Random histories with the flag found one more, in 1 of 10,000: an update completed while the old task of a vacant slot still ran. It now takes that slot.

The engine cannot kill an exec. The agent kills a timed-out probe by its PID, after checking that the PID is in the container's control group.

## Private images

The first version pulled again for each new service, and its test failed: **engine 20.10 pulls a digest whose manifest it has without
asking the registry for it.** The driver now also requests the manifest through the engine's distribution endpoint.

| Option | Verdict |
| --- | --- |
| Ask the registry for every task | A crashed task could not restart during an outage of the registry. |
| Record hashes of the credentials | A password's hash would be on each worker's disk, and each rotation would need the registry. |
| Record the services that the registry has admitted, by image ID | Chosen. |

An image without a record was built locally, or pulled by hand or by an earlier release. It runs unless its registry refuses the service, since
refusing it during an outage would stop tasks after an upgrade. A tenant that knows a private image's manifest and serves it from a registry of
its own still gets the cached layers. Only separate engines prevent that.

Removing unused images by age could break a rollback while the registry is down, so they go only when the disk is 85% full.
The first version could then delete the last copy of an image that a registry's retention rule had expired. The worker now asks the registry first.

## Pulls in the queue

A layer that waits for a download slot reports `Waiting` once, and nothing when it gets the slot. A queued pull therefore looks like one whose
registry stalls before the first byte. It gets 12 times the timeout, counted from the last progress of any of the worker's pulls.

## Read-only bind mounts

A recursive mount leaves submounts writable before Engine API 1.44 or Linux 5.12, which is why they were hidden. One read-only mount for each
submount works on every engine, so there is one code path.

## Logs

The record of a stopped task has no runtime, so its timestamps were taken for text. Adding the field would have fixed only level 3, and the
worker's runtime is known at every level. Sorting all lines would hold 8 MiB for each task. A merge with a watermark holds about one chunk of each.

## The default driver

Refusing to start an upgraded stand-in worker without `--driver` would evict its tasks during a rolling upgrade. An enrolled worker keeps its
runtime and logs a warning. Only a new worker defaults to containers.
