# NET-18: a removed service's virtual address is reused at once

Found by an independent tester of the service networks (a model).

**Trigger.** A service is created just after another is removed.

**Effect.** It gets that virtual address, and the requests of clients that kept it.

**Cause.** The allocator gives the address that was freed last to the next new service.

**Fix.** At feature level 4, the sequence number of services is also the cursor over their 131,072 indexes, and skips those in use. It needs no new stored field.

**Test.** `TestVirtualAddressIsReusedOnlyAfterAllOthers`.

**Cost.** A service that is removed and created again gets another address, so its clients must resolve its name again. The table of services becomes sparse. After 131,072
creations, the cursor can reach an old service's index soon after that one's removal.
