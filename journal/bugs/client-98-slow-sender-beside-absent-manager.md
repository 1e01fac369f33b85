# CLIENT-98: with one manager down, a slow sender delayed the refusal of a read by 5 minutes

Stated by its authors (models) as a limit in [CLIENT-44](client-44-slow-sender-delays-refusal.md). It was shown with scripted managers, not on real processes.

**How it showed.** One manager is down, and a second never completes a large message. A read was refused only after 5 minutes, or at the caller's timeout. If that second manager was honest and its link slow,
every read waited for the whole message.

**Cause.** The read needs that sender's certificate, which waits behind the large message. On one stream, the client cannot tell a slow link from a faulty manager.

**Fix.** The read requests the certificate and the digest on a second connection, on which nothing precedes them. From then on, that sender's message no longer restarts the read's timeout, until three
certificates have arrived. The other two managers then serve the result. Each manager still counts once, and the reply is verified like any other.

**Tests.** `TestSlowSenderBesideASilentManagerDoesNotPostponeTheRefusalOfARead` and `TestReadBesideASilentManagerDoesNotWaitForTheLargeMessageOfAnHonestOne`.

**Cost.** Such a read opens a connection. If that link is so congested that the handshake and one small response take over 5 s, the read is now refused. A client has at most 8 such connections,
and further reads wait for a free one as before.
