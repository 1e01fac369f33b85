# Alerts and packaging

## Alerts on metrics that may be lies

Prometheus scrapes each manager, and one of them may export anything. The usual `max()` lets the liar page the operator at
will, `min()` lets it hide an outage, and a sum of ready gauges lets it export 3. The rules count the managers that meet a
condition, and need two. Two exceptions:

- Evidence fires on one manager's claim. The claim is true, or that manager is lying; the alert's name holds either way.
- The quorum rule counts managers that say they are ready. A liar that says so falsely hides a lost quorum, but then the two
  honest managers' heights stop, which is the rule on stalled commits.

Managers keep evidence after the culprit is replaced, so `evidence > 0` would fire for good. `increase()` would miss evidence
that exists at the first scrape. The rule compares with the value of a day ago, and fires if there was none.

A liar can also export extra series. Prometheus overwrites `job` and `instance`, but the
rules must count instances and not series, or one manager could be two witnesses. The first version counted series.

## The package

- Two users. With one, a task on a machine that also runs a manager could read the manager's keys.
- No restart on upgrade. Configuration management that upgrades four hosts at once would stop all four managers.
- The worker's unit has none of systemd's private directories, because they end with the agent and the tasks do not.

## The units under systemd

The package was installed in a Debian 12 guest with systemd 252, under QEMU's software emulation. It ran four managers, three of them from copies
of the unit with other directories, and a worker. The managers resolved a host name, wrote snapshots, served a backup and metrics, restarted after
SIGKILL and rejoined after the deletion of a data directory, all inside the sandbox. Three tasks kept their PIDs and secret files across a restart
and a SIGKILL of the agent, and the one left after a scale survived the package's removal. Nothing needed a fix. A replacement and a restore were not run there.

That run included seven further restrictions, which took the manager's exposure in `systemd-analyze security` from 2.6 to 1.7. The worker's is 9.0,
because its tasks would inherit any sandbox. The test with `systemd-analyze verify` had been skipped wherever systemd was missing, so CI now installs it.

## The fixture

Manager addresses are signed into the genesis, so a stored cluster has fixed ports. The test listens on new ones and maps the
recorded addresses in the dialer. A snapshot needs 1 MiB of blocks; twelve revisions with 100 kB of one character give that in an
archive of 350 kB.

## Backup and rolling restart at peak load

[retired-measurements.md](retired-measurements.md) has the figures. To check "whole" without trusting the backup's own digest, I listed the cluster just before
and after the backup, and compared with the restored one. All 1,147 services, 1,988 workers, 28,479 tasks and 8 secrets that
were equal in both lists were equal in the restore. Every other service had a version between the two, and nothing that was in
both lists was missing.
