# TOOL-30: an agent with a `--swarm-api` task exited when it followed a succession

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** The agent logged `moving to the restored cluster`, and exited with "register the worker's metrics: descriptor ... already exists".

**Cause.** A succession unregistered the old agent's metrics, and registered those of the new one. A registry identifies a collector by the set of its metrics. The age of
a Swarm view exists only while a task has one, so the set had changed, and nothing was unregistered.

**Fix.** The service registers the metrics once, and each scrape reads its current agent.

**Test.** `TestRunningWorkerFollowsAnEndorsedRestore` in `internal/e2e/install`, whose agent now gains that metric.

**Cost.** None.
