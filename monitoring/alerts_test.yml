# Run with: promtool test rules monitoring/alerts_test.yml
rule_files: [alerts.yml]
evaluation_interval: 15s
tests:
  - name: a healthy site, and then everything at once
    interval: 1m
    input_series:
      - {series: 'splay_controller_leader', values: '1x20'}
      - {series: 'splay_controller_ready', values: '1x20'}
      - {series: 'splay_draw_watts', values: '59x9 61x10'}
      - {series: 'splay_cap_in_force_watts', values: '60x20'}
      - {series: 'splay_cap_watts', values: '60x9 50x10'}
      - {series: 'splay_feeder_draw_watts{feeder="0"}', values: '7x9 9x10'}
      - {series: 'splay_feeder_cap_watts{feeder="0"}', values: '8x20'}
      - {series: 'splay_swing_watts', values: '1x9 20x10'}
      - {series: 'splay_swing_bound_watts', values: '3x20'}
      - {series: 'splay_cohorts_locked', values: '0x9 1x10'}
      - {series: 'splay_loop_backed_off{loop="scatter"}', values: '0x9 1x10'}
      - {series: 'splay_telemetry_age_seconds', values: '0.2x9 9x10'}
      - {series: 'up{job="splay",instance="c2"}', values: '1x9 0x10'}
      - {series: 'splay_nodes', values: '2000x20'}
      - {series: 'splay_nodes_off', values: '0x20'}
      - {series: 'splay_nodes_alive', values: '1990x9 1800x10'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 9m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 19m
        exp_samples:
          - {labels: '{alertname="SplayDrawOverCap"}', value: 1}
          - {labels: '{alertname="SplayFeederDrawOverCap"}', value: 1}
          - {labels: '{alertname="SplayCapNotInForce"}', value: 1}
          - {labels: '{alertname="SplaySwingBroken"}', value: 1}
          - {labels: '{alertname="SplaySwingOverBound"}', value: 1}
          - {labels: '{alertname="SplayCohortLocked"}', value: 1}
          - {labels: '{alertname="SplayLoopBackedOff"}', value: 1}
          - {labels: '{alertname="SplayTelemetryLate"}', value: 1}
          - {labels: '{alertname="SplayControllerNotReady"}', value: 1}
          - {labels: '{alertname="SplayNodesSilent"}', value: 1}
  - name: a lock that is broken within two minutes warns, and pages nobody
    interval: 1m
    input_series:
      - {series: 'splay_controller_leader', values: '1x20'}
      - {series: 'splay_controller_ready', values: '1x20'}
      - {series: 'splay_swing_watts', values: '1 20 20 1x5'}
      - {series: 'splay_swing_bound_watts', values: '3x9'}
      - {series: 'splay_cohorts_locked', values: '0 1 0x6'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 2m45s
        exp_samples: [{labels: '{alertname="SplaySwingBroken"}', value: 1}]
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples: []
  - name: no bound applies while power returns, and any bound does afterwards
    interval: 1m
    input_series:
      - {series: 'splay_swing_watts', values: '20x15'}
      - {series: 'splay_swing_bound_watts', values: '3x5 0x9'}
      - {series: 'splay_power_returning', values: '1x5 0x9'}
    promql_expr_test:
      - expr: count(ALERTS{alertname="SplaySwingOverBound"})
        eval_time: 5m
        exp_samples: []
      - expr: count(ALERTS{alertname="SplaySwingOverBound", alertstate="firing"})
        eval_time: 9m
        exp_samples: [{labels: '{}', value: 1}]
  - name: a leader that is cut off is no leader
    interval: 1m
    input_series:
      - {series: 'splay_controller_leader', values: '1x9'}
      - {series: 'splay_controller_ready', values: '1 1 0x7'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 1m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples:
          - {labels: '{alertname="SplayNoLeader"}', value: 1}
  - name: counters that keep rising
    interval: 1m
    input_series:
      - {series: 'splay_controller_leader', values: '1x20'}
      - {series: 'splay_controller_ready', values: '1x20'}
      - {series: 'splay_lease_unvouched_total', values: '0x3 0+600x15'}
      - {series: 'splay_api_calls_total{code="resource_exhausted"}', values: '0x3 0+600x15'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="SplayLeasesUnvouched"}', value: 1}
          - {labels: '{alertname="SplayRefusingCalls"}', value: 1}
  - name: controllers that wait for an operator, at first beside a leader that may readmit them
    interval: 1m
    input_series:
      - {series: 'splay_controller_leader{instance="c1"}', values: '1x3 0x9'}
      - {series: 'splay_controller_ready{instance="c1"}', values: '1x13'}
      - {series: 'splay_controller_needs_trust{instance="c2"}', values: '1x13'}
      - {series: 'splay_controller_superseded{instance="c3"}', values: '0x3 1x9'}
      - {series: 'splay_restore_held{what="queue"}', values: '1x13'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 9m
        exp_samples:
          - {labels: '{alertname="SplayNoLeader"}', value: 1}
          - {labels: '{alertname="SplayNeedsTrustDisk"}', value: 1}
          - {labels: '{alertname="SplayControllerSuperseded"}', value: 1}
          - {labels: '{alertname="SplayRestoreHolding"}', value: 1}
  - name: an accelerator that stays out of service
    interval: 15s
    input_series:
      - {series: 'splay_controller_leader', values: '1x20'}
      - {series: 'splay_controller_ready', values: '1x20'}
      - {series: 'splay_gpus_out_of_service', values: '0 1 1 0 0 1x15'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 4m
        exp_samples:
          - {labels: '{alertname="SplayAcceleratorsOutOfService"}', value: 1}
  - name: silent nodes that the loans do not cover, and that keep an outage cap from being in force
    interval: 1m
    input_series:
      - {series: 'splay_controller_leader', values: '1x20'}
      - {series: 'splay_controller_ready', values: '1x20'}
      - {series: 'splay_silent_exposed_watts', values: '0 900 0 900x17'}
      - {series: 'splay_outage_cap_watts', values: '500x20'}
      - {series: 'splay_outage_draw_watts', values: '500x9 501x10'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 7m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 16m
        exp_samples:
          - {labels: '{alertname="SplayCapRestsOnSilentNodes"}', value: 1}
          - {labels: '{alertname="SplayOutageCapNotInForce"}', value: 1}
  - name: a dead node leaves one rack exposed, and slows the jobs of another
    interval: 1m
    input_series:
      - {series: 'splay_controller_leader', values: '1x20'}
      - {series: 'splay_controller_ready', values: '1x20'}
      - {series: 'splay_silent_exposed_watts', values: '0x20'}
      - {series: 'splay_silent_exposed_beneath_limits_watts', values: '900x20'}
      - {series: 'splay_silent_given_way_watts', values: '900x20'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 16m
        exp_samples:
          - {labels: '{alertname="SplayCapRestsOnSilentNodes"}', value: 1}
          - {labels: '{alertname="SplayJobsGiveWayToDeadNodes"}', value: 1}
  - name: another scheduler starts jobs on a node in mode schedule
    interval: 15s
    input_series:
      - {series: 'splay_controller_leader', values: '1x20'}
      - {series: 'splay_controller_ready', values: '1x20'}
      - {series: 'splay_gpus_foreign', values: '0 8x19'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 4m
        exp_samples:
          - {labels: '{alertname="SplayForeignWork"}', value: 1}
  - name: an allocator fails, and another is overloaded for good
    interval: 15s
    input_series:
      - {series: 'splay_controller_leader', values: '1x30'}
      - {series: 'splay_controller_ready', values: '1x30'}
      - {series: 'splay_lease_pace_seconds', values: '0.1 0x29'}
      - {series: 'splay_allocators_down', values: '0x9 1x20'}
      - {series: 'splay_allocators_overloaded', values: '0x9 1 0 1 1 0 1x15'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 6m
        exp_samples:
          - {labels: '{alertname="SplayLeasesOverloaded"}', value: 1}
          - {labels: '{alertname="SplayAllocatorDown"}', value: 1}
  - name: a job hangs, a node fails jobs through its probations, and the queue is blocked
    interval: 1m
    input_series:
      - {series: 'splay_controller_leader', values: '1x30'}
      - {series: 'splay_controller_ready', values: '1x30'}
      - {series: 'splay_jobs_stuck{why="hung"}', values: '1x30'}
      - {series: 'splay_nodes_set_aside', values: '1 1 0 1 1 1 0 1x23'}
      - {series: 'splay_queue_blocked_seconds', values: '21200+60x30'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 4m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 12m
        exp_samples:
          - {labels: '{alertname="SplayJobsStuck"}', value: 1}
          - {labels: '{alertname="SplayNodesSetAside"}', value: 1}
          - {labels: '{alertname="SplayQueueBlocked"}', value: 1}
  - name: the steepest second and the band, with alert levels and without
    interval: 15s
    input_series:
      - {series: 'splay_controller_leader', values: '1x60'}
      - {series: 'splay_controller_ready', values: '1x60'}
      # One step at 2 min, which each gauge shows for a minute, and an oscillation from 10 min.
      - {series: 'splay_steepest_second_watts{instance="set"}', values: '100x7 900x3 100x48'}
      - {series: 'splay_band_amplitude_watts{instance="set"}', values: '10x7 90x3 10x27 90x20'}
      - {series: 'splay_steepest_second_limit_watts{instance="set"}', values: '500x60'}
      - {series: 'splay_band_limit_watts{instance="set"}', values: '50x60'}
      - {series: 'splay_steepest_second_watts{instance="unset"}', values: '900x60'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 1m45s
        exp_samples: []
      - expr: count by (alertname, instance) (max_over_time(ALERTS{alertstate="firing"}[9m]))
        eval_time: 9m
        exp_samples: [{labels: '{alertname="SplaySecondTooSteep", instance="set"}', value: 1}]
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 11m
        exp_samples: [{labels: '{alertname="SplayOscillationInBand"}', value: 1}]
  - name: a sealed site, which passes a grid's limit and then stays without its guarantee
    interval: 1m
    input_series:
      - {series: 'splay_controller_leader', values: '1x40'}
      - {series: 'splay_controller_ready', values: '1x40'}
      - {series: 'splay_swing_sealed', values: '1x40'}
      - {series: 'splay_swing_guaranteed', values: '1x9 0x30'}
      - {series: 'splay_ballast_watts', values: '12x40'}
      - {series: 'splay_draw_watts', values: '100x40'}
      - {series: 'splay_grid_limit_watts{window_s="5"}', values: '500x40'}
      - {series: 'splay_grid_measured_watts{window_s="5"}', values: '400x9 600 400x29'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 9m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples: [{labels: '{alertname="SplayGridLimitPassed"}', value: 1}]
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples: [{labels: '{alertname="SplaySwingNotGuaranteed"}', value: 1}]
  - name: ballast for a short stall, and then for good
    interval: 1m
    input_series:
      - {series: 'splay_controller_leader', values: '1x90'}
      - {series: 'splay_controller_ready', values: '1x90'}
      - {series: 'splay_draw_watts', values: '100x90'}
      - {series: 'splay_ballast_watts', values: '0x19 50 0x28 10x40'}
    promql_expr_test:
      - expr: max_over_time(ALERTS{alertstate="firing"}[50m])
        eval_time: 50m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 80m
        exp_samples: [{labels: '{alertname="SplayBallastBurning"}', value: 1}]
  - name: a brief estimate of a long drain, then a drain of hours, then a slow fill
    interval: 1m
    input_series:
      - {series: 'splay_swing_drain_seconds', values: '0 90000 300x8 21600x9 0x10'}
      - {series: 'splay_swing_drain_joules', values: '39600000000x30'}
      - {series: 'splay_swing_fill_seconds', values: '0x20 3600x10'}
      - {series: 'splay_swing_suggested_watts', values: '1200000x30'}
    alert_rule_test:
      - {eval_time: 8m, alertname: SplaySlowDrain, exp_alerts: []}
      - eval_time: 18m
        alertname: SplaySlowDrain
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: >-
                Under the default swing budget, ballast will stand in for ended jobs for an estimated 6h 0m 0s, and burn about 11MWh.
                `splay swing set 1.2MW` ends it sooner, if your grid allows that.
      - eval_time: 28m
        alertname: SplaySlowFill
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: >-
                Under the default swing budget, the jobs will wait an estimated 1h 0m 0s for their power. That burns next to no ballast.
                `splay swing set 1.2MW` ends it sooner, if your grid allows that.
  - name: a rated site and feeder at their caps, then just over for good, then past their ratings
    interval: 1m
    input_series:
      - {series: 'splay_controller_leader', values: '1x70'}
      - {series: 'splay_controller_ready', values: '1x70'}
      - {series: 'splay_cap_in_force_watts', values: '100x70'}
      - {series: 'splay_surge_ratio', values: '1.25x70'}
      - {series: 'splay_surge_seconds', values: '10x70'}
      - {series: 'splay_feeder_cap_watts{feeder="0"}', values: '100x70'}
      - {series: 'splay_feeder_surge_ratio{feeder="0"}', values: '1.25x70'}
      - {series: 'splay_feeder_surge_seconds{feeder="0"}', values: '10x70'}
      - {series: 'splay_draw_watts', values: '102x9 97x4 102x14 106x19 110x9 130x10'}
      - {series: 'splay_feeder_draw_watts{feeder="0"}', values: '102x9 97x4 102x14 106x29 130x10'}
      - {series: 'splay_surge_used_ratio', values: '0.3x9 1.2 0.3x38 1.5x9 0.3x10'}
    promql_expr_test:
      - expr: count by (alertname) (max_over_time(ALERTS{alertstate="firing"}[30m]))
        eval_time: 30m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 49m
        exp_samples: [{labels: '{alertname="SplayMeanDrawOverCap"}', value: 2}]
      - expr: count by (alertname) (ALERTS{alertstate="firing", alertname!="SplayMeanDrawOverCap"})
        eval_time: 55m
        exp_samples: [{labels: '{alertname="SplayDrawOverCap"}', value: 1}]
      - expr: count by (alertname) (ALERTS{alertstate="firing", alertname!="SplayMeanDrawOverCap"})
        eval_time: 65m
        exp_samples:
          - {labels: '{alertname="SplayDrawOverCap"}', value: 1}
          - {labels: '{alertname="SplayFeederDrawOverCap"}', value: 1}
  - name: long ratings, which are idle for an hour, then spent across a change of leader, and then kept
    interval: 1m
    input_series:
      - {series: 'splay_cap_in_force_watts{instance="a"}', values: '100x69 stale'}
      - {series: 'splay_surge_ratio{instance="a"}', values: '1.25x69 stale'}
      - {series: 'splay_surge_seconds{instance="a"}', values: '600x69 stale'}
      - {series: 'splay_draw_watts{instance="a"}', values: '50x59 123x9 stale'}
      - {series: 'splay_cap_in_force_watts{instance="b"}', values: '_x70 100x130'}
      - {series: 'splay_surge_ratio{instance="b"}', values: '_x70 1.25x130'}
      - {series: 'splay_surge_seconds{instance="b"}', values: '_x70 600x130'}
      - {series: 'splay_draw_watts{instance="b"}', values: '_x70 123x109 100x20'}
      - {series: 'splay_feeder_cap_watts{feeder="0"}', values: '100x200'}
      - {series: 'splay_feeder_surge_ratio{feeder="0"}', values: '1.25x200'}
      - {series: 'splay_feeder_surge_seconds{feeder="0"}', values: '3600x200'}
      - {series: 'splay_feeder_draw_watts{feeder="0"}', values: '50x59 123x119 100x20'}
    promql_expr_test:
      - expr: count by (feeder) (max_over_time(ALERTS{alertstate="firing", alertname=~".*DrawOverCap"}[80m]))
        eval_time: 80m
        exp_samples: []
      - expr: count by (feeder) (ALERTS{alertstate="firing", alertname="SplayMeanDrawOverCap"})
        eval_time: 95m
        exp_samples: [{labels: '{}', value: 1}]
      - expr: count by (feeder) (ALERTS{alertstate="firing", alertname="SplayMeanDrawOverCap"})
        eval_time: 160m
        exp_samples: [{labels: '{}', value: 1}, {labels: '{feeder="0"}', value: 1}]
      - expr: count by (feeder) (ALERTS{alertstate="firing", alertname=~".*DrawOverCap"})
        eval_time: 195m
        exp_samples: []
  - name: a site's first cap, a feeder's first and a feeder's cut are not in force
    interval: 1m
    input_series:
      - {series: 'splay_cap_watts', values: '100x9'}
      - {series: 'splay_cap_in_force_watts', values: '_x5 100x4'}
      - {series: 'splay_feeder_cap_watts{feeder="0"}', values: '40x9'}
      - {series: 'splay_feeder_cap_in_force_watts{feeder="0"}', values: '0x4 40x4'}
      - {series: 'splay_feeder_cap_watts{feeder="1"}', values: '40x9'}
      - {series: 'splay_feeder_cap_in_force_watts{feeder="1"}', values: '50x4 40x4'}
      - {series: 'splay_feeder_cap_watts{feeder="2"}', values: '40x9'} # from an earlier release
    promql_expr_test:
      - expr: count by (feeder) (ALERTS{alertstate="firing", alertname="SplayCapNotInForce"})
        eval_time: 3m
        exp_samples: [{labels: '{}', value: 1}, {labels: '{feeder="0"}', value: 1}, {labels: '{feeder="1"}', value: 1}]
      - expr: count by (feeder) (ALERTS{alertstate="firing", alertname="SplayCapNotInForce"})
        eval_time: 7m
        exp_samples: []
  - name: a store that is not read warns through an election, and one that is only read is never missed
    interval: 1m
    input_series:
      - {series: 'splay_store_read{instance="c1"}', values: '1x4 0 stale'}
      - {series: 'splay_store_read{instance="c2"}', values: '_x6 0x3 1x30'}
      - {series: 'splay_store_units{instance="c2"}', values: '_x10 4x30'}
      - {series: 'splay_store_units_working{instance="c2"}', values: '_x10 4x9 3x20'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing", alertname=~"SplayStore.*"})
        eval_time: 6m
        exp_samples: [{labels: '{alertname="SplayStoreNotRead"}', value: 1}]
      - expr: count by (alertname) (ALERTS{alertstate="firing", alertname=~"SplayStore.*"})
        eval_time: 19m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing", alertname=~"SplayStore.*"})
        eval_time: 30m
        exp_samples: [{labels: '{alertname="SplayStoreUnitsOut"}', value: 1}]
  - name: an election clears no alert and begins no wait again, and nodes that are declared off raise none
    interval: 1m
    input_series:
      - {series: 'splay_controller_leader', values: '1x30'}
      - {series: 'splay_controller_ready', values: '1x30'}
      - {series: 'splay_swing_sealed{instance="c1"}', values: '1x17 stale'}
      - {series: 'splay_swing_guaranteed{instance="c1"}', values: '1x4 0x12 stale'}
      - {series: 'splay_silent_given_way_watts{instance="c1"}', values: '0x4 900x12 stale'}
      - {series: 'splay_swing_sealed{instance="c2"}', values: '_x18 1x12'}
      - {series: 'splay_swing_guaranteed{instance="c2"}', values: '_x18 0x12'}
      - {series: 'splay_silent_given_way_watts{instance="c2"}', values: '_x18 900x12'}
      - {series: 'splay_nodes', values: '4x30'}
      - {series: 'splay_nodes_off', values: '1x30'}
      - {series: 'splay_nodes_alive', values: '3x30'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 21m
        exp_samples:
          - {labels: '{alertname="SplaySwingNotGuaranteed"}', value: 1}
          - {labels: '{alertname="SplayJobsGiveWayToDeadNodes"}', value: 1}
