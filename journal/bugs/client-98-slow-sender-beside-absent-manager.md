# CLIENT-98: with one manager down, a slow sender delays the refusal of a read by 5 minutes (open)

Stated by its authors (models) as a limit in [CLIENT-44](client-44-slow-sender-delays-refusal.md). No fix was attempted.

**How it shows.** One manager is down, and a second never completes a large message. A read is refused only after 5 minutes, or at the caller's timeout.

**Cause.** The read needs that sender, and the client cannot tell a slow link from a faulty manager.

**Test.** `TestSlowSenderBesideASilentManagerDoesNotPostponeTheRefusalOfARead` is expected to fail.
