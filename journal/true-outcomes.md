# Outcomes and alerts that are true

**Exit codes.** Codes 3 and 4 promise that nothing changed, but they were derived from the last error alone. `manager replace` could
begin a replacement and then exit with 4. A new code for "partly applied" would break scripts that list the codes, and 6 already meant
"applied, but not finished". Any error after an applied step is now 6, decided in one place for single commands.

**Empty values.** Protobuf's zero value means "no filter", so `node ps ""` listed all tasks, `--if-version 0` dropped the condition,
`--prefix ""` made an unlimited operator, and `--config ""` selected another cluster. An unset shell variable causes these, so they are
usage errors. A filter that is possible but matches nothing only warns, because scripts poll with it. The gateway still answers
`?stack=absent` with an empty list: Prometheus would keep stale targets after an error.

**Unknown keys.** A refusal is not certified. Two refusals could be one lagging and one faulty manager, so 403 takes three, and a manager
that is not ready says that instead of judging the key.

**Alerts.** The rule for evidence compared a count with its value a day earlier. One failed scrape made old evidence look new a day later,
and a replacement did not end the alert. No rule over that count can tell whether the signer is still a member, so managers now export
`peer_proven_faulty` for the current epoch. Replacing another manager also clears it until the next conflict; `quorate status` still names the signer.
A crash loop is degraded only between its starts, which would reset a plain `for`, so those rules use windows.

**Token files.** `umask` in the guide helps only those who copy it. The commands now change the mode of a regular output file before they print.
