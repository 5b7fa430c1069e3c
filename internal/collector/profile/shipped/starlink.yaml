# A Starlink dish, by starlink_exporter.
version: 1
metrics:
  dish_pop_ping_drop_ratio: {measures: loss, scale: 1}
  fraction_obstruction_ratio: {kind: gauge, bad: high, tolerance: 0.01, labels: [wedge]}
  # The dish's own bookkeeping, and where it points.
  "starlink_dish_{info,uptime_seconds,valid_seconds,backup_beam,time_to_slot_end_seconds,first_nonempty_slot_seconds,bore_sight_{azimuth,elevation}_deg}":
    {ignore: true}
