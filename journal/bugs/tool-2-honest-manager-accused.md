# TOOL-2: workers accused honest managers of forging orders

**Found by:** an independent tester of the access guards (a model).

**How it showed:** After a pause of 1.5 s, `quorate_worker_invalid_orders_total` rose, which feeds the alert for a takeover.

**Cause:** A directory response was judged by the worker's current query, although it may respond to an earlier one. A certificate of the neighboring
epoch counted as invalid too.

**Fix:** Neither an unknown reference nor another epoch counts as a forgery. The response is dropped, and the next poll asks the next manager.

**Test:** `TestHonestDirectoryResponseAccusesNoManager`.

**Cost and limits:** A faulty manager can send such responses without an alert. They delay a change by one poll, as its silence does.
