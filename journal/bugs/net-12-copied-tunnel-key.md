# NET-12: a copied tunnel key gives a ready worker without a tunnel

Found by an independent tester of the defenses against faulty nodes (a model).

**Trigger.** A copied worker directory joins under a new name.

**Effect.** The worker is `ready` without a tunnel.

**Cause.** The state drops a duplicate tunnel key silently, and placement ignores a missing tunnel. The error for a copied directory advises deleting
only `identity.json`.

**Fix.** A worker that finds its WireGuard key in another worker's route reports a problem that names the file to delete. It is then `impaired`, and gets no task with a network
or an ingress port. This needs no feature level, and ends by itself if the other worker is removed.

**Test.** `TestCopiedTunnelKeyImpairsTheCopy`.

**Cost.** The operator must delete the key. The agent does not replace it.
