# Moving workers to a restored cluster

## Problem

When two managers have lost their signing journals, the cluster cannot go on, and a restore is the way out. It changes the cluster ID, so
each of 2,000 workers needed a new trust file and a restart. A worker must not follow any single key or manager, and it knows only the
genesis and the manager sets.

## Options

| who signs | why not |
| --- | --- |
| three managers | The usual reason for a restore is that fewer are left. |
| two managers | Today two stolen managers void the promises but cannot sign a command. This would give them the fleet. |
| an administrator and the recovery key | The recovery key cannot sign, and the two are usually kept by one person. |
| the current administrators | Workers do not know them, and the state that would prove them has no Merkle root. |
| **three keys, of which one may be a genesis administrator** | Chosen. It covers two lost hosts, and no two keys suffice. |

A genesis administrator may have been removed since. That key alone still adds nothing unless two current managers are stolen too.

The worker asks only while it has no lease, so the file cannot take workers from a cluster that commits. It uses a channel of its own, and not
the greeting, because the manager that has the file may belong to either cluster, and the streams to a survivor stay open.

## What remains

With one honest key directory left, each worker still needs `--trust`. A complete succession never expires: a worker that was
offline must still be able to follow it, and workers trust no clock.
