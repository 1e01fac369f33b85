# SEC-18: a dry run printed the values of environment variables

**Found by** a model that deployed from a CI job.

**How it showed.** `API_TOKEN: "old" -> "new"` reached the job's log, although events hide such values. `--format json` had them for a real deploy too.

**Cause.** The plan lists every changed field with its values.

**Fix.** The plan hides the values of variables and of volume options, which hold the passwords of CIFS, unless `--show-values` is given. A digest would let a reader try short values.

**Test.** `TestHideValuesKeepsWhatChanges`.
