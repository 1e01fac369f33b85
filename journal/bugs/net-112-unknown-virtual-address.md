# NET-112: a virtual address stopped working when its network passed 256 names

Found by an independent tester of the clients (a model).

**Symptom.** A client had a virtual address that no task of its own worker had resolved. Once the network was large, its connections timed out until something on that worker resolved the name.

**Cause.** Only a packet to an unknown address of a task became a request.

**Fix.** A packet to an unknown virtual address requests the name `/service/NUMBER`, and a manager adds the proof of that service's name, as it does for a task's owner. A manager of 0.5.0 responds that the name does not exist. Such a request, like one for an unknown task, now ends after a minute without use, because a concentrator passes each poll that has one on to its manager.

**Tests.** `TestPacketToAnUnknownVirtualAddressOfALargeNetworkSubscribesToItsService` and `TestOwnerOfAVirtualAddressIsItsService`.

**Cost.** The first connection takes about 1 s.
