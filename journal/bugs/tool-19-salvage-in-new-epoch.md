# TOOL-19: a salvage failed before a new epoch had a certificate

Found by a developer (a model) by reading the code, and reproduced by an independent tester of the consensus (a model): two managers were lost between a
reconfiguration and the new epoch's first commit, and every salvage from the two intact ones failed.

**Cause.** A backup's proof had to be of the current epoch, but the highest certificate was the one that ended the previous epoch. Without votes in the
new epoch, the salvage also named that certificate's block, which the new epoch's consensus cannot look up.

**Fix.** A backup may have the certificate that began its epoch, and a salvage of that state names only its height.

**Test.** `TestBackupProofMayBeTheEndOfThePreviousEpoch`, `TestSalvageAtTheEndOfAnEpochNamesOnlyItsHeight`.

**Cost.** Earlier releases cannot read such a backup.
