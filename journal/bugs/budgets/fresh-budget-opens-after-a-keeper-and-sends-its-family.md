# A fresh budget that opened after a keeper sent its family

**Found by** a model that tested the customer's commands.

**How it showed.** A colleague's submit was paused while another job kept a family of 150, and then sent them all.

**Cause.** With a fresh budget no version of the lists was sent, so the cluster never had the job compared again.

**Fix.** Every upload sends it. The second comparison also goes by the families' names.

**Test.** `TestAKeptFamilyStaysKept/from_a_job_that_opens_later`.
