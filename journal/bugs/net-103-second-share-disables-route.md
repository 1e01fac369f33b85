# NET-103: a proxy that joined a second shared network lost its guests' routes

Found by an independent tester of the clients (a model).

**Symptom.** A guest was on `public`, whose share had its host, and on `monitoring`, whose share had none. Once the proxy had joined `monitoring`, its view gave the guest `traefik.enable=false`, without a notice.

**Cause.** Every share among the view's networks had to allow the guest's labels.

**Fix.** From feature level 6, one suffices. An administrator has then allowed those hosts for a network of which the proxy is a member.

**Test.** `TestOneShareOfASwarmViewSufficesForTheLabelsOfAGuest`.

**Cost.** None.
