# No alert for an overrun across runs

- **Found by:** a model that tested the alerts.
- **Showed:** After a rerun was deleted and a merge put an owner over the cap, `status` said so and the metric stayed 0.
- **Cause:** The metric read each job's own status, without its other runs. The alert also fired only when the count of such jobs rose.
- **Fix:** The metric uses what `status` does. A second one gives each job's groups over the cap, and the alert fires when any of those rises.
- **Test:** `TestTheMetricsCountAnOverrunThatOnlyADeletedRunShows`, and `deploy/alerts_test.yml`.
