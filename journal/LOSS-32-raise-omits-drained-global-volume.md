# LOSS-32: the raise forgets a global service's volume on a drained worker

See [loss-32-raise-forgets-drained-global-volume](loss-32-raise-forgets-drained-global-volume.md).
