# TASK-89: a task ran without the devices that it asked for

**Found by** a model that did an operator's tasks.

**How it showed.** `devices` and a GPU reservation gave a notice and exit code 0.

**Cause.** Only the keys that restrict a container were errors.

**Fix.** `devices`, `device_cgroup_rules`, `gpus`, reserved devices, generic resources and `--generic-resource` are errors until a spec can hold them.

**Test.** `TestContradictoryAndUnsupportedKeysAreRefused`.
