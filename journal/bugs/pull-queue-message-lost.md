# A pull in the engine's queue timed out

**Found by:** an intermittent failure of `TestDockerPullTimeoutExcludesTheTimeInTheEngineQueue`, in 1 of 8 runs on a loaded machine.

**How it showed:** A pull whose layer waited for a download slot failed with `no progress`.

**Cause:** The engine does not always send `Waiting`: a trace of a failed run ended with `Pulling fs layer`, which is also the status of a stalled
download.

**Fix:** If a layer still has that status after a third of the timeout, the driver requests the pull a second time. That request joins the same
downloads, and gets their newest status.

**Test:** That test, and `TestSecondRequestShowsThatALayerIsQueuedAndIsNoProgress`.

**Cost and limits:** One more request for the manifest, for such a pull only.
