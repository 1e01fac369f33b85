# CLIENT-78: six stack files got no message that named their problem

Found by an independent tester (a model). A scheduled job with 0 replicas and `NVIDIA_VISIBLE_DEVICES` without GPUs got no notice. A top-level
`x-quorate` that was a list or a string was ignored. An unquoted schedule got only the parser's error.

**Cause.** No front end checked the two settings, the loader discarded a failed type assertion, and its list of YAML pitfalls lacked `*` and `@`.

**Fix.** `ListIneffectiveSettings` gives the notices for stack files and flags. A top-level `x-quorate` must be a mapping, and be in lowercase.
A syntax error names the line that needs quotes.

**Tests.** `TestSettingWithoutEffectGetsANotice` and `TestMisreadExtensionGetsAnErrorWithItsCause`.

**Cost.** A file that keeps a list or a scalar anchor under the top-level `x-quorate` must rename that key.
