# K25: the status says "whole" though nobody can reach the placer (open)

- **Found by:** the project's own records. A model then wrote a trigger.
- **Showed:** with the only placer listening on another port than tokens name, `cluster status --config` exits with 0, and `login` with 5.
- **Cause:** the status goes by placers' links to the ledgers, and nothing dials a placer's public address.
- **Test:** the script `k25-whole-with-placer-out-of-reach`, which is expected to fail.
- **Why the servers cannot tell:** a placer that listens on another port behind a gateway which only outsiders can pass is sound, and one with no gateway is not. Until somebody calls, servers see the same in both, whatever they dial.
  Waiting for a first caller would keep every new cluster from being whole. Without `--config` the status goes through a placer, and so does show it, from where it is run.

[reachable-placers.md](../../reachable-placers.md) has what was done later.
