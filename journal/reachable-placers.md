# "Whole" needs a sign that the placers can be reached

*This still holds.*

**Problem.** With the only placer listening on another port than tokens name, `cluster status --config` exited with 0, and `login` with 5. The status went by the placers' links to the ledgers.

**A wrong belief.** The last release held that servers cannot tell this from a sound placer behind a gateway that only outsiders can pass. That is so only until the first outsider comes.

| option | verdict |
|---|---|
| dial every public address, and report each that is silent | never whole behind such a gateway, nor once a placer is retired, since tokens keep its address |
| wait for each placer's first visitor | no new cluster is whole |
| **report a silent address only while some running placer has had no visitor and answers at no address** | chosen. In a cluster at work nothing is dialled |

The command dials, and not the ledgers, whose network is the likeliest to be closed. `init` now writes the addresses into the ledgers' configs.

**Costs.** Behind such a gateway, a placer that has just started counts as a problem until a machine or a customer comes to it.

**What stays.** A visit [now lapses](bugs/ledgers/placer-cut-off-after-its-first-visitor.md). No placer is reported with an earlier release's config and no token in the profile, since no address is then known but those added.
