// @ts-check
// The members of the server's documents that the page reads. Their names are those of api/*.proto.

/**
 * @typedef {{services: number, workers: number, down_workers: number, running_tasks: number, starting_tasks: number,
 *   stopping_tasks: number, pending_tasks: number}} FleetSummary
 * @typedef {{height: number, cluster: {command_count: number, fleet: FleetSummary}}} ClusterDocument
 * @typedef {{index: number, turnaround_us: number}} PeerClaims
 * @typedef {{phase: string, height: number, view: number, version: string, connected_workers: number, error: string,
 *   peers: PeerClaims[]}} ManagerClaims
 * @typedef {{name: string, address: string, error?: string, unverified?: ManagerClaims}} Manager
 * @typedef {{cluster_id: string, epoch: number, managers: Manager[],
 *   suspicions: {suspect: string, by: string, reason: string}[],
 *   evidence: {manager: string, epoch: number, description: string}[]}} StatusDocument
 * @typedef {{spec: {name: string, task?: {image: string, runtime?: string}}, desired_tasks: number, running_tasks: number,
 *   updated_tasks: number, pending_tasks: number, pending_reason: string, rollout_state: string,
 *   rollout_message: string, last_failure: string}} Service
 * @typedef {{id: number, service: string, slot: number, worker: string, image: string, runtime: string, state: string, message: string}} Task
 * @typedef {{spec: {name: string, region: string, cpu_millis: number}, availability: string, down: boolean,
 *   reserved_cpu_millis: number, task_count: number, message: string}} Worker
 * @typedef {{time_ms: number, signer: string, code: string, action: string, target: string, message: string}} AuditEvent
 * @typedef {{kind: "service" | "worker", name: string}} Scope The owner of the tasks on display.
 */

export {};
