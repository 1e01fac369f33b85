// @ts-check
// The members of the stream's messages that the page reads. The Go types of the same names define them.

/**
 * @typedef {{name: string, tone: string}} State
 * @typedef {{repository: string, tag: string, digest: string, is_stand_in: boolean}} Image
 * @typedef {{path: string, value: string}} Field
 * @typedef {{field: string, old_value?: string, new_value?: string}} Change
 * @typedef {{notice: string}} Notice
 * @typedef {{state: string, detail: string}} Connection
 * @typedef {{services?: number, workers?: number, down_workers?: number, running_tasks?: number, starting_tasks?: number,
 *   stopping_tasks?: number, pending_tasks?: number, desired_tasks?: number, restarting_tasks?: number,
 *   failed_tasks?: number, lost_volume_instances?: number}} FleetSummary A count of 0 is absent.
 * @typedef {{height: number, time_ms: number, command_count: number, latency_ms: number, fleet: FleetSummary, is_restoring: boolean,
 *   paused_by: string, operator_name: string, operator_prefix: string, operator_expires_at_ms: number}} Totals
 * @typedef {{kind: "service" | "worker", state: State, count: number, names: string[]}} Warning
 * @typedef {{index: number, turnaround_us: number}} PeerClaims
 * @typedef {{phase: string, height: number, view: number, version: string, connected_workers: number, error: string,
 *   peers: PeerClaims[]}} ManagerClaims
 * @typedef {{name: string, address: string, error?: string, unverified?: ManagerClaims}} Manager
 * @typedef {{cluster_id: string, epoch: number, managers: Manager[],
 *   suspicions: {suspect: string, by: string, reason: string}[],
 *   evidence: {manager: string, epoch: number, description: string}[]}} StatusDocument
 * @typedef {{name: string, stack: string, state: State, cause: string, image: Image, running: number, desired: number,
 *   priority?: string}} ServiceRow
 * @typedef {{number: number, state: State, scheduled_at_ms: number, started_at_ms: number, ended_at_ms: number, revision: number,
 *   cause: string}} RunRow
 * @typedef {{name: string, state: State, cause: string, schedule: string, next_run_at_ms: number, last_success_at_ms: number,
 *   skipped_count: number, runs: RunRow[]}} ScheduleRow
 * @typedef {{revision: number, created_at_ms: number, state: State, image: Image, changes: Change[]}} RevisionRow
 * @typedef {{id: string, service: string, slot: number, worker: string, image: Image, state: State, cause: string,
 *   updated_at_ms: number, started_at_ms: number, replacement_id: string, replacement_worker: string,
 *   volume_instances?: string[]}} TaskRow
 * @typedef {{name: string, state: State, kind: string, source: string, instance_count: number, workers: string[],
 *   services: string[]}} VolumeRow
 * @typedef {{volume: string, number: number, state: State, worker: string, copy: string, other_copies: string[], tasks: string[],
 *   cause: string}} InstanceRow
 * @typedef {{task_count: number, cpu_millis: number, reserved_cpu_millis: number, memory_mib: number,
 *   reserved_memory_mib: number, gpus?: number, reserved_gpus?: number}} Usage
 * @typedef {Usage & {name: string, region: string, state: State, cause: string}} WorkerRow
 * @typedef {Usage & {name: string, worker_count: number, down_count: number}} RegionRow
 * @typedef {{number: number, time_ms: number, signer: string, action: string, is_rejected: boolean, target: string,
 *   message: string, changes: Change[]}} EventRow
 * @typedef {{id: string, slot: number, worker: string, cpu: string, memory: string, traffic: string, cause: string}} StatsRow
 * @typedef {{number: number, time_ms: number, text: string, is_gap: boolean}} LogRow
 * @typedef {{rows: EventRow[], has_older: boolean}} EventPage
 * @typedef {{id: string, approvers: string[], expires_at_ms: number, fields: Field[]}} ProposalRow
 */

/**
 * @template Row
 * @typedef {{rows: Row[], offset: number, total: number, page: number}} Table
 */

/**
 * @typedef {{totals?: Totals, managers?: StatusDocument, warnings?: Warning[], proposals?: ProposalRow[],
 *   regions?: RegionRow[] | Notice, services?: Table<ServiceRow> | Notice, workers?: Table<WorkerRow> | Notice,
 *   events?: EventPage | Notice, service?: ServiceRow | Notice, worker?: WorkerRow | Notice, spec?: Field[] | Notice,
 *   revisions?: RevisionRow[] | Notice, tasks?: Table<TaskRow> | Notice, past_tasks?: Table<TaskRow> | Notice,
 *   stats?: Table<StatsRow> | Notice, logs?: LogRow[] | Notice,
 *   schedules?: Table<ScheduleRow> | Notice, job?: ScheduleRow | Notice,
 *   volumes?: Table<VolumeRow> | Notice, volume?: VolumeRow | Notice, instances?: Table<InstanceRow> | Notice}} Sections
 * @typedef {Sections & {connection: Connection}} Message
 */

export {};
