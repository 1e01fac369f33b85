# The dashboard

## Where it runs

A page served by a manager is that manager's word, down to its JavaScript. So the page is served by the operator's own
process, and reads through the gateway's routes. The only added route returns the document of `quorate status`, so the
command and the page cannot disagree about what counts as evidence.

## 30,000 tasks

At peak load (2,000 workers, 1,412 services) `GET /v1/tasks` is 9.7 MB of JSON, and every poll would make the managers build
that list again. Nobody reads 30,000 rows.

| Option | Outcome |
| --- | --- |
| Poll all tasks, and virtualize the table | Not built, because of that size. |
| Aggregate in the server | Not built: a second schema, and the same reads of the managers. |
| Poll services and workers; read the tasks of one of them | Chosen. Services already carry counts and pending reasons, and workers their task counts. |

With 200 rows a table the page has about 7,100 elements. A reload filled every table in 647, 645 and 705 ms (means of five), at
a load average of 200 to 370 on 32 cores. At a load average of 56 it took 389, 429 and 449 ms, and one reload at
470 took 1,264 ms. The price is that no view lists the failed
tasks of all services; a service's row shows its last failure instead.

## Claims

The first screenshot, with a real slow leader, showed something that I had not planned to picture: the liar was suspected by
three, and itself accused an honest manager with the very same sentence. A single "suspected" badge would have marked two of
four managers. The badges count accusers, and only two or more get a color.

The first version put evidence on the card with the culprit's name. A newcomer may take the name and address of the manager
that it replaces, and every key changes at a handover, so after a replacement the page would have called the clean newcomer a
proven liar. Evidence of an earlier epoch now has a line of its own, on no card.

## Latency

Command latency cannot be had honestly: a manager's histogram is a claim, and timing a probe command needs write access and
fills the audit trail. The plot shows the latency of the page's own verified read, which waits for three managers too, and is
labelled as that.

## Hostile text

Names with markup are rejected by the state machine, but a task's exit message, a rejected command's target and everything in a
manager's status are free text. One function makes all text nodes. The policy `trusted-types 'none'` backs it up: the test
confirms that an assignment to `innerHTML` throws.

## The second version: from lists to answers

The sections above describe the first version. Tried in a browser with an operator's questions, it failed each one: a green
header beside a service with 0 of 5 replicas, a selection that a reload lost, failures and exact matches beyond row 200, "No
quorum" for a stopped process and for a removed key, and a focus that each poll destroyed. Each is now a browser test, on a real
cluster.

### Where lists are sorted

| Option | Outcome |
| --- | --- |
| The browser reads whole lists through the gateway's routes, and sorts them (the first version) | Each tab costs the managers its own reads. It had to cap a service at 5,000 tasks, and the listing puts exits last, so a cap drops exactly the failures. |
| The managers sort and page | Not built. An order becomes part of the certified query, which all four must keep equal across releases, and each keystroke becomes a read. |
| The dashboard's process sorts and pages | Chosen. Tabs share the reads, and a search needs none. The overview has about 600 elements instead of 7,100. |

I had rejected the third option at first as a second schema. That cost is real, `schema.js` and the row types, but the rules
for what counts as a problem are now Go with table tests.

### Time to a full page

Each figure is a first visit to a new dashboard process, so nothing is cached; the first version's benchmark timed a reload. These are
three means of ten, on 32 cores that other jobs shared, so they are indications.

| View | Load average | Means | Slowest visit |
| --- | --- | --- | --- |
| Overview, at peak load with a slow manager | 120 to 177 | 481, 451, 508 ms | 686 ms |
| Workers, the same | 120 to 177 | 397, 335, 308 ms | 533 ms |
| The largest service, the same | 120 to 177 | 319, 318, 412 ms | 582 ms |
| One service with 30,000 tasks, on loopback and without commands | 80 to 92 | 174, 183, 181 ms | 223 ms |

An attempt at a load average of 387 failed: its 90 visits outlasted a trace of 100 s, and I did not keep its times.

### Watch or poll

A long poll for each list would take six to nine connections, and a browser opens six to one HTTP/1.1 server. So a tab has one
stream, and a hidden tab none.

I expected the verified watch to be cheaper for the managers than polling. It is not. These are the listings of 1,400 services
that one manager built each second for one reader (`reads_total` over 10 s, one run each, in a test cluster on loopback):

| Reader | Idle | About 50 scale commands/s |
| --- | --- | --- |
| `Client.Watch` | 7.6 | 196 |
| `WaitForChange`, with a pause of 0.5 s after a change | 8.0 | 7.9 |
| The same, but a plain read after each change (chosen) | 7.2 | 2.1 |
| A read every 0.5 s | 2.0 | 2.3 |

A waiting read is evaluated again after each block, and an idle cluster still commits reports. A wait that returns at once builds
the old result, the new one and the reply. `Client.Watch` has no pause, and a slow receiver would get a result that is as old as
its own pause. The chosen loop costs what polling costs when the cluster is busy, which is when the cost matters. In an idle cluster it
pays 5 more listings a second, and in return a first change needs no poll to be seen.

Against managers of the previous release, which answer a wait at once, my loop spun: one stream had 2,953 messages in 35 s. Only a run
against those binaries showed it. Each iteration now lasts at least the pause.

### What counts as a problem

`FleetSummary.degraded_services` counts each service with a replica that is still starting. At peak load 65 and 106 replicas were
missing in two samples, so a warning on that count would never end. A missing replica therefore counts only with a known fault, or
10 s after the service's last change. With that rule the header was green in the screenshot at 400 commands/s.

The last failure is shown only beside a problem. A failed task stays first among the current tasks only while it is the newest of
its slot, and the slot does not run.

### Focus

The first version skipped equal content, but a rollout changes each table. Patching elements in place is not enough either:
a row that is moved with `insertBefore` loses the focus, and a rollout does move its service's row to the top. So the patch moves the
other rows around the focused one. A replaced task has no row left at all, so the focused row stays, in grey, until the focus leaves.
Freezing the table while it has the focus was the alternative, and would have shown old data as current.

### What only screenshots showed

All tests passed while `nginx:1` was drawn as `…x:1`, because the table had shrunk the column to its minimum, and while a long image
ran out of the panel of revisions, where the next panel covered its tag. The test of widths now checks the panel's edge too. Under
"Operator key refused", four warnings said that the managers were unreachable; they are now left out.
