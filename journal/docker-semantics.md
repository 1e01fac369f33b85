# Reading stack files and flags as Docker does

## Problem

compose-go implements Docker Compose, and `docker stack deploy` has another loader with other rules. `pa$word9` in an `env_file`
became `pa`, `Zone(east)` in a command was an error, overrides merged differently, and `include` read `.env`. The tests had taken
the library's behavior for Docker's, and one of them asserted that quotes are removed from `env_file` values.

## Options

| Option | Result |
| --- | --- |
| Docker's `cli/compose/loader` | Read, not built. It rejects `extends`, `include`, `profiles`, `scale` and secrets from the environment, which the first release documents. Its source also has results that nobody wants: an override appends to `healthcheck.test`, a merge drops 53/udp beside 53/tcp, and `KEY=` takes the caller's value. |
| Docker's loader, and compose-go if that fails | Not built. Adding one `extends` would change what every other line means. |
| compose-go for each file, with Docker's rules between the files | Chosen. Docker's `kvfile`, `shlex`, `opts` and `swarmopts` parse environment files, commands and flag values. |

Each file is loaded alone, and its commands and environment are resolved. What a later file replaces is then removed from the earlier
ones, so that the library's merge gives Docker's result. `include` is ours, because the library offers no way to skip `.env` in nested includes.

## The differential test

The test generates one to three files and two environment files, and runs `docker stack config` (28.2.2). The output has nothing left
to interpret, so it must load to the same spec as its sources. The first 100 stacks found one fault that reading both loaders had
missed: `90-92:70` was expanded after the merge, so an override did not replace port 91. After that fix 1,000 of 1,000 agree
(`go test ./internal/frontend/compose -docker-cases 1000`). The test does not cover the conversion to a spec, which both sides share; table tests do.

## Stand-ins and feature level 1

The loader always produces the full spec, and the client reduces it for the cluster. Dropping container settings for stand-ins would
have avoided one roll of the tasks after an upgrade. But a later `service update` can turn such a service into containers, which would then
lack `user` or `read_only`. So the settings stay, except at feature level 1, which cannot store them.
