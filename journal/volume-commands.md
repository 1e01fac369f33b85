# How clients name volumes

**Problem.** At feature level 5 an operator names volumes, instances and copies. The volume of a host path is `STACK:PATH`, so a name can contain slashes and end in a number, like an instance.

| Question | Options | Choice |
| --- | --- | --- |
| Is `shop:/disk/1` a volume or an instance? | Another separator; always a flag; a read | `select` and `move` take only instances, so they split at the last slash. `rm` reads which of the two volumes exists. If both do, it refuses and asks for `--instance`. |
| `volume rm data/unnumbered` | Remove all unnumbered instances; refuse | It needs `--copy`. The operation's instance 0 means the whole volume. |
| Copy IDs in JSON | Numbers; strings | 16 hexadecimal digits. They are random 64-bit values, which JavaScript and jq would round. |
| `--mount-add` restates a mount without its keys | Drop them; keep them | `volume` and `instance` stay, as `scope` does, so the mount keeps its data. `sharing` does not, because no value could undo it, and the managers check its omission. |
| A stack file lists no mount for a `VOLUME` path | Require the keys of the raise; keep them | The generated mount keeps its keys. The file never named it. |
| Another service's volume for a `VOLUME` path | Require a source; generate it | A mount without a source that states a key gets the generated name, with or without the registry. |
| Keys below level 5 | Drop them with a notice, as for scopes; refuse | Refuse. Without `volume`, a task would get other data. |
| The gateway | All operations; reads and moves | Its token cannot delete data or act as an administrator, as before. |

The client's detection of renames compared images and commands. It now runs only below level 5.

A wait gives up after 5 s of pending replicas, and a new writer can wait for another service's whole grace period. `ServiceInfo.awaits_stopping_tasks` therefore covers that case too.
A first version let the client look for any stopping task in the cluster, which would have delayed every such failure in a busy one.
