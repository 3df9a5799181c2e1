# Prometheus alerting rules for one cluster. Scrape every controller's --http-listen address.
groups:
  - name: hotsplit
    rules:
      - alert: HotsplitNoLeadingController
        expr: (sum(hotsplit_controller_leader) or vector(0)) != 1
        for: 1m
      - alert: HotsplitPartitionsUnavailable
        expr: hotsplit_controller_partitions{state="unavailable"} > 0
        for: 10s
      - alert: HotsplitPartitionsAtRisk
        expr: hotsplit_controller_partitions{state=~"under_replicated|at_store_risk|at_zone_risk"} > 0
        for: 5m
      - alert: HotsplitZoneDown
        expr: 2 * hotsplit_controller_zone_stores{state="running"} < ignoring (state) hotsplit_controller_zone_stores{state="all"}
        for: 1m
      - alert: HotsplitFaultyStores
        expr: hotsplit_controller_faulty_stores > 0
        for: 2m
      - alert: HotsplitFeedBehind
        expr: hotsplit_controller_feed_lag_seconds > 10
        for: 20s
