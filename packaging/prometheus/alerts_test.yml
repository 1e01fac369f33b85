# Run with: promtool test rules alerts_test.yml
rule_files: [alerts.yml]
tests:
  - name: evidence fires until the replacement, through a failed scrape
    interval: 1m
    input_series:
      - {series: 'quorate_consensus_peer_proven_faulty{job="quorate-manager", instance="a", peer="3"}', values: 0x9 1x9 stale 1x1500 0x20}
      - {series: 'quorate_consensus_peer_proven_faulty{job="quorate-manager", instance="b", peer="3"}', values: 0x9 1x9 stale 1x1500 0x20}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 11m
        exp_samples:
          - {labels: '{alertname="QuorateManagerIsLying"}', value: 1}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="QuorateManagerIsLying"}', value: 1}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 25h
        exp_samples:
          - {labels: '{alertname="QuorateManagerIsLying"}', value: 1}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 1523m
        exp_samples: []

  - name: one manager and foreign targets cannot accuse a manager
    interval: 1m
    input_series:
      - {series: 'quorate_consensus_peer_proven_faulty{job="quorate-manager", instance="a", peer="3"}', values: 1x30}
      - {series: 'quorate_consensus_peer_proven_faulty{job="quorate-manager", instance="a", peer="3", copy="2"}', values: 1x30}
      - {series: 'quorate_consensus_peer_proven_faulty{job="quorate-worker", instance="c", peer="3"}', values: 1x30}
      - {series: 'quorate_consensus_peer_proven_faulty{job="quorate-worker", instance="d", peer="3"}', values: 1x30}
      - {series: 'quorate_worker_invalid_orders_total{job="quorate-manager", instance="a", manager="2"}', values: 0+1x30}
      - {series: 'quorate_worker_invalid_orders_total{job="quorate-manager", instance="b", manager="2"}', values: 0+1x30}
      - {series: 'quorate_worker_invalid_orders_total{job="other", instance="a", manager="2"}', values: 0+1x30}
      - {series: 'quorate_worker_invalid_orders_total{job="other", instance="b", manager="2"}', values: 0+1x30}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: []

  - name: it takes two workers to accuse a manager
    interval: 1m
    input_series:
      - {series: 'quorate_worker_invalid_orders_total{job="quorate-worker", instance="a", manager="2"}', values: 0x4 1x30}
      - {series: 'quorate_worker_invalid_orders_total{job="quorate-worker", instance="a", manager="2", copy="2"}', values: 0x4 1x30}
      - {series: 'quorate_worker_invalid_orders_total{job="quorate-worker", instance="b", manager="2"}', values: 0x9 1x30}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 7m
        exp_samples:
          - {labels: '{alertname="QuorateWorkerReportsInvalidOrders"}', value: 1}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 11m
        exp_samples:
          - {labels: '{alertname="QuorateWorkerReportsInvalidOrders"}', value: 2}
          - {labels: '{alertname="QuorateManagerIsForgingOrders"}', value: 1}

  - name: a crash loop fires although its tasks run at times
    interval: 1m
    input_series:
      - {series: 'quorate_manager_degraded_services{job="quorate-manager", instance="a"}', values: 3x2 0 3x2 0 3x2 0 3x2 0 3x2 0 3x2 0 3x2 0}
      - {series: 'quorate_manager_degraded_services{job="quorate-manager", instance="b"}', values: 3x2 0 3x2 0 3x2 0 3x2 0 3x2 0 3x2 0 3x2 0}
      - {series: 'quorate_manager_restarting_tasks{job="quorate-manager", instance="a"}', values: 3x2 0 3x2 0 3x2 0 3x2 0 3x2 0 3x2 0 3x2 0}
      - {series: 'quorate_manager_restarting_tasks{job="quorate-manager", instance="b"}', values: 3x2 0 3x2 0 3x2 0 3x2 0 3x2 0 3x2 0 3x2 0}
      - {series: 'quorate_manager_paused_rollouts{job="quorate-manager", instance="a"}', values: 1x30}
      - {series: 'quorate_manager_paused_rollouts{job="quorate-manager", instance="b"}', values: 1x30}
      - {series: 'quorate_manager_tasks_awaiting_data{job="quorate-manager", instance="a"}', values: 1x30}
      - {series: 'quorate_manager_tasks_awaiting_data{job="quorate-manager", instance="b"}', values: 1x30}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="QuorateServicesDegraded"}', value: 1}
          - {labels: '{alertname="QuorateTasksCrashLooping"}', value: 1}
          - {labels: '{alertname="QuorateRolloutPaused"}', value: 1}
          - {labels: '{alertname="QuorateTasksAwaitData"}', value: 1}

  - name: lost volumes and an unfinished restore raise alerts
    interval: 1m
    input_series:
      - {series: 'quorate_manager_lost_volume_instances{job="quorate-manager", instance="a"}', values: 1x30}
      - {series: 'quorate_manager_lost_volume_instances{job="quorate-manager", instance="b"}', values: 1x30}
      - {series: 'quorate_manager_restore_unfinished{job="quorate-manager", instance="a"}', values: 1x30}
      - {series: 'quorate_manager_restore_unfinished{job="quorate-manager", instance="b"}', values: 1x30}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="QuorateVolumeLost"}', value: 1}
          - {labels: '{alertname="QuorateRestoreUnfinished"}', value: 1}

  - name: panics and a pause raise alerts once two managers report them
    interval: 1m
    input_series:
      - {series: 'quorate_manager_execution_panics_total{job="quorate-manager", instance="a"}', values: 0+1x40}
      - {series: 'quorate_manager_execution_panics_total{job="quorate-manager", instance="b"}', values: 0x15 1+1x25}
      - {series: 'quorate_manager_orchestration_paused{job="quorate-manager", instance="a"}', values: 1x40}
      - {series: 'quorate_manager_orchestration_paused{job="quorate-manager", instance="b"}', values: 0x15 1x25}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 14m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples:
          - {labels: '{alertname="QuorateExecutionPanics"}', value: 1}
          - {labels: '{alertname="QuorateOrchestrationPaused"}', value: 1}

  - name: scrapes every three minutes show a stall, and no other
    interval: 3m
    input_series:
      - {series: 'quorate_consensus_height{job="quorate-manager", instance="a"}', values: 0+9x5 45x9}
      - {series: 'quorate_consensus_height{job="quorate-manager", instance="b"}', values: 0+9x5 45x9}
    promql_expr_test:
      - expr: count(last_over_time(ALERTS{alertname="QuorateCommitsStalled", alertstate="firing"}[15m]))
        eval_time: 15m
        exp_samples: []
      - expr: count(ALERTS{alertname="QuorateCommitsStalled", alertstate="firing"})
        eval_time: 30m
        exp_samples: [{labels: '{}', value: 1}]

  - name: one restart does not
    interval: 1m
    input_series:
      - {series: 'quorate_manager_degraded_services{job="quorate-manager", instance="a"}', values: 0 1 0x30}
      - {series: 'quorate_manager_degraded_services{job="quorate-manager", instance="b"}', values: 0 1 0x30}
      - {series: 'quorate_manager_restarting_tasks{job="quorate-manager", instance="a"}', values: 0 1 0x30}
      - {series: 'quorate_manager_restarting_tasks{job="quorate-manager", instance="b"}', values: 0 1 0x30}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 4m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 12m
        exp_samples: []

  - name: one manager cannot raise an alert about others
    interval: 1m
    input_series:
      - {series: 'quorate_consensus_peer_suspected{job="quorate-manager", instance="a", peer="2"}', values: 1x30}
      - {series: 'quorate_consensus_peer_suspected{job="quorate-manager", instance="b", peer="2"}', values: 0x30}
      - {series: 'quorate_consensus_height{job="quorate-manager", instance="a"}', values: 5x30}
      - {series: 'quorate_consensus_height{job="quorate-manager", instance="b"}', values: 0+9x30}
      - {series: 'quorate_manager_pending_tasks{job="quorate-manager", instance="a"}', values: 1x30}
      - {series: 'quorate_manager_pending_tasks{job="quorate-manager", instance="a", copy="2"}', values: 1x30}
      - {series: 'quorate_manager_pending_tasks{job="quorate-manager", instance="b"}', values: 0x30}
      - {series: 'quorate_manager_down_workers{job="quorate-manager", instance="a"}', values: 1x30}
      - {series: 'quorate_manager_down_workers{job="quorate-manager", instance="b"}', values: 0x30}
      - {series: 'quorate_manager_workers{job="quorate-manager", instance="a"}', values: 10x30}
      - {series: 'quorate_manager_workers{job="quorate-manager", instance="b"}', values: 10x30}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 25m
        exp_samples: []

  - name: two managers can, whatever a third claims
    interval: 1m
    input_series:
      - {series: 'quorate_consensus_peer_suspected{job="quorate-manager", instance="a", peer="3"}', values: 1x30}
      - {series: 'quorate_consensus_peer_suspected{job="quorate-manager", instance="b", peer="3"}', values: 1x30}
      - {series: 'quorate_consensus_peer_suspected{job="quorate-manager", instance="c", peer="3"}', values: 0x30}
      - {series: 'quorate_consensus_height{job="quorate-manager", instance="a"}', values: 5x30}
      - {series: 'quorate_consensus_height{job="quorate-manager", instance="b"}', values: 5x30}
      - {series: 'quorate_consensus_height{job="quorate-manager", instance="c"}', values: 0+9x30}
      - {series: 'quorate_manager_pending_tasks{job="quorate-manager", instance="a"}', values: 1x30}
      - {series: 'quorate_manager_pending_tasks{job="quorate-manager", instance="b"}', values: 1x30}
      - {series: 'quorate_manager_pending_tasks{job="quorate-manager", instance="c"}', values: 0x30}
      - {series: 'quorate_manager_down_workers{job="quorate-manager", instance="a"}', values: 1x30}
      - {series: 'quorate_manager_down_workers{job="quorate-manager", instance="b"}', values: 1x30}
      - {series: 'quorate_manager_down_workers{job="quorate-manager", instance="c"}', values: 0x30}
      - {series: 'quorate_manager_workers{job="quorate-manager", instance="a"}', values: 10x30}
      - {series: 'quorate_manager_workers{job="quorate-manager", instance="b"}', values: 10x30}
      - {series: 'quorate_manager_workers{job="quorate-manager", instance="c"}', values: 10x30}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 25m
        exp_samples:
          - {labels: '{alertname="QuorateManagerIsSuspected"}', value: 1}
          - {labels: '{alertname="QuorateCommitsStalled"}', value: 1}
          - {labels: '{alertname="QuorateTasksPending"}', value: 1}
          - {labels: '{alertname="QuorateWorkersDown"}', value: 1}

  - name: one manager is not ready, then a second is down
    interval: 1m
    input_series:
      - {series: 'up{job="quorate-manager", instance="a"}', values: 1x30}
      - {series: 'up{job="quorate-manager", instance="b"}', values: 1x30}
      - {series: 'up{job="quorate-manager", instance="c"}', values: 1x30}
      - {series: 'up{job="quorate-manager", instance="d"}', values: 1x9 0x20}
      - {series: 'quorate_manager_ready{job="quorate-manager", instance="a"}', values: 1x30}
      - {series: 'quorate_manager_ready{job="quorate-manager", instance="b"}', values: 1x30}
      - {series: 'quorate_manager_ready{job="quorate-manager", instance="c"}', values: 0x30}
      - {series: 'quorate_manager_ready{job="quorate-manager", instance="d"}', values: 1x9 stale}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 8m
        exp_samples:
          - {labels: '{alertname="QuorateManagerNotReady"}', value: 1}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="QuorateManagerNotReady"}', value: 2}
          - {labels: '{alertname="QuorateNoQuorum"}', value: 1}

  - name: all managers are down
    interval: 1m
    input_series:
      - {series: 'up{job="quorate-manager", instance="a"}', values: 0x30}
      - {series: 'up{job="quorate-manager", instance="b"}', values: 0x30}
      - {series: 'up{job="quorate-manager", instance="c"}', values: 0x30}
      - {series: 'up{job="quorate-manager", instance="d"}', values: 0x30}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples:
          - {labels: '{alertname="QuorateNoQuorum"}', value: 1}

  - name: one manager cannot complete its event archive
    interval: 1m
    input_series:
      - {series: 'quorate_manager_missing_event_segments{job="quorate-manager", instance="a"}', values: 3x70}
      - {series: 'quorate_manager_missing_event_segments{job="quorate-manager", instance="b"}', values: 900x30 0x39}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 65m
        exp_samples:
          - {labels: '{alertname="QuorateEventArchiveIncomplete"}', value: 1}

  - name: local problems
    interval: 1m
    input_series:
      - {series: 'process_open_fds{job="quorate-manager", instance="a"}', values: 900x30}
      - {series: 'process_open_fds{job="quorate-manager", instance="b"}', values: 100x30}
      - {series: 'process_max_fds{job="quorate-manager", instance="a"}', values: 1024x30}
      - {series: 'process_max_fds{job="quorate-manager", instance="b"}', values: 1024x30}
      - {series: 'quorate_worker_ready{job="quorate-worker", instance="a"}', values: 0x30}
      - {series: 'quorate_worker_ready{job="quorate-worker", instance="b"}', values: 1x30}
      - {series: 'quorate_worker_problem{job="quorate-worker", instance="a"}', values: 0x30}
      - {series: 'quorate_worker_problem{job="quorate-worker", instance="b"}', values: 1x30}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="QuorateManagerFileLimit"}', value: 1}
          - {labels: '{alertname="QuorateWorkerHasProblem"}', value: 1}
          - {labels: '{alertname="QuorateWorkerHasNoLease"}', value: 1}

  - name: single services
    interval: 30s
    input_series:
      - {series: 'quorate_service_desired_replicas{job="quorate-gateway", instance="a", service="down"}', values: 5x80}
      - {series: 'quorate_service_ready_replicas{job="quorate-gateway", instance="a", service="down"}', values: 0x50 5x29}
      - {series: 'quorate_service_completed_replicas{job="quorate-gateway", instance="a", service="down"}', values: 0x80}
      - {series: 'quorate_service_desired_replicas{job="quorate-gateway", instance="a", service="crashing"}', values: 1x80}
      - {series: 'quorate_service_ready_replicas{job="quorate-gateway", instance="a", service="crashing"}', values: 0x4 1 0x4 1 0x4 1 0x4 1 0x4 1 0x4 1 0x4 1 0x4 1 0x4 1 0x4 1 0x4 1 0x4 1 0x4 1 0x4 1}
      - {series: 'quorate_service_completed_replicas{job="quorate-gateway", instance="a", service="crashing"}', values: 0x80}
      - {series: 'quorate_service_desired_replicas{job="quorate-gateway", instance="a", service="short"}', values: 5x80}
      - {series: 'quorate_service_ready_replicas{job="quorate-gateway", instance="a", service="short"}', values: 4x80}
      - {series: 'quorate_service_completed_replicas{job="quorate-gateway", instance="a", service="short"}', values: 0x80}
      - {series: 'quorate_service_desired_replicas{job="quorate-gateway", instance="a", service="scaling"}', values: 2x9 9x70}
      - {series: 'quorate_service_ready_replicas{job="quorate-gateway", instance="a", service="scaling"}', values: 2x11 9x68}
      - {series: 'quorate_service_completed_replicas{job="quorate-gateway", instance="a", service="scaling"}', values: 0x80}
      - {series: 'quorate_service_desired_replicas{job="quorate-gateway", instance="a", service="job"}', values: 3x80}
      - {series: 'quorate_service_ready_replicas{job="quorate-gateway", instance="a", service="job"}', values: 0x80}
      - {series: 'quorate_service_completed_replicas{job="quorate-gateway", instance="a", service="job"}', values: 3x80}
      - {series: 'quorate_service_desired_replicas{job="quorate-gateway", instance="a", service="stopped"}', values: 0x80}
      - {series: 'quorate_service_ready_replicas{job="quorate-gateway", instance="a", service="stopped"}', values: 0x80}
      - {series: 'quorate_service_completed_replicas{job="quorate-gateway", instance="a", service="stopped"}', values: 0x80}
      - {series: 'quorate_service_desired_replicas{job="quorate-worker", instance="a", service="foreign"}', values: 5x80}
      - {series: 'quorate_service_ready_replicas{job="quorate-worker", instance="a", service="foreign"}', values: 0x80}
      - {series: 'quorate_service_completed_replicas{job="quorate-worker", instance="a", service="foreign"}', values: 0x80}
    promql_expr_test:
      - expr: count by (alertname, service) (ALERTS{alertstate="firing"})
        eval_time: 4m
        exp_samples:
          - {labels: '{alertname="QuorateServiceDown", service="crashing"}', value: 1}
          - {labels: '{alertname="QuorateServiceDown", service="down"}', value: 1}
      - expr: count by (alertname, service) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="QuorateServiceDown", service="crashing"}', value: 1}
          - {labels: '{alertname="QuorateServiceDown", service="down"}', value: 1}
          - {labels: '{alertname="QuorateServiceLacksReplicas", service="crashing"}', value: 1}
          - {labels: '{alertname="QuorateServiceLacksReplicas", service="down"}', value: 1}
          - {labels: '{alertname="QuorateServiceLacksReplicas", service="short"}', value: 1}
      - expr: count(ALERTS{service="down"})
        eval_time: 30m
        exp_samples: []

  - name: a global service without any worker is down
    interval: 1m
    input_series:
      - {series: 'quorate_service_desired_replicas{job="quorate-gateway", instance="a", service="proxy"}', values: 0x10}
      - {series: 'quorate_service_ready_replicas{job="quorate-gateway", instance="a", service="proxy"}', values: 0x10}
      - {series: 'quorate_service_completed_replicas{job="quorate-gateway", instance="a", service="proxy"}', values: 0x10}
      - {series: 'quorate_service_global{job="quorate-gateway", instance="a", service="proxy"}', values: 1x10}
      - {series: 'quorate_service_desired_replicas{job="quorate-gateway", instance="a", service="stopped"}', values: 0x10}
      - {series: 'quorate_service_ready_replicas{job="quorate-gateway", instance="a", service="stopped"}', values: 0x10}
      - {series: 'quorate_service_completed_replicas{job="quorate-gateway", instance="a", service="stopped"}', values: 0x10}
      - {series: 'quorate_service_global{job="quorate-gateway", instance="a", service="stopped"}', values: 0x10}
    promql_expr_test:
      - expr: count by (alertname, service) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="QuorateServiceDown", service="proxy"}', value: 1}

  - name: all gateways are down
    interval: 1m
    input_series:
      - {series: 'up{job="quorate-gateway", instance="a"}', values: 0x30}
      - {series: 'up{job="quorate-gateway", instance="b"}', values: 1x9 0x20}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 9m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="QuorateGatewayDown"}', value: 1}

  - name: a concentrator is missing
    interval: 1m
    input_series:
      - series: quorate_manager_missing_concentrators{job="quorate-manager", instance="a"}
        values: 0 1x10
      - series: quorate_manager_missing_concentrators{job="quorate-manager", instance="b"}
        values: 0 1 0x10
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="QuorateConcentratorMissing", alertstate="firing"})
        eval_time: 8m
        exp_samples:
          - labels: '{instance="a"}'
            value: 1

  - name: a snapshot is unreadable
    interval: 1m
    input_series:
      - series: quorate_consensus_unreadable_snapshots{job="quorate-manager", instance="a"}
        values: 0 1x10
      - series: quorate_consensus_unreadable_snapshots{job="quorate-manager", instance="b"}
        values: 0 1 0x10
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="QuorateSnapshotUnreadable", alertstate="firing"})
        eval_time: 3m
        exp_samples:
          - labels: '{instance="a"}'
            value: 1
