# LOSS-63: a scale-up forgot the slot that was pending for an inherited volume

**Found by** an independent tester of the operator's tools (a model), on the real programs.

**How it showed.** A database was renamed while its worker was down, so its slot 1 was pending. It was scaled to 2, 0 and 1. Its only replica was then slot 2,
on another worker and without the data.

**Cause.** A pending slot has no claim. Once the service had one of its own, `SeekClaimedSlot` ignored the lower claim of its previous name.

**Fix,** from feature level 4. Every claim of a replica on a local volume or host path records the service's lower slots, as those with `{{.Task.Slot}}` did. A scale-up
resumes such a slot if an idle writer has a claim under its number.

**Test.** `TestScaleUpResumesASlotThatWasPendingForAnInheritedVolume` fails without the fix.

**Cost.** Two more integers in such a claim. With a named volume and one replica, slot 1 stays pending until `service move` selects a copy, because slot 2 may have
written its own.
