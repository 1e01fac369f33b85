# CLIENT-39: `--publish-rm` ignored the published port, and a repeated flag kept its last value

**Found by** models that tried other orchestrators' bug reports, and an operator's tasks.

**How it showed.** `--publish-rm 8081:80` also closed 8080. `--prefix shop --prefix proxy` gave a key only `proxy`.

**Cause.** The removal compared only the target and the protocol. pflag overwrites a flag's value.

**Fix.** A removal matches all that it states. Before any command runs, two different values of a flag that takes one are a usage error. `--config`, `--format`, `--timeout` and `--log-level`
are exempt, because wrappers give them to every command, as this project's own tests do. The first version broke the packaged units, whose environment
file overrides `--metrics-address`, so `manager` and `worker` are exempt too.

**Test.** `TestPublishRemovalMatchesAllThatItStates`, `TestRepeatedFlagWithAnotherValueIsAUsageError`.
