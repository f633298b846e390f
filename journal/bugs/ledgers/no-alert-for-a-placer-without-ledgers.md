# No alert rang when the placers reached no ledger

**Found by** a model that tested the operator's tools. Every server was up and every group had a leader, so only the certificates' alert would ring, after three hours or more.

**Fix.** `CaplinePlacerReachesNoLedger`, on the new `capline_placer_ready`.

**A wrong guess:** that `capline_placer_ledgers_linked` would do. A placer that starts without ledgers exports none of its other metrics.

**Tests.** `deploy/alerts_test.yml`, and `TestMetricsShowWhatTheAlertsAskAbout`.
