# HALT-113: one padded volume update kept a manager's reports out of the blocks

Found by an independent tester with a faulty worker (a model), in release 0.5.0.

**Trigger.** A faulty worker sends one manager a volume update with an unused marker of 60 KB, while another manager is down.

**Effect.** The leaders omitted that manager's reports as oversized, so a dead worker was never evicted.

**Cause.** A manager signed small reports only when its window of new updates had been full for 1 s, and an unchanged update is not new.

**Fix.** It signs a small report whenever no block has held one of its reports for 1 s, whatever makes them large. The witness also drops a marker outside an inventory.

**Test.** `TestUnchangedVolumeUpdatesDoNotKeepAManagersReportsOutOfTheBlocks`, which pads with messages that are valid, and `TestMarkerOutsideAnInventoryIsNotReported`.

**What remains.** Under such padding that manager's reports commit about once a second, and each omitted one causes empty blocks while it is new.
