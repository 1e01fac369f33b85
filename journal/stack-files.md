# Stack files

## What compose-go does that a stack deploy must not

- **It truncates commands silently.** `command: migrate && serve` loads as `["migrate"]`: the word splitter stops at the
  first shell operator and returns no error. We found it while looking into why a file with no-break spaces gave another
  command. The loader now asks the splitter where it stopped, and rejects the file with the remedy.
- **Its normalization and consistency check are for single-host Compose**, mostly about networks and volumes, which have no
  effect here. Both are off, and the conversion checks what matters itself.
- **It logs through a global logger.** The one warning that matters, about unset variables, is rebuilt as a notice.

Keys without effect are found with the library's allowlist, not a list of known unsupported keys, so a key that the format
gains later is reported too.

## Secrets from files

A redeploy must know whether a secret's file has changed, and nobody can read the stored value.

| option | fault |
| --- | --- |
| write every secret on every deploy | every deploy restarts every consumer |
| never write an existing secret | a changed password is silently ignored |
| store a hash of the value | one manager can guess weak values offline, which breaks P6 |
| store an HMAC under the operator's key | another operator's first deploy rolls the consumers once |

We use the last. The HMAC also covers the digest of the stored payload. Without that, `secret update`, which keeps labels,
would leave a fingerprint that still matches the file, and the next deploy would keep the other value.

## Removal takes two commands

The state refuses to remove a secret while an assigned task uses it, and tasks leave their assignments only at the end of the
block. `stack rm` therefore removes the services, then the secrets, and can be run again if the second command fails.
