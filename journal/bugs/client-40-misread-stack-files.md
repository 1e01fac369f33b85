# CLIENT-40: stack files were misread silently

**Found by** a model that tried the bug reports of Compose.

**How it showed and its causes.**

| Input | Result | Cause |
| --- | --- | --- |
| `${A:-{}}` before more braces | A corrupt value | compose-go skips the character after each `{`. |
| A network, host or option named `x-ray` | Refused, or renamed | It takes every `x-` key for an extension, except in six mappings. |
| Two addresses of one extra host | Sorted | Its type is a map, and the converter sorted it. |
| The output of `stack config` | `ab$cd` deployed as `ab` | `$` was not escaped. |

**Fix.** `interpolate` replaces the library's substitution, whose pattern cannot be configured to balance braces. `project` decodes the merged model itself, so it knows which mappings have
names as keys, and keeps the order of `extra_hosts`. `stack config` escapes every literal `$`.

**Test.** `TestInterpolationBalancesBraces`, `TestNamesThatStartWithXAreNoExtensions`, `TestMergedDocumentDeploysTheSameStack`.

**Cost.** The first redeploy of a service whose `extra_hosts` are not sorted replaces its tasks.
