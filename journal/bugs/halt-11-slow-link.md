# HALT-11: a manager behind a slow link filled it with duplicates

**Found by** an independent tester of consensus and recovery (a model).

**How it showed.** A manager that had missed 16 MB restarted behind 5 Mbit/s. It fetched 238 MB, and was still starting after 380 s.

**Causes and fixes.** Each timeout was shorter than the transfer that it covered, and each repetition made the next transfer slower.

| cause | fix |
| --- | --- |
| Beside catch-up, the core requested the same final chain by hash: 12 MiB from each of three peers, again every 2 s. | While two peers claim a higher commit, one of them is honest and serves catch-up. The core then requests no final block of unknown size, and none twice. One claim delays such a request by 100 ms. |
| After 5 s, a chunk request was replaced by one for another chunk in transit. | The request is repeated as it is, and a duplicate does not end it. The timeout doubles, and follows the time of the last response, up to 40 s. |
| A server repeated a response after its transfer time at 128 KiB/s, although three peers share the link. | It assumes 32 KiB/s. A new stream still gets the response at once. |
| A range had at least 8 blocks, of which a response held two or three. Every peer was then asked for the gaps. | A range is as long as fills a response. |

The last two showed only in the simulator's trace, after the first two were fixed: the manager still did not catch up in 87 s at 3 Mbit/s.

**Test.** `TestCatchUpOnASlowLinkFetchesLittleTwice`, on a simulated downlink that all streams share. At 3 and 10 Mbit/s, from blocks and from a snapshot, the
manager fetches 18 to 22 MB for 16 MB. Without the fix, three of the four cases do not end in twice the time of one copy.

**Cost.** A faulty peer's false claim can delay the fetch of a final block by 100 ms. Up to two chunks or one response are still fetched more than once, at
the start and at the end.

The composed schedules no longer catch the planted bug "a chain is fetched one block at a time" in their 1,000 seeds, probably because catch-up now fetches the
final chains on which it showed. That bug now names the test of an uncommitted chain, which catches it.
