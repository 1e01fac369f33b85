# HALT-20: Large TLS certificates of unknown keys exhausted the managers' memory

**Found by** an independent tester of the core (a model).

**Symptom.** 150 connections without any credential grew each manager from 50 MiB to 2 GiB. Each presented a certificate of 255 KB with 85,000 names.

**Cause.** `crypto/tls` accepts a certificate message of 256 KiB, parses it into about 50 times as much memory, and keeps the result for the life of the
connection. Nothing limited the bytes of a handshake.

**Fix.** Servers and dialers read at most 8 KiB until the handshake ends, which bounds the parsing, and refuse a certificate above 1 KiB, which bounds
what a connection keeps. The read is shortened at the limit and fails only beyond it, because TLS reads ahead into the first messages.

**Tests.** `TestBothEndsRefuseALargeCertificate` and `TestHandshakeLimitDoesNotCountTheFollowingMessages`.

**Cost.** None. Every release sends a certificate of about 200 bytes.
