# Alert rules for Quorate. They expect one job for the four managers of each cluster, and one for its workers,
# with names that start with quorate-manager and quorate-worker.
#
# A manager's metrics are its own word. Each rule therefore holds with one liar: it takes two managers' agreement,
# or it fires on a claim that is either true or itself a lie. The rules count instances, because one manager can
# export any number of series.
groups:
  - name: quorate-lies
    rules:
      # Managers keep evidence, so only what is new in the last day counts.
      - alert: QuorateManagerIsLying
        expr: |
          count by (job) (
            quorate_consensus_evidence > 0 unless quorate_consensus_evidence <= quorate_consensus_evidence offset 1d
          )
        labels:
          severity: critical
        annotations:
          summary: A manager is lying. Managers hold evidence of conflicting signatures.
          description: Run `quorate status`, which verifies the evidence and names the manager, and replace that manager.

      - alert: QuorateManagerIsForgingOrders
        expr: sum by (job, manager) (increase(quorate_worker_invalid_orders_total[15m])) > 0
        labels:
          severity: critical
        annotations:
          summary: The manager with index {{ $labels.manager }} is lying. Workers have refused its orders.
          description: No task was affected. Replace the manager.

      - alert: QuorateManagerIsSuspected
        expr: count by (job, peer) (group by (job, peer, instance) (avg_over_time(quorate_consensus_peer_suspected[10m]) > 0.5)) >= 2
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: Two or more managers suspect the manager with index {{ $labels.peer }}.
          description: It is down, slow or malicious. `quorate status` gives the reasons.

  - name: quorate-availability
    rules:
      - alert: QuorateNoQuorum
        expr: |
          (
            count by (job) (group by (job, instance) (quorate_manager_ready == 1))
              or 0 * count by (job) (up{job=~"quorate-manager.*"})
          ) < 3
        for: 1m
        labels:
          severity: critical
        annotations:
          summary: Fewer than three managers are ready.
          description: Commands and reads are refused. Running tasks keep running.

      - alert: QuorateManagerNotReady
        expr: up{job=~"quorate-manager.*"} unless on (job, instance) quorate_manager_ready == 1
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: Manager {{ $labels.instance }} is down or not ready.
          description: The cluster tolerates no further fault. Its /readyz and its log give the reason.

      # Clock reports keep blocks coming in an idle cluster.
      - alert: QuorateCommitsStalled
        expr: count by (job) (group by (job, instance) (changes(quorate_consensus_height[2m]) == 0)) >= 2
        for: 1m
        labels:
          severity: critical
        annotations:
          summary: Two or more managers have committed no block for minutes.
          description: Check the managers' disks and the network between them.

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
        expr: count by (job) (group by (job, instance) (quorate_manager_down_workers > 0.05 * quorate_manager_workers)) >= 2
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: More than 5% of the workers are down.
          description: Run `quorate node ls`.

      - alert: QuorateTasksPending
        expr: count by (job) (group by (job, instance) (quorate_manager_pending_tasks > 0)) >= 2
        for: 15m
        labels:
          severity: warning
        annotations:
          summary: Replicas fit on no worker.
          description: Run `quorate service ps SERVICE` for the reason.

      - alert: QuorateWorkerHasNoLease
        expr: quorate_worker_ready == 0
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: Worker {{ $labels.instance }} cannot reach three managers.
          description: It starts and stops no task. Its /readyz names the managers and the errors.
