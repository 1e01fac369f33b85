# TOOL-21: a killed `quorate init` did not resume

Found by a developer (a model), by reading the code. A second run refused to overwrite the trust file of the first, whose administrator's key was lost.

**Cause.** That key was written last.

**Fix.** It is staged before the trust file, and renamed last. A run with the same managers and administrator completes a directory whose staged key belongs
to its trust file. Any other trust file is still left alone.

**Test.** `TestInterruptedCreationOfAClusterCanBeRepeated`, for the state after each step.
