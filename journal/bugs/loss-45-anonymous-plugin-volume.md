# LOSS-45: an anonymous mount with a volume driver at a `VOLUME` path lost its data

**Found by:** an independent tester of recent fixes (a model), as a lead. A developer (a model) reproduced it on a real engine.

**How it showed:** The plugin's volume was deleted with the task's container.

**Cause:** The client generated no name for a mount with any option, or with the scope `shared`. The agent kept no anonymous volume that had a driver or options.

**Fix:** The client names such a mount, unless it makes the local driver mount a device, whose data does not depend on the name. The agent keeps the volume of any driver.
It does not take the empty directory of a plugin for an empty volume, which may only be unmounted.

**Test:** `TestVolumesOfAnImageAreProtected` and `TestDockerKeepsTheAnonymousPluginVolumeAtAVolumePath`.

**Cost:** A plugin's empty volumes at such a path stay too, until someone removes them.
