# CLIENT-35: `stack config --skip-interpolation` did not name a port that it could not parse

Found by a developer (a model), while testing the fix of CLIENT-33. Release 0.3.0 has it too.

**How it showed.** With `ports: ['${PORT}:80']`, the command failed with "interface conversion", and named no key.

**Cause.** Without interpolation, the library leaves such a list unparsed. `expandPortRanges` asserted that each entry is a mapping, and the panic became the error.

**Fix.** The error names the service and its ports, and advises the long syntax, which works.

**Test.** `TestMergeWithoutInterpolationNamesAPortThatItCannotParse`.

**Cost.** None.
