// Package fairshare divides a resource among keys, so that no key can deny it to another.
//
// Usage is recorded for the key and not for its stream, so more streams or a reconnection gain nothing. A key that has
// no competitor may use what the others leave. Each kind of resource has one type:
//
//   - Rate divides a flow, such as bytes or processing time in each second.
//   - Queue orders waiting work by what each key's earlier work has cost. Semaphore is a Queue of goroutines.
//   - Quota divides what is held and later released, such as memory, streams or requests in progress.
//
// A Monitor names the keys that they throttle. No decision reads a clock: the time is a parameter, so Rate, Queue and
// Quota work in virtual time. docs/internals/resources.md lists the resources.
package fairshare
