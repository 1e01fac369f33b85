# Keeping bulk data off the path of small commands

## Problem

Twelve secrets of 500 KiB stopped four honest managers of 0.1.0 for 15 to 81 s on 80 Mbit/s links. The lab's packet network showed that it takes less: at 1% loss, **one** such
secret gave a commit gap of 67 s. Votes waited behind the block, the view timed out, the next leader proposed the same bytes, and everybody requested and forwarded them again.

The roofline decides the design. At 10 MB/s, a leader needs 1.84 s to send 6.1 MB to three peers, and 150 ms for a single secret. Blocks form a chain, so every later command
waits that long, whatever the queues do. A p99 of 250 ms is out of reach while secrets travel in blocks. The client already uploads them to each manager, in 0.61 s.

## Options

The test is twelve CLI processes through a proxy with 10 Mbit/s for each connection, before views were pipelined.

| option | longest commit gap | bytes through the proxy |
| --- | --- | --- |
| Priorities and fragments (`8066031`) and announcements, but whole blocks | over 90 s, no recovery | 1,039 MiB |
| Also blocks without the commands that a peer holds (`02a3e9e`) | 0.5 s | 24 MiB, which is the four uploads |

The first row was an accident: the call that shortens blocks was missing. It shows that priorities alone do not help, because a vote that overtakes is of no use to a peer that lacks the block.

Not built:

- **A second connection for bulk data** doubles a manager's descriptors, which already limit the fleet, and still fills the bottleneck's queue.
- **Command IDs in the signed payload** would change validity, the log and catch-up, and need an availability argument. Cutting the bytes out in transit changes none of them.
- **BBR or `TCP_NOTSENT_LOWAT` in place of the fragment window.** BBR is often a module that an unprivileged process cannot load, and the low-water mark bounds only the socket's buffer.

## The fragment window

Once a round, the window is multiplied by (minimum round trip + 20 ms) / round trip, after doubling until a queue first appears. **Wrong guess:** that a round can be timed by the smoothed round trip. In the
model test, on 10 Mbit/s and 1 ms, the window doubled every millisecond before the first acknowledgement, and built a queue of 3 s. A round now ends when a window of bytes is acknowledged.

## Forwarding

At first each manager forwarded a large command to every peer that had not announced it in time. With one manager silent, all three sent it 6 MB, and the leader sent the block as well. The other operators' p99
was 419 ms with the south silent, and 233 ms with the east. Forwarding now waits 2 s longer if three managers hold the command, by when it has normally committed: 252 and 240 ms, one run each.

## Also found

The client refused the tenth of twelve secrets at its limit of 4 MiB in flight, which is now 8 MiB. It also sent its whole window again after 1 s without a result, even while the first copy was still uploading.

## What remains

Without a fault, the seconds with secrets have a p99 of 178 to 437 ms in the worst run, against about 100 ms in the others, and that run had 90 views instead of about 13. We did not separate the causes: the first doubling of the upload's
window overshoots by up to a round trip, and each block with a secret is hashed and synced on the path of all commands.
