# Reads in the client

## Problem

The rule is fixed: take the highest of three certificates, and accept a digest that two managers return for that height, or one that three
return. It leaves open who sends the result itself, and how pages are tied together.

## A hole: three equal digests do not name a height

Three equal digests at different heights show that the result is fresh, but not at which of those heights it holds. The liar can attach the
newest certificate to the digest of two honest managers that are one block behind. Page one is then of the older state, and page two, pinned
to the highest height, of the newer one, so an item can be lost or repeated between them. The client uses the shortcut only for a result
without a next page (`TestThreeEqualDigestsDoNotPinTheNextPage`). For the same reason the height that `Read` returns is an upper bound of the
result's height.

## Who sends the result

| option | bytes | cost of a liar |
| --- | --- | --- |
| All four | 4x | none |
| Digests first, then one manager | 1x | always one more round trip, and a timeout |
| One preferred manager with the digests; another if it is late (chosen for lists) | 1x | about twice the time of a page at worst |

The first option is used for the cluster summary, one service and one command result, which are small. For lists, the wait for the preferred
manager is the time that the read has taken so far, at least 3 ms, so it needs no tuning for the network. The manager whose result is accepted
becomes the preferred one, so a silent manager costs one such wait, not one a read. The options were compared by reasoning; only the chosen
one was measured.

The first draft asked the preferred manager for the result again in the second round, and asked all the others at once when it was late. On a
busy cluster heights often differ, so most lists would have crossed the network at least twice. The second round now asks only for digests.

Measured with four managers in one process, 30,000 tasks, no other load on the cluster and a busy machine (`BenchmarkCluster`, three runs): one
service takes 0.42 ms (p99 0.85 ms), and all tasks, in six sequential pages, 57 to 61 ms (slowest 79 ms). That is far below the 15 ms and
500 ms that we aimed for, so pages are not pipelined.

## An epoch-ending checkpoint ends the epoch for the whole client

Discarding only the replies of the current read is not enough: the retry could collect three replies without that checkpoint. Once any receipt
or reply has shown it, the client accepts no read from that set and sends it no new command. It closes the stream that carried a reply of this
kind, because the next greeting carries the manager set that the checkpoint names only by hash.
