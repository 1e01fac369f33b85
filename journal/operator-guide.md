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
