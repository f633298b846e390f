# A console that is only a client

*Partly replaced by [console-updates.md](console-updates.md).*

## Where it runs
Placers face the internet and are not trusted, and a browser cannot seal a call to the cluster's key without a script that someone
must serve. So a console inside a placer would have seen every visitor's token. Inside a ledger, it would have put a web server and
sessions in the process that holds the keys. It is therefore a third thing: a client, run wherever the operator likes, that makes
the same sealed calls as the command line under the visitor's own token. It has no access rule of its own to get wrong, and a
suspension takes effect at the next page. Neither other placement was built.

That brought one hazard. A token names the addresses to dial, so anyone at the login form could have made the console connect to a
host of their choice. The console takes the cluster's identity and addresses at start, refuses a token for another cluster, and
ignores the addresses in a visitor's. A test logs in with a token that points at a decoy.

## No scripts
Pages are templates, the chart is SVG, bars are `<progress>` and live pages reload. The content policy can then forbid all scripts
and inline styles, so a job named `<img onerror=...>` would do nothing even if escaping failed. The cost is a whole reload every 5 s,
which loses a text selection; each live page has a link that holds it still.

## The chart
One bar for each of 220,000 owners is not drawable, and equal buckets would put all the owners that matter, the few largest, in the
first column. Ranks are bucketed geometrically into 120 columns, each as tall as its largest owner, so one owner over the cap
always shows.

Measured on a 32-core host that other work kept at a load of 100 to 160:

| page | size | time |
|---|---|---|
| a running job with 3,000 owners, real cluster | 21 kB | 25 to 28 ms |
| the fleet with 220,000 enrollments, real cluster | 23 kB | 27 to 45 ms |
| a job with 220,000 owners: chart and page alone | 21 kB | 4 ms |
| the same, with its 6.1 MB list encoded and decoded as JSON | 21 kB | 211 ms |

The last row is `go test ./internal/cli/console -run xx -bench .`; it leaves out the ledger's own sort and the network. The drawing was
expected to be the cost, and is 2% of it. If this page ever matters, the ledger should send counts of owners by exposure.
