# HALT-25: services that share volumes delay the restarts of other services

See [halt-25-shared-volumes-delay-restarts](halt-25-shared-volumes-delay-restarts.md).
