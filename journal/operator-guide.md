# The operator's guide

## The problem

The manual had 34 pages and about 56,000 words in one directory. An operator could not tell which pages were needed. The replacement of a manager
stood on three pages, and the restore on two.

## Options

| option | words in `docs/*.md` | verdict |
| --- | ---: | --- |
| Only move the 17 pages on design, tests and figures to `docs/internals` | 26,700 | Too long, and it left operators without the settings of updates and drains. |
| Also split the mixed pages, state each procedure once, and leave flags to `--help` | 18,900 | Chosen. It adds one page, on services. |

Text was moved and not deleted unless it was repeated, so the whole manual is hardly shorter. A test counts the guide's words as `wc -w` does.

## What running the commands found

The commands were taken from the pages and run against real binaries: on `quorate dev` with stand-ins and with a private engine, and on hosts in
network namespaces with the Debian package. A script stood in for systemd, and ran each unit's `ExecStart` with its user and capabilities. A private
registry served small substitutes under the names of the images. The upgrades started from the binaries of 0.1.0 and 0.2.0.

| fault | cause |
| --- | --- |
| `manager endorse` failed with "permission denied". | It replaces its file, and the page put that in a directory that only root may write. |
| `nsenter --net=/run/quorate-network/*/router` found no file. | The shell does not expand a pattern that begins with `--net=`. |
| Adding `--oom-score-adj` by the contributor's guide ended in `panic: flag redefined`. | The guide omitted `defineUnenforcedFlags`. Its own example, `--domainname`, is not in that list and worked. |
| The page of limits allowed a grant 64 permissions. | The code allows 512. |
| An alert, the dashboard's page and the runbook said that a slow manager is suspected. | Since the certified round trips, only an invalid or conflicting message causes that. |

## The deployment guide on separate machines

The commands of [Deployment](../docs/deployment.md) were run from the Debian package on four managers and a worker, up to a
service with 20 running tasks. The machines do not boot with systemd, so each unit's `ExecStart` was run by hand as the
unit's user. The units themselves were run under systemd 252 in one Debian 12 virtual machine, with four managers and a
worker.

## The commands that need a real host

`apt`, `systemctl`, `journalctl`, `firewall-cmd` and `ssh -L` ran as the pages give them, in QEMU guests with Debian 12 and 13, systemd and cgroup v2. Both
guests ran the installation, a manager and a worker, and the removal of the package, and one a reboot. The Debian 12 guest also ran the upgrade from the
package of 0.2.0 with running containers, a concentrator, a replacement, and a restore with its succession. The other managers were plain processes.

| fault | cause |
| --- | --- |
| `firewall-cmd` changed nothing, and the worker did not report it. | See [task-network](task-network.md#the-kernels-wireguard-and-firewalld). |
| A worker that had run containers did not start after the steps for `--driver process`. | It must ask the engine whether containers remain, and the deleted link had given it that access. The page now gives the order. |

## Runs that left the internals

The pages on faults, feature timings and slow links still held the results of release 0.2.0, which describe neither this release nor a method.
They are now in [runs-of-release-0.2.0.md](runs-of-release-0.2.0.md), and the seeds of the separate machines are beside
[their other runs](separate-machines-at-mtu-1500.md#seeds). The rest of the internals states rules, formats and methods, and stays.
