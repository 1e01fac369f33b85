# LOSS-33: a service with 0 replicas at the raise starts without its volume

See [loss-33-raise-leaves-stopped-volume-unconfirmed](loss-33-raise-leaves-stopped-volume-unconfirmed.md).
