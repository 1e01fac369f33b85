# NET-43: the rate of directory updates starved the endpoints of a large fleet

Found by calculation in a design review of large fleets, and in the lab (models).

**Symptom.** Workers learned of changed endpoints later than the stop delay allows, so they could send connections to tasks that had stopped.

**Cause.** A manager sent at most 16 MiB/s of directory updates, and at most five of the pacer's windows a second. That window starts at 2 MiB at most, and grows only with
assignment updates, which are a quarter of the directory's bytes. The limit was thus 10 MiB/s, the need of about 3,700 workers at the peak workload. After one pause had halved the
window, it did not return to its size, and 1,000 workers exceeded the limit.

**Fix.** The limit is at least an allowance of 10 KiB/s for each worker. That halves when the pacer's probes are late, and returns within 10 s while they are timely.
`quorate_manager_queued_directory_requests_total` counts the requests that wait.

**Tests.** `TestDirectoryUpdatesOfALargeFleetAreNotDelayed` and `TestDirectoryRateYieldsToCongestionAndRecovers`.

**Cost.** On a link that cannot carry the directory, the rate now rises until probes are late, again and again, where it stayed at half of the link. That has not been measured.
