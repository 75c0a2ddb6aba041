# Prometheus alert rules for one site whose controllers are scraped as job "splay".
# Only the leader reports on the site. So a rule on the site that has a `for` drops the label instance, or an election would begin its wait again.
groups:
  - name: splay-power
    rules:
      - alert: SplayDrawOverCap
        # Under a surge rating the draw is over the cap for about half of the time.
        expr: |
          max without (instance) (
            (splay_draw_watts > splay_cap_in_force_watts unless splay_surge_ratio)
            or splay_draw_watts > splay_cap_in_force_watts * splay_surge_ratio
            or min_over_time(splay_surge_used_ratio[2m]) > 1
          )
        for: 30s
        labels: {severity: page}
        annotations:
          summary: The measured draw is over the cap, and over any surge rating. Look for bad limits in `splay grants`, and check the nodes' configured overshoot and base draw.
      - alert: SplayFeederDrawOverCap
        expr: |
          max without (instance) (
            (splay_feeder_draw_watts > splay_feeder_cap_watts unless splay_feeder_surge_ratio)
            or splay_feeder_draw_watts > splay_feeder_cap_watts * splay_feeder_surge_ratio
          )
        for: 30s
        labels: {severity: page}
        annotations:
          summary: Feeder {{ $labels.feeder }} draws more than its cap, and than any surge rating allows.
      - alert: SplayCapNotInForce
        # Until a first cap is in force, the site has no such series and a feeder has 0.
        expr: |
          max without (instance) (
            (splay_cap_watts unless splay_cap_in_force_watts <= splay_cap_watts)
            or splay_feeder_cap_watts < splay_feeder_cap_in_force_watts
            or (splay_feeder_cap_watts and splay_feeder_cap_in_force_watts == 0)
          )
        for: 30s
        labels: {severity: page}
        annotations:
          summary: A lower cap was ordered{{ with $labels.feeder }} for feeder {{ . }}{{ end }}, and the grants are not yet known to be under it.
      - alert: SplayCurtailmentNotMet
        expr: max without (instance) (splay_curtailments_unmet > 0 or splay_curtailment_short_watts > 0)
        for: 30s
        labels: {severity: page}
        annotations:
          summary: A curtailment is due and not known to be met, or cannot be met. See `splay curtail`.
      - alert: SplaySwingBroken
        expr: splay_swing_watts > splay_swing_bound_watts unless splay_power_returning == 1
        labels: {severity: warning}
        annotations:
          summary: The draw swung by {{ $value | humanize }}W in a minute, which is over its budget and any allowances. See `splay swing`.
      - alert: SplaySwingOverBound
        expr: max without (instance) (splay_swing_watts > splay_swing_bound_watts unless splay_power_returning == 1)
        for: 2m # one step in the draw stays in the swing for a minute, and is only warned of
        labels: {severity: page}
        annotations:
          summary: The swing is over its budget of watts a minute, allowances included. See `splay swing` and `splay coherence`.
      - alert: SplaySecondTooSteep
        expr: splay_steepest_second_watts > splay_steepest_second_limit_watts
        labels: {severity: warning}
        annotations:
          summary: The draw moved by more in one second than `splay swing second` allows. A lower swing budget makes every step smaller.
      - alert: SplayOscillationInBand
        expr: max without (instance) (splay_band_amplitude_watts > splay_band_limit_watts)
        for: 1m # one step in the draw shows at every frequency for up to a minute
        labels: {severity: page}
        annotations:
          summary: The draw keeps oscillating in the band named with `splay swing band`. `splay coherence` shows the period and the jobs.
      - alert: SplayGridLimitPassed
        expr: splay_grid_measured_watts > splay_grid_limit_watts
        labels: {severity: page}
        annotations:
          summary: The draw has passed a limit set with `splay swing limit`. `splay swing` says which, and how it is kept.
      - alert: SplaySwingNotGuaranteed
        expr: |
          max without (instance) (splay_swing_sealed == 1 and splay_swing_guaranteed == 0)
          and max without (instance) (max_over_time(splay_swing_guaranteed[1d])) == 1
        for: 15m # a cut or a fault ends the guarantee for one window, which is at most 10 minutes
        labels: {severity: warning}
        annotations:
          summary: The site is sealed, and has lost the guarantee of its swing. `splay swing` says why.
      - alert: SplayStoreNotRead
        expr: max without (instance) (splay_store_read) == 0
        for: 1m # a new leader needs a few seconds
        labels: {severity: warning}
        annotations:
          summary: The store does not answer, or its readings are not believed. The site runs as if it had none. `splay status` says why.
      - alert: SplayStoreNotCountedOn
        expr: max without (instance) (splay_store_counted_on == 0 and splay_store_read == 1)
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: The store is read, but the site cannot count on it, so ballast burns in its place. `splay status` says why.
      - alert: SplayStoreUnitsOut
        expr: max without (instance) (splay_store_units - splay_store_units_working) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: '{{ $value }} of the store''s units do not work, so it is counted on for less.'
      - alert: SplayStoreWorn
        expr: max without (instance) (splay_store_health_ratio) < 0.8
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: The store can hold only {{ $value | humanizePercentage }} of its rated energy.
      - alert: SplayBallastBurning
        expr: |
          avg_over_time((max without (instance) (splay_ballast_watts))[15m:]) > 0.05 * avg_over_time((max without (instance) (splay_draw_watts))[15m:])
          unless max without (instance) (splay_swing_sealed) == 1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: Over 5% of the draw has been ballast for a long time. Look for stalled jobs, or a swing budget too tight for the largest job.
      - alert: SplaySlowDrain
        expr: max without (instance) (splay_swing_drain_seconds > 900)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: >-
            Under the default swing budget, ballast will stand in for ended jobs for an estimated {{ $value | humanizeDuration }},
            and burn about {{ with query "max(splay_swing_drain_joules) / 3600" }}{{ . | first | value | humanize }}Wh{{ end }}.
            `splay swing set {{ with query "max(splay_swing_suggested_watts)" }}{{ . | first | value | humanize }}W{{ end }}` ends it sooner, if your grid allows that.
      - alert: SplaySlowFill
        expr: max without (instance) (splay_swing_fill_seconds > 900)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: >-
            Under the default swing budget, the jobs will wait an estimated {{ $value | humanizeDuration }} for their power. That burns next to no ballast.
            `splay swing set {{ with query "max(splay_swing_suggested_watts)" }}{{ . | first | value | humanize }}W{{ end }}` ends it sooner, if your grid allows that.
      - alert: SplayCohortLocked
        expr: max without (instance) (splay_cohorts_locked > 0)
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: Jobs have stayed in step although splay is scattering them. See `splay coherence`.
      - alert: SplayLoopBackedOff
        expr: max without (instance) (splay_loop_backed_off == 1)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The {{ $labels.loop }} loop has stopped acting because its inputs are too old.
      - alert: SplayTelemetryLate
        expr: max without (instance) (splay_telemetry_age_seconds > 5)
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: Telemetry is late. The cap still holds, but the alerts on draw and swing are blind.
  # A rating may last for days, so the energy drawn beyond the cap is carried from one evaluation to the next.
  - name: splay-surge
    interval: 1m # the 60 below
    rules:
      # The mean draw over the cap, as a part of the cap. The 3% allows for the error in a mean of few scrapes.
      - record: splay:excess:ratio
        expr: |
          avg_over_time((max without (instance) (
            (splay_draw_watts / splay_cap_in_force_watts and splay_surge_ratio)
            or (splay_feeder_draw_watts / splay_feeder_cap_watts and splay_feeder_surge_ratio)
          ))[10m:]) - 1.03
      # Its sum, less what has since been left unused, in seconds of the whole cap.
      - record: splay:excess:seconds
        expr: clamp_min(last_over_time(splay:excess:seconds[1h]) + 60 * splay:excess:ratio, 0) or 0 * splay:excess:ratio
      - alert: SplayMeanDrawOverCap
        expr: |
          splay:excess:seconds > max without (instance) (
            (splay_surge_ratio - 1) * splay_surge_seconds or (splay_feeder_surge_ratio - 1) * splay_feeder_surge_seconds
          ) and splay:excess:ratio > 0
        for: 10m
        labels: {severity: page}
        annotations:
          summary: The mean draw of the site, or of the feeder in this alert's labels, is further over the cap than its surge rating allows.
  - name: splay-cluster
    rules:
      - alert: SplayNoLeader
        expr: absent((splay_controller_leader == 1) and (splay_controller_ready == 1))
        for: 30s
        labels: {severity: page}
        annotations:
          summary: No controller leads. No job starts, and without a majority every node is on its allocation, and no cut can be ordered.
      - alert: SplayNeedsTrustDisk
        expr: count(splay_controller_needs_trust == 1) unless count((splay_controller_leader == 1) and (splay_controller_ready == 1))
        for: 30s
        labels: {severity: page}
        annotations:
          summary: Restarted controllers wait for one that is down, and every node is on its allocation. Start it, or if their disks are current run `splay controllers trust-disk`.
      - alert: SplayControllerSuperseded
        expr: splay_controller_superseded == 1
        labels: {severity: page}
        annotations:
          summary: Controller {{ $labels.instance }} came back with a former membership, and has stopped. Its log says what to do.
      - alert: SplayRestoreHolding
        expr: max without (instance) (splay_restore_held == 1)
        for: 5m
        labels: {severity: page}
        annotations:
          summary: A restored cluster still holds the {{ $labels.what }}. Check the caps and the jobs, and run `splay cap confirm` and `splay release`.
      - alert: SplayControllerNotReady
        expr: up{job="splay"} == 0 or splay_controller_ready == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: Controller {{ $labels.instance }} cannot serve. `splay controllers` says why.
      - alert: SplayClockWrong
        expr: abs(splay_controller_clock_offset_seconds) >= 5
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: The wall clock of controller {{ $labels.instance }} differs from the site's clock. `splay status` says by how much.
      - alert: SplayLeasesUnvouched
        expr: rate(splay_lease_unvouched_total[2m]) > 0
        for: 3m
        labels: {severity: warning}
        annotations:
          summary: Controller {{ $labels.instance }} hears nodes but no majority, so it gives no leases.
      - alert: SplayLeasesOverloaded
        expr: max_over_time(splay_lease_pace_seconds[1m]) > 0 or (max_over_time(splay_allocators_overloaded[1m]) > 0 and splay_controller_leader == 1)
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: Controller {{ $labels.instance }} or an allocator cannot keep up with its nodes. See `splay allocators`, and add some.
      - alert: SplayAllocatorDown
        expr: max without (instance) (splay_allocators_down > 0 and splay_controller_leader == 1)
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: An allocator does not answer, and others carry its feeders. `splay allocators` says which.
      - alert: SplayNodesSilent
        expr: max without (instance) (splay_nodes_alive < 0.95 * (splay_nodes - splay_nodes_off))
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: Over 5% of the nodes that are not declared off are silent. They keep their allocations, and count at their peaks.
      - alert: SplayLimitNotInForce
        expr: max without (instance) (splay_limits_not_in_force > 0)
        for: 1m
        labels: {severity: page}
        annotations:
          summary: Some named limit is not known to hold. `splay wiring` names it.
      - alert: SplayReserveUnreported
        expr: max without (instance) (splay_reserve_unreported > 0)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The building's reports on the sources have stopped, so jobs have lost the supply's reserve.
      - alert: SplayCapRestsOnSilentNodes
        expr: max without (instance) (splay_silent_exposed_watts > 0 or splay_silent_exposed_beneath_limits_watts > 0)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: A cap or a named limit holds only if silent nodes' accelerators obey their limits. If the nodes are off, run `splay nodes down`.
      - alert: SplayJobsGiveWayToDeadNodes
        expr: max without (instance) (splay_silent_given_way_watts > 0)
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: Watts are taken from the other nodes for the peaks of silent ones. If those are off, run `splay nodes down`.
      - alert: SplayOutageCapNotInForce
        expr: max without (instance) (splay_outage_draw_watts > splay_outage_cap_watts)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: An outage of the controllers could leave the site drawing more than its outage cap.
      - alert: SplayAcceleratorsOutOfService
        expr: max without (instance) (splay_gpus_out_of_service > 0)
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: Some accelerators hang, fail or ignore their limit, and may draw more than is granted. `splay nodes` names them.
      - alert: SplayForeignWork
        expr: max without (instance) (splay_gpus_foreign > 0)
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: Work that splay did not start is held at the floor, on nodes in mode schedule. `splay nodes` names them.
      - alert: SplayJobsStuck
        expr: max without (instance) (splay_jobs_stuck > 0 or max_over_time(splay_jobs_stuck[20s]) > 0) # a new leader needs a few seconds to count them
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Some jobs hold accelerators and are stuck ({{ $labels.why }}). `splay jobs --state running,stopping` gives each one's reason.
      - alert: SplayQueueBlocked
        expr: splay_queue_blocked_seconds > 6 * 3600
        labels: {severity: warning}
        annotations:
          summary: Room has been kept for one job for six hours, and the jobs in its way have no time limit. `splay jobs --state queued` names it.
      - alert: SplayNodesSetAside
        # A bad node is tried again now and then, which must not clear the alert.
        expr: max without (instance) (max_over_time(splay_nodes_set_aside[2m]) > 0)
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Jobs keep failing on some nodes, which are drained for a time. `splay nodes` names them.
      - alert: SplayHistoryFailing
        expr: splay_history_failing > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: Controller {{ $labels.instance }} cannot write the history of the draw to its disk.
      - alert: SplayRefusingCalls
        expr: sum by (instance) (rate(splay_api_calls_total{code="resource_exhausted"}[2m])) > 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Controller {{ $labels.instance }} is refusing calls that are over a limit.
