# Releases are signed with OpenSSH, and the dashboard is tested on Prometheus

*This still holds.*

**Problem.** A model's study found 1,325 files in the archive that a volunteer downloads, and no metric for the owners who are online or for a job's progress. Nothing was signed.

| signing | verdict |
|---|---|
| a command of `capline` | The first download would have to vouch for itself |
| minisign, cosign or GnuPG | A volunteer must install them first |
| **`ssh-keygen -Y`, over `SHA256SUMS`** | Chosen. OpenSSH comes with all three systems, and Go's libraries can check the same signature. The names in the list hold the version |

Without `SIGNING_KEY` the script still builds, as it did, and says that nothing is signed. The test runs the very commands of the volunteer's page, and tries a damaged archive, other checksums and another's key.

The volunteer's archive has two files. The licence must go with the program, so it is the page's last section.

**The dashboard's test** runs a real Prometheus against a real cluster, and demands a number from every query. `promtool test rules` would only have checked the queries against series that the test itself made up. Grafana has not drawn it.
Jobs are named by ID, since the metrics' port has no login. There is no metric of graphics cards, since no worker uses one.
