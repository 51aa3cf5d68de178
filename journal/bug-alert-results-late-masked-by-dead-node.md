# Alerts stayed silent

This covers `alert-results-late-masked-by-dead-node` and `alert-two-files-one-controller`, which a tester model found with real Prometheus.

ResultsLate took the fewest late frames of any replica, and a range selector still returns a dead node's 0. So does a replica that restarted or was cut
off. The minimum now covers the replicas that were ready for all five minutes, or all scraped ones if none was. The cost is a possible alert for a frame
that only such a replica published on time.

Two NTCIP files for one intersection and controller had equal labels, and one lease at the standby. Metrics and leases now name the detector groups,
which the loader already keeps apart. The new alert LinkDown belongs to `cut-link-false-survival`.

`cli/test_alerts.py` runs every rule in `promtool`, with and without a node down. `test_two_files_of_one_controller_have_their_own_metrics_and_leases` covers the adapter.
