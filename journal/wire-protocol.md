# Wire protocol: gRPC or frames on TLS

## Problem

A manager holds one stream for each worker, up to 20,000, most of them idle. One commit can push an order to thousands.
Peer streams carry small votes on the critical path, and sometimes blocks of 6 MiB over 60 ms links.

## Options

`NewNetwork` uses one bidirectional gRPC method per channel. `NewFramedNetwork` writes a 4-byte size and the message
directly on TLS, and names the channel by ALPN. They share the TLS setup, send queue, keepalives and admission, so the
comparison isolates the protocol. gRPC was tuned: no read buffer (TLS has one), static 16 MiB windows, and a codec that
passes encoded bytes through.

Both ends run in one process on loopback, so all costs are **sums of both ends**. AMD EPYC virtual machine, `-cpu 4`, three
alternating runs, shown as ranges. Other jobs shared the machine (load average about 9 on 32 cores), so prefer CPU time to
latency. Command: `go test ./internal/wire/transport -run '^$' -bench . -cpu 4`.

| measure | gRPC | frames |
| --- | --- | --- |
| idle stream: heap and stacks, KiB | 106 | 28 |
| idle stream: goroutines | 14 | 2 |
| opening a stream: CPU, ms | 5.4 to 5.7 | 3.2 to 3.3 |
| one keepalive on an idle fleet: CPU, us | 245 to 254 | 163 to 176 |
| 300-byte round trip: p50, us | 41 to 164 | 91 to 95 |
| 300-byte round trip: p99, us | 393 to 677 | 226 to 243 |
| 300-byte round trip: CPU per message, us | 48 to 124 | 68 to 70 |
| 256 messages in flight: CPU per message, us | 18 to 19 | 3.6 to 3.9 |
| 4 MiB message: CPU, ms | 35 to 50 | 21 to 26 |
| 1,500 bytes to 2,000 streams: CPU per message, us | 73 to 79 | 38 to 42 |
| the same, until the last delivery: p50, ms | 31 to 33 | 18 to 19 |
| the same: p99, ms | 138 to 150 | 41 to 53 |
| 60 ms link: open, greet and echo 6 MiB, p50, ms | 325 to 369 | 246 to 256 |

Frames win every row but the single round trip, where gRPC's best run beat them and its other two lost. For 20,000
streams, both ends together extrapolate to 2.0 GiB with gRPC and 0.53 GiB with frames, kernel buffers excluded. gRPC needs
one more round trip to open a stream, for the HTTP/2 preface.

gRPC also did not supply what it was expected to:

- Its client keepalive cannot be set below 10 s, so liveness is checked below TLS for both protocols.
- `RecvMsg` can be interrupted only by cancelling the call, which drops queued writes. That costs a goroutine per end.
- Its message size limit is fixed per server, and it reads a whole window ahead. The limit before authorization needs a
  byte budget on the connection.

## Tuning of the shared layer

Measured with frames, one change at a time, three alternating runs.

| change | gain | cost | kept |
| --- | --- | --- | --- |
| Write inside `Send`, not on a goroutine (a blocking prototype, as an upper bound) | round trip 85 to 95 us falls to 24 to 25 us | pipelined CPU 3.5 to 3.9 us rises to 11 to 13 us; fan-out p50 18 to 20 ms rises to 33 to 34 ms | no |
| Pool buffers up to 8 MiB, not 1 MiB | 4 MiB message: CPU 22 to 23 ms falls to 16 ms | large buffers stay in the pool | yes |

The first table predates the larger pool. **Wrong guess:** that writing inline would lower the idle cost. It stayed at 159
to 191 us per keepalive, against 159 to 184 us, so the writer goroutine is not what an isolated message pays for. The
keepalive interval is 2.5 s, above the heartbeat interval, so that a worker's streams send none.

## What failed

When both ends of a framed stream closed at once, each sent `close_notify` and then waited for a TCP FIN, until the 1 s close
timeout. All tests passed; their durations gave it away. Closing now drains through TLS, and ends at the peer's
`close_notify`.
