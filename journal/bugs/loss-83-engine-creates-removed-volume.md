# LOSS-83: the engine created a removed external or plugin volume for the container

**Found by** reading the driver (a model), while fixing [LOSS-81](loss-81-prune-after-stopped-holder.md).

**How it showed.** A volume that was removed between the driver's check and the creation of the container was replaced by an empty one, on which the task started.

**Cause.** The engine creates each missing volume of a container. The driver recognized that substitute by a label, but only for its own volumes of the local driver. On a plugin's volume, no other worker would see the label.

**Fix.** The mount of each named volume names no driver, and has an option that the local driver rejects. The engine ignores it for an existing volume, and otherwise creates nothing. The label is gone.

**Test.** `TestDockerCreatesNoVolumeThatIsRemovedAfterItsCheck`, on Docker 20.10.24. It replaces a test that used a fake engine.
