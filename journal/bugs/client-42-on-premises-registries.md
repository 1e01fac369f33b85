# CLIENT-42: deploys failed where `docker pull` works

**Found by** a model that compared the registry library with the engine.

**How it showed.** A registry with blobs in MinIO, or a token server on another port, failed each deploy. So did a credential helper beside a locked keyring, `$DOCKER_AUTH_CONFIG`, and mutual TLS.

**Cause.** The library refuses redirects and token servers at private addresses, so that a registry cannot direct requests at internal services. Its keychain asks for
`HOST/REPOSITORY` first, and it knows no `certs.d`.

**Fix.** Clients and workers share `registry.Transport`. It follows a blob's redirect itself if the connection to the registry went to a private address, which a deployer could have named anyway. It still
refuses loopback and link-local targets, sends no credentials there, and quotes no error body. A public registry keeps the library's rules, and so does one behind a proxy, whose address is unknown.
A token server may use any port of the registry's host; one at another private IP address needs a DNS name. Docker's own package finds the credentials.

An allowlist was rejected: each worker and each operator would have to configure it.

**Test.** `TestRegistryMayUseItsOwnStorageAndTokenServer`, `TestTransportUsesTheCertificatesOfTheEngine`, `TestCredentialsAreFoundAsDockerFindsThem`.
