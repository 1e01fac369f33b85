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
