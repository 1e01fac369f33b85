# Commands in the client: one outcome, send order, and a liar on one of four streams

## Problem

`refused` promises that a command will never apply, and a session promises send order. Both are easy to break in the rare paths:
an outage, a session that grows old, a caller that gives up. One of the four streams may also carry anything.

## Decisions

**A command can be refused until it has a sequence number, and never after.** One goroutine assigns the numbers, signs outside the
lock and sends. Its batch is whatever was submitted while it signed the last one, so no timer delays a command. Signing inside
`Submit` would have been simpler, but a command that waits for a quorum would then hold a sequence number, and withdrawing it would
leave a gap that blocks the session. For the same reason `Submit` refuses whatever a manager would not decode (too many bytes or fields).

**Session rotation.** Options:

| option | why not |
| --- | --- |
| Start the next session at once | Nothing orders two sessions, so a leader could swap the last command of one with the first of the next. |
| Name the predecessor in the new session's first command | No pause, but a new rule in the state machine, to save one commit latency every 22 minutes. |
| Drain first (chosen) | Free whenever nothing is in flight after half of the lifetime; a pause of one commit at three quarters otherwise. |

A hole in the [starting design](starting-design.md): it dates commands from the managers' clocks, but expires sessions in cluster time, which stands still
during an outage. After a long outage the clocks say that the session is over while its commands can still apply, and so after those
of a new session. The client abandons a session only when a verified read shows cluster time past its expiry. Until then new commands
are refused.

**Credits and clocks: the second highest among the ready managers.** With three values it is the median, and with four it lies between
two honest values too. The minimum lets a liar starve the client, and the maximum lets it flood the honest managers.

Refusing at once on exhausted credits conflicts with "a restart refuses nothing": the commands that queue during a 3 s outage can exceed
the credits the moment that it ends. Such a backlog may wait for credits for one more ready timeout. Without that rule,
`TestRestartAndHandoverRefuseNothing` (300 queued commands, 100 credits) fails.

**Later copies of a receipt.** The client reads the command ID from the first 34 bytes of the encoded result, and verifies nothing unless
that command is in flight. Receipts are handled under one mutex, so that four simultaneous copies cost one verification. Decoding and
handling one block on one core (`BenchmarkReceiptBatch`, three runs, busy machine):

| receipts in the block | first copy | later copy |
| --- | --- | --- |
| 1 | 133 to 136 us | 0.8 to 0.9 us |
| 64 | 238 to 249 us | 26 to 39 us |

The floor of a first copy is three signature checks, about 126 us. A process with many clients pays that once per client and block: by
calculation 2 cores for 15,000 commands/s at one receipt a block. A cache shared across clients would remove it. We left it out, because
it is global state, and because real operators are separate processes, so a load generator with it would flatter the latency.

One client sustained 20,800 to 28,400 commands/s against four real managers in its own process (`BenchmarkCluster/Pipeline`), so signing on
one goroutine was not split.

A trap in the checkpoint cache: a liar can name a cached checkpoint and attach junk signatures. The result is true, but the caller would
hold a receipt that does not verify offline. The cache keeps the proof that it verified, and only that one reaches the caller.

**A receipt must be of the epoch in which the command was first sent, or later.** Receipts of older epochs must count, since a command can
commit just before a handover. Without the lower bound, three leaked keys of any retired set could forge the outcome of a new command.

**What a liar can cost.** An invalid proof ends its stream, and redialing backs off to 1 s. One `executed_commands` claim sets a bit; only
a second manager's causes a read. Each stream is throttled to 128 MiB/s and 32,768 messages/s. A size limit does not bound memory: an empty
submessage takes 2 bytes on the wire and a whole struct when decoded, so 16 MiB can become 8 million structs. `api.DecodeBounded` counts
fields first, in messages above 256 KiB. A liar can still keep its own receive goroutine busy with decoding; that cost is not measured.

## How we know that the tests bite

The scripted-manager tests passed on their first run, which proved little. We then broke 13 rules one at a time (quorum sizes, the epoch
checks, the choice of clock and credits, session draining). Two mutants survived:

- Taking the highest clock. The only high lie in the test was `MaxInt64`, which overflowed to the lowest value when the elapsed time was added.
- Paging after three equal digests (see `client-reads.md`).

Each now has a test that fails without the rule.
