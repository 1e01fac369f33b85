# HALT-128: an agent that starts while a manager is frozen returns to it up to 40 s late (open)

A cost of the fix of [HALT-80](halt-80-dial-storm.md), which its authors (models) stated.

**How it shows.** Until then the worker has only three managers, so a second fault costs it its lease. Since the fix of [HALT-122](halt-122-restarted-agent-backs-off.md), this affects only an agent without tasks.

**Cause.** A handshake that times out counts as the manager's overload, and a new worker then backs off for 4 to 40 s.

**Test.** `TestNewWorkerRedialsAFrozenManagerPromptly` is expected to fail. A fix must tell a frozen manager from an overloaded one.
