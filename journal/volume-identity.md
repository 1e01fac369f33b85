# What identifies a volume

**Problem.** At feature level 5, a volume's name was its identity. Testers found six ways in which something else selected the data: the option `device`, the flag `external`, a mount above a new `VOLUME` path, an image without its path,
another stack, and an exchange of names. Each let a replica start empty or beside another writer. The options below were weighed on the testers' cases.

**Decision.** The name stays the identity, and a command that could mean other data is rejected until it says which. No rule picks a volume for the operator.

| Question | Chosen | Not chosen |
| --- | --- | --- |
| Two names for one device | A derived index by location, and a rejection. | Making the location the volume's source. Copies and markers store the source, so every existing volume would need a migration. |
| Which options select the data | `device`, and the address of an export. | All options. A new password or protocol version would then hide the relation. |
| Two existing volumes of one device in one command | A rejection, as for any new mount. | An exemption, so that such a file deploys again unchanged. It was built, and the volume oracle found two outdated starts with it in 12,000 histories. |
| An unused generated volume | It concerns a new service with two of its name, stack, repository and path, and those that the removing command creates. | Every new service of the stack. One old cache would then block all later additions until someone deleted its data. |
| Where to check | In the managers, for all clients and in one atomic step. The client adds only what needs the image. | In the client alone, which would protect level 5 too, but must scan all volumes for each new service. |
| What `volume rm` may delete | An engine's volume with a worker's label. | A flag in the marker, which the existing markers lack. |

**What remains.** [LOSS-113](bugs/loss-113-successor-drops-image-volume.md) and [LOSS-131](bugs/loss-131-generated-volume-follows-the-name.md) have the rules for renames, and show why some renames cannot be told from ordinary commands.
A named volume such as `shop_data` also changes with its stack's name, as in Swarm.
