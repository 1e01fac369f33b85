# TEST-42: the reproduction of TOOL-8 failed in its setup

**Found by** an independent reviewer (a model), in a run of the script.

**How it showed.** `level1-raise-reruns-job.py` exited with 2: "cannot raise the feature level".

**Cause.** The client now refuses the raise of [TOOL-8](tool-8-level-1-completions.md) unless the operator accepts the loss. The script is too irregular for continuous integration, which therefore did not notice.

**Fix.** It passes `--accept-losses`.

**Test.** The script exits with 1, and with 0 under `CONTROL=1`.
