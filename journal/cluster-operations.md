# Changing, backing up and restoring a cluster

*This still holds.*

## The problem
Adding one ledger changes the membership of several Raft groups and creates others. Any of those steps can be cut short by a
crash or an election, and the operator's terminal can go away too.

## A goal, not a script
We considered a command that drives each step itself, and would then need its own journal to resume. Instead the directory
stores one layout, as the goal. A command commits the next layout and ends. Each group's leader moves its own membership
towards the goal, and the directory's leader marks a change finished when the nodes' own reports show it. There is nothing
to resume, and a change can be undone halfway by committing another.

Two rules keep it safe. Only a layout just read from the directory may create a group or change its members; an old one is good
only for finding peers. And a live voter leaves after its successor has arrived, while a dead one leaves first, since a
restarted replica may have to wait for every voter.

These commands take a ledger's config and not an operator's token. A new ledger needs the cluster secret anyway, and a
token is checked against the directory, which has no quorum just when `cluster status` is wanted.

Measured once, during a drill of 50,000 grants a second on a heavily loaded host, with 20 to 45 MiB on each ledger's disk:
a new ledger was whole 1.4 s after it started, a replacement 1.8 s, a backup of 41 MB took 1.2 s, and its restore 3.3 s. The drill's checks passed,
and its longest stall was 0.36 s.

## What the tests found
- `cluster status --wait` returned at once after a change, and called the cluster whole. Nodes learn the layout twice a second,
  and the survey had asked them in between. A script would have gone on to the next change. The directory's leader now adopts a
  layout before it confirms it.
- Removing a ledger that had been added and never started stopped two healthy ones. Its half-made shards had been abandoned,
  their other members could never learn from Raft that they were out, and the refusal to delete them was treated as a disk fault.
- With every disk wiped, the status had 28 lines for two facts. Findings are now grouped by what they say.

## Restore
A backup has forgotten the charges made after it, so a restore must make sure that none of its jobs deals again, and that no
later job opens again. It cancels the first kind inside the restored state, before any server runs it. The second kind is refused
because manifests name the incarnation, a random number that each restore replaces.

The incarnation lives in the config, since it must survive a lost disk. It also goes into machines' secrets, because machine
numbers given out after the backup will be given out again, and into ledgers' certificates. That last was not in the first design. Without it
a ledger that was down during the restore could come back, pass TLS under the same authority, and report an old shard's progress to
the new directory, which is what acknowledges merges.

Shards are copied before the directory, so the directory knows every job and merge that they do, and no pause is needed. Disks
salvaged from stopped nodes give no such order, so the restore checks it, and refuses a shard that is ahead in jobs or merges.

At first a restore forgot the merges and revocations made after its backup. The [register](register.md) keeps them.
