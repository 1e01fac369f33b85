# Making a lost packet cost milliseconds

## Problem

At 1% loss with CUBIC, 0.1.0 has an effect p99 of 323 to 444 ms. Pipelined views made it **7.7 s**. A leader sends about 1.1 MB/s, or 370 kB/s to each peer, and one loss-based flow carries
about 1.22 × 1,448 B / (60 ms × √0.01) = 295 kB/s. Beyond that, requests for late blocks tripled the traffic. Even with enough throughput, several losses a second that each stall a link for more than a round trip
are far more than p99 allows.

Clients and workers have four paths already, so only the links between managers need help.

## Options

All are in commit `6767a87`, selected by `QUORATE_EXPERIMENT`, and `4be4ea1` removed the losers. The QUIC rows need one correction to that commit: `socket.readStatistics` must return false for a nil receiver.
Each figure is one run of 30 s at peak load on eight machines, with 1% loss, 5 ms of jitter, MTU 1,500 and CUBIC. Effect latency is p50 / p99 in ms. Without loss and jitter it was 61 / 91.

| option | selection | no fault | east silent |
| --- | --- | --- | --- |
| One connection | `lanes=0` | 2,607 / 7,711 | 6,699 / 23,378 |
| Retransmission and delayed-ACK timers of 20 ms | `lanes=0,short-timeouts` | 2,289 / 6,560 | 7,546 / 24,304 |
| A second path: followers relay each block | `lanes=0,relay` | 3,296 / 10,032 | 11,017 / 30,788 |
| BBR on our sockets | `lanes=0,bbr` | 82 / 160 | 110 / 401 |
| BBR and relaying | `lanes=0,relay,bbr` | 81 / 124 | 113 / 264 |
| QUIC, a stream for each shard | `quic-streams,parity=0` | commit gap 36 s | not run |
| QUIC, with one or two parity datagrams | `quic-datagrams` | commit gaps 26 and 12 s | not run |
| 24 TCP lanes, no parity | `parity=0` | 108 / 329 | 151 / 623 |
| One parity shard | `parity=1` | 77 / 115 | 93 / 169 |
| **Two parity shards** | | **76 / 109** | **96 / 140** |
| Three | `parity=3` | 75 / 110 | 100 / 150 |
| Two, on 12 lanes | `lanes=12` | 73 / 110 | 93 / 140 |
| Two, without passing over stalled lanes | `round-robin` | 76 / 111 | 105 / 178 |
| Two, with BBR | `bbr` | 79 / 115 | 101 / 218 |
| Two, with the short timers | `short-timeouts` | 79 / 116 | 95 / 150 |

The runs used five sets of machines, between which the same option differs by up to 35 ms with a silent manager. Smaller differences mean nothing.

- **QUIC** was the expected answer, because its streams do not block each other. But quic-go 0.66 has only Reno, and counts datagrams against the same window, so it has the throughput limit of one connection. Our prototype delivered the
  shards in order, so it does not show what unordered streams would gain at a lower load.
- **Datagrams without congestion control** were not built. We would have had to write that control, and users to open a UDP port.
- **BBR with relaying** is the runner-up. With a silent manager, each follower has only one relay, and both followers are needed. It also depends on a kernel module.
- **Fewer bytes.** Blocks [omit large commands](bulk-data.md). For small ones that was not built: a leader would wait for announcements, which cost up to a round trip.

Lanes won: they need no new port or privilege, and each remains a TCP flow. They restore an ordered byte stream below the frames, so the layers above see neither duplicates nor reordering. They cost about 0.1 core, and three packets for a small write,
only while a link loses packets.

## What failed

- **Closing the lanes at the first sign of a queue** would drop a lossy link to the first row of the table. Now congestion stops only the parity, and closes the lanes after 5 s. At 40 Mbit/s and 1% loss, p99 is 251 ms and all commands apply.
- **Wrong guess:** that a run of 241 ms, with the south silent, showed too few lanes. On each of five sets of machines, 24 lanes gave 146, 140, 129, 163 and 132 ms; 48 gave 146, 140, 128, 252 and 145; and 48 with writes 1 ms apart gave 152, 134, 129, 147 and 142.
  Both outliers came from one set, whose smoothed round trips were up to 20 ms above the nominal ones. We did not establish their cause.
- Those runs did show sets with 16 of 24 and 21 of 48 lanes, because handshakes that lost a packet were abandoned. Late lanes now join.

## The lab's network

The test kernel has no netem, so a process forwards packets between TUN devices, with a reading and a delivering thread for each host, a heap and a timerfd. Jitter keeps the order of each flow, not of each pair of hosts, where
it would turn into a constant delay under load. CUBIC is set on the route, which applies to one namespace only. `--parts` lets the other release prepare the cluster, so that its keys and logs have its own formats.

We suspected the user-space delay of much of the gap between the lab and the latency model. It adds 0.4 to 0.55 ms to a round trip, loopback included, so about 1 ms to the four hops of a command. Waking early would remove part of that, but could
make a link faster than its nominal delay, and spinning would count as the managers' CPU time. It is unchanged.
