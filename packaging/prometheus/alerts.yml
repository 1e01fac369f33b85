# Alert rules for Quorate. They expect one job for the four managers of each cluster, and one for its workers,
# with names that start with quorate-manager and quorate-worker. The rules about single services need a job for
# `quorate gateway`, with a name that starts with quorate-gateway.
#
# A target's metrics are its own unverified claims. Each rule therefore reads a metric only from the job that should export it, and
# either takes the agreement of two targets or names only the target that makes the claim. The rules count instances,
# because one target can export any number of series.
groups:
  - name: quorate-faulty-managers
    rules:
      # Managers forward evidence to one another, and report it until the manager set changes. The window bridges failed
      # scrapes.
      - alert: QuorateManagerIsLying
        expr: count by (job, peer) (group by (job, peer, instance) (last_over_time(quorate_consensus_peer_proven_faulty{job=~"quorate-manager.*"}[5m]) > 0)) >= 2
        labels:
          severity: critical
        annotations:
          summary: The manager with index {{ $labels.peer }} is faulty. Two or more managers hold its conflicting signatures.
          description: Run `quorate status`, which verifies the evidence and names the manager, and replace that manager.

      - alert: QuorateManagerIsForgingOrders
        expr: count by (job, manager) (group by (job, manager, instance) (increase(quorate_worker_invalid_orders_total{job=~"quorate-worker.*"}[15m]) > 0)) >= 2
        labels:
          severity: critical
        annotations:
          summary: Two or more workers have refused invalid assignment updates of the manager with index {{ $labels.manager }}.
          description: No task was affected. Replace the manager.

      - alert: QuorateWorkerReportsInvalidOrders
        expr: group by (job, instance) (increase(quorate_worker_invalid_orders_total{job=~"quorate-worker.*"}[15m]) > 0)
        labels:
          severity: warning
        annotations:
          summary: Worker {{ $labels.instance }} says that it has refused invalid assignment updates.
          description: Either this worker or the manager that its log names is faulty.

      - alert: QuorateManagerIsSuspected
        expr: count by (job, peer) (group by (job, peer, instance) (avg_over_time(quorate_consensus_peer_suspected{job=~"quorate-manager.*"}[10m]) > 0.5)) >= 2
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: Two or more managers suspect the manager with index {{ $labels.peer }}.
          description: It keeps sending invalid or conflicting messages. `quorate status` gives the reasons.

  - name: quorate-availability
    rules:
      - alert: QuorateNoQuorum
        expr: |
          (
            count by (job) (group by (job, instance) (quorate_manager_ready{job=~"quorate-manager.*"} == 1))
              or 0 * count by (job) (up{job=~"quorate-manager.*"})
          ) < 3
        for: 1m
        labels:
          severity: critical
        annotations:
          summary: Fewer than three managers are ready.
          description: Commands and reads are refused. Running tasks keep running.

      - alert: QuorateConcentratorMissing
        expr: quorate_manager_missing_concentrators{job=~"quorate-manager.*"} > 0
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: Manager {{ $labels.instance }} has no connection from {{ $value }} of its concentrators.
          description: Their workers use the others, or the manager itself. The concentrator's /readyz gives the reason.

      - alert: QuorateSnapshotUnreadable
        expr: quorate_consensus_unreadable_snapshots{job=~"quorate-manager.*"} > 0
        labels:
          severity: critical
        annotations:
          summary: Manager {{ $labels.instance }} could not load {{ $value }} of its intact snapshots.
          description: The other managers' snapshots and new backups may be unreadable too. Restart no other manager until this alert ends, which it does with the next readable snapshot.

      - alert: QuorateManagerNotReady
        expr: up{job=~"quorate-manager.*"} unless on (job, instance) quorate_manager_ready{job=~"quorate-manager.*"} == 1
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: Manager {{ $labels.instance }} is down or not ready.
          description: The cluster tolerates no further fault. Its /readyz and its log give the reason.

      # Clock reports keep blocks coming in an idle cluster. A window with one sample shows no change, so slow scrapes need the second.
      - alert: QuorateCommitsStalled
        expr: |
          count by (job) (group by (job, instance) (
            changes(quorate_consensus_height{job=~"quorate-manager.*"}[2m]) == 0 and count_over_time(quorate_consensus_height[2m]) >= 2
              or changes(quorate_consensus_height{job=~"quorate-manager.*"}[10m]) == 0 and count_over_time(quorate_consensus_height[10m]) >= 2
          )) >= 2
        for: 1m
        labels:
          severity: critical
        annotations:
          summary: Two or more managers have committed no block for minutes.
          description: Check the managers' disks and the network between them.

      - alert: QuorateEventArchiveIncomplete
        expr: quorate_manager_missing_event_segments{job=~"quorate-manager.*"} > 0
        for: 1h
        labels:
          severity: warning
        annotations:
          summary: Manager {{ $labels.instance }} lacks part of the event history.
          description: It cannot serve queries for those events, and has not been able to copy them from its peers.

      - alert: QuorateManagerFileLimit
        expr: process_open_fds{job=~"quorate-manager.*"} / process_max_fds > 0.8
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: Manager {{ $labels.instance }} uses over 80% of its file descriptors.
          description: Raise LimitNOFILE.

  - name: quorate-fleet
    rules:
      - alert: QuorateWorkersDown
        expr: count by (job) (group by (job, instance) (quorate_manager_down_workers{job=~"quorate-manager.*"} > 0.05 * quorate_manager_workers{job=~"quorate-manager.*"})) >= 2
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: More than 5% of the workers are down.
          description: Run `quorate node ls`.

      - alert: QuorateTasksPending
        expr: count by (job) (group by (job, instance) (quorate_manager_pending_tasks{job=~"quorate-manager.*"} > 0)) >= 2
        for: 15m
        labels:
          severity: warning
        annotations:
          summary: Replicas fit on no worker.
          description: Run `quorate service ps SERVICE` for the reason.

      # The windows keep a task that runs briefly between crashes from resetting the alerts.
      - alert: QuorateServicesDegraded
        expr: count by (job) (group by (job, instance) (quantile_over_time(0.5, quorate_manager_degraded_services{job=~"quorate-manager.*"}[5m]) > 0)) >= 2
        for: 10m
        labels:
          severity: warning
        annotations:
          summary: Services have fewer running replicas than they should.
          description: Run `quorate service ls` for the services and the reasons.

      - alert: QuorateTasksCrashLooping
        expr: count by (job) (group by (job, instance) (max_over_time(quorate_manager_restarting_tasks{job=~"quorate-manager.*"}[3m]) > 0)) >= 2
        for: 10m
        labels:
          severity: warning
        annotations:
          summary: Tasks keep exiting and restarting.
          description: Run `quorate service ls` for the services, and `quorate service logs SERVICE` for the cause.

      - alert: QuorateRolloutPaused
        expr: count by (job) (group by (job, instance) (quorate_manager_paused_rollouts{job=~"quorate-manager.*"} > 0)) >= 2
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: An update or a rollback has failed, and left a service with two revisions.
          description: Run `quorate service ls`, then deploy a fix or run `quorate service rollback SERVICE`.

      - alert: QuorateTasksAwaitData
        expr: count by (job) (group by (job, instance) (quorate_manager_tasks_awaiting_data{job=~"quorate-manager.*"} > 0)) >= 2
        for: 2m
        labels:
          severity: critical
        annotations:
          summary: Tasks cannot be replaced or moved, because their volumes are on a worker that is down, draining or full.
          description: Run `quorate service ps`, whose messages name the worker and the command that releases each task.

      - alert: QuorateVolumeLost
        expr: count by (job) (group by (job, instance) (quorate_manager_lost_volume_instances{job=~"quorate-manager.*"} > 0)) >= 2
        labels:
          severity: critical
        annotations:
          summary: The copy of a volume is missing, or a restore has left open which copy is current.
          description: Run `quorate volume ps --filter state=lost`, whose messages name the copies and the command that ends the state.

      - alert: QuorateRestoreUnfinished
        expr: count by (job) (group by (job, instance) (quorate_manager_restore_unfinished{job=~"quorate-manager.*"} == 1)) >= 2
        for: 10m
        labels:
          severity: critical
        annotations:
          summary: The cluster has been restored, and starts no task with volumes.
          description: Move all workers, and run `quorate restore finish`.

      - alert: QuorateExecutionPanics
        expr: count by (job) (group by (job, instance) (increase(quorate_manager_execution_panics_total{job=~"quorate-manager.*"}[10m]) > 0)) >= 2
        labels:
          severity: critical
        annotations:
          summary: The execution of blocks panics, so the managers omit commands or reports.
          description: The managers' logs have the stack. If the panics continue without a new command, run `quorate orchestration pause`.

      - alert: QuorateOrchestrationPaused
        expr: count by (job) (group by (job, instance) (quorate_manager_orchestration_paused{job=~"quorate-manager.*"} == 1)) >= 2
        for: 10m
        labels:
          severity: critical
        annotations:
          summary: Orchestration is paused, so no task is started or replaced.
          description: Remove the cause of the pause, and run `quorate orchestration resume`.

      - alert: QuorateWorkerHasNoLease
        expr: group by (job, instance) (quorate_worker_ready{job=~"quorate-worker.*"} == 0)
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: Worker {{ $labels.instance }} cannot reach three managers.
          description: It starts and stops no task. Its /readyz names the managers and the errors.

      - alert: QuorateWorkerHasProblem
        expr: group by (job, instance) (quorate_worker_problem{job=~"quorate-worker.*"} == 1)
        for: 1m
        labels:
          severity: warning
        annotations:
          summary: Worker {{ $labels.instance }} has a fault of its network or its disk that it cannot repair.
          description: Run `quorate node ls`, or read the worker's log, for the cause.

  # The gateway verifies what it exports, so one target is enough. The windows keep a task that runs briefly between
  # crashes from resetting the alerts.
  - name: quorate-services
    rules:
      - alert: QuorateServiceDown
        expr: |
          max by (job, service) (
            quantile_over_time(0.5, quorate_service_ready_replicas{job=~"quorate-gateway.*"}[2m]) == 0
              and (quorate_service_desired_replicas > quorate_service_completed_replicas or quorate_service_global > quorate_service_desired_replicas)
          )
        for: 2m
        labels:
          severity: critical
        annotations:
          summary: Service {{ $labels.service }} has no ready replica.
          description: Run `quorate service ps {{ $labels.service }}` for the cause.

      - alert: QuorateServiceLacksReplicas
        expr: |
          max by (job, service) (
            quantile_over_time(0.5, (
              quorate_service_desired_replicas{job=~"quorate-gateway.*"} - quorate_service_ready_replicas - quorate_service_completed_replicas
            )[5m:30s]) > 0
          )
        for: 10m
        labels:
          severity: warning
        annotations:
          summary: Service {{ $labels.service }} has {{ $value }} ready replicas fewer than desired.
          description: Run `quorate service ps {{ $labels.service }}` for the cause.

      - alert: QuorateGatewayDown
        expr: max by (job) (up{job=~"quorate-gateway.*"}) == 0
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: No gateway of job {{ $labels.job }} exports replica counts, so the alerts about single services cannot fire.
          description: The gateway is down, its token or its operator is no longer valid, or the managers have no quorum.
