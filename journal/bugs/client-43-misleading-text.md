# CLIENT-43: messages, labels and an alert misled

**Found by** models that did an operator's tasks, and compared the code with its dependencies.

| What showed | Cause | Fix |
| --- | --- | --- |
| A key with a prefix was advised to create a network that it may not use. | The client sees only its own services. | The error names the prefix. |
| A stack needed one round for each missing grant. | The managers stop at the first service. | The client lists the others. |
| The dashboard labelled reservations "CPU". | | "Reserved CPU". |
| A pull limit advised the flags that skip the image's volumes. | One message for all registry errors. | It advises `docker login`. |
| `QuorateCommitsStalled` fired with scrapes every 3 minutes. | One sample has no change. | It needs two samples, and has a longer window too. |
| `encrypted` was refused because traffic "is not encrypted". | The message predated WireGuard. | It names the tunnel. |
| The documented `live-restore` stops a Swarm node's engine. | | The manual says so. |

**Test.** `TestAdviceForAnExternalNetworkFitsThePrefixOfTheKey`, `TestOneLoadListsAllProblemsAndMissingObjects`, `alerts_test.yml`.
